package programs

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

// Loans are the instances that one shard has until the end of its round.
type Loans struct{ held []loan }

// Find returns the shard's instance of a module, or nil.
func (ls *Loans) Find(hash *Hash) sandbox.Program {
	for i := len(ls.held) - 1; i >= 0; i-- { // the latest is the likeliest
		if ls.held[i].module.hash == *hash {
			return ls.held[i].program
		}
	}
	return nil
}

// Lend adds an instance of a module to a shard's loans. It asks for the module's code only if it needs the compiler, and reports
// whether the module has ever lost an instance for its size.
func (pool *Pool) Lend(to *Loans, hash Hash, code func(Hash) []byte) (p sandbox.Program, evicted bool, err error) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	// What is on loan can't be dropped, so shards take turns if that is much. One that waits holds nothing.
	tooMuchLent := func() bool { return pool.limits.ProgramBytes.Exceeded(2 * pool.lent) }
	if pool.limits.MaxLoans.Reached(len(to.held)) || tooMuchLent() {
		pool.takeBack(to)
	}
	for tooMuchLent() {
		pool.returned.Wait()
	}
	l, err := pool.instance(hash, code)
	if err == nil {
		to.held, pool.lent = append(to.held, l), pool.lent+l.pinned
		pool.trim()
	}
	return l.program, pool.evicted[hash], err
}

// TakeBack ends a shard's loans. It must come before the end of the entry, which it fails if the machine has failed a handler.
func (pool *Pool) TakeBack(from *Loans) {
	if len(from.held) > 0 {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		pool.takeBack(from)
	}
}

func (pool *Pool) takeBack(from *Loans) {
	for _, l := range from.held {
		if err := sandbox.TroubleOf(l.program); err != nil {
			pool.env.Fail(fmt.Errorf("running module %x: %w", l.module.hash, err)) // what its handlers have ended in must not count
		}
		pool.lent -= l.pinned
		pool.putIdle(l)
	}
	clear(from.held)
	from.held = from.held[:0]
	pool.returned.Broadcast()
}

// instance returns an idle instance of a module, or a new one.
func (pool *Pool) instance(hash Hash, code func(Hash) []byte) (loan, error) {
	m := pool.modules[hash]
	if m == nil {
		pool.openBeside(hash)
		m = pool.modules[hash]
	}
	if m != nil && len(m.idle) > 0 {
		return pool.take(m), nil
	}
	p, err := pool.makeBeside(m, pool.instanceMaker(hash, code))
	if errors.Is(err, sandbox.ErrInvalidModule) {
		return loan{}, sandbox.ErrInvalidModule
	} else if err != nil {
		pool.env.Fail(err) // this machine's trouble must not become the service's outcome
		return loan{}, err
	}
	return pool.add(hash, p), nil
}

// instanceMaker returns the quickest way to an instance. Only a replica that lacks a module which its group has run needs
// the compiler here: it can't go on without that. A group runs no module that its leader, or a majority, has yet to compile.
func (pool *Pool) instanceMaker(hash Hash, codeOf func(Hash) []byte) func() (sandbox.Program, error) {
	if m := pool.modules[hash]; m != nil && m.template != nil {
		return m.template.NewInstance
	}
	if pool.cached != nil {
		if template := pool.cached(hash); template != nil {
			return template.NewInstance
		}
	}
	pool.compilerWaits++
	code := codeOf(hash)
	return func() (sandbox.Program, error) { return Compile(hash, code, pool.load) }
}

// openBeside fetches a module from the cache without the lock, since a replay needs hundreds before the loaders have them.
// One that has been evicted is too large for that.
func (pool *Pool) openBeside(hash Hash) {
	if pool.cached == nil || pool.evicted[hash] || !pool.lacks(hash) {
		return
	}
	pool.mu.Unlock()
	template := pool.cached(hash)
	if pool.mu.Lock(); template != nil && pool.lacks(hash) {
		pool.addModule(hash, template)
	}
}

// makeBeside makes an instance. If the module, which may be nil, has others, its size is known. It can then count as lent
// already, and the other shards need not wait for it.
func (pool *Pool) makeBeside(others *loadedModule, newInstance func() (sandbox.Program, error)) (sandbox.Program, error) {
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

// Compile passes a module's code to load, unless it has been damaged.
func Compile(hash Hash, code []byte, load func([]byte) (sandbox.Program, error)) (sandbox.Program, error) {
	if sha256.Sum256(code) != hash {
		return nil, fmt.Errorf("%w: module %x", store.ErrDamaged, hash)
	}
	return load(code)
}
