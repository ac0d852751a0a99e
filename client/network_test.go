package client

import (
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/testing/knownbug"
)

// heartbeats reads from a gateway that sends one after each of some pauses, and returns how many came.
func heartbeats(state uplinkState, pauses ...time.Duration) (int, error) {
	ours, theirs := net.Pipe()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		defer theirs.Close()
		for _, pause := range pauses {
			time.Sleep(pause)
			theirs.Write([]byte{0})
		}
	}()
	heard, err := io.ReadAll(watchedSocket{ours, &watch{silence: shortestSilence, began: time.Now(), uplink: func() uplinkState { return state }}})
	ours.Close()
	<-sent
	return len(heard), err
}

// S911.
func TestAConnectionThatDeliversNothingIsLeftThoughHeartbeatsCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := heartbeats(uplinkState{retransmits: mostRetransmits}, pipeline.Heartbeat, pipeline.Heartbeat); !errors.Is(err, errUplink) {
			t.Error(err)
		}
	})
}

// S912.
func TestASlowUplinkMayHoldHeartbeatsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if heard, err := heartbeats(uplinkState{roundTrip: 3 * time.Second}, 5*time.Second, 5*time.Second, time.Minute); heard != 2 || !timedOut(err) {
			t.Error(heard, err)
		}
	})
}

// S910.
func TestAGatewayThatIsCutOffIsLeftThoughThereIsOneAddress(t *testing.T) {
	l, call := byHand(t)
	c := call("a")
	l.fruitful = -barrenLimit
	if err := l.takeFrame((&pipeline.Outcome{Tag: c.tag, Code: outcome.Unavailable}).Append(nil)); err != errBarren {
		t.Error(err)
	}
}

// P917.
func TestTheLongestTimeoutIsLong(t *testing.T) {
	d := newDesk(t, Config{Timeout: math.MaxInt64})
	d.call("a")
	a, l := d.next("a 0/1/0"), d.session.client.links[0]
	l.lock()
	l.sweepAll()
	l.unlock()
	a.answer(outcome.Replied)
	d.ended("a")
}

// S918.
func TestManyShortSessionsLeaveLittleUnacknowledged(t *testing.T) {
	const sessions, replyBytes = 1000, ackIdleBytes - 2*outcomeBytes
	l, _ := byHand(t)
	for range sessions {
		_, c := l.client.NewSession().start(time.Time{}, "service", "m", nil, func(Reply, error) {})
		l.settle(c, &pipeline.Outcome{Body: make([]byte, replyBytes)})
	}
	if l.sweepAll(); (sessions-len(l.acks))*replyBytes > ackLeftBytes || len(l.acks) == sessions {
		t.Errorf("%d of %d sessions are acknowledged", len(l.acks), sessions)
	}
}

// L891. That is how nginx answers if it has lost the gateway, and its page for that is missing.
func TestAProxysMissingErrorPageDoesNotMeanThatNothingWasChanged(t *testing.T) {
	var requests atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/proto"); r.ContentLength != 1 && requests.Add(1) > 1 {
			http.Error(w, "<html>404 Not Found</html>", http.StatusNotFound)
		}
	}))
	defer proxy.Close()
	c, _ := New(Config{Gateways: []string{proxy.URL}})
	defer c.Close()
	c.api.routes[0].onlyHTTP1.Store(true)
	pin := func() error {
		_, err := c.Grid().Pin(t.Context(), placedPin())
		return err
	}
	if first, second := pin(), pin(); first != nil || connect.CodeOf(second) != connect.CodeUnavailable {
		t.Error(first, second)
	}
}

// L891, L5625. The first change at an address has been passed on. It must not be called refused, nor be sent to the next gateway.
func TestAFirstChangeThatMeetsAnErrorPageIsInDoubt(t *testing.T) {
	for name, page := range map[string]http.HandlerFunc{
		"missing":         func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusNotFound) },
		"missing, in Go":  http.NotFound,
		"not for a POST":  func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusMethodNotAllowed) },
		"unreadable":      func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusForbidden) },
		"with a password": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusUnauthorized) },
		"gone":            func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusGone) },
		"at another path": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/50x.html", http.StatusFound) },
	} {
		t.Run(name, func(t *testing.T) {
			var passedOn atomic.Int64
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.ContentLength != 1 { // the gateway lives until it is given more than the check of its address
					page(w, r)
				}
			}))
			defer proxy.Close()
			next := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("Content-Type", "application/proto"); r.URL.Path == apiv1connect.GridCallProcedure {
					passedOn.Add(1)
				}
			}))
			defer next.Close()
			fresh := func() apiv1connect.GridClient {
				c, _ := New(Config{Gateways: []string{proxy.URL, next.URL}})
				t.Cleanup(func() { c.Close() })
				for _, r := range c.api.routes {
					r.onlyHTTP1.Store(true)
				}
				c.api.preferred.Store(0)
				return c.Grid()
			}
			if _, err := fresh().Call(t.Context(), connect.NewRequest(new(apiv1.CallRequest))); connect.CodeOf(err) != connect.CodeUnavailable || passedOn.Load() > 0 {
				t.Errorf("the call was told %v, and the next gateway got it %d times", err, passedOn.Load())
			}
			if _, err := fresh().Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest))); err != nil {
				t.Errorf("a read has not passed over the wrong address: %v", err)
			}
		})
	}
}

// P5622. A change is refused only if it was not sent, and a proxy need pass no path but the change's own.
func TestAFirstChangeIsSentOnlyWhereItsPathLeadsToAGateway(t *testing.T) {
	var sent atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 1 {
			sent.Add(1)
		}
		if w.Header().Set("Content-Type", "application/proto"); r.URL.Path != apiv1connect.GridCallProcedure {
			http.Error(w, "<html>", http.StatusNotFound)
		}
	}))
	defer proxy.Close()
	c, _ := New(Config{Gateways: []string{proxy.URL}})
	defer c.Close()
	if _, err := c.Grid().CreateTenant(t.Context(), connect.NewRequest(&apiv1.CreateTenantRequest{Name: "acme"})); connect.CodeOf(err) != connect.CodeFailedPrecondition || sent.Load() != 0 {
		t.Errorf("a change at a closed path was sent %d times: %v", sent.Load(), err)
	}
	if _, err := c.Grid().Call(t.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "a"})); err != nil || sent.Load() != 1 {
		t.Errorf("a call was sent %d times: %v", sent.Load(), err)
	}
}

// S5680, P5682.
func TestAFirstChangeDoesNotDependOnOtherPaths(t *testing.T) {
	for name, others := range map[string]http.HandlerFunc{
		"dropped":  func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"answered": func(http.ResponseWriter, *http.Request) {},
	} {
		t.Run(name, func(t *testing.T) {
			paths := http.NewServeMux()
			paths.Handle("/", others)
			paths.HandleFunc(apiv1connect.GridBackupProcedure, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusNotFound) })
			paths.HandleFunc(apiv1connect.GridCallProcedure, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "application/proto") })
			api := clientOf(t, "http://"+servePlainHTTP2(t, paths.ServeHTTP)).Grid()
			if _, err := api.Backup(t.Context(), connect.NewRequest(new(apiv1.BackupRequest))); connect.CodeOf(err) != connect.CodeFailedPrecondition {
				t.Errorf("at a path that is closed: %v", err)
			}
			if _, err := api.Call(t.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "a"})); err != nil {
				t.Errorf("at a path that is open: %v", err)
			}
		})
	}
}

func TestAChangeAtAClosedPathIsRefusedAfterARead(t *testing.T) {
	if knownbug.Open(t, "P5682", "the change is in doubt") {
		return
	}
	api := clientOf(t, "http://"+servePlainHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/proto"); r.URL.Path != apiv1connect.GridStatusProcedure {
			http.Error(w, "<html>", http.StatusNotFound)
		}
	})).Grid()
	if _, err := api.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest))); err != nil {
		t.Fatal(err)
	}
	if _, err := api.Backup(t.Context(), connect.NewRequest(new(apiv1.BackupRequest))); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the change is in doubt: %v", err)
	}
}

// S940.
func TestADeferredReplyIsNoReasonToLeaveAGateway(t *testing.T) {
	l, call := byHand(t)
	c := call("a")
	l.fruitful = -barrenLimit
	if err := l.takeFrame((&pipeline.Outcome{Tag: c.tag, Code: outcome.Timeout, Route: grid.Route{Epoch: 1}}).Append(nil)); err != nil {
		t.Error(err)
	}
}

// S940.
func TestTheFlowsThatStandStillGoLastToTheNextGateway(t *testing.T) {
	l, call := byHand(t)
	stuck := call("a")
	stuck.deadline -= attemptTimeout
	_, fresh := l.client.NewSession().start(time.Time{}, "other", "m", nil, func(Reply, error) {})
	l.fruitful = -barrenLimit
	if err := l.takeFrame((&pipeline.Outcome{Tag: stuck.tag, Code: outcome.Unavailable}).Append(nil)); err != errBarren || l.busy[0] != fresh.flow {
		t.Errorf("%v, and the first flow is that to %q", err, l.busy[0].target)
	}
}
