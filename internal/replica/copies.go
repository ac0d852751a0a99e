package replica

import (
	"slices"
	"sync"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/transfer"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
)

// This file joins the copies of arriving services (host/arrival/copy.go) to the lanes that fetch and verify them.

// onCopies takes the puller's report, on its lane.
func (r *Replica) onCopies(copies []transfer.Status) {
	r.applier.lane.Do(func() { r.applier.onCopies(copies) })
	r.control.Do(func() {
		r.state.copies = copies
		r.sendOwnStatus()
		r.settle()
	})
}

func (r *Replica) logCopy(a transfer.Account) {
	r.cfg.Log.Info("copying", "move", a.Move, "mib", a.Bytes>>20, "ms", a.Took.Milliseconds(), "share_percent", int(100*a.Share),
		"ms_writing", a.Writing.Milliseconds(), "rounds", a.Rounds, "pages", a.Pages, "source_rests", a.SourceRests, "refusals", a.Refusals, "slow_senders", a.SlowSenders)
}

func (a *applier) onCopies(copies []transfer.Status) {
	if a.host == nil {
		return
	}
	for _, c := range copies {
		if c.Done {
			a.host.Arrivals().Fetched(c.Move)
		}
	}
	a.copyChanged()
}

// copyChanged goes on after a copy has been opened or verified between two entries.
func (a *applier) copyChanged() {
	if tasks := a.takeTasks(); tasks != nil {
		a.report(tasks, nil)
		a.verifyCopies()
		a.run()
	}
}

// verifyCopies has the copies read back that have caught up with their changes. The snapshot must have no
// checkpoint that is later than the claims.
func (a *applier) verifyCopies() {
	h := a.host
	if h == nil || a.withheld != nil {
		return
	}
	var claims []host.Claim
	for _, claim := range h.Arrivals().TakeClaims() {
		if claim.Remembered {
			a.reread(h, claim, 0)
		} else {
			claims = append(claims, claim)
		}
	}
	if len(claims) == 0 {
		return
	}
	verified := func(verdicts []transfer.Verdict) {
		a.lane.Do(func() {
			if a.host != h {
				return
			}
			var wrong []host.Claim
			for _, v := range verdicts {
				if a.r.cfg.Event("copy read back"); !v.Matches && a.triesAgain(v.Move) {
					a.r.cfg.Event("wrong digest")
					wrong = append(wrong, v.Claim)
					continue
				}
				h.Arrivals().Verified(v.Move, v.Matches)
				a.reread(h, v.Claim, a.r.cfg.Limits.Transfer.RereadInterval.Get())
			}
			if len(wrong) > 0 {
				a.tellControl(func() { a.r.discardCopies(wrong...) })
			}
			a.copyChanged()
		})
	}
	// The checkpoint that is being written does no harm, so only the next has to wait.
	verify := sync.OnceFunc(func() {
		if snapshot, err := a.r.store.Pin(); err != nil {
			a.r.fail(err)
		} else {
			a.r.verifier.Verify(snapshot, claims, verified)
		}
	})
	a.writer.Do(verify)
	if a.writing {
		a.r.verifier.Lane.Do(verify)
	}
}

// triesAgain reports whether a wrong copy is fetched again before it counts toward an abort. A group's first copies all have the same
// pages, so one wrong sender spoils them all. The second ones each have a sender of their own. See journal/passing-pages-on.md.
func (a *applier) triesAgain(move grid.MoveID) bool {
	return a.discarded[move] == 0 && slices.Contains(a.tasks.Lacking, uint64(move))
}

// reread has a verified copy read again after a pause, and so on for as long as it waits for its commit. Usually that
// comes first. But a move that is paused may wait for days, and damage that is found only at the takeover makes the
// replica wait there.
func (a *applier) reread(h *host.Host, claim host.Claim, pause time.Duration) {
	r := a.r
	claim.Changes = nil
	a.lane.After(pause, func() {
		if a.host != h || !h.Arrivals().HoldsVerified(claim.Move) {
			return
		}
		began, l := r.world.Elapsed(), &r.cfg.Limits.Transfer
		r.verifier.Scrub(claim.Space, claim.Sum.Bytes, func() {
			a.reread(h, claim, max(l.RereadInterval.Use(), time.Duration(l.RereadPause.Use())*(r.world.Elapsed()-began)))
		})
	})
}

// durable returns the index that this replica could reach again from its own disk.
func (r *Replica) durable() uint64 {
	index := min(r.state.applied, r.log.Flushed())
	if r.state.unread != 0 {
		return min(index, r.state.unread-1)
	}
	return index
}

// waitsForCopy holds back an entry that takes over a service of which this replica has no verified copy.
func (a *applier) waitsForCopy(entry machine.Opened) bool {
	if a.host == nil {
		return false
	}
	r, awaited := a.r, a.host.Arrivals().Awaits(entry)
	defer a.readOn()
	if awaited == a.awaited {
		return awaited.Move != 0
	}
	a.awaited = awaited
	r.verifier.SetAwaited(awaited.Move)
	a.stock()
	a.report(nil, nil)
	switch {
	case awaited.Move == 0:
		return false
	case awaited.Wrong:
		a.tellControl(func() { r.discardCopies(host.Claim{Move: awaited.Move, Space: awaited.Space}) })
	default:
		r.cfg.Event("waited for a copy")
		generation := a.generation
		r.puller.Lane.Do(func() {
			r.puller.Need(awaited.Move)
			r.control.Do(func() { // behind the puller's report
				if r.state.generation == generation {
					r.state.sought = awaited.Move
				}
			})
		})
	}
	return true
}

// discardCopies erases copies that are wrong, so that they are fetched again. A copy's writes are mixed with the others in
// the cache, so the state goes back to its last checkpoint, and the log is replayed from there.
func (r *Replica) discardCopies(wrong ...host.Claim) {
	r.recovery.reopenState("copy discarded", func(done func()) {
		for _, c := range wrong {
			r.cfg.Log.Warn("the copy of a service that is moving in doesn't match its digest, and will be fetched again", "move", c.Move)
			if err := r.store.Discard(c.Space); err != nil {
				r.fail(err)
				return
			}
			r.applier.lane.Do(func() { r.applier.discarded[c.Move]++ })
		}
		done()
	})
}

// missedCopy reports whether the replica is waiting for a copy that it can't fetch, and may take a peer's state instead.
func (r *Replica) missedCopy() bool {
	s := &r.state
	// Until the takeover is stable it may take no state, and its group may be unable to go on without it.
	r.store.SetCopiesUrgent(s.awaited != 0 && r.node.Stable() <= s.applied)
	unavailable := func(c transfer.Status) bool { return c.Move == s.awaited && c.Unavailable }
	if s.awaited == 0 || s.sought != s.awaited || !slices.ContainsFunc(s.copies, unavailable) {
		return false
	}
	r.inquire()
	return r.outdated()
}

// longestRoundTrip is to a replica of this group or of some others. A mirror's batch is acknowledged after a commit at each end.
func (r *Replica) longestRoundTrip(groups []grid.GroupID) (longest time.Duration) {
	for _, group := range groups {
		if group == grid.Registry { // which is always among them, and takes no batches
			group = r.cfg.Self.Group
		}
		for i := range r.cfg.sizeOf(group) {
			longest = max(longest, r.world.RoundTrip(grid.NodeID{Group: group, Index: uint16(i)}))
		}
	}
	return longest
}
