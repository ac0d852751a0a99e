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
	p := &Puller{Sizes: grid.AllOf(3), World: nearWorld{}, PageBytes: 100, Limits: &limits.Default().Transfer}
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
	p := &Puller{Sizes: grid.AllOf(3), World: nearWorld{}, PageBytes: 100, Limits: &limits.Default().Transfer}
	for range 12 {
		p.noteAnswer(grid.NodeID{}, page{askedAt: -time.Minute})
	}
	if got, want := p.timeoutAt(new(pull)), 8*time.Second; got != want {
		t.Errorf("a page is given %v, and not %v", got, want)
	}
}

// S2650: a sender that has died never says that its image is gone.
func TestOnlyASeriesOfSlowAnswersKeepsAHalfReadImageLonger(t *testing.T) {
	for answers, wantKept := range map[int]bool{1: false, 3: true} {
		p := &Puller{Sizes: grid.AllOf(5), World: nearWorld{}, Limits: &limits.Default().Transfer, Event: func(string) {}}
		p.Self.Index = 1
		for range answers {
			p.end(0).link.slow[0].at = -12 * time.Second
			p.noteAnswer(grid.NodeID{}, page{askedAt: -12 * time.Second})
		}
		l := &pull{heardAt: -p.Limits.ImageTimeout.Get()}
		l.image = store.ImageID{Index: 1, StateHash: 1, Pin: 1 << 63}
		p.seekImage(l)
		if kept := l.image.Pin != 0; kept != wantKept {
			t.Errorf("after %d late answers and then silence, the image is kept: %t", answers, kept)
		}
	}
}
