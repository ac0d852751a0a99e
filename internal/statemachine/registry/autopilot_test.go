package registry

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// S1661.
func TestAMoveThatIsCommittedToADeadGroupDoesNotHoldUpTheAutopilot(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(4, 7)
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:3}}}`, "")
	h.apply(h.slice(nil, 2, begun(1, 0)))
	h.acknowledge()
	h.apply(h.slice(nil, 3, prepared(1)))
	h.down[3] = true
	h.apply(h.slice(nil, 2, left(1)))
	const next = `order{autopilot_after:1 request{moves{address:"s7" group:1}}}`
	h.pass(2 * time.Second)
	h.want("", next, "cooling down")
	h.pass(20 * time.Second)
	h.want("", next, "")
	h.apply(h.slice(nil, 3, settled(1))) // that is not the end of the later order
	h.pass(2 * time.Second)
	h.want("", `order{autopilot_after:2 request{moves{address:"s2" group:0}}}`, "cooling down")
}

func TestTheAutopilotsMovesHoldUpOnlyTheirOwnGroups(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(4, 8)
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s1" group:1}}}`, "")
	h.want("", `order{autopilot_after:1 request{moves{address:"s5" group:3}}}`, "cooling down")
	h.want("", `order{autopilot_after:1 request{moves{address:"s2" group:3}}}`, "cooling down")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:3}}}`, "another gateway's autopilot")
	h.want("", `order{autopilot_after:1 request{moves{address:"s3" group:3}}}`, "")
	h.pass(longestSpell)
	h.want("", `order{autopilot_after:2 request{moves{address:"s5" group:3}}}`, "")
}

func TestTheAutopilotMayTakeItsOwnMoveBackOnce(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(2, 3)
	finish := func(move uint64, from, to uint32) {
		h.apply(h.slice(nil, from, begun(move, 0)))
		h.apply(h.slice(h.slice(nil, to, prepared(move), settled(move)), from, left(move)))
		h.acknowledge()
		h.pass(2 * time.Second)
	}
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s1" group:1}} sizes{service:1 price:2}}`, "")
	finish(1, 0, 1)
	h.want("", `order{request{moves{address:"s3" group:1}} sizes{service:3 price:2}}`, "")
	finish(2, 0, 1)
	h.want("", `order{autopilot_after:1 request{moves{address:"s1" group:0}}}`, "has moved lately")
	h.want("", `order{autopilot_after:1 request{moves{address:"s3" group:0}} slow{group:1 factor:3}}`, "has moved lately")
	h.want("", `order{autopilot_after:1 request{moves{address:"s1" group:0}} slow{group:9 factor:3}}`, "a slowness is of a group")
	h.want("", `order{autopilot_after:1 request{moves{address:"s1" group:0}} slow{group:1 factor:3} sizes{service:1 price:2}}`, "")
	finish(3, 1, 0)
	h.want("", `order{autopilot_after:3 request{moves{address:"s1" group:1}} slow{group:0 factor:3}}`, "has moved lately")
}

func TestUndoingADrainCancelsItsUncommittedMoves(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(2, 8)
	h.want("", `order{request{moves{address:"s1" group:1}}}`, "")
	h.want("", `drain{group:0}`, "")
	h.want("", `order{request{moves{address:"s3" group:1} moves{address:"s5" group:1}}}`, "")
	h.want("", `order{request{stage:true moves{address:"s7" group:1}}}`, "")
	h.apply(h.slice(nil, 0, begun(2, 0)))
	h.apply(h.slice(nil, 1, prepared(2)))
	h.want("", `drain{group:0 undo:true}`, "")
	listed := new(apiv1.ListMovesResponse)
	must(0, h.query(&request.Query{Kind: &request.Query_Moves{Moves: new(apiv1.ListMovesRequest)}}, listed))(t)
	for _, m := range listed.Moves {
		if aborted := m.Phase == apiv1.Phase_PHASE_ABORTED; aborted != (m.Address == "s5") || len(listed.Moves) != 4 {
			t.Errorf("the move of %s is %v", m.Address, m.Phase)
		}
	}
}

func TestNewServicesGoToAnAvoidedGroupOnlyIfNoOtherHasRoom(t *testing.T) {
	most := &defaults.Registry.MaxGroupServices
	defer most.Set(most.Get())
	most.Set(3)
	h := tenancy{newHarness(t, true), t}
	h.found(2, 2)
	h.want("", `avoid:0 deploy{module{code:"code"} services{address:"a"} services{address:"b"}}`, "")
	wantServices(t, h.harness, 1, 3)
	h.want("", `avoid:0 deploy{module{code:"code"} services{address:"c"}}`, "")
	wantServices(t, h.harness, 2, 3)
}
