package registry

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A request's id covers one gateway's resends. A client that has had no answer asks another gateway, and the first may
// still submit its copy much later, when other commands have followed. So a command also has the client's key, and
// all copies with one key get the answer of the first, be that a refusal.

func keyOf(c *request.Command) string {
	return cmp.Or(c.GetDeploy().GetKey(), c.GetOrder().GetRequest().GetKey(), c.Key)
}

// identify gives a command that has a key the name of its memo, and a fingerprint of what its client has asked for.
func identify(p *record.Pending) error {
	c, name := p.Command, keyOf(p.Command)
	switch {
	case name == "":
		return nil
	case len(name) > maxNameBytes:
		return invalid("a key has at most %d bytes", maxNameBytes)
	}
	asked := proto.Message(&request.Command{Kind: c.Kind})
	whose := wire.Bytes([]byte{1}, []byte(c.Subject))
	if c.Tenant != "" {
		whose = wire.Bytes(wire.Bytes([]byte{2}, c.Tenant), c.Subject)
	}
	switch kind := c.Kind.(type) { // leave out what each gateway adds for itself
	case *request.Command_Order:
		if asked = askedOf(kind.Order); kind.Order.GetRequest().GetKey() != "" {
			whose = []byte{0} // all operators share the names of orders
		}
	case *request.Command_SetReplica:
		asked = &apiv1.SetReplicaRequest{Replica: kind.SetReplica.GetReplica()}
	case *request.Command_IssueToken:
		t := kind.IssueToken
		asked = &apiv1.Token{Subject: t.Subject, Role: t.Role, Rate: t.Rate, InFlight: t.InFlight, Tenant: t.Tenant, Service: t.Service, Parent: t.Parent}
	}
	p.Key, p.Fingerprint = record.NamedKey(record.CommandKeys, append(whose, name...)), fingerprint(asked)
	return nil
}

// askedOf returns the part of an order that is the same in all of its repeats.
func askedOf(o *request.Order) *request.Order {
	wanted := o.GetRequest()
	if wanted.GetGoal() != "" {
		wanted = &apiv1.OrderRequest{Goal: wanted.Goal, BytesPerSecond: wanted.BytesPerSecond, Stage: wanted.Stage}
	}
	return &request.Order{Request: wanted, BackOf: o.BackOf}
}

// repeatsKey reports whether a new command has the key of an earlier one, and if so sees to its answer.
func (r *Registry) repeatsKey(p *record.Pending) bool {
	if len(p.Key) == 0 || r.orderWithKey(p.Command) != 0 { // an order speaks for itself while its moves are kept
		return false
	}
	asker, memo := p.Askers[0], new(record.Memo)
	i := slices.IndexFunc(r.pending, func(earlier *record.Pending) bool { return bytes.Equal(earlier.Key, p.Key) })
	switch {
	case i >= 0 && r.pending[i].Fingerprint == p.Fingerprint:
		earlier := r.pending[i]
		if earlier.Askers = append(earlier.Askers, asker); r.limits.MaxAskers.Exceeded(len(earlier.Askers)) {
			earlier.Askers = earlier.Askers[1:]
		}
		r.records.Put(record.Key(record.PendingKeys, earlier.Number), earlier)
	case i < 0 && !r.records.Get(p.Key, memo):
		return false
	case i >= 0 || memo.Fingerprint != p.Fingerprint:
		r.conclude(p, request.NewResponse(nil, keyTaken(keyOf(p.Command))))
	case memo.Unconfirmed == nil:
		r.conclude(p, memo.Response)
	case r.vetPendingShare(p.Account) != nil:
		r.conclude(p, request.NewResponse(nil, request.Refuse(request.Response_UNAVAILABLE, "the change is saved, and too many others are waiting for their groups")))
	default: // it waits for the same groups as the first
		again := memo.Unconfirmed
		again.Askers, again.Account, again.Remembered = p.Askers, p.Account, true
		r.addPending(again)
		r.records.Put(record.Key(record.PendingKeys, again.Number), again)
	}
	return true
}

// answer concludes a command for all who have asked, and keeps what a repeat of its key needs.
func (r *Registry) answer(p *record.Pending, response *request.Response) {
	r.conclude(p, response)
	order := r.orderWithKey(p.Command)
	switch p.Askers = nil; {
	case len(p.Key) == 0 || p.Remembered:
	case p.Command.GetNote() != nil: // no client has chosen that key
		r.remember(record.MemoKeys, p.Account, p.Key, &record.Memo{Fingerprint: p.Fingerprint, Response: response})
	case order != 0: // its moves may be forgotten sooner than a key
		if response.Code == request.Response_OK && !r.records.Get(p.Key, new(record.Memo)) {
			again := request.NewResponse(&apiv1.OrderResponse{Order: order, Repeated: true}, nil)
			r.remember(record.CommandKeys, p.Account, p.Key, &record.Memo{Fingerprint: p.Fingerprint, Response: again})
		}
	case response.Code == request.Response_UNAVAILABLE:
		r.remember(record.CommandKeys, p.Account, p.Key, &record.Memo{Fingerprint: p.Fingerprint, Unconfirmed: p})
	default:
		r.remember(record.CommandKeys, p.Account, p.Key, &record.Memo{Fingerprint: p.Fingerprint, Response: response})
	}
}

// orderWithKey returns the order that has a command's key, if its moves are still kept, or 0.
func (r *Registry) orderWithKey(c *request.Command) uint64 {
	order := new(record.Order)
	if name := c.GetOrder().GetRequest().GetKey(); name != "" {
		r.records.Get(record.NamedKey(record.OrderKeyKeys, name), order)
	}
	return order.Id
}
