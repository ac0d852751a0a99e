package gateway

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// L809.
func TestAPagesCallNeedsAnIdentity(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	page := []string{"Origin", "https://shop.example"}
	want(t, gateway.post("s/add", ada, "", page...), "refusal malformed")
	response, _ := gateway.do("POST", "/meridian.v1.Grid/Call", ada, `{"address": "s", "method": "add"}`, append(page, "Content-Type", "application/json")...)
	want(t, response.Header.Get("Meridian-Code"), "malformed")
	want(t, gateway.post("s/add", ada, "", append(page, identity("x", 1)...)...), "1")
}

// S804.
func TestTheLastReplyOfALentSessionIsAcknowledged(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	g.open(0, Config{}).post("s/echo", g.token(token.Claims{Role: token.Call}), strings.Repeat("x", 1<<10))
	eventually(t, "the reply is dropped", func() bool { return g.kept("s") == 0 })
}

func TestAnAcknowledgementAloneRunsNothing(t *testing.T) {
	g := newTestGrid(t)
	gateway, ada := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	want(t, gateway.post("s/add", ada, "", identity("x", 1)...), "1")
	ack := []string{"Meridian-Call", "x/1/0", "Meridian-Received", "1"}
	want(t, gateway.post("s/add", ada, "body", ack...), "refusal malformed")
	want(t, gateway.post("s/add", g.token(token.Claims{Role: token.Call, Service: "s2"}), "", ack...), "refusal forbidden")
	want(t, fmt.Sprint(g.kept("s")), "1")
	want(t, gateway.post("s/add", ada, "", ack...), "outcome_unknown outcome_unknown")
	want(t, fmt.Sprint(g.kept("s")), "0")
	want(t, gateway.post("s/add", ada, "", identity("x", 2)...), "2")
}

// S803.
func TestAPipelineLetsNoCallTakeTheRoomThatALowerNumberNeeds(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, InFlight: 3})
	conn := gateway.upgrade(secret)
	defer conn.Close()
	in := bufio.NewReader(conn)
	send := func(numbers ...uint64) string {
		var batch pipeline.Batch
		for _, n := range numbers {
			batch.AddCall(&pipeline.Call{Tag: n, Address: []byte("s"), Method: []byte("add"), Session: []byte("x"), Number: n, FirstSent: 1, Timeout: 5000})
		}
		batch.Flush(conn)
		told := map[uint64]string{}
		for len(told) < len(numbers) {
			frame, err := pipeline.ReadFrame(in)
			if err != nil {
				t.Fatal(err)
			}
			for r, o := wire.Read(frame), new(pipeline.Outcome); r.More(); {
				o.Read(&r)
				told[o.Tag] = o.Code.String()
			}
		}
		return fmt.Sprint(told)
	}
	b, _ := gateway.bearers.check("Bearer "+secret, time.Now())
	b.calls.Add(3)
	want(t, send(1, 2), "map[1:rate_limited 2:rate_limited]")
	b.calls.Add(-3)
	want(t, send(1, 3, 2), "map[1:replied 2:replied 3:rate_limited]")
	want(t, send(3), "map[3:replied]")
}

// S815.
func TestAPipelineOpensThoughItsTokensRateIsUsedUp(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, Rate: 1})
	b, _ := gateway.bearers.check("Bearer "+secret, time.Now())
	b.rate = rate.NewLimiter(0, 0)
	gateway.upgrade(secret).Close()
}
