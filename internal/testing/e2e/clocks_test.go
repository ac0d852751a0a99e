package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/slow"
)

func TestAGroupTakesNoJumpOnItsReplicasWordAlone(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	const jump = 48 * time.Hour
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "clock"), os.DirFS("testdata/clock")))
	u.run("up --detach --groups 1 --replicas 7 --port 0")
	u.run("deploy clock --address clock")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	setClocks := func(offset time.Duration, nodes []*localgrid.Node) {
		for _, n := range nodes {
			u.must(n.SetClock(offset))
		}
	}
	// lead makes a call, which must be served, and returns how far the service's time is ahead of the machine's.
	lead := func() time.Duration {
		seen, err := time.Parse(time.RFC3339Nano, u.run("call clock now"))
		u.must(err)
		return time.Until(seen).Round(time.Minute)
	}
	statusSays := func(pattern string) bool {
		stdout, _, _ := u.try(nil, "status")
		return regexp.MustCompile(pattern).MatchString(stdout)
	}
	servedOnTimeUntil := func(what string, condition func() bool) {
		u.waitUntil(what, func() bool {
			done := condition()
			if off := lead(); off != 0 {
				u.Fatalf("the service's time is off by %v", off)
			}
			return done
		})
	}

	// Four machines, each with a replica of the group and one of the registry, are fast for longer than a node
	// ignores a step. Status names them afterwards only if they had followed it.
	most := slices.Concat(g.Group(0)[:4], g.Group(grid.Registry)[:4])
	setClocks(jump, most)
	steppedAt := time.Now()
	servedOnTimeUntil("the clocks have been wrong for 35 s", func() bool { return time.Since(steppedAt) > 35*time.Second })
	u.fails("status --check")
	setClocks(0, most)
	servedOnTimeUntil("status says that the nodes had followed their clocks", func() bool { return statusSays("the clock of node 0/3 was") })

	// The whole group restarts, with every one of its clocks fast.
	for _, n := range g.Group(0) {
		u.must(errors.Join(n.Kill(), n.SetClock(jump)))
	}
	u.fault("restart", "0")
	servedOnTimeUntil("status names the last clock", func() bool { return statusSays("the clock of node 0/6 is .* ahead") })

	// Now the gateways agree, which is what a real correction looks like.
	gateways := g.Group(grid.Gateways)
	for _, n := range gateways {
		u.must(errors.Join(n.Kill(), n.SetClock(jump), n.Restart()))
	}
	u.waitUntil("status says that the group's time is off", func() bool { return statusSays("group 0: its time is 4.* ahead") })
	u.waitUntil("the service has run at that time", func() bool {
		_, reply := u.post("/v1/call/clock/now", "") // with the gateway's stamp
		seen, err := time.Parse(time.RFC3339Nano, reply)
		return err == nil && time.Until(seen) > jump-time.Minute
	})

	setClocks(0, slices.Concat(g.Group(0), gateways))
	u.waitUntil("only the service's time is off", func() bool {
		return statusSays("the time that service clock sees is 47h59m.* ahead") && !statusSays("its time is|the clock of")
	})
	u.fails("status --check")
	if off := lead(); off != jump {
		u.Fatalf("the service's time has gone back, to %v ahead", off)
	}
}
