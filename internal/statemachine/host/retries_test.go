package host

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// fillWithCalls has a make calls to far until it has no room. Each outcome's handler makes a call for each of some further handlers.
func fillWithCalls(t *testing.T, further ...string) (g *bench, made int, heard map[string]int) {
	lower(t, &defaults.Host.RecordBytes, 4<<20)
	lower(t, &defaults.Host.ReserveBytes, 1<<10)
	g, heard = newBench(t), map[string]int{}
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "order":
			if err = h.Call([]byte("far"), []byte("m"), nil, []byte("paid"), nil, 0); err == nil {
				made++
			}
		case "paid":
			for _, handler := range further {
				err = errors.Join(err, h.Call([]byte("far"), []byte("m"), nil, []byte(handler), nil, 0))
			}
		case "broken":
			err = sandbox.ErrTrap
		}
		if err == nil {
			heard[string(m.Method)]++
		}
		return err
	}
	for n := uint64(1); made == int(n-1); n++ {
		g.client(n, g.now, "order")
	}
	return g, made, heard
}

// answerCalls gives the outcomes of all that have been sent.
func (g *bench) answerCalls() {
	var outcomes [][]byte
	for _, c := range g.sent {
		if c.Kind == grid.KindCall {
			outcomes = append(outcomes, (&grid.Message{Kind: grid.KindOutcome, To: c.From, Epoch: 1, From: far, Number: c.Number, Status: grid.Replied}).Append(nil))
		}
	}
	g.sent = nil
	g.stream(1, outcomes...)
	for range 10 {
		g.wait(time.Second)
	}
}

// S900.
func TestOutcomesThatMakeTwoCallsDoNotKeepEachOtherWaiting(t *testing.T) {
	g, made, heard := fillWithCalls(t, "shipped", "billed")
	for i := 0; heard["billed"] < made; i++ {
		g.atMost("rounds of outcomes", i, 200)
		g.answerCalls()
	}
	g.expect(fmt.Sprint(heard["paid"], heard["shipped"], g.host.rows[a].service.retries.Len()), fmt.Sprint(made, made, 0))
}

func TestOutcomesThatLeaveMoreWorkThanTheyEndStayWithinBounds(t *testing.T) {
	g, _, _ := fillWithCalls(t, "paid", "broken")
	for range 100 {
		g.answerCalls()
		g.atMost("bytes of records", g.host.rows[a].service.account.Total(), defaults.Host.RecordBytes.Get()/2)
	}
}
