package host

import (
	"errors"
	"testing"
	"time"

	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
)

func TestATimerForAPastTimeIsNotPassedByOneThatIsDue(t *testing.T) {
	if knownbug.Open(t, "P1507", `got \[a b x\]`) {
		return
	}
	g := newBench(t)
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(setTimer(h, "a", m.Now+1), setTimer(h, "b", m.Now+2))
	}, func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) != "a" {
			return nil
		}
		return setTimer(h, "x", 0)
	})
	g.client(1, g.now, "begin")
	g.wait(time.Millisecond)
	g.wait(time.Millisecond)
	g.expect(g.ran, "[a x b]")
}
