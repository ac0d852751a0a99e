package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
)

// A moduleCache stands for a machine's folder of compiled modules. That is not synced, so a power cut empties it.
type moduleCache map[[sha256.Size]byte][]byte

func (m *member) compile(code []byte) (sandbox.Program, error) {
	if m.compilerFails {
		return nil, errors.New("the compiler has been killed")
	}
	if m.compiled == nil {
		m.compiled = moduleCache{}
	}
	m.compiled[sha256.Sum256(code)] = code
	return m.load(code)
}

func (m *member) cached(hash [sha256.Size]byte) sandbox.Template {
	if m.onCached != nil {
		m.onCached(hash)
	}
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

// squeezeModules leaves a group room for one or two modules, for a while.
func (s *simulation) squeezeModules(g *group) {
	s.count("module budget lowered")
	g.squeezes++
	s.setModuleBudget(g, int64(pick(s.Rand, 1, 2)*grid.ModuleMemory(1<<10)), func(error) {
		s.later(s.Between(time.Millisecond, 3*time.Second), func() {
			s.setModuleBudget(g, 0, func(err error) {
				if err == nil {
					g.squeezes, g.squeezedUntil = g.squeezes-1, s.Now()
				}
			})
		})
	})
}

// refusedForBudget reports whether a command was refused for a group's budget for modules, which has been low since the command began.
func (s *simulation) refusedForBudget(id grid.GroupID, began time.Duration, err error) bool {
	if !refused(err, request.Response_FULL) || !strings.Contains(err.Error(), fmt.Sprintf("group %d has no room for the module", id)) {
		return false
	}
	g := s.group(id)
	return g.squeezes > 0 || g.squeezedUntil > began
}

func (s *simulation) setModuleBudget(g *group, bytes int64, done func(error)) {
	set := &apiv1.SetModuleBudgetRequest{Group: new(uint32(g.id)), Bytes: bytes}
	s.command(&request.Command{Kind: &request.Command_SetModuleBudget{SetModuleBudget: set}}, nil, done)
}
