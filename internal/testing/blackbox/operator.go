package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// A procedure is a method of the API's client, such as apiv1connect.GridClient.Where.
type procedure[Q, A any] func(apiv1connect.GridClient, context.Context, *connect.Request[Q]) (*connect.Response[A], error)

// invoke sends a request to one gateway after another, until one says how it ended.
func invoke[Q, A any](ctx context.Context, r *run, p procedure[Q, A], q *Q) (*A, error) {
	for waitLimit := 3 * time.Second; ; waitLimit += time.Second {
		attempt, cancel := context.WithTimeout(ctx, waitLimit)
		resp, err := p(r.api[int(r.asked.Add(1))%len(r.api)], attempt, connect.NewRequest(q))
		cancel()
		if err == nil {
			return resp.Msg, nil
		}
		code := connect.CodeOf(err)
		if connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded || !sleep(ctx, 50*time.Millisecond) {
			return nil, err
		}
	}
}

// operate gives orders, looks services up and watches the moves, until stop is done.
func (r *run) operate(stop context.Context) {
	var all sync.WaitGroup
	all.Go(func() { r.watch(stop) })
	all.Go(func() {
		for rng := r.random("lookups"); sleep(stop, 20*time.Millisecond); {
			_ = r.lookUp(stop, pick(rng, r.addresses), nil) // one that fails shows nothing
		}
	})
	all.Go(func() { r.upgrade(stop) })
	all.Go(func() { r.stageSome(stop) })
	all.Go(func() { r.watchStatus(stop) })
	for i := range 3 {
		all.Go(func() {
			rng := r.random(fmt.Sprint("operator", i))
			for n := 0; sleep(stop, upTo(rng, 600*time.Millisecond)); n++ {
				r.orders.RLock()
				r.order(rng, fmt.Sprint(r.prefix, "order-", i, "-", n))
				r.orders.RUnlock()
			}
		})
	}
	all.Wait()
}

func (r *run) movable() []string {
	return slices.Concat(r.byKind[kindWitness], r.byKind[kindMortal], r.byKind[kindCounter], r.byKind[kindBank])
}

// order gives one order twice. It cancels a third of the orders, at any moment of their moves.
func (r *run) order(rng *rand.Rand, key string) {
	q := &apiv1.OrderRequest{Key: key}
	movable := r.movable()
	for range 1 + rng.IntN(3) {
		if rng.IntN(3) == 0 {
			q.Swaps = append(q.Swaps, &apiv1.Swap{A: pick(rng, movable), B: pick(rng, movable)})
		} else {
			q.Moves = append(q.Moves, &apiv1.Placement{Address: pick(rng, movable), Group: rng.Uint32N(uint32(r.Groups))})
		}
	}
	cancel, delay := rng.IntN(3) == 0, upTo(rng, time.Second>>rng.IntN(8))
	first, err := invoke(r.alive, r, apiv1connect.GridClient.Order, q)
	if err != nil {
		r.broken(Recovery, "the order %v failed: %v", q, err)
		return
	}
	if first.Order == 0 && !r.Thorough {
		return // each of its moves was refused: the service is there already, or moving
	}
	r.glimpse(first.Moves)
	if cancel && sleep(r.alive, delay) && first.Order != 0 {
		if resp, err := invoke(r.alive, r, apiv1connect.GridClient.Cancel, &apiv1.CancelRequest{Order: first.Order}); err != nil {
			r.broken(Decisions, "cancelling order %d failed: %v", first.Order, err)
		} else {
			r.glimpse(resp.Moves)
		}
	}
	if again, err := invoke(r.alive, r, apiv1connect.GridClient.Order, q); err == nil {
		o := Order{Key: key, Number: first.Order, Again: again.Order, HalfSwapped: halfSwapped(q, first.Moves)}
		for _, m := range first.Moves {
			o.Moves = append(o.Moves, m.Id)
		}
		for _, m := range again.Moves {
			o.MovesAgain = append(o.MovesAgain, m.Id)
		}
		r.write(func(rec *Record) { rec.Orders = append(rec.Orders, o) })
	}
}

// halfSwapped returns the services that move for a swap whose other service doesn't. One that the order names twice may move for either.
func halfSwapped(q *apiv1.OrderRequest, accepted []*apiv1.Move) (addresses []string) {
	named, moves := map[string]int{}, map[string]bool{}
	for _, p := range q.Moves {
		named[p.Address]++
	}
	for _, s := range q.Swaps {
		named[s.A]++
		named[s.B]++
	}
	for _, m := range accepted {
		moves[m.Address] = true
	}
	for _, s := range q.Swaps {
		for one, other := range map[string]string{s.A: s.B, s.B: s.A} {
			if named[one] == 1 && moves[one] && !moves[other] {
				addresses = append(addresses, one)
			}
		}
	}
	return addresses
}

// upgrade switches witnesses between two modules that differ only in their hash.
func (r *run) upgrade(stop context.Context) {
	for rng := r.random("upgrades"); sleep(stop, upTo(rng, 2*time.Second)); {
		q := &apiv1.UpgradeRequest{Address: pick(rng, r.byKind[kindWitness]), Module: &apiv1.Module{Hash: pick(rng, r.versions)}}
		_, _ = invoke(r.alive, r, apiv1connect.GridClient.Upgrade, q) // it may be refused during a move
	}
}

// doom deletes a service at some time of the run, in a race with a move of it.
func (r *run) doom(stop context.Context, address string) {
	rng := r.random("doom of " + address)
	if !sleep(stop, upTo(rng, r.Duration)) {
		return
	}
	move := &apiv1.Placement{Address: address, Group: rng.Uint32N(uint32(r.Groups))}
	_, _ = invoke(r.alive, r, apiv1connect.GridClient.Order, &apiv1.OrderRequest{Key: address, Moves: []*apiv1.Placement{move}})
	sleep(stop, upTo(rng, 500*time.Millisecond>>rng.IntN(6)))
	for {
		err := r.delete(address)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !sleep(stop, 20*time.Millisecond) {
			r.logf("deleted %s, with the error %v", address, err)
			return
		}
	}
}

func (r *run) watch(stop context.Context) {
	for sequence := uint64(0); sleep(stop, 2*time.Millisecond); {
		q := &apiv1.ListMovesRequest{ChangedSince: proto.Uint64(sequence), Wait: durationpb.New(time.Second)}
		resp, err := invoke(stop, r, apiv1connect.GridClient.ListMoves, q)
		if err != nil {
			continue
		}
		if resp.Sequence < sequence {
			r.broken(Decisions, "the sequence of moves went back from %d to %d", sequence, resp.Sequence)
		}
		sequence = resp.Sequence
		r.glimpse(resp.Moves)
		for _, m := range resp.Moves {
			select {
			case r.steps <- m:
			default: // no fault lies in wait
			}
		}
	}
}

func (r *run) glimpse(moves []*apiv1.Move) {
	r.write(func(rec *Record) {
		for _, m := range moves {
			if r.owns(m) {
				rec.Glimpses = append(rec.Glimpses, Glimpse{m.Id, m.Phase, r.now()})
			}
		}
	})
}

// owns reports whether a move belongs in the record. A side run has only those of its own services.
func (r *run) owns(m *apiv1.Move) bool { return strings.HasPrefix(m.Address, r.prefix) }

func (r *run) lookUp(ctx context.Context, address string, version *uint64) error {
	sent := r.now()
	resp, err := invoke(ctx, r, apiv1connect.GridClient.Where, &apiv1.WhereRequest{Address: address, AtVersion: version})
	if err != nil {
		return fmt.Errorf("looking up %s: %w", address, err)
	}
	l := Lookup{address, sent, r.now(), resp.Version, version != nil, resp.Group, resp.Epoch}
	if l.Past {
		l.Version = *version
	}
	r.write(func(rec *Record) { rec.Lookups = append(rec.Lookups, l) })
	return nil
}
