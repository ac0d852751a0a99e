package gateway

import (
	"bufio"
	"fmt"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/knownbug"
)

func TestLongPollsThatAreResentWithANewTokenCountOnce(t *testing.T) {
	if knownbug.Open(t, "P5022", `with 4 of 10 calls in flight, a query is refused`) {
		return
	}
	const polls, inFlight, lastTag = 4, 10, 100
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway := g.openForUsers(0, Config{})
	// pollAnd opens a pipeline with a new token, sends the same polls and then one more request, and closes it after that one's outcome.
	pollAnd := func(life time.Duration, last pipeline.Call) pipeline.Outcome {
		conn := gateway.upgrade(shop.sign(token.User{Subject: "alice", InFlight: inFlight, Expires: time.Now().Add(life)}))
		defer conn.Close()
		var batch pipeline.Batch
		for i := range uint64(polls) {
			batch.AddCall(&pipeline.Call{Tag: i + 1, Address: []byte("shop:a"), Method: []byte("hang"), Session: fmt.Append(nil, "poll", i), Number: 1, FirstSent: 1, Timeout: 300_000})
		}
		last.Tag, last.Address, last.Method, last.Timeout = lastTag, []byte("shop:a"), []byte("add"), 100
		batch.AddCall(&last)
		batch.Flush(conn)
		for in := bufio.NewReader(conn); ; {
			frame, err := pipeline.ReadFrame(in)
			if err != nil {
				t.Fatal(err)
			}
			for r, o := wire.Read(frame), new(pipeline.Outcome); r.More(); {
				if o.Read(&r); o.Tag == lastTag {
					return *o
				}
			}
		}
	}
	pollAnd(time.Hour/2, pipeline.Call{Session: []byte("x"), Number: 1, FirstSent: 1})
	if o := pollAnd(time.Hour, pipeline.Call{Query: true}); o.Code == outcome.RateLimited {
		t.Errorf("with %d of %d calls in flight, a query is refused: %s", polls, inFlight, o.Body)
	}
}
