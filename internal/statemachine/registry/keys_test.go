package registry

import (
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

func switching(key string, on bool) *request.Command {
	return &request.Command{Key: key, Kind: &request.Command_SetAutopilot{SetAutopilot: &apiv1.SetAutopilotRequest{On: &on}}}
}

// A command is undone by a second, others follow, and a copy of the first comes late.
func TestOnlyOtherKeysPushAKeyOut(t *testing.T) {
	const promised = 50_000
	for name, later := range map[string]func(i int) *request.Command{
		"commands with no key": func(int) *request.Command { return addGroup(0) },
		"notes for the audit trail": func(i int) *request.Command {
			return &request.Command{Key: fmt.Sprint(i), Kind: &request.Command_Note{Note: &request.Note{Action: "import"}}}
		},
		"copies of one command":     func(int) *request.Command { return switching("again", false) },
		"keys that are sent thrice": func(i int) *request.Command { return switching(fmt.Sprint(i/3), false) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, false)
			for _, c := range []*request.Command{switching("first", true), switching("second", false)} {
				if err := h.do(c, new(apiv1.Autopilot)); err != nil {
					t.Fatal(err)
				}
			}
			var in machine.Inputs
			for i := range 3 * (promised - 2) {
				in = in.Request(h.request(later(i)))
			}
			h.apply(in)
			if err := h.do(switching("first", true), new(apiv1.Autopilot)); err != nil {
				t.Fatal(err)
			}
			now := new(apiv1.Autopilot)
			if err := h.do(&request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: new(apiv1.SetAutopilotRequest)}}, now); err != nil || now.On {
				t.Errorf("the late copy was carried out again: %v, %v", now, err)
			}
		})
	}
}

// lateAfterItsKey sends a command, another that undoes it, more keys than are kept, and a copy of the first.
func lateAfterItsKey(t *testing.T, placed bool) {
	h, now := newHarness(t, false), new(apiv1.Autopilot)
	first, second := switching("first", true), switching("second", false)
	for i, c := range []*request.Command{first, second} {
		if h.apply(nil); placed {
			c.AsOf = uint64(i + 1)
		}
		must(0, h.do(c, now))(t)
	}
	var in machine.Inputs
	for i := range defaults.Registry.MaxMemos.Get() {
		other := addGroup(0)
		other.Key = fmt.Sprint(i)
		in = in.Request(h.request(other))
	}
	h.apply(in)
	if err := h.do(first, now); err == nil && now.On {
		t.Error("the late copy was carried out again")
	}
}

func TestACopyThatOutlastsItsKeyUndoesNothingIfItHasItsSequence(t *testing.T) {
	lateAfterItsKey(t, true)
}

func TestACopyThatOutlastsItsKeyIsNotCarriedOutAgain(t *testing.T) {
	if knownbug.Open(t, "L5563", "carried out again") {
		return
	}
	lateAfterItsKey(t, false)
}

func TestOldKeysAreForgotten(t *testing.T) {
	h := newHarness(t, false)
	var in machine.Inputs
	for i := range defaults.Registry.MaxMemos.Get() + 10 {
		in = in.Request(h.request(switching(fmt.Sprint(i), false)))
	}
	h.apply(in)
	var kept uint64
	h.leader.store.Scan(record.CommandKeys, nil, nil, func(_, _ []byte) bool { kept++; return true })
	if kept != defaults.Registry.MaxMemos.Get() {
		t.Errorf("%d keys are kept", kept)
	}
}

func TestAnOrdersKeyOutlastsItsMoves(t *testing.T) {
	kept, batch := &defaults.Registry.MaxEndedMoves, &defaults.Registry.ForgetMoves
	defer kept.Set(kept.Get())
	defer batch.Set(batch.Get())
	kept.Set(1)
	batch.Set(1)
	h := newHarness(t, true)
	h.found(2, 1)
	order := func(key string, to uint32) *request.Order {
		return &request.Order{Request: &apiv1.OrderRequest{Key: key, Moves: []*apiv1.Placement{{Address: address(1), Group: to}}}}
	}
	h.runWaves(order("tuesday", 1))
	for _, to := range []uint32{0, 1, 0} {
		h.runWaves(order("", to))
	}
	h.twin.restart(t)
	again := new(apiv1.OrderResponse)
	if must(0, h.do(orderOf(order("tuesday", 1)), again))(t); !again.Repeated || again.Order != 1 || len(again.Moves) > 0 {
		t.Errorf("the repeat was answered with %v", again)
	}
	h.expectRefusal(h.do(orderOf(order("tuesday", 0)), nil), "a different request")
}
