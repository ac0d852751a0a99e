package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
)

// endlessTopics is a fanout.Router. Its topic "endless" always has another large event, "down" is never read, and every other has none.
type endlessTopics struct{}

func (endlessTopics) PartitionOf(address string) string { return address }

func (endlessTopics) CutOff(_ time.Duration, done func(bool)) { done(false) }

func (endlessTopics) Ask(grid.GroupID, *control.Question, time.Duration, func(*control.Report, error)) {
}

func (endlessTopics) Query(queries []router.Query, done func(router.Outcome)) {
	q, _ := events.DecodeRequest(queries[0].Body)
	page := events.Page{From: q.After}
	if q.Topic == "down" {
		return
	} else if q.Topic == "endless" {
		page.End, page.Events = events.ID{Number: 1 << 60}, []events.Event{{Body: []byte(strings.Repeat("x", events.MaxBodyBytes))}}
	}
	done(router.Outcome{Body: page.Append(nil)})
}

// listen subscribes on a connection of its own, as a browser does.
func (g *testGateway) listen(secret, topic string, http2 bool) (*http.Response, *http.Transport) {
	g.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(http2)
	transport.Protocols.SetHTTP1(!http2)
	request, _ := http.NewRequest(http.MethodGet, fmt.Sprint(g.url, events.Path, "s/", topic, "?after=0&access_token=", secret), nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		g.Fatal(err)
	}
	g.Cleanup(func() { response.Body.Close(); transport.CloseIdleConnections() })
	return response, transport
}

func TestListenersOverHTTP2AreNotBusyConnectionsUntilTheGatewayIsSwamped(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	for range maxBusyConnections + maxStrangeConnections {
		gateway.listen(secret, "idle", true)
	}
	last, transport := gateway.listen(secret, "idle", true)
	want(t, last.Status, "200 OK")
	want(t, gateway.post("s/add", secret, ""), "1")
	want(t, fmt.Sprint(gateway.listeners.len()), "385")

	gateway.strangers.lowered.Store(2 * maxOtherGoroutines)
	refused, _ := gateway.listen(secret, "idle", true)
	want(t, refused.Status, "503 Service Unavailable")
	plain, _ := gateway.listen(secret, "idle", false)
	want(t, plain.Status, "200 OK")
	if response, err := (&http.Client{Transport: transport}).Get(gateway.url + "/healthz"); err == nil {
		response.Body.Close()
	}
	if _, err := io.ReadAll(last.Body); err == nil {
		t.Error("the stream has ended in order")
	}
}

// P2800: told unauthenticated, a client would take the token that it has just renewed for a bad one, and give up.
func TestATokenThatExpiresWhileItsTopicIsDownIsNotBlamed(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	go func() {
		for gateway.listeners.len() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		gateway.bearers.sweep(time.Now().Add(2 * time.Hour))
	}()
	waited, _ := gateway.listen(g.token(token.Claims{Role: token.Call}), "down", false)
	want(t, waited.Status, "503 Service Unavailable")
}

func TestAListenerThatDoesNotReadHoldsUpNobodyAndEndsWithItsGateway(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		g := newTestGrid(t)
		gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
		for range 8 {
			gateway.listen(secret, "endless", http2)
		}
		response, _ := gateway.listen(secret, "endless", http2)
		for stream, number := events.NewReader(response.Body), 0; number <= 1000; number++ { // more than the others' connections hold
			if block, err := stream.Next(); err != nil || number > 0 && (block.ID != fmt.Sprint(number) || len(block.Body) != events.MaxBodyBytes) {
				t.Fatalf("event %d has the id %q, %v", number, block.ID, err)
			}
		}
		if err := gateway.Shutdown(t.Context()); err != nil || gateway.listeners.len() > 0 {
			t.Error(err, gateway.listeners.len())
		}
	}
}

func TestASubscriptionKeepsNoGatewayThatHasHandedOver(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	old, successor, secret := g.open(0, Config{}), g.open(1, Config{}), g.token(token.Claims{Role: token.Call})
	first, _ := old.listen(secret, "idle", true)
	address, _ := net.ResolveTCPAddr("tcp", strings.TrimPrefix(successor.url, "http://"))
	old.forwarder.successor.Store(&url.URL{Scheme: "http", Host: address.String()})
	passedOn, _ := old.listen(secret, "idle", true)
	want(t, passedOn.Status, "200 OK")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := old.Forward(ctx, address); err != nil || ctx.Err() != nil {
		t.Error(err, ctx.Err())
	}
	if text, _ := io.ReadAll(first.Body); strings.Contains(string(text), "event: end") {
		t.Errorf("its client would not come back after %q", text)
	}
}

// H4200.
func TestLineBreaksInAURLMakeNoFurtherToken(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, InFlight: 1})
	var statuses []int
	for _, spelling := range []string{secret + "%0A", secret, secret + "%0D%0A", secret[:len(secret)-1] + "%0A" + secret[len(secret)-1:]} {
		response, _ := gateway.listen(spelling, "idle", false)
		statuses = append(statuses, response.StatusCode)
	}
	want(t, fmt.Sprint(statuses), "[200 429 429 401]")
}
