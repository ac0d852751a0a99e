package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

func TestAGatewayThatFallsSilentIsLeftWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for allowed, beats := range map[time.Duration]int{shortestSilence: 3, longestSilence: 50} {
			ours, theirs := net.Pipe()
			go func() {
				for range beats {
					time.Sleep(pipeline.Heartbeat)
					theirs.Write([]byte{0})
				}
			}()
			began := time.Now()
			heard, err := io.ReadAll(watchedSocket{ours, &watch{silence: allowed, began: began}})
			if silence := time.Since(began) - time.Duration(beats)*pipeline.Heartbeat; len(heard) != beats || !timedOut(err) || silence > 900*time.Millisecond {
				t.Errorf("after %d of %d heartbeats and a silence of %v: %v", len(heard), beats, silence, err)
			}
		}
	})
}

func TestAGatewayThatIsOnlySlowIsGivenLonger(t *testing.T) {
	t.Parallel()
	d := &desk{T: t, attempts: make(chan attempt, 1), endings: make(chan string, 1)}
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(shortestSilence * 3 / 2)
		d.ServeHTTP(w, r)
	}))
	defer slow.Close()
	c, err := Dial(t.Context(), Config{Gateways: []string{slow.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	d.session = c.NewSession()
	d.call("a")
	(<-d.attempts).answer(outcome.Replied)
	d.ended("a")
}

func TestAProxysAnswerIsNotTakenForTheGrids(t *testing.T) {
	for status, code := range map[int]connect.Code{
		401: connect.CodeFailedPrecondition, 404: connect.CodeFailedPrecondition, 413: connect.CodeFailedPrecondition,
		429: connect.CodeResourceExhausted, 502: connect.CodeUnavailable, 504: connect.CodeUnavailable,
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Server", "doorman")
			http.Error(w, `{"message": "no"}`, status)
		}))
		defer proxy.Close()
		c, err := New(Config{Gateways: []string{proxy.URL}, Timeout: waitLimit})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		// The first has no sequence, so it is the client's question for one that meets the proxy.
		for i, pin := range []*connect.Request[apiv1.PinRequest]{connect.NewRequest(new(apiv1.PinRequest)), placedPin()} {
			_, err = c.Grid().Pin(t.Context(), pin)
			if connect.CodeOf(err) != code || !strings.Contains(err.Error(), "doorman") {
				t.Errorf("request %d, which met %d: %v", i, status, err)
			}
		}
		if code != connect.CodeFailedPrecondition {
			continue
		}
		_, err = c.Call(t.Context(), "a", "b", nil)
		if e, ok := errors.AsType[*ProxyError](err); !ok || e.Status != status || !errors.Is(err, ErrRefused) {
			t.Errorf("a call that met %d: %v", status, err)
		}
		d := newDesk(t, Config{Gateways: []string{proxy.URL}}) // which is a second gateway
		d.call("a")
		(<-d.attempts).answer(outcome.Replied)
		d.ended("a")
	}
}

// S1825.
func TestHandshakesMayTakeLongerAsSilencesMay(t *testing.T) {
	t.Parallel()
	for {
		longest, err := dialOverASlowLink(t)
		if err == nil {
			return
		}
		if longest < 2*time.Second {
			t.Fatal(err)
		}
		t.Logf("the machine has stretched a round trip to %v, so the client may have been right to give up: %v", longest, err)
	}
}

// dialOverASlowLink returns the longest round trip. Each line of the answer stands for one, of a second.
func dialOverASlowLink(t *testing.T) (longest time.Duration, _ error) {
	var answering sync.WaitGroup
	var mu sync.Mutex
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answering.Add(1)
		defer answering.Done()
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		last := time.Now()
		for _, line := range []string{"HTTP/1.1 101 Switching Protocols", "Connection: Upgrade", "Upgrade: " + pipeline.Protocol, ""} {
			time.Sleep(time.Second)
			io.WriteString(conn, line+"\r\n")
			mu.Lock()
			longest, last = max(longest, time.Since(last)), time.Now()
			mu.Unlock()
		}
	}))
	c, err := Dial(t.Context(), Config{Gateways: []string{far.URL}})
	if err == nil {
		c.Close()
	}
	far.Close() // which doesn't wait for a hijacked connection
	answering.Wait()
	return longest, err
}
