package host

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"meridian/internal/sandbox"
)

// afterTwoDueTimers has a and b fall due together, and runs the entries that follow, each on a host that is loaded anew.
func (g *bench) afterTwoDueTimers(entries int, timer func(h sandbox.Host, name string) error) {
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(setTimer(h, "a", m.Now+1), setTimer(h, "b", m.Now+2))
	}, func(h sandbox.Host, m *sandbox.Message) error { return timer(h, string(m.Method)) })
	g.client(1, g.now, "begin")
	for range entries {
		g.restart()
		g.wait(time.Millisecond)
	}
}

// P1507.
func TestATimerForAPastTimeIsNotPassedByOneThatIsDue(t *testing.T) {
	g := newBench(t)
	g.afterTwoDueTimers(4, func(h sandbox.Host, name string) error {
		if next := map[string]string{"a": "x", "x": "y", "y": "z"}[name]; next != "" {
			return setTimer(h, next, 0)
		}
		return nil
	})
	g.expect(g.ran, "[a x y z b]")
}

func TestANamePassesADueTimerOnce(t *testing.T) {
	g := newBench(t)
	g.afterTwoDueTimers(4, func(h sandbox.Host, name string) error {
		if next := map[string]string{"a": "x", "x": "y", "y": "x"}[name]; next != "" {
			return setTimer(h, next, 0)
		}
		return nil
	})
	g.expect(g.ran, "[a x y b x]")
}

func TestPastTimersWithEverNewNamesStarveNothing(t *testing.T) {
	most := defaults.Host.MaxPassingTimers.Get()
	g := newBench(t)
	g.afterTwoDueTimers(2*most, func(h sandbox.Host, name string) error {
		if name == "b" {
			return nil
		}
		return setTimer(h, strconv.Itoa(len(g.ran)), 0)
	})
	g.expect(slices.Index(g.ran, "b"), fmt.Sprint(1+most))
}

func TestAllOfOneHandlersPastTimersPass(t *testing.T) {
	count := 3 * defaults.Host.MaxPassingTimers.Get()
	g := newBench(t)
	g.afterTwoDueTimers(count, func(h sandbox.Host, name string) (err error) {
		for i := 0; i < count && name == "a"; i++ {
			err = errors.Join(err, setTimer(h, strconv.Itoa(i), int64(i)))
		}
		return err
	})
	g.expect(slices.Index(g.ran, "b"), fmt.Sprint(1+count))
}
