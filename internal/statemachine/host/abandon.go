package host

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/tickets"
)

// A reply that its service has forgotten stays open (tickets.go). So a group reports the old ones, and the owner can end them.

// abandon carries out a call of grid.MethodAbandon. It ends the earliest tickets first, and one step's worth of them.
func (w *shard) abandon(t *handler) {
	s := t.service
	w.verdict = executor.Decided
	order, err := grid.DecodeAbandon(t.message.Body)
	if err != nil {
		w.rejectUnrun(t, "not an order to abandon replies")
		return
	}
	var old []tickets.ID
	for id, ticket := range s.tickets.All {
		meant := t.instance == "" || s.tickets.Owner(id) == t.instance
		if meant && !ticket.HasTimeout && s.ticketAge(ticket, w.env.Now) >= order.OlderThan {
			old = append(old, id)
		}
	}
	slices.Sort(old)
	ended := min(len(old), w.limits.SweepItems.Get())
	w.ledger.Charge((s.tickets.Len()+len(old))*budgets.ReviewWork+ended*budgets.RecordWork, 0)
	for _, id := range old[:ended] {
		w.env.Note("reply abandoned")
		w.redeem(s, id, grid.NoReply, nil)
	}
	w.conclude(s, &t.asker, grid.Replied, grid.Abandoned{Ended: uint64(ended), Left: uint64(len(old) - ended)}.Encode())
}

// namedOverdue is how many of one tenant's services with overdue replies a group names.
const namedOverdue = 8

// describeOverdue returns the plain tickets that are overdue at a steady time, or nil. It names some services of each tenant, since
// one report serves the metrics of all. Those of the tenant that asks come first, and then those with the oldest.
func (h *Host) describeOverdue(at grid.Time, tenant *string) *control.OverdueReplies {
	all, own := new(control.OverdueReplies), map[*control.OverdueReplies_Service]int{}
	owner, named := map[*control.OverdueReplies_Service]string{}, map[string]int{}
	for s := range h.services {
		one := s.overdueReplies(max(at, h.env.Now))
		if one == nil {
			continue
		}
		all.Services, all.Replies, all.Named = all.Services+1, all.Replies+one.Replies, append(all.Named, one)
		if owner[one] = s.tenant.name; tenant != nil && s.tenant.name == *tenant {
			own[one] = 1
		}
	}
	if all.Services == 0 {
		return nil
	}
	slices.SortStableFunc(all.Named, func(a, b *control.OverdueReplies_Service) int {
		return cmp.Or(cmp.Compare(own[b], own[a]), cmp.Compare(b.OldestNanos, a.OldestNanos))
	})
	all.Named = slices.DeleteFunc(all.Named, func(one *control.OverdueReplies_Service) bool {
		named[owner[one]]++
		return named[owner[one]] > namedOverdue
	})
	return all
}

func (s *service) overdue(t *tickets.Ticket, at grid.Time) bool {
	return !t.HasTimeout && s.ticketAge(t, at) > grid.OverdueReply
}

func (s *service) overdueReplies(at grid.Time) *control.OverdueReplies_Service {
	if s.tickets.Plain() == 0 || s.deleted {
		return nil
	}
	var replies, oldest int64
	for _, t := range s.tickets.All {
		if s.overdue(t, at) {
			replies, oldest = replies+1, max(oldest, int64(s.ticketAge(t, at)))
		}
	}
	if replies == 0 {
		return nil
	}
	return &control.OverdueReplies_Service{Address: s.shard.host.rows[s.id].Address, Replies: replies, OldestNanos: oldest}
}
