package replica

import (
	"meridian/internal/replica/clocks"
	"meridian/internal/statemachine/machine"
)

// newLeaderClock goes on from the last stamp in the log.
func newLeaderClock(r *Replica) clocks.Leader {
	base, _ := r.log.Base()
	entry, term := r.lastUnapplied(func(e machine.Opened) bool { return e.Stamp != 0 })
	if term == 0 && r.state.applied >= base {
		_, term = r.steady.Last()
	}
	return clocks.NewLeader(r.world, &r.cfg.Limits.Clock, r.cfg.Replicas, term, entry.Stamp)
}

// lastUnapplied returns the last of this build's entries that matches and has yet to be applied. Its term is 0 if there is none.
func (r *Replica) lastUnapplied(matches func(machine.Opened) bool) (entry machine.Opened, term uint64) {
	base, _ := r.log.Base()
	for index := r.log.Last(); index > max(base, r.state.applied); index-- {
		entries, err := r.log.Entries(index, index+1, 0)
		if err != nil {
			r.fail(err)
			break
		}
		if entry, err := r.build.OpenEntry(entries[0].Data); err == nil && matches(entry) {
			return entry, entries[0].Term
		}
	}
	return machine.Opened{}, 0
}
