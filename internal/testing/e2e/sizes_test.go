//go:build slow

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian/client"
)

// bumpAndRead keeps calling some readers until the step ends. Each call must have the next number, and a query after it must show that.
// It returns a function that waits for more of those rounds.
func (u user) bumpAndRead(addresses ...string) (goOn func()) {
	m := u.manifest()
	c, err := client.Dial(u.Context(), client.Config{Gateways: m.Gateways, Token: m.Token, Timeout: waitLimit})
	u.must(err)
	var callers sync.WaitGroup
	rounds := make([]atomic.Int64, len(addresses))
	for i, address := range addresses {
		first, _ := strconv.Atoi(u.run("query %s count", address))
		callers.Go(func() {
			for n := first + 1; ; n++ {
				bumped, err := c.Call(u.Context(), address, "bump", nil)
				read, readErr := c.Query(u.Context(), address, "count", nil)
				if u.Context().Err() != nil {
					return
				} else if want := strconv.Itoa(n); err != nil || readErr != nil || string(bumped.Body) != want || string(read.Body) != want {
					u.Errorf("call %d to %s gave %q, %v, and the query after it %q, %v", n, address, bumped.Body, err, read.Body, readErr)
					return
				}
				rounds[i].Add(1)
			}
		})
	}
	u.Cleanup(func() {
		callers.Wait()
		c.Close()
	})
	goOn = func() {
		for i := range rounds {
			wanted := rounds[i].Load() + 5
			u.waitUntil(addresses[i]+" has answered again", func() bool { return rounds[i].Load() >= wanted || u.Failed() })
		}
	}
	goOn()
	return goOn
}

// warns returns what a command that must succeed has written to standard error.
func (u user) warns(line string) string {
	u.Helper()
	stdout, stderr, err := u.try(nil, line)
	if err != nil {
		u.Fatalf("meridian %s: %v\n%s\n%s", line, err, stdout, stderr)
	}
	return stderr
}

func TestAGridGoesFromThreeReplicasToFiveUnderLoad(t *testing.T) {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "reader"), os.DirFS("testdata/reader")))
	u.run("up --detach --groups 2 --replicas 3 --gateways 2 --port 0")
	readers := []string{"r0", "r1", "r2", "r3"}
	u.run("deploy ./reader --address %s", strings.Join(readers, ","))
	u.run("deploy ./hoard --address large --group 0")
	const quarters = 12 // of a MiB: it is copied from replica to replica
	for i := range quarters {
		u.run("call large fill %d", i)
	}
	for _, size := range []string{"0", "10", "-1"} {
		u.fails("add-group --replicas "+size, "1 to 9 replicas")
	}
	u.step("the change", func(u user) {
		goOn := u.bumpAndRead(readers...)
		u.keepCounting("large")
		u.mentions("add-group --replicas 5", "Group 2 ", "The registry keeps its 3 replicas")
		u.mentions("add-group --replicas 5", "Group 3 ")
		for group := range 2 {
			if said := u.warns(fmt.Sprint("drain ", group)); strings.Contains(said, "fewer replicas") {
				u.Errorf("a drain to larger groups says: %s", said)
			}
			u.run("retire %d", group)
			goOn()
		}
		u.shows("status", "5/5")
		u.fault("kill", "2/0", "2/1", "3/1", "3/4")
		goOn()
		u.fails("replace 2/4", "other replicas of group 2 are ready, and 3 must be")
		u.run("replace 3/4")
		u.fault("restart", "2/0", "2/1", "3/1")
		goOn()
	})
	u.step("a smaller group gets only what an operator gives it", func(u user) {
		u.bumpAndRead(readers...)
		u.mentions("add-group --replicas 1", "Group 4 ")
		u.run("deploy ./reader --address late")
		if at := decoded[place](u, "where late"); at.Group == 4 {
			u.Error("a new service has gone to the group of one replica")
		}
		u.run("rebalance --even services --apply")
		if said := u.run("services --group 4"); strings.Contains(said, "late") || strings.Contains(said, "r0") {
			u.Errorf("a rebalancing has given the small group: %s", said)
		}
		const warning = "group 4 has fewer replicas than group"
		u.mentions("move large --to 4 --dry-run", warning, "(1, not 5)")
		u.contains(u.warns("move large r0 --to 4"), warning)
		u.run("move large --to 3")
		u.prints(fmt.Sprint("call large count ", quarters-1), "64")
	})
	u.step("a restart and a restore keep the sizes", func(u user) {
		const shape = "1 group of 1, 2 groups of 5, and a registry"
		u.waitUntil("the grid is healthy", u.healthy)
		u.run("backup backups")
		u.run("down")
		u.mentions("up --detach --port 0", shape)
		u.run("down")
		r := newWarmUser(u.T)
		r.mentions("restore "+filepath.Join(u.home, "backups")+" --port 0 --no-wait", shape)
		r.prints("call large count 0", "64")
		r.contains(r.warns("move large --to 4"), "(1, not 5)")
	})
}

func TestAddGroupSaysTrulyHowTheNewGroupGetsWork(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.mentions("add-group --replicas 3", "New services go to the largest groups", "The registry keeps its 1 replica")
	u.mentions("add-group", "It has 1 replica and another has 3", "only those that you name it for")
	u.mentions("add-group --replicas 2", "It has 2 replicas and another has 3")
	u.run("drain 1")
	u.mentions("add-group --replicas 2", `"meridian rebalance --even services" gives it work`)
}

func TestAProvisionedGridTakesAGroupOfAnotherSize(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(1)
	u.run("deploy examples/counter --address visits%s", reach)
	u.run("call visits add 5%s", reach)
	u.must(os.CopyFS(filepath.Join(u.home, "backup", "authority"), os.DirFS(filepath.Join(u.home, "grid", "authority"))))
	u.mentions("add-group --dir grid --replicas 3 --hosts "+drawLoopback(), "1/2", "--join 1")
	for index := range 3 {
		u.startNode(fmt.Sprint("grid/nodes/1-", index), "--admin", "127.0.0.1:0")
	}
	u.fails("add-group --dir grid --join 1 --replicas 5", "takes no --replicas")
	u.run("add-group --dir grid --join 1")
	u.run("drain 0%s", reach)
	u.prints("call visits get"+reach, "5")
	u.fails("replace 1/3 --dir backup", "no node 1/3")
	u.waitUntil("an old copy of the plan has replaced a replica", func() bool { _, _, err := u.try(nil, "replace 1/2 --dir backup"); return err == nil })
	u.startNode("backup/nodes/1-2", "--admin", "127.0.0.1:0")
	u.shows("status"+reach, "3/3")
}
