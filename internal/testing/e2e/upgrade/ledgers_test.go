//go:build slow

package upgrade

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
)

// ledgers are the services of a test. Each holds data, and sends another a stream of numbers.
type ledgers struct {
	*oldGrid
	addresses []string          // group after group
	sums      map[string]string // of their data
}

func (g *oldGrid) deployLedgers(groups, each int) *ledgers {
	g.must(os.CopyFS(filepath.Join(g.home, "ledger"), os.DirFS("testdata/ledger")))
	return g.deployLedgersFrom("./ledger", groups, each)
}

func (g *oldGrid) deployLedgersFrom(code string, groups, each int) *ledgers {
	l := &ledgers{oldGrid: g, sums: map[string]string{}}
	g.run(g.release, "deploy %s --address first --group 0 --timeout %v", code, timeout)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Hash: g.where("first").Module}}
	for i := range groups * each {
		l.addresses = append(l.addresses, fmt.Sprint("ledger-", i))
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: l.addresses[i], Group: new(uint32(i / each))})
	}
	ask(g, g.api.Deploy, deploy)
	for i, address := range l.addresses {
		for page := range 1 + i%2*4 { // a small service moves in the log, and a larger one is copied
			g.call(address, "fill", strconv.Itoa(page))
		}
		l.sums[address] = g.call(address, "sum", "")
	}
	for i, address := range l.addresses {
		g.call(address, "start", l.peerOf(i))
	}
	return l
}

func (l *ledgers) peerOf(i int) string { return l.addresses[(i+len(l.addresses)/2)%len(l.addresses)] }

func (g *oldGrid) where(address string) *apiv1.Service {
	g.Helper()
	return ask(g, g.api.Where, &apiv1.WhereRequest{Address: address}).Service
}

func (g *oldGrid) call(address, method, body string) string {
	g.Helper()
	return string(ask(g, g.api.Call, &apiv1.CallRequest{Address: address, Method: method, Body: []byte(body)}).Body)
}

func (g *oldGrid) count(address, key string) int {
	g.Helper()
	n, _ := strconv.Atoi(g.call(address, "get", key))
	return n
}

// awaitCount waits until a counter has reached a number, and checks that it has gone no further.
func (g *oldGrid) awaitCount(address, key string, want int) {
	g.Helper()
	g.waitUntil(fmt.Sprintf("%s has %s %d", address, key, want), func() bool { return g.count(address, key) >= want })
	if got := g.count(address, key); got != want {
		g.Errorf("%s has %s %d, and not %d", address, key, got, want)
	}
}

// awaitProgress waits until each ledger has counted more of everything.
func (l *ledgers) awaitProgress() {
	l.Helper()
	type counter struct{ address, key string }
	before := map[counter]int{}
	for _, address := range l.addresses {
		for _, key := range []string{"direct", "relayed", "confirmed"} {
			before[counter{address, key}] = l.count(address, key)
		}
	}
	for c, n := range before {
		l.waitUntil(fmt.Sprintf("%s has %s more", c.address, c.key), func() bool { return l.count(c.address, c.key) > n })
	}
}

// audit ends the streams of numbers. Each number must have arrived in order and been confirmed once, and no data have changed.
func (l *ledgers) audit() {
	l.Helper()
	for i, address := range l.addresses {
		sent, _ := strconv.Atoi(l.call(address, "stop", ""))
		l.awaitCount(address, "confirmed", sent)
		l.awaitCount(l.peerOf(i), "taken", sent)
	}
	for _, address := range l.addresses {
		if wrong := l.call(address, "get", "wrong"); wrong != "" {
			l.Errorf("%s has %s", address, wrong)
		}
		if sum := l.call(address, "sum", ""); sum != l.sums[address] {
			l.Errorf("the data of %s adds up to %s, and did to %s", address, sum, l.sums[address])
		}
	}
}

// A tally is what testdata/callers reports of each counter.
type tally struct {
	Address, Key string
	Calls        int
	Longest      time.Duration
	LongestAt    time.Time
	Failure      string
}

// startCallers returns when calls flow. Its result stops them, checks them against the ledgers, and returns the longest wait.
func (l *ledgers) startCallers(flags ...string) (stop func() time.Duration) {
	access := []string{"-gateways", strings.Join(l.local.Gateways(), ","), "-token", l.local.Token()}
	cmd := exec.CommandContext(l.Context(), l.callers, slices.Concat(access, flags, l.addresses)...)
	var report bytes.Buffer
	cmd.Stdout, cmd.Stderr = &report, os.Stderr
	input, err := cmd.StdinPipe()
	l.must(err)
	l.must(cmd.Start())
	l.Cleanup(func() { _ = cmd.Wait() })
	l.awaitProgress()
	return func() time.Duration {
		l.awaitProgress()
		var tallies []tally
		l.must(cmp.Or(input.Close(), cmd.Wait(), json.Unmarshal(report.Bytes(), &tallies)))
		calls := 0
		for _, t := range tallies {
			if calls += t.Calls; t.Failure != "" {
				l.Errorf("%s of %s: %s", t.Key, t.Address, t.Failure)
			} else if n := l.count(t.Address, t.Key); n != t.Calls {
				l.Errorf("%s of %s is %d after %d calls", t.Key, t.Address, n, t.Calls)
			}
		}
		worst := slices.MaxFunc(tallies, func(a, b tally) int { return cmp.Compare(a.Longest, b.Longest) })
		l.Logf("%d calls; the longest wait was %v, from %s (%s of %s)", calls, worst.Longest.Round(time.Millisecond), worst.LongestAt.Format(time.StampMilli), worst.Key, worst.Address)
		return worst.Longest
	}
}
