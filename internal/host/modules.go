package host

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian/internal/grid/control"
	"meridian/internal/sandbox"
	"meridian/internal/store"
	"meridian/internal/wire"
)

type moduleHash = [sha256.Size]byte

const (
	modulePartBytes = 256 << 10 // a module is stored in parts, so that none is a giant in the cache
	maxPrograms     = 64        // kept compiled; others are loaded again when needed
)

func readModuleHash(r *wire.Reader) (hash moduleHash) {
	copy(hash[:], r.Bytes())
	return hash
}

func (h *Host) onModule(m *control.Module) {
	if len(m.Hash) != sha256.Size {
		return
	}
	for i, part := range slices.Collect(slices.Chunk(m.Code, modulePartBytes)) {
		h.env.Store.Set(moduleSpace, append(slices.Clone(m.Hash), byte(i)), part)
	}
	h.compiling[moduleHash(m.Hash)] = struct{}{}
	h.choresChanged = true
}

func (h *Host) noteCompiled(facts *control.Facts) {
	for _, hash := range facts.Compiled {
		if len(hash) != sha256.Size {
			continue
		}
		if _, ok := h.compiling[moduleHash(hash)]; ok {
			delete(h.compiling, moduleHash(hash))
			h.choresChanged = true
			h.tellRegistry(&control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: hash}}})
		}
	}
}

func (h *Host) compilingInOrder() []moduleHash {
	return slices.SortedFunc(maps.Keys(h.compiling), func(a, b moduleHash) int { return bytes.Compare(a[:], b[:]) })
}

// Code returns a module that the group has been given.
func (h *Host) Code(hash [sha256.Size]byte) (code []byte) {
	for i := 0; ; i++ {
		part, ok := h.env.Store.Get(moduleSpace, append(hash[:], byte(i)))
		if !ok {
			return code
		}
		code = append(code, part...)
	}
}

// Warm hands over a module that was compiled on another lane, so that no call waits for that.
func (h *Host) Warm(hash [sha256.Size]byte, p sandbox.Program) {
	for other := range h.programs {
		if len(h.programs) < maxPrograms {
			break
		}
		delete(h.programs, other)
	}
	h.programs[hash] = p
}

// program returns a module's instance. It has to compile only after a restart.
func (h *Host) program(hash moduleHash) (sandbox.Program, error) {
	if p := h.programs[hash]; p != nil {
		return p, nil
	}
	code := h.Code(hash)
	if sha256.Sum256(code) != hash {
		err := fmt.Errorf("%w: module %x", store.ErrDamaged, hash)
		h.env.Fail(err)
		return nil, err
	}
	p, err := h.load(code)
	if errors.Is(err, sandbox.ErrInvalidModule) {
		return nil, sandbox.ErrInvalidModule
	} else if err != nil {
		h.env.Fail(err) // this machine's trouble must not become the service's outcome
		return nil, err
	}
	h.Warm(hash, p)
	return p, nil
}
