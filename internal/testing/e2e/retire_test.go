package e2e

import (
	"os"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/testing/slow"
)

func (u user) healthy() bool {
	_, _, err := u.try(nil, "status --check")
	return err == nil
}

// pipe runs a command with a body that has spaces in it.
func (u user) pipe(line, body string) string {
	stdout, stderr, _ := u.try(strings.NewReader(body), line)
	return stdout + stderr
}

func TestADeadGroupIsRetired(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy examples/bank --address east --group 0")
	u.run("deploy examples/bank --address west,north --group 1")
	for _, bank := range []string{"east", "west", "north"} {
		u.contains(u.pipe("call "+bank+" deposit -", "ana 10"), "10")
	}
	u.run("move west --to 0")
	u.fails("retire 1 --dead", "1 services")

	// A call and the registry's rows wait for the dead group.
	u.fault("kill", "1")
	transfer := make(chan string, 1)
	go func() { transfer <- u.pipe("call east transfer - --timeout 3m", "ana 3 north ana") }()
	u.waitUntil("the transfer is on its way", func() bool { return u.pipe("call east balance ana", "") == "7" })
	u.fails("status --check", "1 is down")
	u.try(nil, "delete north --timeout 1s") // it is saved, though its owner can't confirm it
	u.waitUntil("north is deleted", func() bool { return !strings.Contains(u.run("services"), "north") })
	u.fails("retire 1", "--dead")
	u.mentions("retire 1 --dead", "retired")

	u.contains(<-transfer, "unknown", "retired")
	u.waitUntil("the grid is healthy, and nothing waits", func() bool {
		status := decoded[struct {
			Groups []struct{ Backlog, Stuck []any }
		}](u, "status")
		return u.healthy() && len(status.Groups) == 2 && len(status.Groups[0].Backlog)+len(status.Groups[1].Backlog) == 0
	})
	u.contains(u.pipe("call east transfer -", "ana 3 north ana"), "refunded", "deleted")
	u.contains(u.pipe("call east transfer -", "ana 3 west ana"), "sent")
	u.mentions("audit", "retire-dead-group")

	// Its replicas come back with north still on their disks, learn that they are retired, and stop.
	u.fault("restart", "1")
	u.waitUntil("a call is too new to have run on the dead group", func() bool {
		_, stderr, err := u.try(nil, "call north total")
		if err == nil {
			u.Fatal("a deleted service has replied")
		}
		return !strings.Contains(stderr, "expired")
	})
	u.fails("call north total", "deleted")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	for _, n := range g.Group(1) {
		u.waitUntil("a retired replica has stopped", func() bool {
			log, _ := os.ReadFile(n.LogPath())
			return !n.Running() && strings.Contains(string(log), "has been retired")
		})
	}
	u.run("down")
	u.run("up --detach --port 0")
	u.waitUntil("the grid is healthy after a restart", u.healthy)
	u.fails("retire 0 --dead", "services")
	u.run("add-group")
	u.fails("retire 2 --dead", "not down")
}

func TestEveryAddressOfACommandIsTried(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy examples/counter --address live,other --group 0")
	u.run("deploy examples/counter --address a,b,c --group 1")

	u.fails("upgrade hoard --address nobody,live", "1 of 2 failed", "nobody: ")
	u.prints("call live count x", "0") // which only the new code has
	u.fails("delete nobody live nothing other", "2 of 4 failed", "nobody: ", "nothing: ")
	u.fails("call live get", "deleted")
	u.fails("call other get", "deleted")

	u.fault("kill", "1")
	const unconfirmed = " is deleted, though group 1 has not confirmed it"
	u.mentions("delete a b c --dead", "a"+unconfirmed, "b"+unconfirmed, "c"+unconfirmed)
	u.mentions("retire 1 --dead", "retired")
}
