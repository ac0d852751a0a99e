package registry

import (
	"cmp"
	"fmt"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/placement"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// A draft is an order that has been checked, move by move, and has changed nothing yet.
type draft struct {
	r        *Registry
	command  *request.Command // nil in a dry run
	order    *request.Order
	sizes    map[uint32]*request.Size
	named    map[string]bool
	room     *placement.Room  // with this order's moves
	staged   map[uint32]int64 // bytes by destination, likewise
	moves    []*record.Move
	added    int // of those, the ones that neither finish nor replace a staged move
	refusals []*apiv1.Refusal

	addresses []string // all that it speaks of: moved, refused or in place
}

// order queues the moves that are possible, and refuses each of the others with its reason.
func (r *Registry) order(c *request.Command, o *request.Order) (*apiv1.OrderResponse, error) {
	wanted := o.GetRequest()
	order := &record.Order{Key: wanted.GetKey(), Fingerprint: fingerprint(askedOf(o))}
	if earlier := new(record.Order); order.Key != "" && r.records.Get(record.NamedKey(record.OrderKeyKeys, order.Key), earlier) {
		if earlier.Fingerprint != order.Fingerprint {
			return nil, keyTaken(order.Key)
		}
		return r.orderAgain(earlier.Id)
	}
	d, err := r.draft(c, o)
	if err == nil && wanted.GetPreview() != 0 {
		err = d.checkPreview()
	}
	if err == nil && o.AutopilotAfter != nil {
		err = r.vetAutopilot(o, d.moves)
	}
	if err != nil {
		return nil, err
	}
	d.shutOutOlderOrders(wanted.GetKeepOthers())
	response := &apiv1.OrderResponse{Refusals: d.refusals, Sequence: r.env.Index}
	r.unstageForAutopilot(o.Unstage)
	if len(d.moves) == 0 {
		return response, nil
	}
	cost := r.spending(d.moves)
	order.Refusals = d.refusals
	launched := r.launch(c, order, d.moves)
	if o.AutopilotAfter != nil && order.Id != 0 {
		r.chargeAutopilot(o, order.Id, launched, cost)
	}
	response.Order, response.Moves = order.Id, r.moves.Views(launched)
	return response, nil
}

// launch returns the moves that carry out an order.
func (r *Registry) launch(c *request.Command, order *record.Order, wanted []*record.Move) []*record.Move {
	for _, m := range wanted {
		r.withdrawMigration(r.services[m.Service-1])
	}
	moves := r.moves.Launch(order, wanted, c.AsOf)
	action := "order"
	if moves[0].View.Staged {
		action = "stage"
	}
	r.audit(c, order.Id, action, "%s", some(len(moves), func(i int) string {
		v := moves[i].View
		return fmt.Sprintf("%s from %d to %d", v.Address, v.Source, v.Destination)
	}))
	return moves
}

func (r *Registry) orderAgain(id uint64) (*apiv1.OrderResponse, error) {
	order, moves, err := r.moves.AnswerOf(id)
	if err != nil {
		return nil, err
	}
	return &apiv1.OrderResponse{Order: id, Moves: r.moves.Views(moves), Refusals: order.Refusals, Repeated: true, Sequence: r.env.Index}, nil
}

func (r *Registry) draft(c *request.Command, o *request.Order) (*draft, error) {
	wanted := o.GetRequest()
	switch n := len(wanted.GetMoves()) + 2*len(wanted.GetSwaps()); {
	case n == 0 && o.BackOf == 0 && wanted.GetGoal() == "" && !wanted.GetKeepOthers():
		return nil, invalid("the order has no moves")
	case r.limits.MaxBatch.Exceeded(n):
		return nil, invalid("an order has at most %d moves", r.limits.MaxBatch.Get())
	case len(wanted.GetKey()) > maxNameBytes:
		return nil, invalid("a key has at most %d bytes", maxNameBytes)
	case wanted.GetBytesPerSecond() < 0:
		return nil, invalid("a rate can't be negative")
	}
	if err := r.vetDisks(diskspace.ClientCall, 0); err != nil {
		return nil, err
	}
	d := &draft{r: r, command: c, order: o, sizes: make(map[uint32]*request.Size), named: make(map[string]bool), room: r.room(), staged: r.moves.StagedBytes()}
	for _, size := range o.Sizes {
		d.sizes[size.Service] = size
	}
	sent := map[string]uint32{}
	for _, p := range wanted.GetMoves() {
		address := r.placeOf(p.Address)
		switch {
		case address != p.Address && d.named[address] && sent[address] == p.Group: // with another of its partition's instances
		case wanted.AcceptInPlace && d.inPlace(address, p.Group):
			d.claim(address)
			sent[address] = p.Group
		default:
			d.add(address, p.Group)
			sent[address] = p.Group
		}
	}
	for _, swap := range wanted.GetSwaps() {
		d.addSwap(&apiv1.Swap{A: r.placeOf(swap.A), B: r.placeOf(swap.B)})
	}
	if o.BackOf != 0 {
		if err := d.addWayBack(o.BackOf); err != nil {
			return nil, err
		}
	}
	if r.limits.MaxActiveMoves.Exceeded(r.moves.Len() + d.added) {
		return nil, request.Refuse(request.Response_FULL, "%d moves are under way, and there is room for %d: wait for some to end", r.moves.Len(), r.limits.MaxActiveMoves.Get())
	}
	return d, nil
}

// vet returns the move of a service to a group, or why there can't be one.
func (d *draft) vet(address string, to uint32) (*record.Move, error) {
	s, err := d.r.unmoved(address)
	if err == nil && (!d.r.yieldsToMove(s) || d.order.AutopilotAfter != nil || d.order.Request.GetStage()) {
		_, err = d.r.still(address)
	}
	switch {
	case err != nil:
		return nil, err
	case d.named[address]:
		return nil, conflict("%q is named twice in this order", address)
	case s.Owner == to:
		return nil, conflict("%q is already on group %d", address, to)
	case d.r.backedUp(s.Owner):
		return nil, errBackedUp(s.Owner)
	}
	if err := cmp.Or(d.r.takesServices(to), checkAsOf(d.command, d.r.placedAsOf(s), "%q", address)); err != nil {
		return nil, err
	}
	size := d.sizes[s.Id]
	view := &apiv1.Move{
		Address: address, Source: s.Owner, Destination: to, Bytes: max(0, size.GetBytes()),
		RateLimit: d.order.Request.GetBytesPerSecond(), Staged: d.order.Request.GetStage(), ByAutopilot: d.order.AutopilotAfter != nil,
	}
	m := &record.Move{Service: s.Id, View: view, Load: size.GetLoad(), Urgent: size.GetUrgent() && !view.Staged}
	m.Price, m.OfDrain = d.r.trialPrice(d.order, s, size), d.r.group(s.Owner).Draining && !view.Staged
	if d.r.moves.StagedFor(m) != nil { // it has its room already
		return m, nil
	}
	if view.Staged {
		err = d.r.moves.VetStaging(to, d.staged[to]+view.Bytes)
	}
	d.room.Revival = d.command.GetOperator() && d.order.Request.GetRevival() && s.Revivals > 0
	if s.Migration != 0 { // which may have run by now
		err = d.room.Vet(d.r.group(to), d.r.migrationOf(s).Module)
	}
	return m, cmp.Or(d.room.Vet(d.r.group(to), s.Module), err)
}

// inPlace reports whether a service that the order has yet to name is on the group that is asked for, or on its way there.
func (d *draft) inPlace(address string, group uint32) bool {
	s, err := d.r.live(address)
	if err != nil || d.named[address] {
		return false
	}
	if m := d.r.moves.Of(s.Id); m != nil && !m.View.Staged {
		return m.View.Destination == group
	}
	return s.Owner == group
}

// claim notes that the order has placed a service.
func (d *draft) claim(address string) {
	d.named[address] = true
	d.addresses = append(d.addresses, address)
}

func (d *draft) accept(m *record.Move) {
	d.claim(m.View.Address)
	if to := m.View.Destination; d.r.moves.StagedFor(m) == nil {
		d.room.Add(to, d.r.services[m.Service-1])
		d.staged[to] += m.View.Bytes
	}
	if d.r.moves.Of(m.Service) == nil {
		d.added++
	}
	d.moves = append(d.moves, m)
}

func (d *draft) refuse(address string, err error) {
	d.addresses = append(d.addresses, address)
	d.refusals = append(d.refusals, &apiv1.Refusal{Address: fmt.Sprintf("%.*s", grid.MaxAddressBytes, address), Reason: err.Error()})
}

func (d *draft) add(address string, to uint32) {
	if m, err := d.vet(address, to); err != nil {
		d.refuse(address, err)
	} else {
		d.accept(m)
	}
}

func (d *draft) addSwap(swap *apiv1.Swap) {
	there, back, err := d.vetSwap(swap)
	if err != nil {
		d.refuse(swap.A, err)
		d.refuse(swap.B, err)
		return
	}
	d.accept(there)
	d.accept(back)
}

func (d *draft) vetSwap(swap *apiv1.Swap) (there, back *record.Move, err error) {
	b, err := d.r.live(swap.B)
	if err != nil {
		return nil, nil, err
	}
	if there, err = d.vet(swap.A, b.Owner); err != nil {
		return nil, nil, err
	}
	back, err = d.vet(swap.B, there.View.Source)
	return there, back, err
}

// addWayBack undoes the moves of an order, for the services that are still where it put them.
func (d *draft) addWayBack(order uint64) error {
	_, moves, err := d.r.moves.OfOrder(order)
	for _, m := range moves {
		v, s := m.View, d.r.services[m.Service-1]
		switch {
		case v.Order != order:
			d.refuse(v.Address, conflict("order %d only staged move %d, and order %d finished it", order, v.Id, v.Order))
		case v.Phase == apiv1.Phase_PHASE_ABORTED:
			d.refuse(v.Address, conflict("move %d was aborted, so there is nothing to undo", v.Id))
		case v.Phase == apiv1.Phase_PHASE_DONE && s.Epoch != v.Receipt.Epoch && !s.Deleted:
			d.refuse(v.Address, conflict("%q has moved again since, to group %d", v.Address, s.Owner))
		default:
			// The size is old. It will do for an estimate, but must not get a staged copy dropped as tiny.
			if now := d.r.moves.Of(s.Id).GetView(); !now.GetStaged() || now.Destination != v.Source {
				d.sizes[s.Id] = &request.Size{Bytes: v.Bytes}
			}
			d.add(v.Address, v.Source)
		}
	}
	return err
}

func (r *Registry) cancel(c *request.Command, q *apiv1.CancelRequest) (*apiv1.CancelResponse, error) {
	moves, refusals, err := r.moves.Choose(q.Ids, q.Order)
	if err != nil {
		return nil, err
	}
	response := &apiv1.CancelResponse{Refusals: refusals}
	for _, m := range moves {
		v := m.View
		if v.Receipt != nil {
			response.Refusals = append(response.Refusals, &apiv1.Refusal{Address: v.Address, Move: v.Id, Reason: fmt.Sprintf(
				"too late: move %d was committed in version %d, and group %d took %q over; move it back instead", v.Id, v.Receipt.Version, v.Destination, v.Address)})
			continue
		}
		if !v.Phase.Ended() {
			if err := checkAsOf(c, m.SteeredAsOf, "move %d", v.Id); err != nil {
				response.Refusals = append(response.Refusals, &apiv1.Refusal{Address: v.Address, Move: v.Id, Reason: err.Error()})
				continue
			}
			r.moves.Abort(m, "cancelled by %.64s", c.Subject)
			r.markOrdered(v.Address, c.AsOf)
		}
		response.Moves = append(response.Moves, v)
	}
	r.audit(c, 0, "cancel", "%s", someMoves(response.Moves))
	return response, nil
}

func (r *Registry) steer(c *request.Command, q *apiv1.SteerRequest) (*apiv1.SteerResponse, error) {
	if q.Paused == nil && q.BytesPerSecond == nil || q.GetBytesPerSecond() < 0 {
		return nil, invalid("say whether to pause, or give a rate that is not negative")
	}
	moves, refusals, err := r.moves.Choose(q.Ids, q.Order)
	if err != nil {
		return nil, err
	}
	response := &apiv1.SteerResponse{Refusals: refusals}
	for _, m := range moves {
		v := m.View
		if v.Phase >= apiv1.Phase_PHASE_FROZEN {
			if q.Order == 0 {
				response.Refusals = append(response.Refusals, &apiv1.Refusal{Address: v.Address, Move: v.Id, Reason: fmt.Sprintf("too late: move %d is %s", v.Id, v.Phase.Word())})
			}
			continue
		}
		if err := checkAsOf(c, m.SteeredAsOf, "move %d", v.Id); err != nil {
			response.Refusals = append(response.Refusals, &apiv1.Refusal{Address: v.Address, Move: v.Id, Reason: err.Error()})
			continue
		}
		m.SteeredAsOf = max(m.SteeredAsOf, c.AsOf)
		r.markOrdered(v.Address, c.AsOf)
		r.moves.Steer(m, q.Paused, q.BytesPerSecond)
		response.Moves = append(response.Moves, r.moves.View(m))
	}
	r.audit(c, 0, "steer", "%s:%s", someMoves(response.Moves), steering(q))
	return response, nil
}

func steering(q *apiv1.SteerRequest) (words string) {
	if q.Paused != nil {
		words += fmt.Sprintf(" paused=%t", q.GetPaused())
	}
	if q.BytesPerSecond != nil {
		words += fmt.Sprintf(" rate=%d", q.GetBytesPerSecond())
	}
	return words
}

func someMoves(moves []*apiv1.Move) string {
	return some(len(moves), func(i int) string { return fmt.Sprint("move ", moves[i].Id) })
}
