package registry

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

func pinOf(id uint32, pinned bool) *request.Command {
	return &request.Command{Kind: &request.Command_Pin{Pin: &apiv1.PinRequest{Addresses: []string{address(id)}, Pinned: pinned}}}
}

// One command is held up, and arrives after one that was asked for later. Move 1, of service 3, is under way.
func TestACommandThatWasHeldUpDoesNotUndoALaterOne(t *testing.T) {
	type command = *request.Command
	pause := func(paused bool) command {
		return &request.Command{Kind: &request.Command_Steer{Steer: &apiv1.SteerRequest{Order: 1, Paused: &paused}}}
	}
	cancel := func(move uint64) command {
		return &request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{move}}}}
	}
	pilot := func(on bool) command {
		return &request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: &apiv1.SetAutopilotRequest{On: &on}}}
	}
	drain := func(undo bool) command {
		return &request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 3, Undo: undo}}}
	}
	upgrade := func(code string) command { return upgradeOf(1, &apiv1.Module{Code: []byte(code)}) }
	remove := func() command {
		return &request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: address(1)}}}
	}
	for name, c := range map[string]struct {
		late    command
		later   []command
		refusal proto.Message // has it, unless the whole command is refused
		passes  bool
		staged  bool // move 1 is
	}{
		"unpin, pin":            {late: pinOf(1, false), later: []command{pinOf(1, true)}},
		"pin, a needless unpin": {late: pinOf(1, true), later: []command{pinOf(1, false)}},
		"upgrade, upgrade":      {late: upgrade("bad"), later: []command{upgrade("code")}},
		"delete, upgrade":       {late: remove(), later: []command{upgrade("new")}},
		"delete, pin":           {late: remove(), later: []command{pinOf(1, true)}},
		"move, another move":    {late: moveOf(1, 1), later: []command{moveOf(1, 2), cancel(2)}, refusal: new(apiv1.OrderResponse)},
		"finish, cancel":        {staged: true, late: moveOf(3, 0), later: []command{cancel(1)}, refusal: new(apiv1.OrderResponse)},
		"finish, pause":         {staged: true, late: moveOf(3, 0), later: []command{pause(true)}, refusal: new(apiv1.OrderResponse)},
		"move, pin":             {late: moveOf(1, 1), later: []command{pinOf(1, true)}, refusal: new(apiv1.OrderResponse)},
		"a drain's move, undo":  {late: moveOf(1, 1), later: []command{{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 0, Undo: true}}}}, refusal: new(apiv1.OrderResponse)},
		"pause, resume":         {late: pause(true), later: []command{pause(false)}, refusal: new(apiv1.SteerResponse)},
		"cancel, resume":        {late: cancel(1), later: []command{pause(false)}, refusal: new(apiv1.CancelResponse)},
		"autopilot on, off":     {late: pilot(true), later: []command{pilot(false)}},
		"drain, undo":           {late: drain(false), later: []command{drain(true)}},
		"undo, drain":           {late: drain(true), later: []command{drain(false)}},
		"retire --dead, undo":   {late: &request.Command{Kind: &request.Command_CondemnGroup{CondemnGroup: 3}}, later: []command{drain(true)}},

		"retire --dead, drain":   {late: &request.Command{Kind: &request.Command_CondemnGroup{CondemnGroup: 3}}, later: []command{drain(false)}, passes: true},
		"drain, drain":           {late: drain(false), later: []command{drain(false)}, passes: true},
		"pin, pin":               {late: pinOf(1, true), later: []command{pinOf(1, true)}, passes: true},
		"unpin, another service": {late: pinOf(1, false), later: []command{pinOf(2, true)}, passes: true},
		"upgrade, pin":           {late: upgrade("new"), later: []command{pinOf(1, true)}, passes: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, true)
			h.found(4, 3)
			first := moveOf(3, 0)
			first.GetOrder().Request.Stage = c.staged
			must(0, h.do(first, nil))(t)
			asOf := func() uint64 {
				h.apply(nil)
				return h.listMoves(&apiv1.ListMovesRequest{Limit: 1}).Sequence
			}
			overtaken := func() bool {
				err := h.do(c.late, c.refusal)
				if err == nil && c.refusal != nil {
					refusals := c.refusal.(interface{ GetRefusals() []*apiv1.Refusal }).GetRefusals()
					return len(refusals) == 1 && strings.Contains(refusals[0].Reason, "has overtaken")
				} else if err != nil {
					h.expectRefusal(err, "has overtaken")
				}
				return err != nil
			}
			c.late.AsOf = asOf()
			for _, later := range c.later {
				later.AsOf = asOf()
				must(0, h.do(later, nil))(t)
			}
			h.twin.restart(t)
			if overtaken() == c.passes {
				t.Fatalf("it was refused: %v", c.passes)
			}
			if c.late.AsOf = asOf(); overtaken() {
				t.Error("it is refused when it is asked for anew")
			}
		})
	}
}

func TestAnIndexFromTheFutureShutsNobodyOut(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	pin, unpin := pinOf(1, true), pinOf(1, false)
	pin.AsOf = math.MaxUint64
	must(0, h.do(pin, nil))(t)
	unpin.AsOf = h.listMoves(&apiv1.ListMovesRequest{Limit: 1}).Sequence
	must(0, h.do(unpin, nil))(t)
}

// Service 1 is on group 0. The later order moves nothing, and still shuts out the late one.
func TestALateOrderDoesNotMoveAServiceThatWasToldToStay(t *testing.T) {
	place := func(id, group uint32) []*apiv1.Placement {
		return []*apiv1.Placement{{Address: address(id), Group: group}}
	}
	for name, c := range map[string]struct {
		later    *apiv1.OrderRequest
		refusals int
		passes   bool
	}{
		"a move":                  {later: &apiv1.OrderRequest{Moves: place(1, 0)}, refusals: 1},
		"a plan":                  {later: &apiv1.OrderRequest{Moves: place(1, 0), AcceptInPlace: true}},
		"a plan that says both":   {later: &apiv1.OrderRequest{Moves: append(place(1, 0), place(1, 1)...), AcceptInPlace: true}, refusals: 1},
		"a swap within the group": {later: &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: address(1), B: address(3)}}}, refusals: 2},
		"a rebalance":             {later: &apiv1.OrderRequest{KeepOthers: true}},
		"another service's plan":  {later: &apiv1.OrderRequest{Moves: place(3, 0), AcceptInPlace: true}, passes: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, true)
			h.found(2, 3)
			late, answer := moveOf(1, 1), new(apiv1.OrderResponse)
			stay := &request.Command{Kind: &request.Command_Order{Order: &request.Order{Request: c.later}}}
			askFor := func(c *request.Command) {
				h.apply(nil)
				c.AsOf = h.listMoves(&apiv1.ListMovesRequest{Limit: 1}).Sequence
			}
			askFor(late)
			askFor(stay)
			if must(0, h.do(stay, answer))(t); len(answer.Moves) > 0 || len(answer.Refusals) != c.refusals {
				t.Fatalf("the later order is answered: %v", answer)
			}
			h.twin.restart(t)
			if must(0, h.do(late, answer))(t); len(answer.Moves) > 0 != c.passes {
				t.Fatalf("the late order is answered: %v", answer)
			}
			askFor(late)
			late.GetOrder().Request.AcceptInPlace = true
			if must(0, h.do(late, answer))(t); len(answer.Refusals) > 0 || len(answer.Moves) > 0 == c.passes {
				t.Fatalf("asked for anew, it is answered: %v", answer)
			}
		})
	}
}

func TestATenantCannotKeepAnOperatorFromClosingOrDeletingItsService(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", `deploy{module{code:"code"} services{address:"acme:a"}}`, "")
	h.want("", `as_of:3 set_audience{address:"acme:a"}`, "")
	h.want("acme", `as_of:99999 set_audience{address:"acme:a" audience{all:true}}`, "")
	h.want("acme", `as_of:99999 upgrade{address:"acme:a" module{code:"code"}}`, "")
	h.want("acme", `as_of:4 delete{address:"acme:a"}`, "overtaken")
	h.want("", `as_of:4 set_audience{address:"acme:a" audience{tenants:"zeta"}}`, "overtaken")
	h.want("", `as_of:2 set_audience{address:"acme:a"}`, "overtaken")
	h.want("", `as_of:4 set_audience{address:"acme:a"}`, "")
	h.want("", `as_of:4 delete{address:"acme:a"}`, "")
}

// P1145.
func TestAnOrderThatFinishesAStagedMoveLeavesItPaused(t *testing.T) {
	h, stage := newHarness(t, true), moveOf(3, 0)
	h.found(4, 3)
	stage.GetOrder().Request.Stage = true
	for _, c := range []*request.Command{stage, {Kind: &request.Command_Steer{Steer: &apiv1.SteerRequest{Order: 1, Paused: new(true)}}}, moveOf(3, 0)} {
		must(0, h.do(c, nil))(t)
	}
	if m := h.listMoves(new(apiv1.ListMovesRequest)).Moves[0]; m.Staged || !m.Paused {
		t.Errorf("the move is %v", m)
	}
}

// S1422.
func TestAPausedMoveDoesNotHoldUpTheAutopilot(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(4, 3)
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{request{stage:true moves{address:"s3" group:0}}}`, "")
	h.want("", `steer{order:1 paused:true}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:0}}}`, "paused")
	h.want("", `order{autopilot_after:0 request{moves{address:"s2" group:0}}}`, "")
	const next = `order{autopilot_after:2 request{moves{address:"s1" group:3}}}`
	h.want("", next, "cooling down")
	h.want("", `steer{order:2 paused:true}`, "")
	h.want("", next, "")
}

// P1501.
func TestTheAutopilotDropsNoCopyOfAnOperators(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(4, 3)
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{request{stage:true moves{address:"s3" group:0}}}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:1}}}`, "an operator has staged")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:0}}}`, "")
}

// P1524.
func TestATenantsLateChangeOfOriginsDoesNotUndoItsNext(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", `as_of:3 set_tenant{name:"acme" origins{origins:"https://shop.example"}}`, "")
	h.want("acme", `as_of:2 set_tenant{name:"acme" origins{origins:"*"}}`, "overtaken")
	h.want("", `as_of:2 set_tenant{name:"acme" origins{}}`, "")
}
