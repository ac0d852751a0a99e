package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/host/programs"
	"meridian/internal/storage/store"
)

type moduleHash = [sha256.Size]byte

// A moduleLoader gets modules ready in the background, so that the machine lane, to which it belongs, need not. It takes
// those that the group waits for, and beside them all that the group had loaded when the machine was opened.
//
// Each is first looked for in the machine's cache, which takes milliseconds. The compiler has lanes of its own, so a
// module that needs it holds up none that doesn't.
type moduleLoader struct {
	a                  *applier
	stages             map[moduleHash]loadStage
	openers, compilers loadQueue
	sweepers           []world.Lane        // open those that the group had loaded
	outdated           *atomic.Bool        // their present sweep is for an earlier host
	lost               map[moduleHash]bool // the group had these loaded, and this machine has yet to find or compile them
	reported           moduleReport
}

type loadStage uint8

const (
	opening loadStage = iota + 1
	compiling
	compiled // kept only while the group waits for it
)

// A loadQueue is modules that wait for one step, and the lanes for that.
type loadQueue struct {
	name    string
	waiting []moduleHash
	idle    []world.Lane
	busy    int
}

// A moduleReport is this replica's part of a control.ReplicaStatus. Each list is sorted.
type moduleReport struct{ compiled, uncompiled [][]byte }

// begin starts over for a host that has just been opened, or for none.
func (l *moduleLoader) begin(h *host.Host) {
	l.stages, l.lost, l.openers.waiting, l.compilers.waiting = map[moduleHash]loadStage{}, map[moduleHash]bool{}, nil, nil
	if l.outdated != nil {
		l.outdated.Store(true)
	}
	if l.reported = (moduleReport{}); h == nil {
		return
	}
	h.Programs().UseCache(l.a.r.cfg.Cached)
	l.sweep(h)
}

// sweep hands its lanes all their work at once. The machine lane, which could hand it out piece by piece, is about to replay
// the log, and would have to open each module itself.
func (l *moduleLoader) sweep(h *host.Host) {
	r, outdated := l.a.r, new(atomic.Bool)
	l.outdated = outdated
	for i, hash := range h.LoadedModules() {
		if i == len(l.sweepers) && !r.limits.ModuleLoaders.Reached(i) {
			l.sweepers = append(l.sweepers, r.world.NewLane("open", world.Background))
		}
		l.stages[hash], l.lost[hash] = opening, true
		l.sweepers[i%len(l.sweepers)].Do(func() {
			if !outdated.Load() {
				found, err := openModule(h, &r.cfg, hash, false)
				l.stepped(h, hash, found, err, func() {})
			}
		})
	}
}

func (l *moduleLoader) add(hash moduleHash) {
	if l.stages[hash] == 0 {
		l.stages[hash], l.openers.waiting = opening, append(l.openers.waiting, hash)
	}
}

func (l *moduleLoader) awaited(hash moduleHash) bool {
	return slices.Contains(l.a.tasks.Compile, hash)
}

// follow takes up the tasks. A module that the group no longer waits for is loaded all the same: its services will.
func (l *moduleLoader) follow() {
	maps.DeleteFunc(l.stages, func(hash moduleHash, stage loadStage) bool { return stage == compiled && !l.awaited(hash) })
	for _, hash := range l.a.tasks.Compile {
		l.add(hash)
	}
	l.dispatch()
	l.report()
}

func (l *moduleLoader) dispatch() {
	cfg, most := &l.a.r.cfg, &l.a.r.limits.ModuleLoaders
	for q := &l.openers; len(q.waiting) > 0 && !most.Reached(q.busy); {
		hash := l.next(q)
		needed := l.awaited(hash) && !l.a.replaying()
		l.run(q, hash, func(h *host.Host) (bool, error) { return openModule(h, cfg, hash, needed) })
	}
	// Anybody can send new modules, and each may take the compiler 1 GiB. So only lost ones are compiled side by side.
	for q := &l.compilers; len(q.waiting) > 0 && (q.busy == 0 || l.lost[l.next(q)] && !most.Reached(q.busy)); {
		hash := l.next(q)
		if !l.a.host.Modules().WasGiven(hash) { // it has been dropped meanwhile, which the tasks show only once that is committed
			q.remove(hash)
			delete(l.lost, hash)
			delete(l.stages, hash)
			continue
		}
		code := l.a.host.Modules().Code(hash)
		l.run(q, hash, func(h *host.Host) (bool, error) {
			return true, warm(h, hash, func() (sandbox.Program, error) { return programs.Compile(hash, code, cfg.Load) })
		})
	}
}

// openModule gives the host a module from the cache. It makes an instance only if one is about to be needed: a hostile
// module's may take a second.
func openModule(h *host.Host, cfg *Config, hash moduleHash, needed bool) (found bool, err error) {
	if h.Programs().Has(hash) {
		return true, nil
	}
	var template sandbox.Template
	if cfg.Cached != nil {
		template = cfg.Cached(hash)
	}
	switch {
	case template == nil:
		return false, nil
	case needed:
		return true, warm(h, hash, template.NewInstance)
	}
	h.Programs().Keep(hash, template)
	return true, nil
}

func warm(h *host.Host, hash moduleHash, newInstance func() (sandbox.Program, error)) error {
	program, err := newInstance()
	if err == nil {
		h.Programs().Warm(hash, program)
	}
	return err
}

func (l *moduleLoader) next(q *loadQueue) moduleHash {
	return q.waiting[max(0, slices.IndexFunc(q.waiting, l.awaited))]
}

func (q *loadQueue) remove(hash moduleHash) {
	q.waiting = slices.DeleteFunc(q.waiting, func(other moduleHash) bool { return other == hash })
}

// run does a module's step on one of the queue's lanes.
func (l *moduleLoader) run(q *loadQueue, hash moduleHash, step func(*host.Host) (done bool, err error)) {
	if len(q.idle) == 0 {
		q.idle = append(q.idle, l.a.r.world.NewLane(q.name, world.Background))
	}
	lane, h := q.idle[0], l.a.host
	q.idle, q.busy = q.idle[1:], q.busy+1
	q.remove(hash)
	lane.Do(func() {
		done, err := step(h)
		l.stepped(h, hash, done, err, func() { q.idle, q.busy = append(q.idle, lane), q.busy-1 })
	})
}

// stepped takes a step's result to the machine lane, and there calls release first. A module that is not done must be compiled.
// So must one that this machine has failed on, after a pause. The replica goes on meanwhile, and reports that it lacks the module.
func (l *moduleLoader) stepped(h *host.Host, hash moduleHash, done bool, err error, release func()) {
	if errors.Is(err, store.ErrDamaged) {
		l.a.r.fail(err)
		return
	}
	compile := func() { l.compilers.waiting = append(l.compilers.waiting, hash) }
	l.a.lane.Do(func() {
		switch release(); {
		case l.a.host != h:
		case err != nil && !errors.Is(err, sandbox.ErrInvalidModule):
			l.a.r.cfg.Log.Warn("could not load a module, and will try again", "module", hex.EncodeToString(hash[:]), "error", err)
			l.stages[hash] = compiling
			l.a.lane.After(l.a.r.limits.CompiledAgain.Get(), func() {
				if l.a.host == h {
					compile()
					l.dispatch()
				}
			})
		case !done:
			l.stages[hash] = compiling
			compile()
		default:
			l.finish(hash)
		}
		l.dispatch()
		l.report()
	})
}

func (l *moduleLoader) finish(hash moduleHash) {
	delete(l.lost, hash)
	if l.stages[hash] = compiled; !l.awaited(hash) {
		delete(l.stages, hash)
	}
}

// report tells the leader of any change.
func (l *moduleLoader) report() {
	var now moduleReport
	for hash, stage := range l.stages {
		switch {
		case stage == compiled:
			now.compiled = append(now.compiled, hash[:])
		case stage == compiling && l.a.host.Modules().MayRun(hash):
			now.uncompiled = append(now.uncompiled, hash[:])
		}
	}
	slices.SortFunc(now.compiled, bytes.Compare)
	slices.SortFunc(now.uncompiled, bytes.Compare)
	if slices.EqualFunc(now.compiled, l.reported.compiled, bytes.Equal) && slices.EqualFunc(now.uncompiled, l.reported.uncompiled, bytes.Equal) {
		return
	}
	l.reported = now
	l.a.tellControl(func() {
		l.a.r.state.modules = now
		l.a.r.sendOwnStatus()
	})
}

func lists(sorted [][]byte, hash []byte) bool {
	_, found := slices.BinarySearchFunc(sorted, hash, bytes.Compare)
	return found
}

// reviewModules keeps the group from running a module that its leader, or so many others that no majority is left, would
// have to compile first. All of its calls would wait for that.
func (f *observations) reviewModules(before map[task]agreement) {
	own := &f.r.state.modules
	for _, hash := range f.r.state.tasks.Compile {
		if !lists(own.compiled, hash[:]) {
			continue
		}
		has := func(s *control.ReplicaStatus) bool { return lists(s.Compiled, hash[:]) }
		c := task{module: string(hash[:])}
		if a := before[c]; a.logged && f.r.limits.CompiledAgain.Exceeded(f.r.world.Elapsed()-a.loggedAt) {
			delete(before, c) // the group may have taken our word, and asked for the module again before its tasks showed that
		}
		if ok, _ := f.agree(before, c, &f.r.limits.CopyGrace, has); ok {
			f.note().Compiled = append(f.note().Compiled, hash[:])
		}
	}
	live, lacking := 0, map[string]int{}
	for i, s := range f.statuses {
		if f.r.node.Live(i) {
			live++
			for _, hash := range s.GetUncompiled() {
				lacking[string(hash)]++
			}
		}
	}
	uncompiled := slices.Clone(own.uncompiled)
	for _, hash := range slices.Sorted(maps.Keys(lacking)) {
		if majority := grid.Majority(len(f.statuses)); live >= majority && live-lacking[hash] < majority && !lists(own.uncompiled, []byte(hash)) {
			uncompiled = append(uncompiled, []byte(hash))
		}
	}
	for _, hash := range uncompiled {
		c := task{module: string(hash), uncompiled: true}
		if !before[c].logged {
			f.note().Uncompiled = append(f.note().Uncompiled, hash)
		}
		if f.agreed == nil {
			f.agreed = map[task]agreement{}
		}
		f.agreed[c] = agreement{logged: true}
	}
}
