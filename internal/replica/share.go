package replica

import (
	"math"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/replica/budget"
	"meridian/internal/statemachine/machine"
)

// This file joins package budget to the replica: to its ticks, its statuses, its entries and the registry.

// A sharer is a leader's part.
type sharer struct {
	governor budget.Governor
	told     float64 // the share that the registry has for the group's moves, or 0 if it may have forgotten that
	due      bool    // it has yet to be told, with the next entry
	moved    bool    // some move has run since the last tick. A wave of them may begin and end between two
}

// retellRatio is how many times as large or as small as the registry thinks a share must be, for it to be told again.
const retellRatio = 1.1

func (r *Replica) measureRoom() {
	r.account.Measure(r.world.Elapsed(), world.BetweenEntries(r.world), func() float64 { return world.IdleCores(r.world) })
}

func (r *Replica) working() bool {
	_, used := r.account.Room(r.world.Elapsed())
	return used
}

func (r *Replica) tellRoom(s *control.ReplicaStatus) {
	room, used := r.account.Room(r.world.Elapsed())
	s.RoomPercent, s.Working = percentOf(room), used
}

// percentOf returns 0 for the whole, which then takes no space in a message.
func percentOf(share float64) uint32 { return uint32(math.Round(100*share)) % 100 }

func shareOf(percent uint32) float64 {
	if percent == 0 {
		return 1
	}
	return min(float64(percent)/100, 1)
}

func grantIn(o *control.Observations) budget.Grant {
	return budget.Grant{Share: shareOf(o.GetSharePercent()), Overloaded: o.GetOverloaded()}
}

// age returns the time since an entry was proposed.
func (l *leader) age(out *machine.Output) time.Duration {
	return max(0, l.observations.clock.Now().Sub(out.Now))
}

// timeEntry is called when an entry's results may leave, with its age when they were ready.
func (l *leader) timeEntry(index uint64, out *machine.Output, own time.Duration) {
	if index <= l.first+1 { // the election's entry has the stamp of the one before it, which may be of any age
		return
	}
	queued := l.proposer.gap / 2
	l.sharer.governor.Add(l.r.world.Elapsed(), budget.Entry{
		Wait: queued + l.age(out), Own: queued + own, Steps: int64(l.proposer.allowance.last.turns.Steps), Backlogged: out.Wake <= out.Now,
		Turns: l.proposer.allowance.last.turns.Took,
	})
}

// reviewShare is called at each tick.
func (l *leader) reviewShare() {
	r, s, f, now := l.r, &l.sharer, &l.observations, l.r.world.Elapsed()
	own, working := r.account.Room(now)
	in := budget.Inputs{Room: own, Working: working, Moving: r.state.tasks.Moving || s.moved}
	s.moved = false
	in.Working = working || f.liveReplicas((*control.ReplicaStatus).GetWorking) != 0
	if room, known := ofMajority(f, func(_ int, s *control.ReplicaStatus) float64 { return shareOf(s.RoomPercent) }); known {
		in.Room = room
	}
	s.governor.Step(now, in)
	share := s.governor.ForMoves(now, r.account.RoomInLog())
	if !in.Moving {
		s.told, s.due = 0, false
	} else if share > s.told*retellRatio || share < s.told/retellRatio || share == 1 && s.told != 1 {
		s.told, s.due = share, true
	}
}

// tell puts the share in an entry.
func (s *sharer) tell(o *control.Observations) {
	grant := s.governor.Grant()
	o.SharePercent, o.Overloaded = percentOf(grant.Share), grant.Overloaded
	if s.due {
		o.Slowdown, s.due = new(uint32(100/s.told)-100), false
	}
}

// A chargedLane charges all that it runs to the replica's account.
type chargedLane struct {
	world.Lane
	r     *Replica
	class budget.Class
}

func (l chargedLane) Do(f func()) {
	l.Lane.Do(func() {
		defer l.r.charge(l.class, world.SpareClock(l.r.world))
		f()
	})
}

// charge is for work that began at a time of world.SpareClock.
func (r *Replica) charge(c budget.Class, began time.Duration) {
	r.account.Charge(r.world.Elapsed(), c, began, world.SpareClock(r.world))
}

// chargeBackup is for a page that has been read, or nil. It tells the backup how long to rest before it asks for another.
func (r *Replica) chargeBackup(began time.Duration, page *apiv1.SnapshotResponse) {
	r.charge(budget.Backup, began)
	now := r.world.Elapsed()
	r.account.Reserve(now, budget.Backup, int64(len(page.GetPairs())))
	if rest := r.account.DueAt(budget.Backup) - now; page != nil && rest > 0 {
		page.Rest = durationpb.New(rest)
	}
}
