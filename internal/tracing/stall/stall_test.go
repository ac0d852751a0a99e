package stall

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// The timelines here are made up, so the right answer is known. Times are in milliseconds.

func at(ms int) grid.Time { return grid.Time(time.Duration(ms) * time.Millisecond) }

func during(kind timeline.Kind, from, to int) timeline.Span {
	return timeline.Span{Kind: kind, Start: at(from), End: at(to)}
}

// logged returns the spans of an entry that is flushed from its proposal until its commit, and applied in 1 ms.
func logged(index uint64, opened, proposed, committed, applied int) []timeline.Span {
	spans := []timeline.Span{
		during(timeline.Proposed, opened, proposed), during(timeline.Flushed, proposed, committed),
		during(timeline.Committed, committed, committed), during(timeline.Applied, applied-1, applied),
	}
	for i := range spans {
		spans[i].Entry = index
	}
	return spans
}

// alone is a grid of one group with one replica.
func alone(spans ...[]timeline.Span) Source {
	t := Timeline{Spans: []timeline.Span{during(timeline.Elected, 0, 0)}}
	for _, some := range spans {
		t.Spans = append(t.Spans, some...)
	}
	return func(group grid.GroupID, _, _ grid.Time) []Timeline {
		if group != 0 {
			return []Timeline{{Node: grid.NodeID{Group: group}}}
		}
		return []Timeline{t}
	}
}

// withGateway adds the timeline of the call's gateway.
func withGateway(source Source, spans ...timeline.Span) Source {
	return func(group grid.GroupID, from, to grid.Time) []Timeline {
		if group == grid.Gateways {
			return []Timeline{{Node: grid.NodeID{Group: group}, Spans: spans}}
		}
		return source(group, from, to)
	}
}

// of is during, for the service that is called.
func of(kind timeline.Kind, from, to int) timeline.Span {
	return timeline.Span{Kind: kind, Service: 1, Start: at(from), End: at(to)}
}

func TestExplain(t *testing.T) {
	type spans = []timeline.Span
	slowed := timeline.Span{Kind: timeline.Slowed, Service: 1, Start: at(105), End: at(200)}
	for name, c := range map[string]struct {
		source Source
		want   map[Stage]int // of a call from 100 to 200
	}{
		"nothing on record": {alone(), map[Stage]int{Unexplained: 100}},
		"a path that ends early": {
			alone(logged(1, 100, 102, 104, 105)), map[Stage]int{Queue: 2, Flush: 2, Apply: 1, Unexplained: 95},
		},
		"short stops while the call was elsewhere": {
			alone(logged(1, 100, 102, 104, 105), spans{during(timeline.Stopped, 120, 125), during(timeline.Stopped, 150, 155)}),
			map[Stage]int{Queue: 2, Flush: 2, Apply: 1, Unexplained: 95},
		},
		"a long stop of the leader":      {alone(spans{during(timeline.Stopped, 100, 200), during(timeline.Deposed, 201, 201)}), map[Stage]int{NotRunning: 100}},
		"a long stop of a former leader": {alone(spans{during(timeline.Deposed, 50, 50), during(timeline.Stopped, 100, 200)}), map[Stage]int{Unexplained: 100}},
		"the call just missed the last quick entry": {
			alone(logged(1, 98, 101, 102, 103), logged(2, 101, 104, 199, 200)), map[Stage]int{Unexplained: 1, Queue: 3, Flush: 95, Apply: 1},
		},
		"a leader whose clock is a little behind": {alone(logged(1, 97, 99, 199, 200)), map[Stage]int{Flush: 99, Apply: 1}},
		"an entry from long before the call":      {alone(logged(1, 70, 80, 199, 200)), map[Stage]int{Unexplained: 100}},
		"a slow entry that ends too late is not blamed": {
			alone(logged(1, 100, 102, 104, 105), logged(2, 103, 106, 299, 300)), map[Stage]int{Queue: 2, Flush: 2, Apply: 1, Unexplained: 95},
		},
		"a collection while waiting for a checkpoint": {
			alone(logged(1, 100, 102, 104, 200), spans{during(timeline.AwaitCheckpoint, 104, 199), during(timeline.Collected, 110, 140)}),
			map[Stage]int{Queue: 2, Flush: 2, Apply: 66, GarbageCollection: 30},
		},
		"a thread that shares its CPU": {
			alone(logged(1, 100, 102, 104, 200), spans{{Kind: timeline.Preempted, Start: at(104), End: at(200), Number: uint64(at(60))}}),
			map[Stage]int{Queue: 2, Flush: 2, Apply: 36, NotRunning: 60},
		},
		"a full window of uncommitted entries": {
			alone(logged(1, 90, 91, 190, 191), logged(2, 95, 190, 199, 200), spans{during(timeline.AwaitCommit, 91, 190)}),
			map[Stage]int{Flush: 99, Apply: 1},
		},
		"a backlog that the gateway holds": {
			withGateway(alone(logged(1, 100, 102, 104, 105), logged(2, 195, 196, 199, 200)), of(timeline.HeldBack, 95, 190), of(timeline.HeldBack, 101, 195)),
			map[Stage]int{Mailbox: 95, Queue: 1, Flush: 3, Apply: 1},
		},
		"a backlog of calls that came later": {
			withGateway(alone(logged(1, 100, 102, 104, 105), logged(2, 195, 196, 199, 200)), of(timeline.HeldBack, 120, 195)),
			map[Stage]int{Queue: 2, Flush: 2, Apply: 1, Unexplained: 95},
		},
		"a service that its move has slowed": {
			alone(logged(1, 100, 102, 104, 105), logged(2, 196, 196, 199, 200), spans{slowed}), map[Stage]int{Queue: 2, Flush: 2, Apply: 1, Mailbox: 95},
		},
	} {
		got := map[Stage]int{}
		for _, s := range Explain(Call{Start: at(100), End: at(200), Service: Service{ID: 1}}, c.source) {
			got[s.Stage] += int(s.Time.Milliseconds())
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheWayBetweenAGatewayAndALeaderIsTimed(t *testing.T) {
	frame := func(kind timeline.Kind, ms int, number uint64) timeline.Span {
		return timeline.Span{Kind: kind, Start: at(ms), End: at(ms), Number: number}
	}
	// The link takes 40 ms each way, and meanwhile the leader makes many entries of other calls. The attempts wrap around.
	leader := []timeline.Span{
		frame(timeline.CallsReceived, 120, math.MaxUint32-5), frame(timeline.CallsReceived, 140, math.MaxUint32), frame(timeline.CallsReceived, 150, 7),
		frame(timeline.AnswersSent, 130, 1), frame(timeline.AnswersSent, 144, 2), frame(timeline.AnswersSent, 160, 3),
	}
	for i := range 24 {
		leader = append(leader, logged(uint64(i), 100+4*i, 101+4*i, 103+4*i, 104+4*i)...)
	}
	gateway := []timeline.Span{
		frame(timeline.CallsSent, 80, math.MaxUint32-5), frame(timeline.CallsSent, 100, math.MaxUint32), frame(timeline.CallsSent, 110, 7),
		frame(timeline.AnswersReceived, 170, 1), frame(timeline.AnswersReceived, 184, 2), frame(timeline.AnswersReceived, 200, 3),
	}
	got := map[string]int{}
	for _, s := range Explain(Call{Start: at(100), End: at(185), Service: Service{ID: 1}}, func(group grid.GroupID, from, to grid.Time) []Timeline {
		if group == grid.Gateways {
			return []Timeline{{Spans: gateway}}
		}
		return alone(leader)(group, from, to)
	}) {
		if s.Stage == Gateway {
			got[s.Detail] += int(s.Time.Milliseconds())
		}
	}
	if want := map[string]int{"on its way to group 0": 40, "on its way from group 0": 40}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestLongFunctionsAreNamedInAnOperatorsWords(t *testing.T) {
	for function, want := range map[string]string{
		"replica.(*Replica).receive.func3":               "taking in frames from other nodes",
		"replica.(*applier).run":                         "applying entries",
		"replica.(*applier).runSomethingElse":            "with other work",
		"replica.(*applier).run.(*applier).report.func1": "sending what its entries have produced",
		"router.(*Router).take.(*Router).do.func2":       "passing on calls and answers",
	} {
		if got := activityOf(function); got != want {
			t.Errorf("%s: got %q, want %q", function, got, want)
		}
	}
	for name := range activities {
		parts := strings.Split(name, ".")
		declaration := strings.TrimPrefix(parts[1], "(") + " " + parts[2] + "("
		files, _ := filepath.Glob(filepath.Join("../..", parts[0], "*.go"))
		deeper, _ := filepath.Glob(filepath.Join("../../*", parts[0], "*.go"))
		if !slices.ContainsFunc(append(files, deeper...), func(path string) bool {
			source, _ := os.ReadFile(path)
			return strings.Contains(string(source), declaration)
		}) {
			t.Errorf("there is no %s any more: give activities its new name", name)
		}
	}
}

// A node's answer is input, and may be anything.
func TestSharesAddUpWhateverTheTimelinesSay(t *testing.T) {
	span := rapid.Custom(func(t *rapid.T) timeline.Span {
		small := func(most int) int { return rapid.IntRange(0, most).Draw(t, "") }
		start := small(60)
		s := during(timeline.Kind(1+small(int(timeline.AnswersReceived))), start, start+small(20))
		s.Entry, s.Number, s.Service, s.Peer = uint64(small(4)), uint64(small(3)), grid.ServiceID(small(2)), grid.GroupID(small(1))
		return s
	})
	rapid.Check(t, func(t *rapid.T) {
		spans := append(rapid.SliceOfN(span, 100, 400).Draw(t, "spans"), during(timeline.Elected, 0, 0))
		call := Call{
			Start: at(10), End: at(70), Service: Service{ID: 1}, FromService: rapid.Bool().Draw(t, "from a service"),
			Onward: [][]Service{{{ID: 2, Route: grid.Route{Owner: 1, Epoch: 2}}}, {}},
		}
		var sum time.Duration
		for _, s := range Explain(call, func(grid.GroupID, grid.Time, grid.Time) []Timeline { return []Timeline{{Spans: spans}} }) {
			sum += s.Time
		}
		if sum != call.End.Sub(call.Start) {
			t.Fatalf("the shares add up to %v", sum)
		}
	})
}

// An entry takes 96 ms, of which its handler accounts for 10.
func TestAHandlerIsNamedThoughItsThreadMostlyWaitedForACPU(t *testing.T) {
	for waited, want := range map[int]bool{0: false, 80: true} {
		entry := logged(1, 100, 102, 104, 200)
		entry[3].Start, entry[3].Note, entry[3].Number = at(104), "slow", uint64(at(10))
		if waited > 0 {
			entry = append(entry, timeline.Span{Kind: timeline.Preempted, Start: at(104), End: at(200), Number: uint64(at(waited))})
		}
		named := false
		for _, s := range Explain(Call{Start: at(100), End: at(200), Service: Service{ID: 1}}, alone(entry)) {
			named = named || s.Detail == "running a handler of slow"
		}
		if named != want {
			t.Errorf("with a wait of %d ms for a CPU, the handler is named: %v", waited, named)
		}
	}
}
