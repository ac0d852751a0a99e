package sim

import (
	"crypto/sha256"

	"meridian/internal/sandbox"
)

// A moduleCache stands for a machine's folder of compiled modules. That is not synced, so a power cut empties it.
type moduleCache map[[sha256.Size]byte][]byte

func (m *member) compile(code []byte) (sandbox.Program, error) {
	if m.compiled == nil {
		m.compiled = moduleCache{}
	}
	m.compiled[sha256.Sum256(code)] = code
	return m.load(code)
}

func (m *member) cached(hash [sha256.Size]byte) sandbox.Template {
	if code := m.compiled[hash]; code != nil {
		return template{m, code}
	}
	return nil
}

type template struct {
	m    *member
	code []byte
}

func (t template) NewInstance() (sandbox.Program, error) { return t.m.load(t.code) }
func (template) Bytes() int                              { return 0 }
