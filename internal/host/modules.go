package host

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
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
	if !h.mayGrowBy(len(m.Code)) {
		h.env.Note("module refused")
		h.tellRegistry(&control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: m.Hash, Refused: true}}})
		return
	}
	for i, part := range slices.Collect(slices.Chunk(m.Code, modulePartBytes)) {
		h.env.Store.Set(moduleSpace, append(slices.Clone(m.Hash), byte(i)), part)
	}
	hash := moduleHash(m.Hash)
	if h.residences.byHash[hash] == nil {
		r := &residence{hash: hash, codeBytes: len(m.Code), since: h.env.Now, rank: h.env.Now}
		h.makeRoomFor(r)
		h.addResidence(r)
	}
	h.compiling[hash] = struct{}{}
	h.choresChanged = true
}

func (h *Host) onDropModule(m *control.DropModule) {
	if len(m.Hash) != sha256.Size {
		return
	}
	if r := h.residences.byHash[moduleHash(m.Hash)]; r != nil {
		h.env.Note("module dropped")
		for i := 0; i*modulePartBytes < r.codeBytes; i++ {
			h.env.Store.Unset(moduleSpace, append(slices.Clone(m.Hash), byte(i)))
		}
		h.removeResidence(r)
		delete(h.compiling, r.hash)
		h.choresChanged = true
	}
	h.tellRegistry(&control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: m.Hash}}})
}

func (h *Host) noteCompiled(facts *control.Facts) {
	for _, hash := range facts.Compiled {
		if len(hash) != sha256.Size {
			continue
		}
		if _, ok := h.compiling[moduleHash(hash)]; ok {
			delete(h.compiling, moduleHash(hash))
			h.choresChanged = true
			if r := h.residences.byHash[moduleHash(hash)]; r.state == reloading {
				h.setResidence(r, loaded)
			}
			h.tellRegistry(&control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: hash}}})
		}
	}
}

func (h *Host) compilingInOrder() []moduleHash {
	return slices.SortedFunc(maps.Keys(h.compiling), func(a, b moduleHash) int { return bytes.Compare(a[:], b[:]) })
}

// Code returns a module that the group has been given.
func (h *Host) Code(hash [sha256.Size]byte) []byte {
	var code bytes.Buffer
	if r := h.residences.byHash[hash]; r != nil {
		code.Grow(r.codeBytes)
	}
	for i := 0; ; i++ {
		part, ok := h.env.Store.Get(moduleSpace, append(hash[:], byte(i)))
		if !ok {
			return code.Bytes()
		}
		code.Write(part)
	}
}

// programs holds the instances of modules. A module has as many as have ever run at once, while there is memory for
// them. Nothing here is replicated: it decides only when an instance has to be made again. That is rare unless instances
// are far larger than their code, because the group keeps only so many modules loaded (residence.go).
type programs struct {
	mu       sync.Mutex // during a round, also for the store's first part and for Env.Fail
	returned sync.Cond  // of a loan
	load     func(code []byte) (sandbox.Program, error)
	modules  map[moduleHash]*loadedModule
	evicted  map[moduleHash]bool // those that have lost an instance
	unwanted map[moduleHash]bool // those that the group has unloaded
	idle     int                 // instances
	bytes    int                 // of all modules
	lent     int                 // the part of that in loans
}

// A loadedModule is one that has instances.
type loadedModule struct {
	idle      []loan
	instances int // those on loan included
	bytes     int // of those, and of their code
}

// compare orders modules that have idle instances by their memory. It leaves no ties, so that a simulation replays.
func (m *loadedModule) compare(o *loadedModule) int {
	return cmp.Or(m.bytes-o.bytes, m.instances-o.instances, bytes.Compare(m.idle[0].hash[:], o.idle[0].hash[:]))
}

// A loan is an instance, which a crew has until the end of its round.
type loan struct {
	hash        moduleHash
	program     sandbox.Program
	own, shared int // bytes, as last counted
}

func (l *loan) measure() {
	if p, ok := l.program.(sandbox.Resident); ok {
		l.own, l.shared = p.Bytes()
	}
}

// Warm hands over a module that was compiled on another lane, so that no call waits for that.
func (h *Host) Warm(hash [sha256.Size]byte, p sandbox.Program) {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if !pool.unwanted[hash] {
		pool.putIdle(pool.add(hash, p), h.limits)
	} else if p, ok := p.(sandbox.Resident); ok {
		p.Close()
	}
}

// add counts a new instance.
func (pool *programs) add(hash moduleHash, p sandbox.Program) loan {
	l := loan{hash: hash, program: p}
	l.measure()
	m := pool.modules[hash]
	if m == nil {
		m = &loadedModule{bytes: l.shared}
		pool.modules[hash], pool.bytes = m, pool.bytes+l.shared
	}
	m.instances, m.bytes, pool.bytes = m.instances+1, m.bytes+l.own, pool.bytes+l.own
	return l
}

func (pool *programs) putIdle(l loan, limit *limits.Host) {
	m, before := pool.modules[l.hash], l.own
	l.measure()
	m.bytes, pool.bytes = m.bytes+l.own-before, pool.bytes+l.own-before
	m.idle, pool.idle = append(m.idle, l), pool.idle+1
	pool.trim(limit)
}

// trim drops idle instances until the pool is within its limits. The module that takes most memory loses one first,
// so a large module can't push out a small one's only instance, whose loss may cost a compilation.
func (pool *programs) trim(limit *limits.Host) {
	for pool.idle > 0 && (limit.MaxPrograms.Exceeded(pool.idle) || limit.ProgramBytes.Exceeded(pool.bytes)) {
		var most *loadedModule
		for _, m := range pool.modules {
			if len(m.idle) > 0 && (most == nil || m.compare(most) > 0) {
				most = m
			}
		}
		pool.evicted[most.idle[0].hash] = true
		pool.dropInstance(most)
	}
}

func (pool *programs) dropInstance(m *loadedModule) {
	l := pool.take(m)
	if p, ok := l.program.(sandbox.Resident); ok {
		p.Close()
	}
	if m.instances, m.bytes, pool.bytes = m.instances-1, m.bytes-l.own, pool.bytes-l.own; m.instances == 0 {
		pool.bytes -= m.bytes
		delete(pool.modules, l.hash)
	}
}

// want says, between rounds, whether the pool is to keep instances of a module.
func (pool *programs) want(hash moduleHash, wanted bool) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.unwanted[hash] = !wanted
	for m := pool.modules[hash]; !wanted && m != nil && len(m.idle) > 0; {
		pool.dropInstance(m)
	}
}

func (pool *programs) take(m *loadedModule) loan {
	last := len(m.idle) - 1
	l := m.idle[last]
	m.idle, pool.idle = slices.Delete(m.idle, last, last+1), pool.idle-1
	return l
}

// takeBack ends a crew's loans.
func (pool *programs) takeBack(w *crew) {
	for _, l := range w.loans {
		pool.lent -= l.own + l.shared
		pool.putIdle(l, w.limits)
	}
	clear(w.loans)
	w.loans = w.loans[:0]
	pool.returned.Broadcast()
}

func (w *crew) returnPrograms() {
	if pool := &w.host.programs; len(w.loans) > 0 {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.takeBack(w)
	}
}

func (w *crew) program(hash *moduleHash) (sandbox.Program, error) {
	for i := range w.loans {
		if w.loans[i].hash == *hash {
			return w.loans[i].program, nil
		}
	}
	pool := &w.host.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	// What is on loan can't be dropped, so crews take turns if that is much. One that waits holds nothing.
	tooMuchLent := func() bool { return w.limits.ProgramBytes.Exceeded(2 * pool.lent) }
	if w.limits.MaxLoans.Reached(len(w.loans)) || tooMuchLent() {
		pool.takeBack(w)
	}
	for tooMuchLent() {
		pool.returned.Wait()
	}
	l, err := w.host.lend(*hash)
	if err == nil {
		w.loans, pool.lent = append(w.loans, l), pool.lent+l.own+l.shared
		pool.trim(w.limits)
	}
	// A service pays for loading its module again, but not for the first time, or for another crew's loading.
	if w.watch != nil && !pool.evicted[*hash] {
		w.watch.Lap(math.MaxInt64)
	}
	return l.program, err
}

// lend returns an instance of a module. Making one takes milliseconds, and after a restart a compilation.
func (h *Host) lend(hash moduleHash) (loan, error) {
	pool := &h.programs
	if m := pool.modules[hash]; m != nil && len(m.idle) > 0 {
		return pool.take(m), nil
	}
	code := h.Code(hash)
	if sha256.Sum256(code) != hash {
		err := fmt.Errorf("%w: module %x", store.ErrDamaged, hash)
		h.env.Fail(err)
		return loan{}, err
	}
	p, err := pool.loadBeside(pool.modules[hash], code)
	if errors.Is(err, sandbox.ErrInvalidModule) {
		return loan{}, sandbox.ErrInvalidModule
	} else if err != nil {
		h.env.Fail(err) // this machine's trouble must not become the service's outcome
		return loan{}, err
	}
	return pool.add(hash, p), nil
}

// loadBeside makes an instance. If the module has others, which may be nil, its size is known. It can then count as lent
// already, and the other crews need not wait for it.
func (pool *programs) loadBeside(others *loadedModule, code []byte) (sandbox.Program, error) {
	if others == nil {
		return pool.load(code)
	}
	size := others.bytes / others.instances
	pool.lent += size
	pool.mu.Unlock()
	p, err := pool.load(code)
	pool.mu.Lock()
	pool.lent -= size
	pool.returned.Broadcast()
	return p, err
}

// LikelyModules returns a few modules that the next entries may need: those of the services that run here, and then
// others that the group has been given, for services that arrive or are upgraded.
func (h *Host) LikelyModules(limit *limits.Count) (hashes [][sha256.Size]byte) {
	add := func(hash moduleHash) {
		if r := h.residences.byHash[hash]; (r == nil || r.state == loaded) && !slices.Contains(hashes, hash) && !limit.Reached(len(hashes)) {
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
