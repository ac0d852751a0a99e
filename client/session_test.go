package client

import (
	"math"
	"testing"
	"time"

	"meridian/internal/protocol/pipeline"
)

// P1821.
func TestAFarDeadlineDoesNotOverflow(t *testing.T) {
	c := clientOf(t, "http://localhost:1")
	c.links[0].started = true
	for deadline, want := range map[time.Time]uint64{
		{}:                                      0,
		time.Unix(1000, 1):                      1_000_001,
		time.Unix(1<<62, 0):                     pipeline.MaxStamp,
		time.Unix(1<<63-62135596801, 999999999): pipeline.MaxStamp,
		time.Unix(math.MaxInt64, 0):             pipeline.MaxStamp,
		time.Unix(-1<<62+1<<40, 0):              withdrawn,
	} {
		if _, call := c.session.start(deadline, "a", "m", nil, func(Reply, error) {}); call.beginBy != want {
			t.Errorf("%d s: %d, want %d", deadline.Unix(), call.beginBy, want)
		}
	}
}
