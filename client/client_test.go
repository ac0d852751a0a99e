package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// A desk is a gateway at which the test answers each attempt by hand.
type desk struct {
	*testing.T
	url      string
	attempts chan attempt
	endings  chan string
	session  *Session
	expired  atomic.Value // a token
}

type attempt struct {
	pipeline.Call
	conn net.Conn
}

const waitLimit = 30 * time.Second

func newDesk(t *testing.T, cfg Config) *desk {
	d := &desk{T: t, attempts: make(chan attempt, 100), endings: make(chan string, 100)}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	d.url = server.URL
	cfg.Gateways, cfg.Connections = append(cfg.Gateways, d.url), 1
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	d.session = c.NewSession()
	return d
}

func (d *desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if secret := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "); secret == "wrong" || secret == d.expired.Load() {
		w.WriteHeader(http.StatusUnauthorized)
		json.NewEncoder(w).Encode(outcome.Unauthenticated.Problem("no"))
		return
	}
	conn, in, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	io.WriteString(conn, "HTTP/1.1 101 OK\r\nUpgrade: "+pipeline.Protocol+"\r\n"+pipeline.DoubtsHeader+": 1\r\n\r\n")
	go func() {
		for new(pipeline.Batch).Flush(conn) == nil {
			time.Sleep(pipeline.Heartbeat / 5)
		}
	}()
	for {
		frame, err := pipeline.ReadFrame(in)
		if err != nil {
			return
		}
		for r := wire.Read(frame); r.More(); {
			a := attempt{conn: conn}
			a.Read(&r)
			d.attempts <- a
		}
	}
}

func (a attempt) answer(code outcome.Code) {
	var batch pipeline.Batch
	batch.AddOutcome(&pipeline.Outcome{Tag: a.Tag, Code: code, Route: grid.Route{Owner: 3, Epoch: 2}})
	batch.Flush(a.conn)
}

func (d *desk) note(method string, err error) {
	e, ok := errors.AsType[*Error](err)
	if !ok {
		d.endings <- method
		return
	}
	d.endings <- fmt.Sprintf("%s %v %s", method, e.Kind, e.Code)
}

// call makes one call for each method, which also names the call.
func (d *desk) call(methods ...string) {
	for _, method := range methods {
		d.session.Go("service", method, nil, func(_ Reply, err error) { d.note(method, err) })
	}
}

// next wants the next attempt to be "METHOD GENERATION/NUMBER/RECEIVED".
func (d *desk) next(want string) attempt {
	d.Helper()
	select {
	case a := <-d.attempts:
		_, generation, _ := strings.Cut(string(a.Session), ".")
		if got := fmt.Sprintf("%s %s/%d/%d", a.Method, generation, a.Number, a.Received); got != want {
			d.Fatalf("got the attempt %q, want %q", got, want)
		}
		return a
	case <-time.After(waitLimit):
		d.Fatalf("no attempt %q", want)
		return attempt{}
	}
}

func (d *desk) ended(wants ...string) {
	d.Helper()
	for _, want := range wants {
		select {
		case got := <-d.endings:
			if got != want {
				d.Fatalf("got the ending %q, want %q", got, want)
			}
		case <-time.After(waitLimit):
			d.Fatalf("no ending %q", want)
		}
	}
}

func TestCallsAreNumberedAndAcknowledged(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b", "c")
	a, _, c := d.next("a 0/1/0"), d.next("b 0/2/0"), d.next("c 0/3/0")
	a.answer(outcome.Replied)
	c.answer(outcome.Rejected)
	d.ended("a", "c rejected rejected")
	d.call("d")
	d.next("d 0/4/1")
}

func TestABrokenConnectionResendsTheSameIdentitiesInOrder(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b")
	a, _ := d.next("a 0/1/0"), d.next("b 0/2/0")
	a.conn.Close()
	if again := d.next("a 0/1/0"); again.FirstSent != a.FirstSent {
		t.Fatal("a resend has another stamp")
	}
	d.next("b 0/2/0")
}

func TestADeadGatewayIsPassedOver(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	d := newDesk(t, Config{Gateways: []string{dead.URL}})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
}

func TestCallsBehindAHoleWaitForThoseBeforeItAndBeginAgain(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b", "c")
	a, b, c := d.next("a 0/1/0"), d.next("b 0/2/0"), d.next("c 0/3/0")
	b.answer(outcome.Forbidden)
	d.ended("b refused forbidden")
	c.answer(outcome.Gap)
	d.call("d")
	a.answer(outcome.Busy)
	d.next("a 0/1/0").answer(outcome.Replied)
	d.next("c 1/1/0")
	d.next("d 1/2/0")
}

func TestARefusalAfterADoubtIsNoRefusal(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Timeout)
	d.next("a 0/1/0").answer(outcome.UnknownAddress)
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
}

func TestACancelledCallKeepsItsPlace(t *testing.T) {
	d := newDesk(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	errs := make(chan error)
	go func() {
		_, err := d.session.Call(ctx, "service", "a", nil)
		errs <- err
	}()
	a := d.next("a 0/1/0")
	cancel()
	if err := <-errs; !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
	d.call("b")
	d.next("b 0/2/0")
	a.answer(outcome.Timeout)
	d.next("a 0/1/0")
}

func TestALostSessionIsReplaced(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
	d.call("b", "c")
	b, _ := d.next("b 0/2/1"), d.next("c 0/3/1")
	b.answer(outcome.UnknownSession)
	d.next("b 1/1/0")
	d.next("c 1/2/0")
}

func TestAnIdleFlowNeverGetsItsNameBack(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
	l := d.session.client.links[0]
	l.lock()
	l.now += flowTTL
	l.dropIdleFlows()
	l.unlock()
	d.call("b")
	d.next("b 1/1/0")
}

func TestAnUnknownAddressRefusesAllItsCalls(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b")
	a, _ := d.next("a 0/1/0"), d.next("b 0/2/0")
	a.answer(outcome.Busy)
	d.next("a 0/1/0").answer(outcome.UnknownAddress) // this attempt is younger than both calls
	d.ended("a refused unknown_address", "b refused unknown_address")
	d.call("c")
	d.next("c 1/1/0")
}

// L430. The service may have been deployed while the answer was on its way.
func TestAnUnknownAddressSaysNothingOfALaterCall(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	a := d.next("a 0/1/0")
	d.call("b")
	d.next("b 0/2/0")
	a.answer(outcome.UnknownAddress)
	d.ended("a refused unknown_address")
	d.next("b 1/1/0").answer(outcome.Replied)
	d.ended("b")
}

func TestTheTimeoutTellsWhatWasSentFromWhatWasNot(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	c, _ := New(Config{Gateways: []string{dead.URL}, Timeout: time.Millisecond})
	defer c.Close()
	if _, err := c.Call(t.Context(), "service", "a", nil); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
	d := newDesk(t, Config{Timeout: waitLimit})
	d.call("a")
	d.next("a 0/1/0")
	l := d.session.client.links[0]
	l.lock()
	l.now += 2 * waitLimit
	l.sweepAll()
	l.unlock()
	d.ended("a outcome unknown timeout")
}

func TestLimitsRefuseAtOnce(t *testing.T) {
	d := newDesk(t, Config{MaxInFlight: 1})
	d.call("a", "b", "")
	d.ended("b refused busy", " refused malformed")
	_, err := d.session.Call(t.Context(), "service", "big", make([]byte, grid.MaxBodyBytes+1))
	d.note("big", err)
	d.ended("big refused too_large")
}

func TestCloseEndsEveryCall(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0")
	d.session.client.Close()
	d.call("b")
	d.ended("a outcome unknown timeout", "b refused unavailable")
}

func TestAWrongTokenIsReportedAndNotWaitedOut(t *testing.T) {
	d := newDesk(t, Config{Token: "wrong", Timeout: time.Hour})
	d.call("a")
	d.ended("a refused unauthenticated")
	if _, err := Dial(t.Context(), Config{Gateways: []string{d.url}, Token: "wrong"}); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
}

func TestATokenIsNotSentInTheClearOffLoopback(t *testing.T) {
	if _, err := New(Config{Gateways: []string{"http://grid.example.com"}, Token: "secret"}); err == nil {
		t.Fatal("no error")
	}
}

func TestALongAttemptIsFollowedByNoPause(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	first, l := d.next("a 0/1/0"), d.session.client.links[0]
	l.lock()
	c := l.attempts[first.Tag]
	c.sentAt -= attemptTimeout
	l.unlock()
	first.answer(outcome.Timeout)
	d.next("a 0/1/0")
	l.lock()
	defer l.unlock()
	if c.flow.pause != 0 {
		t.Errorf("the flow paused for %v", c.flow.pause)
	}
}

// L434. A call that is not in doubt needn't keep a stamp which an outage has made too old.
func TestACallThatHasOnlyBeenRefusedGetsAFreshStamp(t *testing.T) {
	age := func(d *desk) {
		l := d.session.client.links[0]
		l.lock()
		defer l.unlock()
		for _, f := range l.flows {
			f.first.stampedAt -= grid.OutcomeTTL
		}
	}
	d := newDesk(t, Config{})
	d.call("a", "b")
	a, _ := d.next("a 0/1/0"), d.next("b 0/2/0")
	age(d)
	a.answer(outcome.Unavailable)
	a, _ = d.next("a 1/1/0"), d.next("b 1/2/0")

	a.answer(outcome.Timeout) // now it may have run, and must stay as it is
	a = d.next("a 1/1/0")
	age(d)
	a.answer(outcome.Unavailable)
	d.next("a 1/1/0")
}

// S432. Calls that never reach their service keep a flow from being idle, but not the service from forgetting it.
func TestAFlowThatItsServiceMayHaveForgottenBeginsAgain(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
	l := d.session.client.links[0]
	l.lock()
	for _, f := range l.flows {
		f.ranAt -= grid.SessionTTL
	}
	l.unlock()
	d.call("b")
	d.next("b 1/1/0").answer(outcome.Replied)
	d.ended("b")
	d.call("c")
	d.next("c 1/2/1")
}

// S432. The old call's reply was lost as the link broke.
func TestANewCallWaitsToSeeWhetherAVeryOldOneEnds(t *testing.T) {
	for _, ends := range []bool{true, false} {
		d := newDesk(t, Config{})
		d.call("a")
		d.next("a 0/1/0").conn.Close()
		a, l := d.next("a 0/1/0"), d.session.client.links[0]
		l.lock()
		for _, f := range l.flows {
			f.ranAt, f.first.stampedAt = -grid.SessionTTL, -grid.SessionTTL
		}
		l.backAt = l.now + time.Hour // however slow this machine is
		l.unlock()
		if d.call("b"); ends {
			a.answer(outcome.Replied)
			d.next("b 1/1/0")
			continue
		}
		l.lock()
		l.backAt = l.now - attemptTimeout // its reply has been put off, and b may be what brings it
		l.unlock()
		d.next("b 0/2/0")
	}
}

// S432. A link that goes from gateway to gateway has not been away.
func TestAChangeOfGatewayHoldsNoCallBack(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	a, l := d.next("a 0/1/0"), d.session.client.links[0]
	l.lock()
	l.backAt = -time.Hour
	l.unlock()
	a.conn.Close()
	d.next("a 0/1/0")
	l.lock()
	defer l.unlock()
	if l.backAt != -time.Hour {
		t.Fatal("the link takes itself to be back from a long absence")
	}
}
