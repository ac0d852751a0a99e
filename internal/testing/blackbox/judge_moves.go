package blackbox

import (
	"cmp"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
)

func committed(p apiv1.Phase) bool {
	return p == apiv1.Phase_PHASE_COMMITTED || p == apiv1.Phase_PHASE_DONE
}

func aborted(p apiv1.Phase) bool { return p == apiv1.Phase_PHASE_ABORTED }

// decisions checks that the registry forgot no order, ended each move, and took back no commit or abort.
func (j *judge) decisions() {
	moves := map[uint64]*apiv1.Move{}
	for _, m := range j.Moves {
		moves[m.Id] = m
		if m.Phase != apiv1.Phase_PHASE_DONE && !aborted(m.Phase) {
			j.broken(Recovery, "a move never ended: %v", m)
		}
		if m.Staged && slices.ContainsFunc(m.Timeline, func(s *apiv1.Step) bool { return s.Phase > apiv1.Phase_PHASE_COPYING && !aborted(s.Phase) }) {
			j.broken(Decisions, "a move that was only staged went beyond its copy: %v", m)
		}
	}
	for _, o := range j.Orders {
		if o.Number != 0 && o.Again != o.Number {
			j.broken(Decisions, "one key gave two orders: %+v", o)
		}
		for _, id := range o.Moves {
			if m := moves[id]; m == nil || m.Order != o.Number {
				j.broken(Decisions, "move %d of %+v is now %v", id, o, m)
			}
		}
	}
	for _, g := range j.Glimpses {
		m := moves[g.Move]
		if m == nil || committed(g.Phase) && !committed(m.Phase) || aborted(g.Phase) && !aborted(m.Phase) {
			j.broken(Decisions, "move %d was %v at %v, and is now %v", g.Move, g.Phase, g.At, m)
		}
	}
}

// A tenure is the time for which one group owned a service. The first has epoch 1.
type tenure struct {
	group   uint32
	version uint64 // of the first table that says so
}

// owners checks that each service's committed moves form one chain, and that all that was seen agrees with it.
func (j *judge) owners(addresses []string) {
	moves, lookups, known := map[string][]*apiv1.Move{}, map[string][]Lookup{}, map[uint64]time.Duration{}
	for _, m := range j.Moves {
		if committed(m.Phase) {
			moves[m.Address] = append(moves[m.Address], m)
		}
	}
	for _, l := range j.Lookups {
		lookups[l.Service] = append(lookups[l.Service], l)
	}
	for _, g := range j.Glimpses {
		if at, ok := known[g.Move]; committed(g.Phase) && (!ok || g.At < at) {
			known[g.Move] = g.At
		}
	}
	for _, address := range addresses {
		tenures := j.tenures(address, moves[address])
		epochs := append(j.lookups(tenures, lookups[address]), j.places(tenures, j.calls[address])...)
		for _, m := range moves[address] {
			if at, ok := known[m.Id]; ok {
				epochs = append(epochs, sighting{0, at, int(m.Receipt.GetEpoch()), m})
			}
		}
		falls(epochs, func(earlier, later sighting) {
			j.broken(OneOwner, "%+v had epoch %d, and began after %+v had shown epoch %d", later.what, later.value, earlier.what, earlier.value)
		})
	}
}

func (j *judge) tenures(address string, moves []*apiv1.Move) []tenure {
	slices.SortFunc(moves, func(a, b *apiv1.Move) int { return cmp.Compare(a.Receipt.GetEpoch(), b.Receipt.GetEpoch()) })
	s := j.Services[address]
	tenures := []tenure{{group: s.Home}}
	for _, m := range moves {
		last := tenures[len(tenures)-1]
		if m.Source != last.group || int(m.Receipt.GetEpoch()) != len(tenures)+1 || m.Receipt.GetVersion() <= last.version {
			j.broken(OneOwner, "after the owners %+v came %v", tenures, m)
		}
		tenures = append(tenures, tenure{m.Destination, m.Receipt.GetVersion()})
	}
	if last := tenures[len(tenures)-1]; s.Read && s.Owner != last.group {
		j.broken(OneOwner, "%s ends on group %d, and its moves lead to %d", address, s.Owner, last.group)
	}
	return tenures
}

func (j *judge) lookups(tenures []tenure, lookups []Lookup) (epochs []sighting) {
	for _, l := range lookups {
		epoch := len(tenures)
		for tenures[epoch-1].version > l.Version {
			epoch--
		}
		if int(l.Epoch) != epoch || l.Group != tenures[epoch-1].group {
			j.broken(OneOwner, "the table said %+v, and the receipts say epoch %d, %+v", l, epoch, tenures[epoch-1])
		}
		if !l.Past {
			epochs = append(epochs, sighting{l.Sent, l.Ended, int(l.Epoch), l})
		}
	}
	return epochs
}

// places checks that each call ran on the group that owned its epoch.
func (j *judge) places(tenures []tenure, calls []*Call) (epochs []sighting) {
	for _, c := range calls {
		o := c.outcome()
		if o == nil || o.Result == NoReply {
			continue
		}
		if o.Epoch < 1 || int(o.Epoch) > len(tenures) || tenures[o.Epoch-1].group != o.Group {
			j.broken(OneOwner, "it ran on a group that didn't own that epoch (of %d): %v", len(tenures), c)
		}
		epochs = append(epochs, sighting{c.sent(), o.Ended, int(o.Epoch), c})
	}
	return epochs
}
