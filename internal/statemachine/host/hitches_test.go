package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/knownbug"
)

// hitchesNamed calls the roll, and returns how long the hitches in the answer are in all.
func (g *bench) hitchesNamed() (total time.Duration) {
	g.sent = nil
	g.stream(1, (&grid.Message{Kind: grid.KindAskAfter, Body: wire.Uint(nil, 1)}).Append(nil))
	for _, m := range g.sent {
		for r := wire.Read(m.Body); r.More(); {
			began, ended := r.Uint(), r.Uint()
			total += time.Duration(began - ended)
		}
	}
	return total
}

// All of its replicas were down, so its steady time has stood still.
func TestAGroupNamesAHitchThatOnlyItsWallTimeShows(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.setWall(0)
	g.expect(g.hitchesNamed(), "0s")
	g.stayUp(time.Second)
	g.restart()
	g.setWall(900 * time.Millisecond)
	g.restart()
	g.expect(g.hitchesNamed(), "900ms")
	for range 10 {
		g.stayUp(time.Second)
		g.hitchesNamed()
	}
	g.expect(g.hitchesNamed(), "0s")
}

// Several groups name the same hitches, which take half of the time, and do so more than once.
func TestTimeInSeveralGroupsHitchesIsGivenBackOnce(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.client(1, g.now, "defer")
	var ages []byte
	for _, age := range []time.Duration{1500, 1000, 500, 0} {
		ages = wire.Uint(ages, age*time.Millisecond)
	}
	word := (&grid.Message{Kind: grid.KindStandsStill, Body: ages}).Append(nil)
	pass := func(d time.Duration) {
		for i := range d / time.Second {
			g.stayUp(time.Second)
			if g.stream(1, word, word); i%5 == 0 {
				g.restart()
			}
		}
	}
	pass(2*grid.MaxReplyWait - 5*time.Second)
	g.expect(g.told(), "")
	pass(15 * time.Second)
	g.expect(g.told(), "1 no reply")
}

// newBusyLine has a last group whose leader reports all of its time as work, also that of a pause.
func newBusyLine(t *testing.T, length int) (l *line, first *bench) {
	l = newLine(t, length, false, 0)
	l.groups[length-1].observations = &control.Observations{ReplayMicros: 1e6}
	return l, l.groups[0]
}

// L1642.
func TestABusyCalleesHitchesDoNotUseUpTheTimeForAReply(t *testing.T) {
	l, first := newBusyLine(t, 2)
	l.hitch(375, 400*time.Millisecond)
	first.expect(first.told(), "")
	l.pass(grid.MaxReplyWait * 13 / 12)
	first.expect(first.told(), "2 no reply")
}

func TestABusyGroupsHitchesDoNotUseUpTheTimeForAReplyTwoCallsAway(t *testing.T) {
	if knownbug.Open(t, "L1642", `got 2 no reply, want `) {
		return
	}
	l, first := newBusyLine(t, 3)
	l.hitch(375, 400*time.Millisecond)
	first.expect(first.told(), "")
}

func TestOnlyCallersAreToldOfAPulseThatWorkMadeLate(t *testing.T) {
	g := newBench(t)
	g.farIsUp, g.observations = true, &control.Observations{ReplayMicros: 2e6}
	g.hitchesNamed()
	g.wait(1200 * time.Millisecond)
	g.restart()
	g.expect(g.hitchesNamed(), "0s")
	g.stream(1, (&grid.Message{Kind: grid.KindAskAfter, To: a, Epoch: 1, From: far}).Append(nil))
	g.expect(len(g.sent) == 1 && len(g.sent[0].Body) > 0, "true")
}
