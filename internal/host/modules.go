package host

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"meridian/internal/grid/control"
	"meridian/internal/limits"
	"meridian/internal/sandbox"
	"meridian/internal/store"
	"meridian/internal/wire"
)

type moduleHash = [sha256.Size]byte

// modulePartBytes is the size of the parts that a module is stored in, so that none is a giant in the cache.
const modulePartBytes = 256 << 10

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
func (h *Host) Code(hash [sha256.Size]byte) []byte {
	var code bytes.Buffer // it doubles, where append would copy all of it again for each part
	for i := 0; ; i++ {
		part, ok := h.env.Store.Get(moduleSpace, append(hash[:], byte(i)))
		if !ok {
			return code.Bytes()
		}
		code.Write(part)
	}
}

// programs holds the instances that no crew is using. A module has as many as have ever run at once.
type programs struct {
	mu    sync.Mutex // during a round, also for the store's first part and for Env.Fail
	load  func(code []byte) (sandbox.Program, error)
	idle  map[moduleHash][]sandbox.Program
	count int
}

// A loan is an instance that a crew has until the end of its round.
type loan struct {
	hash    moduleHash
	program sandbox.Program
}

// Warm hands over a module that was compiled on another lane, so that no call waits for that.
func (h *Host) Warm(hash [sha256.Size]byte, p sandbox.Program) {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if h.limits.MaxPrograms.Reached(pool.count) {
		pool.evict()
	}
	pool.idle[hash], pool.count = append(pool.idle[hash], p), pool.count+1
}

// evict drops an instance of the module that has most: dropping the last may cost a compilation.
func (pool *programs) evict() {
	var most moduleHash
	for hash, instances := range pool.idle {
		if len(instances) == 0 {
			delete(pool.idle, hash)
		} else if len(instances) > len(pool.idle[most]) {
			most = hash
		}
	}
	pool.take(most)
}

func (pool *programs) take(hash moduleHash) sandbox.Program {
	idle := pool.idle[hash]
	if len(idle) == 0 {
		return nil
	}
	p := idle[len(idle)-1]
	pool.idle[hash], pool.count = slices.Delete(idle, len(idle)-1, len(idle)), pool.count-1
	return p
}

func (w *crew) program(hash *moduleHash) (sandbox.Program, error) {
	for i := range w.loans {
		if w.loans[i].hash == *hash {
			return w.loans[i].program, nil
		}
	}
	if w.limits.MaxLoans.Reached(len(w.loans)) {
		w.returnPrograms()
	}
	p, err := w.host.lend(*hash)
	if err == nil {
		w.loans = append(w.loans, loan{*hash, p})
	}
	return p, err
}

func (w *crew) returnPrograms() {
	for _, l := range w.loans {
		w.host.Warm(l.hash, l.program)
	}
	clear(w.loans)
	w.loans = w.loans[:0]
}

// lend returns an instance of a module. Making one takes milliseconds, and after a restart a compilation.
func (h *Host) lend(hash moduleHash) (sandbox.Program, error) {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if p := pool.take(hash); p != nil {
		return p, nil
	}
	code := h.Code(hash)
	if sha256.Sum256(code) != hash {
		err := fmt.Errorf("%w: module %x", store.ErrDamaged, hash)
		h.env.Fail(err)
		return nil, err
	}
	p, err := pool.load(code)
	if errors.Is(err, sandbox.ErrInvalidModule) {
		return nil, sandbox.ErrInvalidModule
	} else if err != nil {
		h.env.Fail(err) // this machine's trouble must not become the service's outcome
	}
	return p, err
}

// LikelyModules returns a few modules that the next entries may need: those of the services that run here, and then
// others that the group has been given, for services that arrive or are upgraded.
func (h *Host) LikelyModules(limit *limits.Count) (hashes [][sha256.Size]byte) {
	add := func(hash moduleHash) {
		if !slices.Contains(hashes, hash) && !limit.Reached(len(hashes)) {
			hashes = append(hashes, hash)
		}
	}
	for s := range h.services {
		if !s.deleted {
			add(s.module)
		}
	}
	for from := []byte{}; from != nil && len(hashes) < limit.Get(); {
		start := from
		from = nil
		h.env.Store.Scan(moduleSpace, start, nil, func(key, _ []byte) bool {
			hash := moduleHash(key)
			add(hash)
			from = append(hash[:], 0xff, 0) // past its last part
			return false
		})
	}
	return hashes
}
