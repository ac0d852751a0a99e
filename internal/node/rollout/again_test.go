//go:build linux && slow

package rollout_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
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

// S4122. The first poll is with the gateway's own process, and the second with its stand-in.
func TestLongPollsFromBeforeARolloutHoldUpTheNextOnlyForAWhile(t *testing.T) {
	l := startLocal(t, 1)
	gateway, sibling := l.grid.Group(grid.Gateways)[0], l.sibling(l.old)
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, hangUp := context.WithTimeout(t.Context(), 2*timeout)
	defer hangUp()
	poll := func(open string) {
		calling.Go(func() {
			request := must(http.NewRequestWithContext(ctx, http.MethodPost, l.grid.Gateways()[0]+"/v1/call/latch/wait", nil))
			request.Header = http.Header{"Authorization": {"Bearer " + l.grid.Token()}, "Meridian-Timeout": {"3600000"}}
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			if err != nil {
				t.Errorf("a poll has ended with %v", err)
			} else if response.Body.Close(); response.StatusCode != http.StatusGatewayTimeout {
				t.Errorf("a poll has ended with %s", response.Status)
			}
		})
		l.eventually("the poll is open", func() bool {
			said, _ := l.command(l.old, "inspect", "latch").Output()
			return strings.Contains(string(said), open)
		})
	}
	poll("1 deferred repl")
	l.run("", sibling, "rollout")
	l.eventually("the gateway has a stand-in", func() bool { return hasTaken(gateway, "forwarding") })
	poll("2 deferred repl")
	l.run("", l.old, "rollout", "--timeout", "3m")
	l.allRun(l.old)
	calling.Wait()
}
