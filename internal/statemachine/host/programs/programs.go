// Package programs holds one replica's compiled modules and their instances, which the shards borrow. Nothing here is replicated:
// it decides only when an instance has to be made again. Package modules says which modules to keep.
package programs

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// A Hash names a module.
type Hash = [sha256.Size]byte

// A Pool gives a module as many instances as have ever run at once, while there is memory for them. Any lane may use it.
//
// The group's budget allows each loaded module some memory, by the size of its code (package modules). What modules really
// take beyond that is their excess, and all of them share one limit for it.
type Pool struct {
	env    *machine.Env
	limits *limits.Host

	mu       sync.Mutex // during a round, also for the store's first part and for Env.Fail
	returned sync.Cond  // of a loan
	load     func(code []byte) (sandbox.Program, error)
	cached   func(hash Hash) sandbox.Template // may be nil
	modules  map[Hash]*loadedModule
	allowed  map[Hash]int  // bytes, for each module that the group has loaded
	evicted  map[Hash]bool // those that have lost an instance
	idle     int           // instances
	excess   int           // of all modules
	lent     int           // the bytes that loans keep from being dropped

	compilerWaits uint64 // see instanceMaker
}

// NewPool returns an empty pool. The function compiles a module.
func NewPool(env *machine.Env, load func(code []byte) (sandbox.Program, error)) *Pool {
	pool := &Pool{env: env, limits: &env.Limits.Host, load: load, modules: map[Hash]*loadedModule{}, allowed: map[Hash]int{}, evicted: map[Hash]bool{}}
	pool.returned.L = &pool.mu
	return pool
}

// StoreLock is what a shard holds during a round to read the store's first part, as the pool does for a module's code.
func (pool *Pool) StoreLock() sync.Locker { return &pool.mu }

// CompilerWaits counts the times that a handler has waited for the compiler. It must not be called during a round.
func (pool *Pool) CompilerWaits() uint64 { return pool.compilerWaits }

// A loadedModule is one that has instances, or a template for them.
type loadedModule struct {
	hash      Hash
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
func (pool *Pool) UseCache(cached func(hash Hash) sandbox.Template) {
	pool.cached = cached
}

// Warm hands over a module that was loaded on another lane, so that no call waits for that.
func (pool *Pool) Warm(hash Hash, p sandbox.Program) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.lacks(hash) {
		pool.putIdle(pool.add(hash, p))
	} else {
		closeProgram(p)
	}
}

// Keep hands over a module whose instances are to be made when they are needed.
func (pool *Pool) Keep(hash Hash, t sandbox.Template) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.lacks(hash) {
		pool.addModule(hash, t)
		pool.trim()
	}
}

// Has reports whether a module is ready to run.
func (pool *Pool) Has(hash Hash) bool {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.modules[hash] != nil
}

// Template returns a module that is ready for new instances, or nil.
func (pool *Pool) Template(hash Hash) sandbox.Template {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if m := pool.modules[hash]; m != nil {
		return m.template
	}
	return nil
}

func (pool *Pool) lacks(hash Hash) bool {
	_, wanted := pool.allowed[hash]
	return wanted && pool.modules[hash] == nil
}

func (pool *Pool) addModule(hash Hash, t sandbox.Template) *loadedModule {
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
func (pool *Pool) add(hash Hash, p sandbox.Program) loan {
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

func (pool *Pool) resize(m *loadedModule, by int) {
	pool.excess -= m.excess()
	m.bytes += by
	pool.excess += m.excess()
}

func (pool *Pool) putIdle(l loan) {
	m, before := l.module, l.own
	l.measure()
	pool.resize(m, l.own-before)
	m.idle, pool.idle = append(m.idle, l), pool.idle+1
	pool.trim()
}

// trim brings the pool within its limits. The module with the most excess loses an idle instance first, and when it has
// no instance left, its template. So a large module can't push out a modest one.
func (pool *Pool) trim() {
	for {
		tooMany, tooLarge := pool.limits.MaxPrograms.Exceeded(pool.idle), pool.limits.ProgramBytes.Reached(pool.excess)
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
func (pool *Pool) shrink(m *loadedModule) {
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

// Allow says, between rounds, that the pool is to keep a module.
func (pool *Pool) Allow(hash Hash, bytes int) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.allowed[hash] = bytes
}

// Unload says the opposite.
func (pool *Pool) Unload(hash Hash) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	delete(pool.allowed, hash)
	delete(pool.evicted, hash)
	for pool.modules[hash] != nil {
		pool.shrink(pool.modules[hash])
	}
}

func (pool *Pool) take(m *loadedModule) loan {
	last := len(m.idle) - 1
	l := m.idle[last]
	m.idle, pool.idle = slices.Delete(m.idle, last, last+1), pool.idle-1
	return l
}
