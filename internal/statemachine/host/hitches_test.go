package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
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

// L1642. The last group is always at work, so each of its pauses falls within an entry.
func TestABusyGroupsHitchesDoNotUseUpTheTimeForAReply(t *testing.T) {
	for _, length := range []int{2, 3} {
		l := newLine(t, length, false, 0)
		first, busy := l.groups[0], l.groups[length-1]
		busy.observations = &control.Observations{ReplayMicros: 500e3, IdleMicros: 400e3}
		l.hitch(375, 400*time.Millisecond)
		first.expect(first.told(), "")
		busy.observations = &control.Observations{ReplayMicros: 1e6}
		l.pass(grid.MaxReplyWait * 13 / 12)
		first.expect(first.told(), "2 no reply")
	}
}

// Else one tenant's long handlers would hold up every forgotten reply in the grid.
func TestAPulseThatWorkMadeLateIsNoHitch(t *testing.T) {
	g := newBench(t)
	g.farIsUp, g.observations = true, &control.Observations{ReplayMicros: 2e6}
	g.hitchesNamed()
	g.wait(1200 * time.Millisecond)
	g.restart()
	g.expect(g.hitchesNamed(), "0s")
}
