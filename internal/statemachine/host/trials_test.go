package host

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/record"
)

// A costly program does all that its bench's handler does, and then finds whether it had the fuel for that.
type costly struct {
	*bench
	needs func(*sandbox.Message) time.Duration
	done  func(*sandbox.Message)
}

func (p costly) Run(h sandbox.Host, m *sandbox.Message, allowed int64) (int64, error) {
	err := p.handler(h, m)
	if fuel(p.needs(m)) > allowed {
		return allowed, sandbox.ErrOutOfFuel
	} else if err == nil {
		p.done(m)
	}
	return fuel(p.needs(m)), err
}

func (p costly) install() {
	p.restart()
	p.compile = func([]byte) (sandbox.Program, error) { return p, nil }
}

// Whatever starts the crowd's handlers, a neighbour waits for few of them. Each still has its effect once, and in order, through restarts.
func TestEveryKindOfHandlerOfACrowdIsPutBackAndRunsOnce(t *testing.T) {
	const crowd, long = 140, 15 * time.Millisecond
	for _, kind := range []string{"calls", "clients", "outcomes", "kept outcomes", "timers"} {
		t.Run(kind, func(t *testing.T) {
			g, done, broken, longDone := newBench(t), map[string][]string{}, kind == "kept outcomes", 0
			first := g.addServices(crowd)
			g.handler = func(h sandbox.Host, m *sandbox.Message) error {
				switch {
				case string(m.Method) == "prepare" && kind == "timers":
					at := m.Now + int64(time.Minute)
					return errors.Join(h.SetTimer([]byte("1"), at, []byte("long"), []byte("1")), h.SetTimer([]byte("2"), at, []byte("long"), []byte("2")))
				case string(m.Method) == "prepare":
					return errors.Join(h.Call([]byte("far"), nil, nil, []byte("long"), nil, 0), h.Call([]byte("far"), nil, nil, []byte("long"), nil, 0))
				case broken:
					return sandbox.ErrTrap
				}
				old, _ := h.Get([]byte("k"))
				return h.Put([]byte("k"), slices.Concat(old, m.Body))
			}
			p := costly{g, func(m *sandbox.Message) time.Duration {
				if string(m.Method) == "long" && !broken {
					return long
				}
				return 150 * time.Microsecond
			}, func(m *sandbox.Message) {
				if done[m.Self] = append(done[m.Self], string(m.Method)); string(m.Method) == "long" {
					longDone++
				}
			}}
			p.install()
			toEach := func(message func(id grid.ServiceID, n uint64) []byte) {
				for _, n := range []uint64{2, 1} {
					for id := range grid.ServiceID(crowd) {
						g.host.Deliver(message(first+id, n))
					}
				}
			}
			switch kind {
			case "calls":
				toEach(func(id grid.ServiceID, n uint64) []byte { return call(id, n, n-1, "long") })
			case "clients":
				toEach(func(id grid.ServiceID, n uint64) []byte {
					return (&grid.ClientCall{To: id, Epoch: 1, Number: n, FirstSent: g.now, Method: []byte("long"), Body: fmt.Append(nil, n)}).Append(nil)
				})
			default:
				g.calls(crowd, func(i uint64, c *grid.ClientCall) { c.To, c.Method = first+grid.ServiceID(i), []byte("prepare") })
				g.drain(nil)
				if kind == "timers" {
					g.now = g.now.Add(time.Minute)
					break
				}
				toEach(func(id grid.ServiceID, n uint64) []byte {
					return (&grid.Message{Kind: grid.KindOutcome, To: id, Epoch: 1, From: far, Number: 3 - n, Body: fmt.Append(nil, 3-n)}).Append(nil)
				})
				if broken {
					g.drain(nil)
					broken, g.now = false, g.now.Add(time.Minute)
				}
			}
			g.answers, g.sent = nil, nil
			g.wait(time.Millisecond)
			for g.stream(1, call(b, 1, 0, "short")); len(done["b"]) == 0; {
				g.wait(time.Millisecond)
			}
			g.atMost("long handlers that the neighbour waited for", longDone, crowd/10)
			for entry := 0; longDone < 2*crowd; entry++ {
				if g.wait(time.Millisecond); entry%97 == 0 {
					p.install()
				}
				g.atMost("entries", entry, 10_000)
			}
			g.drain(nil)
			for id := range grid.ServiceID(crowd) {
				s := g.host.rows[first+id].service
				value, _ := g.store.Get(s.space, []byte{record.TagData, 'k'})
				g.expect(fmt.Sprint(string(value), s.outgoing.Len(), s.retries.Len(), s.timers.Len(), s.trials, s.shard.suspects), "120 0 0 0 0")
			}
			g.expect(fmt.Sprint(longDone, g.host.waitingMemory().Used, g.host.unansweredPool().Used, g.host.describeLoad(new(control.LoadQuestion)).Rejects), fmt.Sprint(2*crowd, 0, 0, 0))
		})
	}
}

// Heads takes long, and tails doesn't. Clients' calls come between the others, and the group restarts.
func TestTrialsDoNotLoadAHandlersDice(t *testing.T) {
	const crowd, each = 100, 10
	g, heads := newBench(t), 0
	first, drawn, used := g.addServices(crowd), map[string]uint64{}, map[uint64]bool{}
	redrawn := 0
	g.handler = func(_ sandbox.Host, m *sandbox.Message) error {
		name := fmt.Sprint(m.Self, " ", m.Caller, " ", m.Body)
		if seed, ok := drawn[name]; ok && seed != m.Seed {
			redrawn++
		}
		drawn[name] = m.Seed
		return nil
	}
	toss, tosses := func(m *sandbox.Message) int { return int(m.Seed * 0x9e3779b97f4a7c15 >> 63) }, 0
	p := costly{g, func(m *sandbox.Message) time.Duration {
		return time.Microsecond + time.Duration(toss(m))*15*time.Millisecond
	}, func(m *sandbox.Message) { heads, tosses, used[m.Seed] = heads+toss(m), tosses+1, true }}
	p.install()
	for n := range uint64(each) {
		for id := range grid.ServiceID(crowd) {
			g.host.Deliver(call(first+id, n+1, n, "toss"))
		}
	}
	for entry := uint64(0); tosses < 2*crowd*each; entry++ {
		g.atMost("entries", int(entry), 100_000)
		if n := entry / crowd; n < each {
			c := grid.ClientCall{To: first + grid.ServiceID(entry%crowd), Epoch: 1, Number: n + 1, FirstSent: g.now, Method: []byte("toss"), Body: fmt.Append(nil, n)}
			g.host.Deliver(c.Append(nil))
		}
		if g.wait(time.Millisecond); entry%397 == 0 {
			p.install()
		}
	}
	if heads < tosses*45/100 || heads > tosses*55/100 || redrawn > 0 || len(used) != tosses {
		t.Errorf("%d heads in %d tosses, with %d different seeds, and %d were drawn again", heads, tosses, len(used), redrawn)
	}
}
