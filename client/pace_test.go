package client

import (
	"bytes"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/knownbug"
)

// A slowReader plays a gateway to a token with a rate of 10, and also the link's goroutines and its clock.
type slowReader struct {
	*testing.T
	link   *link
	unread []writtenRecord
	reply  []byte
	acks   int

	roundTrip time.Duration
}

type writtenRecord struct {
	pipeline.Call
	at time.Duration
}

func newSlowReader(t *testing.T) *slowReader {
	g := &slowReader{T: t, link: clientOf(t, "http://localhost:1").links[0]}
	g.link.started = true
	g.reconnect(nil)
	return g
}

func (g *slowReader) reconnect(why error) {
	socket, far := net.Pipe()
	far.Close()
	g.link.disconnected(why)
	g.unread = nil
	g.link.connected(&connection{Conn: socket, socket: socket, rate: 10, roundTrip: g.roundTrip})
}

// second reads and answers so many records, and lets a second pass.
func (g *slowReader) second(records int) {
	l := g.link
	for {
		var sent bytes.Buffer
		for l.batch.Flush(&sent); sent.Len() > 0; {
			frame, _ := pipeline.ReadFrame(&sent)
			for r := wire.Read(frame); r.More(); {
				c := writtenRecord{at: l.now}
				c.Read(&r)
				g.unread = append(g.unread, c)
			}
		}
		if len(g.unread) == 0 || l.now-g.unread[0].at < g.roundTrip || records == 0 && !g.unread[0].IsPing() {
			break
		}
		c := g.unread[0]
		o := pipeline.Outcome{Tag: c.Tag, Code: outcome.Malformed}
		switch g.unread = g.unread[1:]; {
		case c.IsPing():
			records++
		case c.IsAck():
			o.Code = outcome.Expired
			g.acks++
		case l.now-c.at > grid.OutcomeTTL:
			o.Code = outcome.Expired
		default:
			o.Code, o.Body = outcome.Replied, g.reply
		}
		records--
		if err := l.takeFrame(o.Append(nil)); err != nil {
			g.Fatal(err)
		}
	}
	l.client.epoch = l.client.epoch.Add(-time.Second)
	l.lock()
	defer l.unlock()
	l.sweepAll()
}

// start makes calls in a new session, and returns the count of their replies.
func (g *slowReader) start(calls int) *int {
	s, replies := g.link.client.NewSession(), new(int)
	for range calls {
		s.Go("a", "m", nil, func(_ Reply, err error) {
			if err == nil {
				*replies++
			}
		})
	}
	return replies
}

// P1529.
func TestACallIsNotHeldForItsTokensRateUntilItHasExpired(t *testing.T) {
	for _, share := range []int{10, 1} { // other pipelines may have most of the rate
		g := newSlowReader(t)
		replies := g.start(3300)
		for range 3300 / share {
			g.second(share)
		}
		if *replies != 3300 {
			t.Errorf("at %d a second, %d of 3300 calls have had their replies", share, *replies)
		}
	}
}

func TestSessionsTakeTurnsAtTheirTokensRate(t *testing.T) {
	g := newSlowReader(t)
	g.start(1000)
	replies := g.start(1)
	g.second(10)
	if g.second(10); *replies != 1 {
		t.Error("a call waits for another session's backlog")
	}
}

func TestACallThatIsHeldForTheRateUntilItsTimeoutIsRefused(t *testing.T) {
	g := newSlowReader(t)
	g.link.client.cfg.Timeout = time.Second
	g.start(100)
	var told error
	g.link.client.session.Go("a", "m", nil, func(_ Reply, err error) { told = err })
	if g.second(0); !errors.Is(told, ErrRefused) || !hasCode(told, outcome.RateLimited) {
		t.Error(told)
	}
}

func TestAnAcknowledgementThatWaitsForTheRateIsNotSentAgain(t *testing.T) {
	g := newSlowReader(t)
	g.reply = make([]byte, ackIdleBytes)
	for range 100 {
		g.start(1)
	}
	for range 250 {
		g.second(1)
	}
	if g.acks > 120 || len(g.link.acks) > 0 {
		t.Errorf("100 sessions have sent %d acknowledgements, and have %d left", g.acks, len(g.link.acks))
	}
}

func TestHeldCallsGetAHeadStartOnLeavingABarrenGateway(t *testing.T) {
	for _, c := range []struct{ share, want int }{
		{10, 300},
		{1, 30},   // P1942: other links may have most of the rate, and their head starts too
		{12, 300}, // a burst, or resends that were free, can take a link beyond the rate
	} {
		synctest.Test(t, func(t *testing.T) { // so that only the test moves the clock
			g := newSlowReader(t)
			g.start(3000)
			for range 200 {
				g.second(c.share)
			}
			if g.reconnect(errBarren); len(g.link.attempts) != c.want {
				t.Errorf("at %d a second, %d calls were sent, want %d", c.share, len(g.link.attempts), c.want)
			}
		})
	}
}

// P1940.
func TestCallsWithinTheirTokensRateAreNotHeldOverALongRoundTrip(t *testing.T) {
	g := newSlowReader(t)
	g.roundTrip = 3 * time.Second
	g.reconnect(nil)
	for second := range 60 {
		if g.start(9); len(g.link.pacer.waiting) > 0 {
			t.Fatalf("a call is held after %d s", second)
		}
		g.second(10)
	}
}

// P1980.
func TestAHandshakeThatMetAPauseIsNoLongRoundTrip(t *testing.T) {
	began, g := time.Now(), newSlowReader(t)
	connectInAPause := func() {
		g.roundTrip = 3 * time.Second
		g.reconnect(nil)
		g.roundTrip = 0
	}
	connectInAPause()
	g.second(10)
	most := 11 + int(20*time.Since(began).Seconds()) + 1 // the ping's time is real
	if window := g.link.pacer.window; window > most {
		t.Errorf("after a ping the window is %d", window)
	}
	if connectInAPause(); g.link.pacer.window > most {
		t.Errorf("the next connection begins with a window of %d", g.link.pacer.window)
	}
}

// P2070.
func TestAFirstHandshakeThatMetAPauseLetsNoMoreCallsGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowReader(t)
		g.link.disconnected(nil)
		replies := g.start(100)
		g.roundTrip = 3 * time.Second
		g.reconnect(nil)
		if g.roundTrip = 0; len(g.link.attempts) != 10 {
			t.Errorf("%d calls were sent, want a second of the rate", len(g.link.attempts))
		}
		for range 10 {
			g.second(10)
		}
		if *replies != 100 {
			t.Errorf("%d of 100 calls have had their replies", *replies)
		}
	})
}

// P2071.
func TestACallDoesNotWaitForABurstOfAcknowledgements(t *testing.T) {
	for _, breaks := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowReader(t)
			g.reply = make([]byte, ackIdleBytes)
			for range 300 {
				g.start(1)
			}
			g.second(300)
			if g.reply = nil; breaks {
				g.reconnect(nil)
				g.second(0)
				g.second(0)
			}
			replies := g.start(1)
			g.second(10)
			if g.second(10); *replies != 1 {
				t.Errorf("a call still waits behind %d records", len(g.unread))
			}
			for range 29 {
				g.second(10)
			}
			if g.acks != 300 || len(g.link.acks) > 0 {
				t.Errorf("300 sessions have sent %d acknowledgements, and have %d left", g.acks, len(g.link.acks))
			}
		})
	}
}

func TestCallsWithinTheirTokensRateAreNotHeldOnceTheirPathHasSlowed(t *testing.T) {
	if knownbug.Open(t, "P2072", `calls are held`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		g := newSlowReader(t)
		g.second(10)
		g.roundTrip = 2 * time.Second
		for range 120 {
			g.start(9)
			g.second(10)
		}
		if held := len(g.link.pacer.waiting); held > 0 {
			t.Errorf("after two minutes, %d calls are held", held)
		}
	})
}

func TestCallsDoNotExpireThoughManySlowPipelinesShareARate(t *testing.T) {
	if knownbug.Open(t, "P2073", `of 3500 calls have had their replies`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var pipelines []*slowReader
		var counts []*int
		for range 70 {
			g := newSlowReader(t)
			g.roundTrip = 2 * time.Second
			g.reconnect(nil)
			for range 3 {
				g.second(0)
			}
			pipelines, counts = append(pipelines, g), append(counts, g.start(50))
		}
		for second := range 400 {
			for i, g := range pipelines {
				if i%7 == second%7 {
					g.second(1)
				} else {
					g.second(0)
				}
			}
		}
		replies := 0
		for _, count := range counts {
			replies += *count
		}
		if replies != 3500 {
			t.Errorf("%d of 3500 calls have had their replies", replies)
		}
	})
}
