package replica

import (
	"testing"
	"time"
)

func TestABackupIsToldOfADelayUnlessThatStaysAtItsSlowest(t *testing.T) {
	const ms = time.Millisecond
	var w backupWaits
	var now time.Duration
	for _, spell := range []struct {
		name                   string
		lasts, wait            time.Duration
		asks, slowest, delayed bool
	}{
		{name: "a new leader", lasts: time.Second, wait: 30 * ms, asks: true},
		{name: "no backup", lasts: time.Minute, wait: 10 * ms},
		{name: "little harm", lasts: time.Second, wait: 12 * ms, asks: true},
		{name: "long harm", lasts: 10 * time.Minute, wait: 13 * ms, asks: true, delayed: true},
		{name: "no calls", lasts: time.Second, asks: true},
		{name: "more load", lasts: 5 * time.Second, wait: 40 * ms, asks: true, slowest: true},
		{name: "less load", lasts: 10 * time.Second, wait: 10 * ms, asks: true},
		{name: "harm again", lasts: time.Second, wait: 20 * ms, asks: true, delayed: true},
	} {
		delayed := false
		for end := now + spell.lasts; now < end; now += 2 * ms {
			if spell.asks && now%(100*ms) == 0 {
				delayed = w.ask(now, spell.slowest)
			}
			if spell.wait > 0 {
				w.add(now, spell.wait)
			}
		}
		if delayed != spell.delayed {
			t.Errorf("after %s, delayed is %v", spell.name, delayed)
		}
	}
}
