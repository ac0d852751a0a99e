package registry

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A replica of another build must give the same response, or it takes itself to have diverged.
func TestAMalformedCommandIsRefusedInTheSameWordsByEveryBuild(t *testing.T) {
	h := newHarness(t, true)
	h.apply(machine.Inputs(nil).Request(machine.Request{ID: 1, Body: []byte{0xff}}))
	if r, _ := request.Decode(h.responses[1][0], nil); r.Code != request.Response_INVALID || r.Reason != "the command is malformed" {
		t.Fatalf("the response is %v", r)
	}
}

// runWaves orders moves, and then again and again finishes all that have begun. It returns how often.
func (h *harness) runWaves(o *request.Order) (waves int) {
	for g := range uint32(8) { // the clock stands still, so this lasts
		h.apply(h.slice(nil, g, &control.Message{Kind: &control.Message_Slowdown{}}))
	}
	h.told = nil
	must(0, h.do(orderOf(o), nil))(h.t)
	for ; ; waves++ {
		var begin, finish machine.Inputs
		var begins []told
		for _, m := range h.told {
			if b := m.GetBegin(); b != nil {
				begins, begin = append(begins, m), h.slice(begin, m.to, begun(b.Move, 2<<20))
			}
		}
		if h.told = nil; begins == nil {
			return waves
		}
		for _, m := range begins {
			b := m.GetBegin()
			finish = h.slice(h.slice(finish, b.Destination, prepared(b.Move), settled(b.Move)), m.to, left(b.Move))
		}
		h.apply(begin)
		h.apply(finish)
		h.acknowledge()
		if h.wake < h.now.Add(defaults.Registry.TickEvery.Get()) { // many moves are reviewed only after a pause
			h.now = h.wake
			h.apply(nil)
		}
	}
}

// shape returns an order of n moves of 2 MiB, in a grid that found has filled.
func shape(n uint32, move func(i uint32) (service, to uint32)) *request.Order {
	o := &request.Order{Request: new(apiv1.OrderRequest)}
	for i := range n {
		service, to := move(i)
		o.Request.Moves = append(o.Request.Moves, &apiv1.Placement{Address: address(service), Group: to})
		o.Sizes = append(o.Sizes, &request.Size{Service: service, Bytes: 2 << 20})
	}
	return o
}

// A group has room for sixteen of these moves at a time.
func TestWaves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name  string
		order *request.Order
		waves int
	}{
		{"40 off one group", shape(40, func(i uint32) (uint32, uint32) { return 8*i + 1, 1 + i%7 }), 3},
		{"500 in a cycle", shape(500, func(i uint32) (uint32, uint32) { return i + 1, (i + 1) % 8 }), 4},
		{"500 at random", shape(500, func(i uint32) (uint32, uint32) { return i + 1, (i + 1 + random.Uint32N(7)) % 8 }), 5},
		// The first group needs 32 waves by itself, and its queue must not keep the others from moving meanwhile.
		{"500 off one group, then 1,000 among the rest", shape(1500, func(i uint32) (uint32, uint32) {
			if i < 500 {
				return 8*i + 1, 1 + i%7
			}
			return 8*((i-500)/7) + 2 + i%7, 1 + (i+1)%7
		}), 32},
	} {
		h := newHarness(t, false)
		h.found(8, 4000)
		if waves := h.runWaves(c.order); waves != c.waves {
			t.Errorf("%s: %d waves, want %d", c.name, waves, c.waves)
		}
		done := h.listMoves(&apiv1.ListMovesRequest{Order: 1}).Moves
		if len(done) != len(c.order.Sizes) || len(h.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves) > 0 {
			t.Errorf("%s: not all moves are done", c.name)
		}
	}
}

// S532: a leader that has any move says nothing more while its callers fare the same. The registry forgot its word all the same,
// if that move was paused or the registry had been down, and gave the group an eighth of its room from then on.
func TestAGroupsWordOnItsCallersLastsAsLongAsItHasAMove(t *testing.T) {
	for _, paused := range []bool{false, true} {
		h := newHarness(t, false)
		h.found(2, 100)
		h.runWaves(shape(1, func(uint32) (uint32, uint32) { return 1, 1 }))
		want := 1 // the slow start
		if paused {
			must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 3, 1 })), nil))(t)
			h.apply(h.slice(nil, 0, begun(2, 2<<20)))
			must(0, h.do(&request.Command{Kind: &request.Command_Steer{Steer: &apiv1.SteerRequest{Order: 2, Paused: &paused}}}, nil))(t)
			want = 16
		}
		h.pass(2 * defaults.Registry.SilentAfter.Get())
		h.acknowledge()
		h.told = nil
		must(0, h.do(orderOf(shape(30, func(i uint32) (uint32, uint32) { return 2*i + 5, 1 })), nil))(t)
		if begins := len(slices.DeleteFunc(h.told, func(m told) bool { return m.GetBegin() == nil })); begins != want {
			t.Errorf("with a paused move: %v. %d moves began, want %d", paused, begins, want)
		}
	}
}

// A hot move that stopped getting on held every large copy at its two groups, until it was aborted.
func TestAHotMoveThatHaltsHoldsNoLargeCopyBack(t *testing.T) {
	h := newHarness(t, false)
	h.found(3, 6)
	o := shape(2, func(i uint32) (uint32, uint32) { return 3*i + 1, 1 + i })
	o.Sizes[0].Load, o.Sizes[0].Urgent, o.Sizes[1].Bytes = 0.3, true, 1<<30
	must(0, h.do(orderOf(o), nil))(t)
	h.apply(h.slice(nil, 0, begun(1, 2<<20)))
	largeBegun := func() bool {
		return slices.ContainsFunc(h.told, func(m told) bool { return m.GetBegin().GetMove() == 2 })
	}
	halting := defaults.Registry.HaltingAfter.Get()
	for range 6 {
		h.pass(halting / 2)
		h.apply(h.slice(nil, 1, progress(1, control.Progress_COPYING)))
	}
	if largeBegun() {
		t.Fatal("the large copy began while the hot move was getting on")
	}
	if h.pass(2 * halting); !largeBegun() {
		t.Error("the large copy still waits for the hot move")
	}
}

// S560: a copy that had been held for a moment stayed so for as long as the registry couldn't reach its source, and was then aborted.
func TestAHeldCopyGoesOnThoughTheRegistryCannotReachItsSource(t *testing.T) {
	for _, getsOn := range []bool{true, false} {
		h := newHarness(t, false)
		h.found(3, 6)
		o := shape(1, func(uint32) (uint32, uint32) { return 1, 1 })
		o.Sizes[0].Bytes = 1 << 30
		must(0, h.do(orderOf(o), nil))(t)
		large := begun(1, 1<<30)
		large.GetBegun().InRounds = true
		h.apply(h.slice(nil, 0, large))
		h.down[0] = true
		held := func() (paused bool) {
			for _, m := range h.told {
				if m.GetPace().GetMove() == 1 {
					paused = m.GetPace().Paused
				}
			}
			return paused
		}
		ended := func() bool { return h.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{1}}).Moves[0].Phase.Ended() }
		for order := uint64(2); order < 10 && !ended(); order++ {
			hot := shape(1, func(uint32) (uint32, uint32) { return 3, 1 })
			hot.Sizes[0].Load, hot.Sizes[0].Urgent, hot.Sizes[0].Bytes = 0.3, true, 64<<20
			if must(0, h.do(orderOf(hot), nil))(t); !held() {
				t.Fatal("the large copy was not held for the hot move")
			}
			must(0, h.do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Order: order}}}, nil))(t)
			if held() {
				t.Fatalf("the large copy is still held after order %d", order)
			}
			if h.pass(defaults.Registry.MaxIdle.Get() / 4); getsOn {
				h.apply(h.slice(nil, 1, progress(1, control.Progress_COPYING)))
			}
		}
		if ended() == getsOn {
			t.Errorf("the copy got on: %v. Its move has ended: %v", getsOn, ended())
		}
	}
}

func TestFollowingChangesByPagesMissesNone(t *testing.T) {
	h := newHarness(t, false)
	h.found(2, 600)
	h.runWaves(shape(300, func(i uint32) (uint32, uint32) { return 2*i + 1, 1 }))
	must(0, h.do(orderOf(shape(100, func(i uint32) (uint32, uint32) { return 2*i + 2, 0 })), nil))(t)
	seen, pages := make(map[uint64]int), 0
	for list := (&apiv1.ListMovesResponse{More: true}); list.More; pages++ {
		list = h.listMoves(&apiv1.ListMovesRequest{ChangedSince: &list.Sequence, Limit: 70})
		for _, m := range list.Moves {
			seen[m.Id]++
		}
	}
	for id := uint64(1); id <= 400; id++ {
		if seen[id] != 1 || pages < 3 {
			t.Fatalf("move %d was listed %d times, in %d pages", id, seen[id], pages)
		}
	}
	if newest := h.listMoves(new(apiv1.ListMovesRequest)); len(newest.Moves) != 200 || newest.Moves[0].Id != 201 || !newest.More {
		t.Errorf("the newest are %d moves from %d on", len(newest.Moves), newest.Moves[0].Id)
	}
}

func TestOldMovesAreForgottenWithTheirOrders(t *testing.T) {
	each := uint32(defaults.Registry.MaxEndedMoves.Get()) / 4
	h := newHarness(t, false)
	h.found(2, each)
	o := shape(each, func(i uint32) (uint32, uint32) { return i + 1, (i + 1) % 2 })
	order := func(key string) *apiv1.OrderResponse {
		o.Request.Key = key
		response := new(apiv1.OrderResponse)
		must(0, h.do(orderOf(o), response))(t)
		must(0, h.do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Order: response.Order}}}, nil))(t)
		return response
	}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		order(key)
	}
	if again := order("b"); !again.Repeated || len(again.Moves) != int(each) {
		t.Errorf("the second order has %d moves left", len(again.Moves))
	}
	o.Request.Key = "a"
	again := new(apiv1.OrderResponse)
	if must(0, h.do(orderOf(o), again))(t); len(again.Moves) > 0 || !again.Repeated {
		t.Errorf("the first order is still there, or has been given again: it has %d moves", len(again.Moves))
	}
	h.expectRefusal(h.do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Order: 1}}}, nil), "no order 1")
	if _, kept := h.leader.store.Get(record.OrderKeyKeys, record.NamedKey(record.OrderKeyKeys, "a")); kept {
		t.Error("the first order's name is still kept with the orders")
	}
}

func TestAGroupThatIsLongAwayIsSentOnlyItsOwnRows(t *testing.T) {
	h := newHarness(t, true)
	h.found(3, 3)
	must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 3, 0 })), nil))(t)
	h.apply(h.slice(nil, 2, begun(1, 0)))
	h.backUp(2)
	if refusal, ok := errors.AsType[*request.Refusal](h.do(deployOne("more", 2, []byte("code")), nil)); !ok || refusal.Code != request.Response_FULL {
		t.Errorf("a deploy to the group gave %v", refusal)
	}
	h.heard(2)
	other := h.request(deployOne("other", 0, []byte("code")))
	h.apply(machine.Inputs(nil).Request(other))
	h.acknowledge()
	h.apply(h.slice(nil, 0, prepared(1)))
	if got := h.heard(2); got != "s3 " {
		t.Errorf("while away, it was told of %s", got)
	}
	if len(h.responses[other.ID]) != 1 {
		t.Error("the deploy waits for a group that has no part in it")
	}
	h.twin.restart(t)
	h.down[2], h.acked[2] = false, h.taken[2]
	h.apply(machine.Inputs(nil).Ack(2, h.taken[2]))
	if got := h.heard(2); got != "s3 other " {
		t.Errorf("when back, it was told of %s", got)
	}
	if h.acknowledge(); len(h.responses[other.ID]) != 1 {
		t.Fatal("the deploy has no answer")
	}
	must(request.Decode(h.responses[other.ID][0], nil))(t)
}

func TestAGroupLearnsTheRowsThatItMissedBeforeItIsGivenAService(t *testing.T) {
	h := newHarness(t, true)
	h.found(3, 3)
	must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 1, 2 })), nil))(t)
	h.apply(h.slice(nil, 0, begun(1, 0)))
	h.backUp(2)
	h.apply(machine.Inputs(nil).Request(h.request(deployOne("callee", 0, []byte("code")))))
	h.acknowledge()
	h.heard(2)
	h.apply(h.slice(nil, 2, prepared(1)))
	if got := h.heard(2); got != "callee s1 " {
		t.Errorf("it was told of %s", got)
	}
}

func TestAGroupLearnsTheRowsThatItMissedBeforeItsLookupIsAnswered(t *testing.T) {
	h := newHarness(t, true)
	h.found(3, 3)
	h.backUp(2)
	must(0, h.do(deployOne("callee", 0, []byte("code")), nil))(t)
	h.heard(2)
	h.apply(h.slice(nil, 2, &control.Message{Kind: &control.Message_LookUp{LookUp: 1}}))
	if got := h.heard(2); got != "callee " {
		t.Errorf("it was told of %s", got)
	}
}

// backUp has a group go down, and its backlog exceed the limit. A module stands for the rows of many commands.
func (h *harness) backUp(group uint32) {
	window, most := &defaults.Registry.ModuleWindowBytes, defaults.Registry.MaxBacklogBytes.Get()
	defer window.Set(window.Get())
	window.Set(2 * most)
	h.down[group] = true
	h.apply(machine.Inputs(nil).Request(h.request(deployOne("big", group, bytes.Repeat([]byte("x"), most+1)))))
	h.pass(time.Duration(most)*timePerModuleByte + defaults.Registry.SilentAfter.Get())
}

func deployOne(name string, group uint32, code []byte) *request.Command {
	return &request.Command{Kind: &request.Command_Deploy{Deploy: &apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: name, Group: &group}},
	}}}
}

// heard returns the addresses in the rows that a group has been sent since it was last called.
func (h *harness) heard(group uint32) (addresses string) {
	for _, m := range h.told {
		for _, row := range m.GetRows().GetRows() {
			if m.to == group {
				addresses += row.Address + " "
			}
		}
	}
	h.told = nil
	return addresses
}

func TestOldResponsesAreForgotten(t *testing.T) {
	h := newHarness(t, false)
	var in machine.Inputs
	for range defaults.Registry.MaxMemos.Get() + 10 {
		in = in.Request(h.request(addGroup(0)))
	}
	h.apply(in)
	kept := 0
	h.leader.store.Scan(record.MemoKeys, nil, nil, func(_, _ []byte) bool { kept++; return true })
	if _, oldest := h.leader.store.Get(record.MemoKeys, record.Key(record.MemoKeys, 10)); uint64(kept) != defaults.Registry.MaxMemos.Get() || oldest {
		t.Errorf("%d responses are kept; one of the oldest: %t", kept, oldest)
	}
}

// FuzzInput checks that no command, query or message stops the registry, or makes a restarted replica differ.
func FuzzInput(f *testing.F) {
	seed := func(command, message, query string) {
		f.Add(parse(f, command, new(request.Command)).Encode(), parse(f, message, new(control.Message)).Encode()[1:],
			control.Append(nil, parse(f, query, new(request.Query))), uint8(1))
	}
	seed(`deploy{key:"k" module{code:"code"} services{address:"a" group:1}}`, `prepared{move:1 seal{bytes:-1}}`, `moves{changed_since:1 limit:1}`)
	seed(`order{request{swaps{a:"s2" b:"s3"}} sizes{service:2 bytes:-5} autopilot_after:0}`, `progress{move:1 bytes:-9}`, `dry_run{back_of:1}`)
	seed(`upgrade{}`, `begun{move:1}`, `services{limit:1 addresses:"s1" addresses:"s2"}`)
	seed(`steer{order:1 paused:true}`, `failed{move:1}`, `audit{before:2}`)
	seed(`set_replica{}`, `module_ready{hash:"x"}`, `survey{services:true}`)
	seed(`drain{group:1}`, `settled{move:1}`, `module:"x"`)
	seed(`where{address:"s1" at_version:1}`, `left{move:1}`, `moves{ids:1 order:1}`)
	f.Fuzz(func(t *testing.T, command, message, query []byte, from uint8) {
		h := newHarness(t, true)
		h.found(3, 3)
		must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 1, 1 })), nil))(t)
		h.apply(h.slice(nil, 0, begun(1, 100)))
		h.pass(defaults.Registry.TickEvery.Get())
		h.apply(machine.Inputs(nil).Request(machine.Request{ID: 1 << 40, Body: command}))
		if m := new(control.Message); proto.Unmarshal(message, m) == nil {
			h.apply(h.slice(nil, uint32(from%4), m))
		}
		h.twin.restart(t)
		h.leader.Answer(&control.Question{Kind: &control.Question_Registry{Registry: query}})
		h.pass(2 * defaults.Registry.MaxFrozen.Get())
	})
}

func BenchmarkDeploy30000(b *testing.B) {
	for b.Loop() {
		newHarness(b, false).found(48, 30_000)
	}
}

func BenchmarkWith30000Services(b *testing.B) {
	h := newHarness(b, false)
	h.found(48, 30_000)
	round := uint32(0)
	b.Run("500 moves", func(b *testing.B) {
		for b.Loop() {
			round++
			h.runWaves(shape(500, func(i uint32) (uint32, uint32) { return i + 1, (i + round) % 48 }))
		}
	})
	must(0, h.do(orderOf(shape(500, func(i uint32) (uint32, uint32) { return i + 1001, i % 48 })), nil))(b)
	b.Run("an entry while 500 moves run", func(b *testing.B) {
		for b.Loop() {
			h.apply(nil)
		}
	})
	b.Run("a poll for changes", func(b *testing.B) {
		for b.Loop() {
			h.listMoves(&apiv1.ListMovesRequest{ChangedSince: new(h.leader.Index())})
		}
	})
	b.Run("the pause for a checkpoint", func(b *testing.B) {
		for b.Loop() {
			checkpoint := h.leader.Cut()
			b.StopTimer()
			must(0, checkpoint.Write())(b)
			h.leader.store.Finish(checkpoint)
			b.StartTimer()
		}
	})
	b.Run("a restart", func(b *testing.B) {
		for b.Loop() {
			h.leader.restart(b)
		}
	})
}

func TestAmongThousandsOfMovesMostEntriesReviewNoneAndANewOrderDoesNotWait(t *testing.T) {
	h := newHarness(t, true)
	h.found(8, 4000)
	begins := func() (moves []*control.Begin) {
		for _, m := range h.told {
			if b := m.GetBegin(); b != nil {
				moves = append(moves, b)
			}
		}
		h.told = nil
		return moves
	}
	must(0, h.do(orderOf(shape(2000, func(i uint32) (uint32, uint32) { return 8*(i/4) + 1 + i%4, 4 + i%4 })), nil))(t)
	var failures machine.Inputs
	for _, b := range begins() {
		failures = h.slice(failures, (b.Service-1)%8, &control.Message{Kind: &control.Message_Failed{Failed: &control.Failed{Move: b.Move}}})
	}
	if h.apply(failures); len(begins()) > 0 || h.wake.Sub(h.now) > defaults.Move.WaveInterval.Get() {
		t.Fatalf("moves have begun before the pause was over, or it lasts %v", h.wake.Sub(h.now))
	}
	h.now = h.wake
	if h.apply(nil); len(begins()) == 0 {
		t.Fatal("no move has begun after the pause")
	}
	must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 8, 0 })), nil))(t)
	if len(begins()) != 1 {
		t.Fatal("a new order has waited")
	}
}

func TestALargeOrderKeepsAllButTinyServicesOutOfABusyGroupsLog(t *testing.T) {
	const unnamed = 1
	for _, c := range []struct {
		moves, slowdown uint32
		bytes           int64
		urgent, copied  bool
	}{
		{40, 900, 400 << 10, false, true}, {40, unnamed, 400 << 10, false, true},
		{40, 150, 400 << 10, false, false}, {4, 900, 400 << 10, false, false}, {40, 900, 8 << 10, false, false}, {40, 900, 400 << 10, true, false},
	} {
		h := newHarness(t, false)
		h.found(2, 100)
		if c.slowdown != unnamed {
			h.apply(h.slice(nil, 1, &control.Message{Kind: &control.Message_Slowdown{Slowdown: c.slowdown}}))
		}
		o := shape(c.moves, func(i uint32) (uint32, uint32) { return 2*i + 1, 1 })
		for _, size := range o.Sizes {
			size.Bytes, size.Urgent = c.bytes, c.urgent
		}
		must(0, h.do(orderOf(o), nil))(t)
		i := slices.IndexFunc(h.told, func(m told) bool { return m.GetBegin() != nil })
		if copied := h.told[i].GetBegin().Throttled; copied != c.copied {
			t.Errorf("%+v: it is to be a copy: %v", c, copied)
		}
		if givesWay := h.told[i].GetBegin().GivesWay; givesWay != (c.moves == 40 && !c.urgent) {
			t.Errorf("%+v: it is to give way to calls: %v", c, givesWay)
		}
	}
}
