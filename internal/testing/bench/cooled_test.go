package bench

import (
	"testing"
	"time"

	"meridian/internal/testing/history"
)

func TestCooledIsTheFirstOfFiveCalmSeconds(t *testing.T) {
	// Each character is a second: calm, slow, with a refusal, with a call that had no outcome, or with no call.
	for _, c := range []struct {
		seconds string
		from    time.Duration
		want    string
	}{
		{"ss.....", 2 * time.Second, "0 s"},
		{".....sr.....s", 5 * time.Second, "2.0 s"},
		{"s....r....u.....", 0, "11.0 s"},
		{".......", 1500 * time.Millisecond, "500 ms"},
		{"ss....", 0, "none"},
		{"ss...      ", 0, "none"},
	} {
		due := make([]Second, len(c.seconds))
		for i, kind := range c.seconds {
			switch kind {
			case ' ':
				continue
			case 's':
				due[i].add(100*time.Millisecond, history.Tally{Answered: 2})
			case 'r':
				due[i].add(0, history.Tally{Rejected: 1})
			case 'u':
				due[i].add(0, history.Tally{Unknown: 1})
			}
			due[i].add(90*time.Millisecond, history.Tally{Answered: 150})
			due[i].add(time.Second, history.Tally{Answered: 1})
		}
		if got := optional(cooled(due, c.from), durationText); got != c.want {
			t.Errorf("%q from %v cooled in %s, want %s", c.seconds, c.from, got, c.want)
		}
	}
}
