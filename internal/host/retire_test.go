package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/wire"
)

func inquiry(numbers ...uint64) []byte {
	m := grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Number: numbers[len(numbers)-1]}
	for _, n := range numbers {
		m.Body = wire.Uint(m.Body, n)
	}
	return m.Append(nil)
}

// outcomes returns those that have been sent since it last looked.
func (g *bench) outcomes() (outcomes []string) {
	names := map[grid.Status]string{grid.Replied: "replied", grid.Rejected: "rejected", grid.Lost: "lost"}
	for _, m := range g.sent {
		if m.Kind == grid.KindOutcome {
			outcomes = append(outcomes, fmt.Sprint(m.Number, ":", names[m.Status]))
		}
	}
	g.sent = nil
	return outcomes
}

func TestACallThatAnInquiryHasRejectedNeverRuns(t *testing.T) {
	g := newBench(t)
	g.stream(1, call(a, 1, 0, "set"), call(a, 2, 1, "defer"), call(a, 4, 3, "set"), call(a, 5, 4, "set"))
	g.expect(g.outcomes(), "[1:replied]")
	g.stream(1, inquiry(1, 2, 3, 4))
	g.expect(g.outcomes(), "[1:lost 3:rejected 4:rejected 5:replied]")

	// Call 3 was only held up in another group. It comes long after an ordinary record would have been forgotten.
	g.restart()
	g.wait(time.Minute)
	g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: 2}).Append(nil))
	for _, m := range g.sent {
		g.expect(m.Kind == grid.KindMayForget, "false")
	}
	g.stream(2, call(a, 3, 2, "set"))
	g.expect(g.ran, "[a:1 a:2 a:5]")
	g.expect(g.host.waitingPool().Used, "0")
}

func TestARetiredGroupIsNotHeardAfterARestart(t *testing.T) {
	g := newBench(t)
	g.stream(2, call(a, 2, 1, "set"))
	retire := &control.Retire{Group: 2, Dead: true, LostServices: []uint32{uint32(far)}}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: retire}}).Encode())
	g.expect(g.host.waitingPool().Used, "0")
	g.restart()
	g.stream(2, call(a, 1, 0, "set"))
	g.expect(g.ran, "[]")
}

func TestOnlyAServiceThatCannotRunIsBlocked(t *testing.T) {
	g := newBench(t)
	g.flood(b)
	g.stream(1, call(a, 2, 1, "set"), call(99, 1, 0, "set"))
	for range 4 {
		g.wait(time.Millisecond)
		g.host.Sample(time.Second, 1)
	}
	var blocked []string
	for _, b := range g.host.blocked.longest() {
		blocked = append(blocked, fmt.Sprint(b.Service, " ", b.Cause, " ", time.Duration(b.Nanos)))
	}
	g.expect(blocked, "[99 UNKNOWN_ROUTE 3s 1 OUT_OF_ORDER 2s]")
}
