package catchup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/simworld"
)

const tick = 50 * time.Millisecond

// firstAsk follows a group that commits 100 entries a second, and returns when a follower first asks and for what lag.
func firstAsk(g *Gauge, from time.Duration, behind, speed float64) (at, lag time.Duration) {
	for at = 0; at < time.Minute; at += tick {
		commit := 1e4 + 100*at.Seconds()
		if _, lag = g.Follow(from+at, uint64(min(commit, 1e4-behind+speed*at.Seconds())), uint64(commit)); lag != 0 {
			return at, lag
		}
	}
	return 0, 0
}

func TestWhenAFollowerAsks(t *testing.T) {
	for name, c := range map[string]struct {
		behind, speed    float64
		earliest, latest time.Duration // 0 for never
	}{
		"it keeps up":                   {2, 100, 0, 0},
		"its replay is short":           {2000, 5000, 0, 0},
		"it applies nothing":            {2000, 0, 0, 0},
		"it has returned to a busy one": {2000, 150, tick, 300 * time.Millisecond},
		"it is a fifth slower":          {0, 80, 3 * time.Second, 5 * time.Second},
	} {
		if at, _ := firstAsk(&Gauge{Limits: &limits.Default().CatchUp}, 0, c.behind, c.speed); at < c.earliest || at > c.latest {
			t.Errorf("%s: it asks after %v", name, at)
		}
	}
}

func TestAFollowerThatHasCaughtUpAndDoesNotGainIsAllowedLessLag(t *testing.T) {
	g := &Gauge{Limits: &limits.Default().CatchUp}
	expect := func(when string, from time.Duration, behind, speed float64, want time.Duration) {
		t.Helper()
		if _, lag := firstAsk(g, from, behind, speed); lag != want {
			t.Errorf("%s, it asks for a lag of %v", when, lag)
		}
	}
	g.Ended(time.Hour, time.Hour-100*time.Millisecond, true)
	expect("while it gains", time.Hour, 60, 130, 0)
	g.Ended(2*time.Hour, 2*time.Hour-100*time.Millisecond, true)
	expect("when it doesn't", 2*time.Hour, 60, 100, 250*time.Millisecond)
	g.Ended(3*time.Hour, 3*time.Hour-400*time.Millisecond, true)
	expect("when making up for that has taken long", 3*time.Hour, 60, 100, 800*time.Millisecond)
	expect("an hour later", 4*time.Hour, 60, 80, 2*time.Second)
}

func TestEachFailureDoublesAFollowersRest(t *testing.T) {
	g := &Gauge{Limits: &limits.Default().CatchUp}
	for i, want := range []time.Duration{3 * time.Second, 6 * time.Second, 12 * time.Second} {
		now := time.Duration(i+1) * time.Hour
		g.Ended(now, now, false)
		if at, _ := firstAsk(g, now, 2000, 80); at != want {
			t.Errorf("after failure %d it asks after %v", i+1, at)
		}
	}
}

// answerer returns a function that asks a sender whose last checkpoint is of index 20.
func answerer(t *testing.T) func(from uint16, ask Ask, facts Facts) kind {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	checkpoint := s.Cut(20, nil)
	if err := checkpoint.Write(); err != nil {
		t.Fatal(err)
	}
	s.Finish(checkpoint)
	var answer Message
	u := simworld.New(1)
	u.Tap = func(_, _ grid.NodeID, frame []byte) { answer, _ = Decode(frame[1:]) }
	life := u.NewLife(grid.NodeID{}, &simworld.Hardware{})
	sender := &Sender{Store: s, World: life, Lane: life.NewLane("serve", world.Background), Limits: &limits.Default().CatchUp, NeedCheckpoint: func(uint64) {}}
	return func(from uint16, ask Ask, facts Facts) kind {
		m, _ := Decode(frame(kindAsk, 1, ask.encode())[1:])
		sender.Asked(grid.NodeID{Index: from}, m, facts)
		return answer.kind
	}
}

func TestAStateIsOfferedOnlyOnceItsTakeoversAreStable(t *testing.T) {
	answer := answerer(t)
	if k := answer(1, Ask{}, Facts{Index: 20, Saved: 20, Stable: 17, Takeovers: []uint64{18}}); k != kindSoon {
		t.Errorf("before the takeover is stable, the answer is %d", k)
	}
	if k := answer(1, Ask{}, Facts{Index: 30, Saved: 20, Stable: 18, Takeovers: []uint64{18, 25}}); k != kindOffer {
		t.Errorf("once it is, the answer is %d", k)
	}
	if k := answer(2, Ask{}, Facts{Index: 30, Saved: 20}); k != kindRefusal {
		t.Errorf("a second peer's answer is %d", k)
	}
}

func TestALargeStateIsOfferedOnlyIfItsChangesAreKnown(t *testing.T) {
	answer, facts := answerer(t), Facts{Index: 20, Saved: 20, StateBytes: 1 << 30}
	if k := answer(1, Ask{oldest: 5, saved: 10, WholeBytes: 1 << 20, roomBytes: 1 << 40}, facts); k != kindRefusal {
		t.Errorf("without a history, the answer is %d", k)
	}
	if k := answer(1, Ask{oldest: 5, saved: 10, WholeBytes: 1 << 30, roomBytes: 1 << 40}, facts); k != kindOffer {
		t.Errorf("if the replay would take longer still, the answer is %d", k)
	}
}

func TestAFrameThatHasChangedIsDropped(t *testing.T) {
	content := page{fetch: 1, Page: store.Page{Pairs: store.AppendPair(nil, []byte("key"), []byte("value"))}}.frame(7)[1:]
	if _, valid := Decode(content); !valid {
		t.Fatal("a sound frame is dropped")
	}
	for i := range content {
		_, shortValid := Decode(content[:i])
		content[i] ^= 1
		if _, valid := Decode(content); valid || shortValid {
			t.Errorf("it is taken though byte %d is wrong or missing", i)
		}
		content[i] ^= 1
	}
}
