package router

import (
	"slices"
	"testing"
	"time"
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
