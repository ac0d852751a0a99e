package replica

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A majority is enough for every step of a move. But a replica that lacks the copy applies nothing from the takeover on, until
// it has fetched it. So how long a majority waits for the others depends on who would be left to serve:
//
//   - ShortGrace, if the group would keep some slack: a majority and one more, with the leader, and not all in one zone.
//   - Otherwise CopyGrace for a copy, and ApplyGrace for its verification.
//
// Those that other moves have left behind don't count as serving. If one move left two replicas of seven, and the next two
// others, the group would stop. One that falls ever further behind takes a delta (delta.go).
// journal/leaving-replicas-behind.md has the figures.

// A replicaSet has a bit for each replica of a group.
type replicaSet uint64

func (s replicaSet) has(index int) bool { return s>>index&1 != 0 }
func (s replicaSet) size() int          { return bits.OnesCount64(uint64(s)) }

// noteDone keeps since when this replica has had each of the modules and copies for which a majority waits CopyGrace.
func (r *Replica) noteDone(s *control.ReplicaStatus) {
	before := r.state.doneAt
	r.state.doneAt = map[task]time.Duration{}
	note := func(c task) { r.state.doneAt[c] = cmp.Or(before[c], r.statusAt) }
	for _, hash := range s.Compiled {
		note(task{module: string(hash)})
	}
	for _, c := range r.state.tasks.Copies {
		if stage := nextStage(c); reached(c.Move, stage)(s) {
			note(task{move: c.Move, stage: stage})
		}
	}
}

// A task is a module to compile, a stage of a move's copy, or an index to reach.
type task struct {
	module     string
	uncompiled bool // that module is to be unloaded instead
	move       grid.MoveID
	stage      control.Ready_Stage
	index      uint64
}

type agreement struct {
	since    time.Duration // that a majority has done it
	logged   bool
	loggedAt time.Duration
	late     replicaSet // the replicas that were no longer waited for when it was logged
}

// agree reports, once, that a majority has done a task and that the other live replicas have too, or have
// had their time.
func (f *observations) agree(before map[task]agreement, c task, grace *limits.Duration, has func(*control.ReplicaStatus) bool) (news, everyone bool) {
	done := f.liveReplicas(has)
	a, known := before[c]
	if !a.logged && done.size() < grid.Majority(len(f.statuses)) {
		return false, false
	}
	if f.agreed == nil {
		f.agreed = make(map[task]agreement, len(before))
	}
	if a.logged {
		f.agreed[c] = a
		return false, done.size() == len(f.statuses)
	}
	now, late, short := f.r.world.Elapsed(), f.awaited(c)&^done, &f.r.limits.ShortGrace
	if !known {
		a.since = now
		if at, ok := f.r.state.doneAt[c]; ok && at < f.r.leader.since { // or no grace would end while leaders keep changing
			a.since = at
		}
	}
	switch {
	case late == 0 || grace.Reached(now-a.since):
		news = true
	case c.index == 0 && f.hasSlack(done&^f.leftBehind): // to settle without a replica costs the source its disk space for longer
		if news = short.Reached(now - a.since); !news {
			f.reviewAt(a.since + short.Get())
		}
	}
	if news {
		a.logged, a.loggedAt, a.late = true, now, late
	}
	f.agreed[c] = a
	return news, done.size() == len(f.statuses)
}

// agreeToFreeze is agree for the last step before a takeover.
func (f *observations) agreeToFreeze(before map[task]agreement, move grid.MoveID) bool {
	verified, grace := reached(move, control.Ready_VERIFIED), &f.r.limits.ApplyGrace
	holders := f.liveReplicas(verified)
	if (holders &^ f.leftBehind).size() < grid.Majority(len(f.statuses)) {
		grace = &f.r.limits.CopyGrace
	}
	news, _ := f.agree(before, task{move: move, stage: control.Ready_VERIFIED}, grace, verified)
	if news {
		f.leftBehind |= ^holders
	}
	return news
}

// findLeftBehind finds the replicas that lack a copy for which the group has stopped waiting.
func (f *observations) findLeftBehind(before map[task]agreement) {
	tasks := &f.r.state.tasks
	f.leftBehind = 0
	for _, c := range tasks.Checks {
		if c.Passed || before[task{move: c.Move, stage: control.Ready_VERIFIED}].logged {
			f.leftBehind |= ^f.liveReplicas(reached(c.Move, control.Ready_VERIFIED))
		}
	}
	sealed := func(move uint64) bool { return f.check(move) == nil }
	f.leftBehind |= f.liveReplicas(func(s *control.ReplicaStatus) bool { return slices.ContainsFunc(s.Lacking, sealed) })
}

// liveReplicas returns those that are sound, in touch, and pass a test.
func (f *observations) liveReplicas(has func(*control.ReplicaStatus) bool) (set replicaSet) {
	for i, s := range f.statuses {
		if s.GetSound() && f.live.has(i) && has(s) {
			set |= 1 << i
		}
	}
	return set
}

// awaited returns the replicas that are given time for a task.
func (f *observations) awaited(c task) (set replicaSet) {
	for i, s := range f.statuses {
		if f.live.has(i) && (s == nil || s.Sound) && !f.slow(i) && !f.hadItsGrace(c, i) {
			set |= 1 << i
		}
	}
	return set
}

// hadItsGrace reports whether a replica has been waited for once in a move's copy, and still has no byte of it. Or else it has
// stopped at a takeover, and can reach no index until it has fetched the copy.
func (f *observations) hadItsGrace(c task, index int) bool {
	s := f.statuses[index]
	if c.index != 0 {
		return f.leftBehind.has(index) && len(s.GetCopying()) > 0
	}
	return c.stage == control.Ready_COPIED && f.outwaited[c.move].has(index) &&
		!hasMove(s.GetNear(), uint64(c.move)) && copyingBytes(s, c.move) == 0
}

func (f *observations) hasSlack(serving replicaSet) bool {
	own := f.r.cfg.Zone
	elsewhere := f.liveReplicas(func(s *control.ReplicaStatus) bool { return s.Zone != own })
	return serving.size() > grid.Majority(len(f.statuses)) && serving.has(int(f.r.cfg.Self.Index)) && (elsewhere == 0 || serving&elsewhere != 0)
}

// reviewAt has the leader look for news at a time that its tick would miss.
func (f *observations) reviewAt(at time.Duration) {
	r, l, now := f.r, f.r.leader, f.r.world.Elapsed()
	if now < f.reviewDue && f.reviewDue <= at {
		return
	}
	f.reviewDue = at
	r.control.After(at-now, func() {
		if r.leader == l {
			f.review()
			r.settle()
		}
	})
}
