package host

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

// programs holds this replica's compiled modules and their instances. A module has as many instances as have ever run at
// once, while there is memory for them. Nothing here is replicated: it decides only when an instance has to be made again.
//
// The group's budget allows each loaded module some memory, by the size of its code (residence.go). What modules really
// take beyond that is their excess, and all of them share one limit for it.
type programs struct {
	mu       sync.Mutex // during a round, also for the store's first part and for Env.Fail
	returned sync.Cond  // of a loan
	load     func(code []byte) (sandbox.Program, error)
	cached   func(hash moduleHash) sandbox.Template // may be nil
	modules  map[moduleHash]*loadedModule
	allowed  map[moduleHash]int  // bytes, for each module that the group has loaded
	evicted  map[moduleHash]bool // those that have lost an instance
	idle     int                 // instances
	excess   int                 // of all modules
	lent     int                 // the bytes that loans keep from being dropped
}

// A loadedModule is one that has instances, or a template for them.
type loadedModule struct {
	hash      moduleHash
	template  sandbox.Template
	idle      []loan
	instances int // those on loan included
	bytes     int // of those, and of what they share
	allowed   int
}

// excess is all that a module takes, once that is over twice its allowance. Hogs gain nothing by being many.
func (m *loadedModule) excess() int {
	if m.bytes > 2*m.allowed {
		return m.bytes
	}
	return max(0, m.bytes-m.allowed)
}

// compare orders modules by their excess. It leaves no ties, so that a simulation replays.
func (m *loadedModule) compare(o *loadedModule) int {
	return cmp.Or(m.excess()-o.excess(), m.instances-o.instances, bytes.Compare(m.hash[:], o.hash[:]))
}

// A loan is an instance, which a shard has until the end of its round.
type loan struct {
	module  *loadedModule
	program sandbox.Program
	own     int // bytes, as last counted
	pinned  int // those, and what its module's instances share beyond its allowance
}

func (l *loan) measure() {
	if p, ok := l.program.(sandbox.Resident); ok {
		own, shared := p.Bytes()
		l.own, l.pinned = own, own+max(0, shared-l.module.allowed)
	}
}

// UseCache names a function that returns a module if that needs no compiler, and otherwise nil.
func (h *Host) UseCache(cached func(hash [sha256.Size]byte) sandbox.Template) {
	h.programs.cached = cached
}

// Warm hands over a module that was loaded on another lane, so that no call waits for that.
func (h *Host) Warm(hash [sha256.Size]byte, p sandbox.Program) {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.lacks(hash) {
		pool.putIdle(pool.add(hash, p), h.limits)
	} else {
		closeProgram(p)
	}
}

// Keep hands over a module whose instances are to be made when they are needed.
func (h *Host) Keep(hash [sha256.Size]byte, t sandbox.Template) {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.lacks(hash) {
		pool.addModule(hash, t)
		pool.trim(h.limits)
	}
}

// Has reports whether a module is ready to run. Any lane may ask.
func (h *Host) Has(hash [sha256.Size]byte) bool {
	pool := &h.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.modules[hash] != nil
}

func (pool *programs) lacks(hash moduleHash) bool {
	_, wanted := pool.allowed[hash]
	return wanted && pool.modules[hash] == nil
}

func (pool *programs) addModule(hash moduleHash, t sandbox.Template) *loadedModule {
	m := &loadedModule{hash: hash, template: t, allowed: pool.allowed[hash]}
	if pool.modules[hash] = m; t != nil {
		pool.resize(m, t.Bytes())
	}
	return m
}

func closeProgram(p sandbox.Program) {
	if p, ok := p.(sandbox.Resident); ok {
		p.Close()
	}
}

// add counts a new instance.
func (pool *programs) add(hash moduleHash, p sandbox.Program) loan {
	m := pool.modules[hash]
	if m == nil {
		m = pool.addModule(hash, sandbox.TemplateOf(p))
	}
	l := loan{module: m, program: p}
	l.measure()
	m.instances++
	pool.resize(m, l.own)
	return l
}

func (pool *programs) resize(m *loadedModule, by int) {
	pool.excess -= m.excess()
	m.bytes += by
	pool.excess += m.excess()
}

func (pool *programs) putIdle(l loan, limit *limits.Host) {
	m, before := l.module, l.own
	l.measure()
	pool.resize(m, l.own-before)
	m.idle, pool.idle = append(m.idle, l), pool.idle+1
	pool.trim(limit)
}

// trim brings the pool within its limits. The module with the most excess loses an idle instance first, and when it has
// no instance left, its template. So a large module can't push out a modest one.
func (pool *programs) trim(limit *limits.Host) {
	for {
		tooMany, tooLarge := limit.MaxPrograms.Exceeded(pool.idle), limit.ProgramBytes.Reached(pool.excess)
		if !tooMany && !tooLarge {
			return
		}
		var most *loadedModule
		for _, m := range pool.modules {
			helps := tooMany && len(m.idle) > 0 || tooLarge && m.excess() > 0 && (len(m.idle) > 0 || m.instances == 0)
			if helps && (most == nil || m.compare(most) > 0) {
				most = m
			}
		}
		if most == nil {
			return
		}
		pool.evicted[most.hash] = true
		pool.shrink(most)
	}
}

// shrink drops one of a module's idle instances, or the module itself if it has no instance.
func (pool *programs) shrink(m *loadedModule) {
	if len(m.idle) > 0 {
		l := pool.take(m)
		closeProgram(l.program)
		pool.resize(m, -l.own)
		if m.instances--; m.instances > 0 || m.template != nil {
			return
		}
	}
	pool.resize(m, -m.bytes)
	delete(pool.modules, m.hash)
}

// allow says, between rounds, that the pool is to keep a module.
func (pool *programs) allow(hash moduleHash, bytes int) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.allowed[hash] = bytes
}

// unload says the opposite.
func (pool *programs) unload(hash moduleHash) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	delete(pool.allowed, hash)
	delete(pool.evicted, hash)
	for pool.modules[hash] != nil {
		pool.shrink(pool.modules[hash])
	}
}

func (pool *programs) take(m *loadedModule) loan {
	last := len(m.idle) - 1
	l := m.idle[last]
	m.idle, pool.idle = slices.Delete(m.idle, last, last+1), pool.idle-1
	return l
}

// takeBack ends a shard's loans.
func (pool *programs) takeBack(w *shard) {
	for _, l := range w.loans {
		pool.lent -= l.pinned
		pool.putIdle(l, w.limits)
	}
	clear(w.loans)
	w.loans = w.loans[:0]
	pool.returned.Broadcast()
}

func (w *shard) returnPrograms() {
	if pool := &w.host.programs; len(w.loans) > 0 {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.takeBack(w)
	}
}

func (w *shard) program(hash *moduleHash) (sandbox.Program, error) {
	for i := len(w.loans) - 1; i >= 0; i-- { // the latest is the likeliest
		if w.loans[i].module.hash == *hash {
			return w.loans[i].program, nil
		}
	}
	pool := &w.host.programs
	pool.mu.Lock()
	defer pool.mu.Unlock()
	// What is on loan can't be dropped, so shards take turns if that is much. One that waits holds nothing.
	tooMuchLent := func() bool { return w.limits.ProgramBytes.Exceeded(2 * pool.lent) }
	if w.limits.MaxLoans.Reached(len(w.loans)) || tooMuchLent() {
		pool.takeBack(w)
	}
	for tooMuchLent() {
		pool.returned.Wait()
	}
	l, err := w.host.lend(*hash)
	if err == nil {
		w.loans, pool.lent = append(w.loans, l), pool.lent+l.pinned
		pool.trim(w.limits)
	}
	// A service pays for loading its module again, but not for the first time, or for another shard's loading.
	if w.watch != nil && !pool.evicted[*hash] {
		w.watch.Lap(math.MaxInt64)
	}
	return l.program, err
}

// lend returns an instance of a module.
func (h *Host) lend(hash moduleHash) (loan, error) {
	pool := &h.programs
	m := pool.modules[hash]
	if m == nil {
		pool.openBeside(hash)
		m = pool.modules[hash]
	}
	if m != nil && len(m.idle) > 0 {
		return pool.take(m), nil
	}
	p, err := pool.makeBeside(m, h.instanceMaker(hash))
	if errors.Is(err, sandbox.ErrInvalidModule) {
		return loan{}, sandbox.ErrInvalidModule
	} else if err != nil {
		h.env.Fail(err) // this machine's trouble must not become the service's outcome
		return loan{}, err
	}
	return pool.add(hash, p), nil
}

// openBeside fetches a module from the cache without the lock, since a replay needs hundreds before the loaders have them.
// One that has been evicted is too large for that.
func (pool *programs) openBeside(hash moduleHash) {
	if pool.cached == nil || pool.evicted[hash] || !pool.lacks(hash) {
		return
	}
	pool.mu.Unlock()
	template := pool.cached(hash)
	if pool.mu.Lock(); template != nil && pool.lacks(hash) {
		pool.addModule(hash, template)
	}
}

// instanceMaker returns the quickest way to an instance. Only a replica that lacks a module which its group has run needs
// the compiler here: it can't go on without that. A group runs no module that its leader, or a majority, has yet to compile.
func (h *Host) instanceMaker(hash moduleHash) func() (sandbox.Program, error) {
	pool := &h.programs
	if m := pool.modules[hash]; m != nil && m.template != nil {
		return m.template.NewInstance
	}
	if pool.cached != nil {
		if template := pool.cached(hash); template != nil {
			return template.NewInstance
		}
	}
	h.meters.compilerWaits++
	code := h.Code(hash)
	return func() (sandbox.Program, error) { return Compile(hash, code, pool.load) }
}

// Compile passes a module's code to load, unless it has been damaged.
func Compile(hash [sha256.Size]byte, code []byte, load func([]byte) (sandbox.Program, error)) (sandbox.Program, error) {
	if sha256.Sum256(code) != hash {
		return nil, fmt.Errorf("%w: module %x", store.ErrDamaged, hash)
	}
	return load(code)
}

// makeBeside makes an instance. If the module, which may be nil, has others, its size is known. It can then count as lent
// already, and the other shards need not wait for it.
func (pool *programs) makeBeside(others *loadedModule, newInstance func() (sandbox.Program, error)) (sandbox.Program, error) {
	if others == nil || others.instances == 0 {
		return newInstance()
	}
	size := others.bytes / others.instances
	pool.lent += size
	pool.mu.Unlock()
	p, err := newInstance()
	pool.mu.Lock()
	pool.lent -= size
	pool.returned.Broadcast()
	return p, err
}
