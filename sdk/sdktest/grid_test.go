package sdktest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/sdk"
)

// sleeper answers a call after the time in its body, and logs the outcomes of its own calls.
var sleeper = sdk.Service{
	Calls: sdk.Calls{
		"sleep": func(c *sdk.Context, body []byte) ([]byte, error) {
			d, err := time.ParseDuration(string(body))
			c.SetTimer(string(body), c.Now()+int64(d), "wake", fmt.Append(nil, c.Defer()))
			return nil, err
		},
		"ask": func(c *sdk.Context, body []byte) ([]byte, error) {
			return nil, c.Call("b", "sleep", body, "log", body)
		},
		"spoil": func(c *sdk.Context, body []byte) ([]byte, error) {
			c.Put("log", []byte("spoilt"))
			c.SetTimer("t", 0, "missing", nil)
			c.Call("b", "sleep", []byte("x"), "log", nil)
			c.Put(string(body), nil)
			return nil, errors.New("no")
		},
		"list": func(c *sdk.Context, _ []byte) (keys []byte, _ error) {
			for _, key := range []string{"3", "", "2", "1"} {
				c.Put(key, nil)
			}
			for key := range c.Scan("", "3") {
				c.Delete("2")
				keys = fmt.Appendf(keys, "%q", key)
			}
			return keys, nil
		},
	},
	Outcomes: sdk.Outcomes{"log": func(c *sdk.Context, o sdk.Outcome) error {
		log, _ := c.Get("log")
		c.Put("log", fmt.Appendf(log, "%s:%s:%d ", c.Caller(), o.Context, o.Status))
		return nil
	}},
	Timers: sdk.Timers{"wake": func(c *sdk.Context, body []byte) error {
		var ticket sdk.Ticket
		fmt.Sscan(string(body), &ticket)
		return c.ReplyTo(ticket, []byte("awake"))
	}},
}

func newGrid() *Grid {
	g := New()
	g.Deploy("a", sleeper)
	g.Deploy("b", sleeper)
	return g
}

func TestAReplyGivenLater(t *testing.T) {
	g := newGrid()
	p := g.Start("a", "sleep", "2s")
	g.Advance(time.Second)
	if _, err := p.Result(); err != ErrUnanswered {
		t.Fatalf("too early: %v", err)
	}
	g.Advance(time.Second)
	if reply, err := p.Result(); reply != "awake" || err != nil {
		t.Fatalf("on time: %q, %v", reply, err)
	}
}

func TestTheThreeOutcomes(t *testing.T) {
	g := newGrid()
	for _, body := range []string{"1h", "1s", "nonsense"} {
		g.Start("a", "ask", body)
	}
	g.Advance(30 * time.Minute)
	if open := g.OpenTickets(); len(open) != 1 || open[0] != (OpenTicket{"b", open[0].Ticket, "a", 30 * time.Minute, false}) {
		t.Errorf("the open tickets are %v", open)
	}
	if young, old := g.Abandon("b", time.Hour), g.Abandon("b", time.Minute); young != 0 || old != 1 || g.OpenTickets() != nil {
		t.Errorf("%d and then %d were abandoned, and %v are open", young, old, g.OpenTickets())
	}
	g.Advance(2 * time.Hour)
	if log, _ := g.Stored("a", "log"); log != "b:nonsense:1 b:1s:0 b:1h:2 " {
		t.Errorf("the outcomes were %q", log)
	}
	if len(g.Failures) != 1 || !errors.Is(g.Failures[0], sdk.ErrNoTicket) {
		t.Errorf("the late reply gave %v", g.Failures)
	}
}

func TestAFailedHandlerLeavesNothing(t *testing.T) {
	g := newGrid()
	for _, key := range []string{"ends in an error", string(make([]byte, maxKey+1))} {
		_, err := g.Call("a", "spoil", key)
		g.Advance(time.Hour)
		_, rejected := err.(Reject)
		if log, ok := g.Stored("a", "log"); !rejected || ok || g.Failures != nil {
			t.Errorf("got %v, the log %q and the failures %v", err, log, g.Failures)
		}
	}
}

func TestRefusals(t *testing.T) {
	g := newGrid()
	g.MaxUnanswered = 1
	g.Call("a", "ask", "1s")
	if _, err := g.Call("a", "ask", "2s"); err != Reject(sdk.ErrNoRoom.Error()) {
		t.Errorf("a second call gave %v", err)
	}
	g.Advance(time.Second)
	if _, err := g.Call("a", "ask", "2s"); err != nil {
		t.Errorf("a later call gave %v", err)
	}
	if _, err := g.Call("nobody", "ask", ""); err != sdk.ErrUnknownAddress {
		t.Errorf("a call to nobody gave %v", err)
	}
}

func TestACallThatComesAfterItsDeadlineIsRejected(t *testing.T) {
	g, heard := New(), []bool{}
	g.Delay = time.Second
	g.Deploy("a", sdk.Service{
		Calls: sdk.Calls{
			"note": func(c *sdk.Context, key []byte) ([]byte, error) { c.Put(string(key), nil); return nil, nil },
			"ask": func(c *sdk.Context, _ []byte) ([]byte, error) {
				c.CallBy(c.Now()+int64(time.Millisecond), "a", "note", []byte("late"), "heard", nil)
				return nil, c.CallBy(c.Now()+int64(time.Minute), "a", "note", []byte("in time"), "heard", nil)
			},
		},
		Outcomes: sdk.Outcomes{"heard": func(_ *sdk.Context, o sdk.Outcome) error { heard = append(heard, o.PastDeadline()); return nil }},
	})
	g.Call("a", "ask", "")
	_, late := g.Stored("a", "late")
	if _, inTime := g.Stored("a", "in time"); late || !inTime || len(heard) != 2 || !heard[0] || heard[1] {
		t.Errorf("the late call ran: %v; the other: %v; rejected for their deadlines: %v", late, inTime, heard)
	}
}

func TestAScanSeesItsOwnWrites(t *testing.T) {
	if keys, err := newGrid().Call("a", "list", ""); keys != `"""1"` || err != nil {
		t.Errorf("got %s, %v", keys, err)
	}
}

func TestLimitsAreTheSandboxes(t *testing.T) {
	here := [...]int{maxBody, maxContext, maxKey, maxValue, maxName}
	there := [...]int{sandbox.MaxBody, sandbox.MaxContext, sandbox.MaxKey, sandbox.MaxValue, sandbox.MaxName}
	if here != there || maxTimeout != grid.MaxReplyTimeout {
		t.Errorf("%v and %v", here, there)
	}
}

func TestLimitsAreTheGroups(t *testing.T) {
	l := &limits.Default().Host
	here := [...]int{maxEffectBytes, maxEffects, maxTimers, maxAddress, maxMethod}
	there := [...]int{l.MaxEffectBytes.Get(), l.MaxEffects.Get(), l.MaxTimers.Get(), grid.MaxAddressBytes, grid.MaxMethodBytes}
	if here != there {
		t.Errorf("%v and %v", here, there)
	}
}
