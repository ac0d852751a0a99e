package router

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestWaitsAreKeptForBusyAndMovingServices(t *testing.T) {
	var h history
	var quiet, busy, moving waits
	moving.watch(0)
	for now := time.Duration(0); now < 3*SpellLength; now += SpellLength {
		h.record(&quiet, now, 1)
		h.record(&moving, now, now)
		for i := range busySpell {
			h.record(&busy, now, time.Duration(busySpell-i))
		}
	}
	const l = SpellLength
	for name, c := range map[string]struct {
		waits *waits
		want  []Spell
	}{
		"quiet":  {&quiet, []Spell{{l, 1, 1}}},
		"busy":   {&busy, []Spell{{3 * l, busySpell, busySpell}, {2 * l, busySpell, busySpell}, {l, busySpell, busySpell}}},
		"moving": {&moving, []Spell{{3 * l, 1, 0}, {2 * l, 1, l}, {l, 1, 2 * l}}},
	} {
		if got := h.spells(c.waits, 3*l, -1); !slices.Equal(got, c.want) {
			t.Errorf("the %s service has the spells %v, not %v", name, got, c.want)
		}
	}
}

func TestAFullHistoryForgetsTheOldestAndMixesNoServices(t *testing.T) {
	var h history
	services := make([]waits, 1000)
	var now time.Duration
	for ; h.kept < 2*maxSpells; now += SpellLength {
		for i := range services {
			services[i].watch(now)
			h.record(&services[i], now, time.Duration(i))
		}
	}
	total := 0
	for i := range services {
		for _, s := range h.spells(&services[i], now, -1) {
			if total++; s.Longest != time.Duration(i) {
				t.Fatalf("service %d has a spell of service %d", i, s.Longest)
			}
		}
	}
	if total != maxSpells+len(services) || len(h.ring) != maxSpells {
		t.Errorf("%d spells are remembered, in a ring of %d", total, len(h.ring))
	}
}

func BenchmarkRecordAWait(b *testing.B) {
	var h history
	services := make([]waits, 1024)
	for i := 0; b.Loop(); i++ {
		h.record(&services[i%len(services)], time.Duration(i)*4*time.Microsecond, time.Millisecond)
	}
}

// N2.
func TestADeferredCallWaitsOnlyWhileItsReplyCannotReachIt(t *testing.T) {
	const toBeTaken, afterwards = 20 * time.Millisecond, 50 * time.Millisecond
	away := grid.Route{Owner: 1, Epoch: 2}
	moved := func(s *script) {
		s.receive(node(0, 0), (&grid.Answer{Service: 'a', Status: grid.Moved, Route: away}).Append([]byte{byte(grid.FrameAnswers)}))
	}
	reply := func(s *script, from grid.GroupID, route grid.Route) {
		s.receive(node(from, 0), (&grid.Answer{Service: 'a', Number: 2, Status: grid.Replied, Route: route}).Append([]byte{byte(grid.FrameAnswers)}))
	}
	for name, c := range map[string]struct {
		end  func(*script)
		want time.Duration
	}{
		"at home": {func(s *script) { reply(s, 0, home) }, toBeTaken},
		"after a move": {func(s *script) {
			moved(s)
			s.pass(afterwards)
			taken := grid.Answer{Service: 'a', Number: 2, Status: grid.Taken, Route: away, Attempt: s.open[2][len(s.open[2])-1]}
			s.receive(node(1, 0), taken.Append([]byte{byte(grid.FrameAnswers)}))
			s.passLed(time.Second)
			reply(s, 1, away)
		}, toBeTaken},
		"before the move is known": {func(s *script) {
			reply(s, 1, away)
			s.pass(afterwards)
			moved(s)
			s.pass(afterwards)
			reply(s, 1, away)
		}, 2 * afterwards},
	} {
		s := newScript(t)
		s.Waits("a", 0, func([]Spell) {}) // so that all are kept
		s.call("a", 2)
		s.pass(toBeTaken)
		s.acknowledge(0, grid.Taken, short, 2)
		s.passLed(5 * time.Second)
		c.end(s)
		s.wantOutcomes("2:replied")
		var longest time.Duration
		s.Waits("a", time.Minute, func(spells []Spell) {
			for _, spell := range spells {
				longest = max(longest, spell.Longest)
			}
		})
		if s.pass(0); longest != c.want {
			t.Errorf("a reply %s: the longest wait is %v, not %v", name, longest, c.want)
		}
	}
}
