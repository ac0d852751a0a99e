package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/outcome"
)

// aheadOfTime is a gateway for which every token has expired.
func aheadOfTime(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Meridian-Code", "unauthenticated")
		w.WriteHeader(http.StatusUnauthorized)
		io.WriteString(w, `{"code": "unauthenticated"}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// P813.
func TestOneGatewaysRefusalOfATokenIsNotFinal(t *testing.T) {
	d := newDesk(t, Config{Gateways: []string{aheadOfTime(t)}})
	d.call("a")
	select {
	case ending := <-d.endings:
		t.Error(ending)
	case a := <-d.attempts:
		a.answer(outcome.Replied)
		d.ended("a")
	}
	if c, err := Dial(t.Context(), Config{Gateways: []string{aheadOfTime(t), d.url}}); err != nil {
		t.Error(err)
	} else {
		c.Close()
	}

	sound := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "application/proto") }))
	defer sound.Close()
	c, _ := New(Config{Gateways: []string{aheadOfTime(t), sound.URL}})
	defer c.Close()
	if _, err := c.Grid().Where(t.Context(), connect.NewRequest(new(apiv1.WhereRequest))); err != nil {
		t.Error(err)
	}
}

func TestATokenThatNoGatewayAcceptsIsRefused(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	cfg := Config{Gateways: []string{aheadOfTime(t), aheadOfTime(t), dead.URL}}
	if _, err := Dial(t.Context(), cfg); !hasCode(err, outcome.Unauthenticated) {
		t.Error(err)
	}
	c, _ := New(cfg)
	defer c.Close()
	if _, err := c.Call(t.Context(), "service", "a", nil); !errors.Is(err, ErrRefused) || !hasCode(err, outcome.Unauthenticated) {
		t.Error(err)
	}
	if _, err := c.Grid().Where(t.Context(), connect.NewRequest(new(apiv1.WhereRequest))); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Error(err)
	}
}

// P2800.
func TestASubscriptionWaitsAtAGatewayThatAcceptsItsToken(t *testing.T) {
	var asked atomic.Int32
	waiting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
			io.WriteString(w, `{"code": "unavailable"}`)
			return
		}
		w.Header().Set("Content-Type", events.ContentType)
		io.WriteString(w, "id: 7\n\n")
	}))
	defer waiting.Close()
	c, _ := New(Config{Gateways: []string{aheadOfTime(t), waiting.URL}, Token: "good"})
	defer c.Close()
	if s, err := c.Subscribe(t.Context(), "s", "news", FromNow); err != nil || s.LastID() != "7" {
		t.Error(err)
	}

	refused, _ := New(Config{Gateways: []string{aheadOfTime(t), aheadOfTime(t)}, Token: "bad"})
	defer refused.Close()
	if _, err := refused.Subscribe(t.Context(), "s", "news", FromNow); !hasCode(err, outcome.Unauthenticated) {
		t.Error(err)
	}
}
