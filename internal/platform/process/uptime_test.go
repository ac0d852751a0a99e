package process

import (
	"testing"
	"time"
)

type setClocks struct{ wall, awake, boot time.Duration }

func (c *setClocks) now() (wall, awake time.Duration) { return c.wall, c.awake }
func (c *setClocks) sinceBoot() time.Duration         { return c.boot }

// A gateway's lease is measured by Elapsed.
func TestElapsedCountsASuspensionAndNoStepOfTheClock(t *testing.T) {
	clocks := &setClocks{wall: 1000 * time.Hour, boot: 5 * time.Hour}
	w := New(nil, new(Clock))
	w.uptime = newUptime(clocks)
	var want time.Duration
	for _, event := range []struct {
		name string
		setClocks
	}{
		{"a second", setClocks{time.Second, time.Second, time.Second}},
		{"a step ahead", setClocks{wall: time.Hour}},
		{"a suspension", setClocks{wall: time.Minute, boot: time.Minute}},
		{"a step back", setClocks{wall: -time.Hour}},
		{"a short suspension", setClocks{2 * time.Second, time.Second, 2 * time.Second}},
	} {
		*clocks = setClocks{clocks.wall + event.wall, clocks.awake + event.awake, clocks.boot + event.boot}
		if want += event.boot; w.Elapsed() != want {
			t.Fatalf("after %s, %v have elapsed, and not %v", event.name, w.Elapsed(), want)
		}
	}
}
