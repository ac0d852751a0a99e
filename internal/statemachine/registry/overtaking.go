package registry

import (
	"fmt"

	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A command whose client has given up may be held up anywhere, and arrive after that client's next. So a command says as of
// which entry it was asked for. That is read by a confirmed query, so one that is asked for later has a higher index. Whatever a
// command can set and another undo keeps the highest that has set it, even to the value that it had, and refuses a lower one.
// A command with none, such as the autopilot's, has no client who could have gone on, and takes no part.

// checkAsOf refuses a command if a later one has set a thing.
func checkAsOf(c *request.Command, set uint64, format string, args ...any) error {
	if c.GetAsOf() != 0 && c.AsOf < set {
		return conflict("a later change of %s has overtaken this one, which has changed nothing", fmt.Sprintf(format, args...))
	}
	return nil
}

// yieldsTo returns the part of a service's index that stops a command which closes or deletes it. An operator's yields only to
// operators, or an owner that kept changing its service could never be stopped.
func yieldsTo(c *request.Command, s *record.Service, set uint64) uint64 {
	if c.Operator {
		return min(set, s.OperatorsAsOf)
	}
	return set
}

// noteOperator follows a change of a service's module or audience.
func noteOperator(c *request.Command, s *record.Service) {
	if c.Operator {
		s.OperatorsAsOf = max(s.OperatorsAsOf, c.AsOf)
	}
}

// placedAsOf is the latest index that has said where a service is to be. An order says that, and so do a cancel, a pin and the end of
// its group's draining.
func (r *Registry) placedAsOf(s *record.Service) uint64 {
	asOf := max(s.OrderedAsOf, r.state.OrderedAsOf)
	if s.Pinned {
		asOf = max(asOf, s.PinnedAsOf)
	}
	if g := r.group(s.Owner); !g.GetDraining() {
		asOf = max(asOf, g.GetDrainingAsOf())
	}
	return asOf
}

// shutOutOlderOrders records an order's index for every service that it speaks of. It makes no difference whether the service
// moves, is in place or is refused: the client has gone on from whatever it had asked for before.
func (d *draft) shutOutOlderOrders(keepOthers bool) {
	r, asOf := d.r, d.command.AsOf
	if keepOthers {
		r.state.OrderedAsOf = max(r.state.OrderedAsOf, asOf)
	}
	for _, address := range d.addresses {
		r.markOrdered(address, asOf)
	}
}

// markOrdered also follows a cancel or a pause, since the order that was to finish a staged move may be on its way.
func (r *Registry) markOrdered(address string, asOf uint64) {
	if s, err := r.live(address); err == nil && asOf > s.OrderedAsOf {
		s.OrderedAsOf = asOf
		r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	}
}
