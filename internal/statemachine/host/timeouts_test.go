package host

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
)

// A poller defers each call for a time of its own, but for "publish", which answers the latest.
type poller struct {
	wait      time.Duration
	body      []byte
	ticket    uint64
	timeouts  int
	onTimeout func() error // in place of the reply
}

func newPoller(t *testing.T, wait time.Duration) (*bench, *poller) {
	g, p := newBench(t), &poller{wait: wait, body: []byte("no news")}
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch {
		case m.Kind == sandbox.KindTimeout:
			if p.timeouts++; p.onTimeout != nil {
				return p.onTimeout()
			}
			return h.ReplyTo(binary.LittleEndian.Uint64(m.Context), m.Body)
		case string(m.Method) == "publish":
			return h.ReplyTo(p.ticket, []byte("news"))
		case string(m.Method) == "large":
			return h.Reply(make([]byte, 64<<10))
		case string(m.Method) == "arm":
			return h.SetTimer(nil, math.MaxInt64, nil, nil)
		}
		p.ticket, err = h.DeferUntil(m.Now+int64(p.wait), []byte("give up"), p.body)
		return err
	}
	return g, p
}

// The group is up for a millisecond between pauses.
func TestThousandsOfPausesDoNotEndAReplyThatHasItsOwnTimeout(t *testing.T) {
	g, _ := newPoller(t, time.Hour)
	g.client(1, g.now, "poll")
	for range 3000 {
		g.wait(time.Second)
		g.wait(time.Millisecond)
	}
	g.expect(g.told(), "")
	g.expect(g.client(2, g.now, "publish"), "2 replied, 1 replied news")
}

func TestATimeoutGivesTheReplyAtItsTime(t *testing.T) {
	for _, wait := range []time.Duration{5 * time.Second, 20 * time.Minute} {
		g, p := newPoller(t, wait)
		stamp := g.now
		g.client(1, stamp, "poll")
		g.restart()
		g.passSeconds(wait - time.Second)
		g.expect(g.client(1, stamp, "poll"), "")
		g.passSeconds(time.Second)
		g.expect(g.told(), "1 replied no news")
		g.expect(g.client(1, stamp, "poll"), "1 replied no news")
		g.expect(p.timeouts, "1")
	}
}

func TestAReplyRemovesItsTimeout(t *testing.T) {
	g, p := newPoller(t, time.Minute)
	g.client(1, g.now, "poll")
	g.restart()
	g.expect(g.client(2, g.now, "publish"), "2 replied, 1 replied news")
	g.expectShelvesCounted()
	g.expect(g.host.rows[a].service.account.Held(budgets.Timers), "0")
	g.wait(time.Hour)
	g.expect(p.timeouts, "0")
}

func TestACallStaysOpenWhileItsTimeoutsHandlerTraps(t *testing.T) {
	g, p := newPoller(t, time.Second)
	p.onTimeout = func() error { return sandbox.ErrTrap }
	g.client(1, g.now, "poll")
	g.passSeconds(2 * grid.SessionTTL)
	g.restart()
	g.expect(g.told(), "")
	g.expect(strings.Contains(g.host.describeFailures(nil)[0], `the timeout handler "give up" has failed`), "true")
	p.onTimeout = nil
	g.passSeconds(time.Minute)
	g.expect(g.told(), "1 replied no news")
}

func TestATimeoutThatGivesNoReplyEndsItsCall(t *testing.T) {
	for _, err := range []error{nil, sandbox.Reject("no")} {
		g, p := newPoller(t, time.Second)
		p.onTimeout = func() error { return err }
		g.client(1, g.now, "poll")
		g.passSeconds(time.Second)
		g.expect(g.told(), "1 no reply")
	}
}

func TestADeleteEndsACallThatHasATimeout(t *testing.T) {
	g, _ := newPoller(t, time.Hour)
	g.client(1, g.now, "poll")
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	g.passSeconds(5 * time.Second)
	g.expect(g.told(), "1 no reply")
	g.expectShelvesCounted()
	g.expect(g.host.rows[a].service.timers.Len(), "0")
}

func TestTimeoutsAreBoundedInTimeAndMemory(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 4<<20)
	lower(t, &defaults.Host.MaxTimers, 1)
	g, p := newPoller(t, grid.MaxReplyTimeout+1)
	g.expect(g.client(1, g.now, "poll"), "1 rejected "+executor.ErrFarTimeout.Error())

	p.wait, p.body = grid.MaxReplyTimeout, make([]byte, sandbox.MaxContext)
	g.expect(g.client(2, g.now, "poll")+g.client(3, g.now, "poll")+g.client(4, g.now, "arm"), "4 replied")
	for n := uint64(5); g.client(n, g.now, "poll") == ""; n++ {
		if int(n)*len(p.body) > defaults.Host.RecordBytes.Get() {
			t.Fatalf("the service has %d large timeouts", n)
		}
	}
}

// The client can't acknowledge the later outcomes while its first call is open, so they fill the service.
func TestALongCallOutlastsTheOutcomesBehindIt(t *testing.T) {
	lower(t, &defaults.Host.MaxSavedBytes, 1<<20)
	g, _ := newPoller(t, 30*time.Minute)
	stamp := g.now
	g.client(1, stamp, "poll")
	for n := uint64(2); !strings.HasSuffix(g.client(n, g.now, "large"), "busy"); n++ {
	}
	g.passSeconds(20 * time.Minute)
	g.restart()
	g.expect(g.host.rows[a].service.SavedBytes, "0")
	g.expect(g.client(1, stamp, "poll"), "")
	g.passSeconds(10 * time.Minute)
	g.expect(g.told(), "1 replied no news")
	g.expect(g.client(1, stamp, "poll"), "1 replied no news")
	g.passSeconds(grid.SessionTTL)
	g.expectShelvesCounted()
	g.expect(g.host.rows[a].service.sessions.Len(), "0")
}
