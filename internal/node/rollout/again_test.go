//go:build linux && slow

package rollout_test

import (
	"bufio"
	"io"
	"strings"
	"sync"
	"testing"

	"meridian/internal/protocol/grid"
)

func TestASecondRolloutEndsNoCallThatTheFirstsStandInHas(t *testing.T) {
	l := startLocal(t, 1)
	gateway, sibling := l.grid.Group(grid.Gateways)[0], l.sibling(l.old)
	first := l.command(sibling, "rollout")
	l.must(first.Start())
	l.eventually("the gateway has a stand-in", func() bool { return hasTaken(gateway, "forwarding") })
	var calling sync.WaitGroup
	calling.Go(func() {
		if reply, err := l.callers(l.client())["plain HTTP"]("wait"); string(reply) != "1" {
			t.Errorf("the open call has ended with %q, %v", reply, err)
		}
	})
	t.Cleanup(calling.Wait)
	l.must(first.Wait())
	l.allRun(sibling)

	second := l.command(l.next, "rollout")
	notes := must(second.StderrPipe())
	l.must(second.Start())
	for lines := bufio.NewScanner(notes); lines.Scan() && !strings.Contains(lines.Text(), "still has calls"); {
	}
	l.run("", l.next, "call", "latch", "open")
	calling.Wait()
	io.Copy(io.Discard, notes)
	l.must(second.Wait())
	l.allRun(l.next)
}
