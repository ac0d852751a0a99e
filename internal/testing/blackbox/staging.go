package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// stageSome plays an operator who stages moves, until stop is done.
func (r *run) stageSome(stop context.Context) {
	rng := r.random("staging")
	for n := 0; sleep(stop, upTo(rng, 2*time.Second)); n++ {
		r.orders.RLock()
		r.stage(rng, fmt.Sprint(r.prefix, "stage-", n))
		r.orders.RUnlock()
	}
}

// stage stages a few moves, or a wave of them. At any moment of their copies it finishes some and cancels the rest. Meanwhile
// the other operators move, upgrade and delete the same services.
func (r *run) stage(rng *rand.Rand, key string) {
	q, movable := &apiv1.OrderRequest{Key: key, Stage: true}, r.movable()
	for _, i := range rng.Perm(len(movable))[:pick(rng, []int{1, 2, 3, len(movable) / 2})] {
		q.Moves = append(q.Moves, &apiv1.Placement{Address: movable[i], Group: rng.Uint32N(uint32(r.Groups))})
	}
	delay, finished := upTo(rng, 4*time.Second>>rng.IntN(8)), q.Moves[:rng.IntN(len(q.Moves)+1)]
	staged := r.give(q)
	if sleep(r.alive, delay); len(finished) > 0 {
		for _, m := range r.give(&apiv1.OrderRequest{Key: key + "-finish", Moves: finished}) {
			staged = slices.DeleteFunc(staged, func(id uint64) bool { return id == m })
		}
	}
	if len(staged) == 0 {
		return
	}
	if resp, err := invoke(r.alive, r, apiv1connect.GridClient.Cancel, &apiv1.CancelRequest{Ids: staged}); err != nil {
		r.broken(Decisions, "cancelling the staged moves %v failed: %v", staged, err)
	} else {
		r.glimpse(resp.Moves)
	}
}

// finishStaged orders every move that is staged, whoever staged it.
func (r *run) finishStaged() {
	list, _ := invoke(r.alive, r, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Active: true})
	q := &apiv1.OrderRequest{Key: fmt.Sprint("finish-", r.asked.Add(1))}
	for _, m := range list.GetMoves() {
		if m.Staged {
			q.Moves = append(q.Moves, &apiv1.Placement{Address: m.Address, Group: m.Destination})
		}
	}
	if len(q.Moves) > 0 {
		r.give(q)
	}
}

// give returns the moves that an order has got.
func (r *run) give(q *apiv1.OrderRequest) (ids []uint64) {
	resp, err := invoke(r.alive, r, apiv1connect.GridClient.Order, q)
	if err != nil {
		r.broken(Recovery, "the order %v failed: %v", q, err)
		return nil
	}
	r.glimpse(resp.Moves)
	for _, m := range resp.Moves {
		ids = append(ids, m.Id)
	}
	return ids
}

// stagedMoves stages five services that are being written, and sees the copies outlast faults at both ends and in the registry.
// One move is then finished. The others give way to a cancel, an upgrade, a delete and a drain.
func stagedMoves(t *target) {
	t.stopOperators()
	services, to := t.deployCrowd(5, t), t.next().id
	if services == nil {
		return
	}
	for _, address := range services {
		t.write(func(rec *Record) { rec.Services[address].Blocks = 2048 })
		t.must(t.endow(address, t.record.Services[address]))
	}
	t.chatter(services[:4], 100)
	stdout, _ := t.insistOn("move", services, "--to", to, "--stage")
	t.holds(strings.Contains(stdout, "5 staged"), Commands, "move --stage printed %q", stdout)
	moves := map[string]*apiv1.Move{}
	look := func() {
		list, _ := invoke(t.alive, t.run, apiv1connect.GridClient.ListMoves, new(apiv1.ListMovesRequest))
		for _, m := range list.GetMoves() {
			moves[m.Address] = m
		}
	}
	t.amid(majorFaults, func() bool { return sleep(t.alive, time.Second) })
	look()
	for address, owner := range t.owners(services...) {
		t.holds(owner == t.id && moves[address].GetReady(), Decisions, "%s is on group %v after the faults, and its move is %v", address, owner, moves[address])
	}
	first := moves[services[0]].GetId()
	t.insistOn("move", services[0], "--to", to)
	t.insistOn("cancel", moves[services[1]].GetId())
	_, err := invoke(t.alive, t.run, apiv1connect.GridClient.Upgrade, &apiv1.UpgradeRequest{Address: services[2], Module: &apiv1.Module{Hash: t.versions[1]}})
	t.holds(err == nil, Commands, "a staged move stood in the way of an upgrade: %v", err)
	err = t.delete(services[4])
	t.holds(err == nil, Commands, "a staged move stood in the way of a delete: %v", err)
	for _, undo := range []bool{false, true} {
		_, err = invoke(t.alive, t.run, apiv1connect.GridClient.Drain, &apiv1.DrainRequest{Group: uint32(to), Undo: undo})
		t.holds(err == nil, Commands, "a drain failed: %v", err)
	}
	look()
	t.holds(moves[services[0]].GetId() == first, Decisions, "staged move %d was not the one to be finished: %v", first, moves[services[0]])
	for i, why := range []string{"cancelled", "upgraded", "drained", "deleted"} {
		m := moves[services[i+1]]
		t.holds(strings.Contains(m.GetAbortReason(), why), Decisions, "a staged move should say %q: %v", why, m)
	}
}
