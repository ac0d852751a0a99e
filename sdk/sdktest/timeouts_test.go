package sdktest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian/sdk"
)

// poller takes "DURATION HANDLER".
var poller = sdk.Service{
	Calls: sdk.Calls{
		"poll": func(c *sdk.Context, body []byte) ([]byte, error) {
			wait, handler, _ := strings.Cut(string(body), " ")
			d, err := time.ParseDuration(wait)
			c.Put("ticket", fmt.Append(nil, c.DeferUntil(c.Now()+int64(d), handler, []byte("no news"))))
			return nil, err
		},
		"publish": func(c *sdk.Context, news []byte) ([]byte, error) {
			stored, _ := c.Get("ticket")
			ticket, _ := strconv.Atoi(string(stored))
			return nil, c.ReplyTo(sdk.Ticket(ticket), news)
		},
	},
	Timeouts: sdk.Timeouts{
		"echo":  func(_ *sdk.Context, _ sdk.Ticket, body []byte) ([]byte, error) { return body, nil },
		"own":   func(c *sdk.Context, t sdk.Ticket, _ []byte) ([]byte, error) { return nil, c.ReplyTo(t, []byte("own")) },
		"fails": func(*sdk.Context, sdk.Ticket, []byte) ([]byte, error) { return nil, errors.New("no") },
	},
}

func TestATimeoutAnswersADeferredCall(t *testing.T) {
	for handler, want := range map[string]Pending{
		"echo": {reply: "no news"}, "own": {reply: "own"}, "fails": {err: ErrNoReply}, "missing": {err: ErrUnanswered},
	} {
		g := New()
		g.Deploy("a", poller)
		p := g.Start("a", "poll", "30m "+handler)
		if g.Advance(30*time.Minute - 1); p.err != ErrUnanswered {
			t.Errorf("%s: before its time the call has ended with %v", handler, *p)
		}
		if g.Advance(1); *p != want || (len(g.Failures) == 0) != (want.err == nil) {
			t.Errorf("%s: the call has ended with %v, and the failures are %v", handler, *p, g.Failures)
		}
	}
}

func TestAReplyInTimeRemovesTheTimeout(t *testing.T) {
	g := New()
	g.Deploy("a", poller)
	if _, err := g.Call("a", "poll", "61m echo"); err == nil || !strings.Contains(err.Error(), "at most 1h") {
		t.Errorf("a timeout that is too far ahead gives %v", err)
	}
	p := g.Start("a", "poll", "1h fails")
	g.Advance(59 * time.Minute)
	g.Call("a", "publish", "news")
	if g.Advance(time.Hour); p.reply != "news" || len(g.Failures) > 0 {
		t.Errorf("the call has ended with %v, and the failures are %v", *p, g.Failures)
	}
}
