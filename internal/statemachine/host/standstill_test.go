package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
)

func (g *bench) standStill(d time.Duration) {
	g.observations = &control.Observations{Standstills: []*control.Standstill{{Services: []uint32{uint32(a)}, Millis: uint32(d.Milliseconds())}}}
	g.wait(time.Millisecond)
	g.observations = nil
}

func TestAServiceStandsStillUntilItIsLetGoOrItsTimeIsUp(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"let go":  func(g *bench) { g.standStill(0) },
		"time up": func(g *bench) { g.wait(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newBench(t)
			mark := func() uint64 { return g.host.marks(&control.MarksQuestion{Services: []uint32{uint32(a)}}).Digest }
			g.standStill(2 * time.Second)
			before := mark()
			g.expect(g.client(1, g.now, "set"), "")
			g.restart()
			g.stream(1, call(b, 7, 0, "set"))
			g.wait(time.Second)
			g.expect(g.ran, "[b:7]")
			g.expect(mark() == before, "true")
			end(g)
			g.expect(g.told(), "1 replied")
			g.expect(mark() == before, "false")
		})
	}
}
