package transfer

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

type nearWorld struct{ stillWorld }

func (nearWorld) RoundTrip(grid.NodeID) time.Duration { return 0 }

// One late page may only have met a pause, and the replica that is asked next may be dead.
func TestOnlyASeriesOfSlowPagesMakesTimeoutsLong(t *testing.T) {
	p := &Puller{Replicas: 3, World: nearWorld{}, PageBytes: 100, Limits: &limits.Default().Transfer}
	for _, want := range []time.Duration{8 * time.Second, 16 * time.Second, 32 * time.Second, 40 * time.Second} {
		p.end(0).link.arrivedAt[0] = -time.Minute
		p.noteArrival(grid.NodeID{}, page{askedAt: -time.Minute, Page: store.Page{Pairs: make([]byte, 100)}})
		if got := p.timeoutAt(new(pull)); got != want {
			t.Errorf("a page is given %v, and not %v", got, want)
		}
	}
}

// S1593: all the pages of a window meet the same pause.
func TestManyAnswersThatMetOnePauseDoNotMakeTimeoutsLong(t *testing.T) {
	p := &Puller{Replicas: 3, World: nearWorld{}, PageBytes: 100, Limits: &limits.Default().Transfer}
	for range 12 {
		p.noteAnswer(grid.NodeID{}, page{askedAt: -time.Minute})
	}
	if got, want := p.timeoutAt(new(pull)), 8*time.Second; got != want {
		t.Errorf("a page is given %v, and not %v", got, want)
	}
}
