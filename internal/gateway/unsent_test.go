package gateway

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// S2120. The link takes 20 minutes for the replies. The service keeps one for as long as it is asked for in each second half of its time:
// see TestAnOutcomeIsKeptWhileItsClientKeepsAskingForIt, in host.
func TestRepliesDoNotExpireThoughALinkTakesOverFiveMinutesForThem(t *testing.T) {
	const calls, room, perReply = 400, 210 * grid.MaxBodyBytes, 3 * time.Second
	var waiting unsent
	var charged int64
	now, body, askedAt := time.Now(), make([]byte, grid.MaxBodyBytes), map[uint64]time.Time{}
	ask := func(tag uint64) {
		o := &pipeline.Outcome{Tag: tag, Code: outcome.Replied, Body: body}
		if askedAt[tag] = now; charged < room {
			charged += waiting.add(o, func() time.Time { return now })
		} else {
			charged += waiting.drop(o, now)
		}
	}
	for tag := range uint64(calls) {
		ask(tag + 1)
	}
	for turns := 0; len(askedAt) > 0; turns++ {
		var turn unsent
		var link bytes.Buffer
		charged -= waiting.takeTurn(&turn, now) + turn.bytes
		if err := turn.flush(&link); err != nil || turns == calls {
			t.Fatalf("%d replies are left after %d turns: %v", len(askedAt), turns, err)
		}
		now = now.Add(perReply)
		for tag, at := range askedAt {
			if now.Sub(at) >= grid.OutcomeTTL/2 {
				t.Fatalf("call %d has not been asked for in %v", tag, now.Sub(at))
			}
		}
		for in := bufio.NewReader(&link); in.Buffered()+link.Len() > 0; {
			frame, err := pipeline.ReadFrame(in)
			if err != nil {
				t.Fatal(err)
			}
			for r := wire.Read(frame); r.More(); {
				var o pipeline.Outcome
				if o.Read(&r); o.Code == outcome.Timeout {
					ask(o.Tag)
				} else {
					delete(askedAt, o.Tag)
				}
			}
		}
	}
	if charged != 0 || waiting.bytes != 0 {
		t.Errorf("%d bytes are still charged, and %d wait", charged, waiting.bytes)
	}
}
