package transfer

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/statemachine/host"
)

func defaultLimits() *limits.Transfer { return &limits.Default().Transfer }

func newAccount() *budget.Account { return budget.NewAccount(&limits.Default().Budget) }

func TestOnlyACopyThatRelievesItsSourceGoesAheadOfItsCalls(t *testing.T) {
	for _, c := range []struct {
		copy              host.Copy
		overloaded, rests bool
	}{
		{host.Copy{}, false, true},
		{host.Copy{Until: 7}, false, true},
		{host.Copy{}, true, false},
		{host.Copy{Staged: true}, true, true},
		{host.Copy{Urgent: true}, false, false},
	} {
		p := &Puller{Sizes: grid.AllOf(3), World: stillWorld{}, Limits: defaultLimits(), Budget: newAccount()}
		c.copy.Move, c.copy.Source, p.end(1).overloaded = 1, 1, c.overloaded
		l := p.newPull(c.copy)
		if p.heed(l, page{rest: time.Second, overloaded: c.overloaded}); p.pacedUntil(l) >= time.Second != c.rests {
			t.Errorf("%+v: it waits until %v", c, p.pacedUntil(l))
		}
	}
}

// mibPerSecond returns how fast a copy goes while a MiB takes 10 ms of a budget that is at its floor.
func mibPerSecond(ceiling int64, c host.Copy, writeRate int64) int {
	const mibs = 500
	w := &tickingWorld{}
	p := &Puller{Sizes: grid.AllOf(3), World: w, Limits: defaultLimits(), Budget: newAccount(), BytesPerSecond: ceiling}
	c.Move, c.Source = 1, 1
	l := p.newPull(c)
	l.writeRate = writeRate
	for range mibs {
		w.now = max(w.now, p.pacedUntil(l))
		p.Budget.Granted(w.now, budget.Grant{Share: budget.Floor})
		p.charge(l, 1<<20)
		w.now += 10 * time.Millisecond
		p.Budget.Charge(w.now, p.class(l), w.now-10*time.Millisecond, w.now)
	}
	return int(mibs/w.now.Seconds() + 0.5)
}

func TestWhatSetsACopysRate(t *testing.T) {
	for name, c := range map[string]struct{ got, want int }{
		"the budget":                      {mibPerSecond(0, host.Copy{}, 0), 5},
		"a rate that its order names":     {mibPerSecond(2<<20, host.Copy{BytesPerSecond: 50 << 20}, 0), 50},
		"the operator's ceiling":          {mibPerSecond(2<<20, host.Copy{}, 20<<20), 2},
		"it outruns its service's writes": {mibPerSecond(0, host.Copy{}, 20<<20), 20 * outrun},
		"unless it is staged":             {mibPerSecond(0, host.Copy{Staged: true}, 20<<20), 5},
	} {
		if c.got != c.want {
			t.Errorf("%s: it went at %d MiB/s, want %d", name, c.got, c.want)
		}
	}
}

func TestAMirroredCopyIsNotPassedByLaterOnesOfAnOlderOrder(t *testing.T) {
	p, _ := pullerOf(t, 0, host.Copy{})
	urgent := p.newPull(host.Copy{Move: 2000, Until: 5})
	if later := p.newPull(host.Copy{Move: 300, Until: 6}); p.inTurn(later, urgent) <= 0 {
		t.Error("the later one goes first")
	}
}
