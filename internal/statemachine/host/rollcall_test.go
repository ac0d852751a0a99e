package host

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// The service has no callee, so nothing ties its ticket to group 2. Each outage but the last is shorter than the time for a reply.
func TestADeferredReplyOutlastsOutagesOfAnyGroup(t *testing.T) {
	for _, ending := range []string{"back", "drained and back", "retired"} {
		g := newBench(t)
		g.farIsUp = true
		g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
		if ending == "drained and back" {
			g.rows(&control.Row{Service: 4, Address: "other", Owner: 1, Epoch: 2})
			g.restart()
		}
		up := func(d time.Duration) {
			for range d / time.Second {
				g.acknowledgeAll(2)
				g.stayUp(time.Second)
			}
		}
		g.client(1, g.now, "defer")
		for range 100 {
			up(time.Second)
			g.passSeconds(3 * time.Second)
		}
		g.restart()
		g.passSeconds(time.Hour)
		g.expect(g.told(), "")
		g.atMost("bytes for the group that is down", g.host.env.Streams.Backlog(2), 100)
		if ending == "retired" {
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 2, Dead: true}}}).Encode())
		}
		up(grid.MaxReplyWait * 13 / 12)
		g.expect(g.told(), "1 no reply")

		g.sent = nil
		up(time.Minute)
		g.expect(len(g.sent), "0")
	}
}

func TestAGroupAnswersTheRollOnlyWhileItHoldsSomethingUp(t *testing.T) {
	for name, begin := range map[string]func(*bench) (end func()){
		"a stream": func(g *bench) func() {
			g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
			g.stream(2, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: 1, Method: []byte("set")}).Append(nil))
			return func() { g.acknowledgeAll(2) }
		},
		"a freeze": (*bench).freezeA,
		"a row": func(g *bench) func() {
			g.stream(1, call(9, 1, 0, "set"))
			return func() { g.apply(machine.Inputs{}.Ack(grid.Registry, g.host.env.Streams.Mark(grid.Registry))) }
		},
		"full disks": func(g *bench) func() {
			g.client(1, g.now, "arm")
			g.grant(diskspace.Growth, -1)
			return func() { g.grant(diskspace.Growth, 1<<30) }
		},
		"no gateway": func(g *bench) func() {
			g.observations = &control.Observations{NoGateway: true}
			return func() { g.observations = nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newBench(t)
			answers := func() bool {
				for range 3 {
					g.stayUp(time.Second)
					g.sent = nil
					g.stream(1, (&grid.Message{Kind: grid.KindAskAfter, Body: wire.Uint(nil, 1)}).Append(nil))
				}
				return slices.ContainsFunc(g.sent, func(m grid.Message) bool { return m.Kind == grid.KindStandsStill })
			}
			g.farIsUp = true
			g.expect(answers(), "false")
			end := begin(g)
			g.expect(answers(), "true")
			end()
			if name == "a row" {
				g.rows(&control.Row{Service: 9, Address: "new", Owner: 1, Epoch: 1})
			}
			g.expect(answers(), "false")
		})
	}
}

// Word of it is not passed on, or two groups with tickets could keep it up.
func TestADeferredReplyWaitsWhileAnotherGroupHoldsSomethingUp(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	for range 600 {
		g.stayUp(time.Second)
		g.stream(1, (&grid.Message{Kind: grid.KindStandsStill}).Append(nil), (&grid.Message{Kind: grid.KindAskAfter, Body: wire.Uint(nil, 1)}).Append(nil))
	}
	g.expect(g.told(), "")
	g.expect(slices.ContainsFunc(g.sent, func(m grid.Message) bool { return m.Kind == grid.KindStandsStill }), "false")
	g.passSeconds(grid.MaxReplyWait * 13 / 12)
	g.expect(g.told(), "1 no reply")
}
