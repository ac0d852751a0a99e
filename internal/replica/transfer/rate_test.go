package transfer

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/host"
)

func defaultLimits() *limits.Transfer { return &(*limits.Set)(nil).OrDefault().Transfer }

// runCopy runs a copy for ten seconds beside a leader whose entries wait by how fast the copy goes, and returns the mean rate of the last five.
func runCopy(wait func(mibPerSecond int64) time.Duration) (mibPerSecond int64) {
	return runCopyFor(10*time.Second, wait)
}

func runCopyFor(span time.Duration, wait func(mibPerSecond int64) time.Duration) (mibPerSecond int64) {
	const step = 5 * time.Millisecond
	l := defaultLimits()
	waits, rate := Waits{Limits: l}, Rate{}
	for now := step; now < 2*time.Second; now += step {
		waits.Add(now, Entry{Wait: wait(0), Steps: int64(now)})
	}
	var total int64
	for now := 2 * time.Second; now < 2*time.Second+span; now += step {
		speed := min(rate.BytesPerSecond(l, now), 1000<<20) // what the link carries
		waits.Add(now, Entry{Wait: wait(speed >> 20), Steps: int64(now), Copying: true})
		rate.Add(l, now, speed/int64(time.Second/step), waits.Strain() != control.Strain_CALM)
		if now >= span-3*time.Second {
			total += speed / int64(time.Second/step)
		}
	}
	return total / 5 >> 20
}

func TestTheRateSettlesWhereCallsBeginToWait(t *testing.T) {
	for _, c := range []struct{ knee, least, most int64 }{{0, 31, 32}, {80, 55, 90}, {500, 350, 560}, {5000, 999, 1000}} {
		got := runCopy(func(mibPerSecond int64) time.Duration {
			if mibPerSecond > c.knee {
				return 30 * time.Millisecond
			}
			return 5 * time.Millisecond
		})
		if got < c.least || got > c.most {
			t.Errorf("calls wait above %d MiB/s, and the copy went at %d", c.knee, got)
		}
	}
}

func TestALongCopyDoesNotGetUsedToItsOwnDelays(t *testing.T) {
	got := runCopyFor(time.Minute, func(mibPerSecond int64) time.Duration {
		return time.Millisecond + time.Duration(mibPerSecond)*20*time.Microsecond
	})
	if got < 70 || got > 110 {
		t.Errorf("calls notice the copy above 100 MiB/s, and it went at %d", got)
	}
}

func TestACopyDoesNotGiveWayToWaitsThatVaryAsTheyDidBefore(t *testing.T) {
	for seed := range uint64(20) {
		random, entries, wait := rand.New(rand.NewPCG(seed, 0)), 0, time.Duration(0)
		got := runCopy(func(int64) time.Duration {
			if entries++; entries%20 == 1 { // for each interval
				wait = 10 * time.Millisecond << (random.IntN(100) / 55 * 3)
			}
			return wait
		})
		if got < 200 {
			t.Errorf("seed %d: the copy went at %d MiB/s", seed, got)
		}
	}
}

func TestAGroupWithNoCallsIsNeverDelayed(t *testing.T) {
	waits := Waits{Limits: defaultLimits()}
	for i := range int64(400) {
		e := Entry{Wait: time.Millisecond, Steps: i}
		if i > 100 {
			e = Entry{Wait: 50 * time.Millisecond, Steps: 100, Copying: true}
		}
		waits.Add(time.Duration(i)*10*time.Millisecond, e)
	}
	if got := waits.Strain(); got != control.Strain_CALM {
		t.Errorf("its verdict is %v", got)
	}
}

func TestOnlyACopyThatRelievesItsSourceGoesAheadOfItsCalls(t *testing.T) {
	for _, c := range []struct {
		copy   host.Copy
		strain control.Strain
		rates  int
	}{
		{host.Copy{}, control.Strain_DELAYED, 2},
		{host.Copy{}, control.Strain_OVERLOADED, 1},
		{host.Copy{Staged: true}, control.Strain_OVERLOADED, 2},
		{host.Copy{Urgent: true}, control.Strain_DELAYED, 1},
	} {
		p, rates := &Puller{World: stillWorld{}, Limits: defaultLimits()}, 0
		c.copy.Source, p.end(1).strain = 1, c.strain
		for range p.paces(p.newPull(c.copy)) {
			rates++
		}
		if rates != c.rates {
			t.Errorf("%+v: it follows %d rates", c, rates)
		}
	}
}

func TestACopyOutrunsItsServicesWritesUnlessItIsStaged(t *testing.T) {
	const writeRate = 100 << 20
	for _, staged := range []bool{false, true} {
		p := &Puller{World: stillWorld{}, Limits: defaultLimits()}
		l := p.newPull(host.Copy{Move: 1, Source: 1, Staged: staged})
		l.writeRate = writeRate
		for _, rate := range p.paces(l) {
			if rate >= outrun*writeRate == staged {
				t.Errorf("staged: %v, and it goes at %d MiB/s", staged, rate>>20)
			}
		}
	}
}
