package host

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

var resendSeeds = flag.Uint64("resends.seeds", 20, "how many seeds the test of random resends runs")

// Any call that was ever made may come again, or for the first time, among jumps of the clock, full disks, restarts and a delete.
// A session's name is used again once the service has forgotten it. Half of the sessions use eras.
func TestRandomResendsRunOnceAndGetOnlyTheirOwnOutcomes(t *testing.T) {
	for seed := range *resendSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { resendAtRandom(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func resendAtRandom(t *testing.T, random *rand.Rand) {
	lower(t, &defaults.Host.HistoryBytes, 1<<random.IntN(14))
	g, ahead := newBench(t), time.Duration(0)
	g.now = g.now.Add(1000 * time.Hour)
	g.setWall(0)
	var calls []grid.ClientCall // the body and the attempt are the place in this
	var latest [6]grid.ClientCall
	var era grid.Era
	ran, expired := map[string]bool{}, map[string]bool{}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if ran[string(m.Body)] || expired[string(m.Body)] {
			t.Errorf("call %s runs, though it has run (%v) or was told that it has expired", m.Body, ran[string(m.Body)])
		}
		ran[string(m.Body)] = true
		return h.Reply(m.Body)
	}
	send := func(c grid.ClientCall) {
		g.answers = nil
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
		for _, answer := range g.answers {
			if era = max(era, answer.Era); answer.Session != c.Session || answer.Number != c.Number {
				continue
			} else if answer.Status == grid.Expired && answer.Attempt == c.Attempt {
				expired[string(c.Body)] = true
			} else if answer.Status == grid.Replied && string(answer.Body) != string(c.Body) {
				t.Fatalf("call %s is given the outcome of call %s", c.Body, answer.Body)
			}
		}
	}
	for range 600 {
		switch n := random.IntN(100); {
		case n < 35:
			name := random.IntN(len(latest))
			c := &latest[name]
			if _, known := g.host.rows[a].service.sessions.Get(sessions.ID{uint64(name)}); !known && g.now.Add(ahead).Sub(c.FirstSent) > grid.SessionTTL {
				c.Number = 0
			}
			c.To, c.Epoch, c.Session, c.Method = a, 1, grid.SessionID{uint64(name)}, []byte("echo")
			c.Number, c.Received, c.FirstSent = c.Number+1, c.Number*random.Uint64N(2), g.now.Add(ahead)
			if c.Era = 0; name%2 == 1 {
				c.Era = era
			}
			c.Attempt, c.Body = grid.AttemptID(len(calls)), fmt.Append(nil, len(calls))
			if calls = append(calls, *c); random.IntN(8) > 0 {
				send(*c)
			}
		case len(calls) == 0:
		case n < 80:
			send(calls[len(calls)-1-random.IntN(min(len(calls), 1<<random.IntN(9)))])
		case n < 92:
			for range 8 {
				g.wait(time.Second << (n - 80))
			}
		case n < 94:
			ahead = time.Duration(random.IntN(3)-1) * time.Minute << random.IntN(12)
			g.setWall(ahead)
		case n < 97:
			g.grant([...]diskspace.Rank{diskspace.Write, diskspace.KeptLog, 1000, 1000}[random.IntN(4)], -1)
		case n < 99:
			g.expectShelvesCounted()
		case random.IntN(8) == 0:
			g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
			g.passSeconds(5 * time.Second)
		}
	}
}
