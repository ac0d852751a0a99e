package client

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// byHand returns a link whose goroutines the test plays, and whose clock stands still.
func byHand(t *testing.T) (*link, func(method string) *call) {
	c, err := New(Config{Gateways: []string{"http://localhost:1"}, Connections: 1, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	l := c.links[0]
	l.started, l.conn = true, new(connection)
	return l, func(method string) *call {
		_, made := c.session.start(time.Time{}, "service", method, nil, func(Reply, error) {})
		return made
	}
}

func wantNumber(t *testing.T, c *call, number uint64) {
	t.Helper()
	if c.number != number || c.tag == 0 || c.flow.generation != 0 {
		t.Fatalf("%s has the number %d in generation %d, and the tag %d: want it on its way as %d", c.payload, c.number, c.flow.generation, c.tag, number)
	}
}

// S814.
func TestACallThatIsDroppedBehindALongPollStopsNoOther(t *testing.T) {
	for name, drop := range map[string]func(*link, *call){
		"given up": func(l *link, c *call) {
			l.settle(c, &pipeline.Outcome{Code: outcome.Unavailable})
			l.abandon(c, nil)
		},
		"forbidden": func(l *link, c *call) { l.settle(c, &pipeline.Outcome{Code: outcome.Forbidden}) },
	} {
		t.Run(name, func(t *testing.T) {
			l, call := byHand(t)
			call("poll")
			drop(l, call("dropped"))
			wantNumber(t, call("next"), 2)
		})
	}
}

// S814.
func TestAHoleBetweenALongPollAndACallInDoubtIsFilled(t *testing.T) {
	for _, code := range []outcome.Code{outcome.Unavailable, outcome.Overloaded} {
		l, call := byHand(t)
		_, dropped, doubted := call("poll"), call("dropped"), call("in doubt")
		stamp := doubted.firstSent
		l.settle(dropped, &pipeline.Outcome{Code: code})
		l.abandon(dropped, nil)
		l.settle(doubted, &pipeline.Outcome{Code: outcome.Timeout})
		next := call("next")
		l.now += longestHole
		l.sweepAll()
		wantNumber(t, next, 4)
		wantNumber(t, doubted, 3)
		if wantNumber(t, dropped, 2); dropped.beginBy != withdrawn || doubted.beginBy != 0 || doubted.firstSent != stamp {
			t.Errorf("the calls are %+v and %+v", dropped, doubted)
		}
	}
}

// S803.
func TestAFlowAtItsTokensLimitResendsAFewAndSendsNothingNew(t *testing.T) {
	l, makeCall := byHand(t)
	var calls []*call
	for range 1000 {
		calls = append(calls, makeCall("refused"))
	}
	for _, c := range calls {
		l.settle(c, &pipeline.Outcome{Code: outcome.RateLimited})
	}
	next := makeCall("next")
	var rounds []int
	for next.number == 0 && len(rounds) < 10 {
		l.now += longestPause
		l.retry()
		rounds = append(rounds, len(l.attempts))
		for _, c := range calls {
			if c.tag != 0 {
				l.settle(c, &pipeline.Outcome{Code: outcome.Replied})
			}
		}
	}
	if got := fmt.Sprint(rounds); got != "[64 128 256 512 41]" {
		t.Errorf("the rounds had %s attempts", got)
	}
}
