package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/protocol/events"
)

// listeningClient has a gateway for each handler, on a network in memory.
func listeningClient(t *testing.T, timeout time.Duration, gateways ...http.HandlerFunc) *Client {
	cfg := Config{Timeout: timeout}
	for i := range gateways {
		cfg.Gateways = append(cfg.Gateways, fmt.Sprint("http://127.0.0.1:", i+1))
	}
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	for i, serve := range gateways {
		c.api.routes[i].negotiating = &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go http.Serve(&oneConnection{theirs}, serve)
			return ours, nil
		}}
	}
	return c
}

type oneConnection struct{ net.Conn }

func (l *oneConnection) Accept() (net.Conn, error) {
	conn := l.Conn
	if l.Conn = nil; conn == nil {
		return nil, io.EOF
	}
	return conn, nil
}

func (*oneConnection) Close() error   { return nil }
func (*oneConnection) Addr() net.Addr { return new(net.TCPAddr) }

// streamOf sends one event, and pauses before each byte of its body.
func streamOf(contentType, body string, pause time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", contentType)
		io.WriteString(w, events.Heartbeat+"id: 1\ndata: ")
		for _, b := range []byte(body) {
			http.NewResponseController(w).Flush()
			select {
			case <-time.After(pause):
				w.Write([]byte{b})
			case <-r.Context().Done():
				return
			}
		}
		io.WriteString(w, "\n\n")
	}
}

func wantEvent(t *testing.T, c *Client, body string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	s, err := c.Subscribe(ctx, "s", "news", FromStart)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if event, err := s.Next(); err != nil || string(event.Body) != body {
		t.Errorf("got %q, %v", event.Body, err)
	}
}

// P5021. The first gateway is drawn at random.
func TestASilentGatewayLeavesASubscriptionTimeForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
		c := listeningClient(t, 5*time.Second, silent, silent, streamOf(events.ContentType, "hello", 0))
		for range 40 {
			wantEvent(t, c, "hello")
		}
	})
}

// S5023.
func TestAnEventMayTakeLongOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := strings.Repeat("x", 100)
		wantEvent(t, listeningClient(t, 0, streamOf(events.ContentType, body, time.Second)), body)
	})
}

// P4328.
func TestAStreamMayHaveACharset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wantEvent(t, listeningClient(t, 0, streamOf(events.ContentType+"; charset=utf-8", "hello", 0)), "hello")
	})
}
