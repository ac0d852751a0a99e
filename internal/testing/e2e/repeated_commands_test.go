package e2e

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/testing/slow"
)

// S4106.
func TestTheLargestOpenRequestIsRevived(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	site, u := newWebsite(t, httptest.NewServer), newFetchersUser(t, "--groups 2 --replicas 1")
	u.run("deploy ./fetcher --address own --group 1")
	u.run("egress allow %s", site.host)
	u.fetch("own", "start", "upload %s/hold?%s large", site.URL, strings.Repeat("a", outside.MaxHeadBytes-100))
	body := "upload" + string(make([]byte, grid.MaxBodyBytes-100-len("upload")))
	u.waitUntil("the server has the request", func() bool { return site.seen(u, body) > 0 })
	u.run("backup backups")
	u.fault("kill", "1")
	site.release()
	u.run("revive 1 backups --yes --resume")
	u.shows("call own list", "upload replied 200")
	u.run("backup backups")
}

// S4119.
func TestAClassesImportGoesOnBesidePartitionsThatHaveChanged(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newKeeperUser(t)
	u.run("deploy ./keeper/v1 --class box --partitions 4")
	u.fillKeepers("box", "")
	u.run("export box box.export --data-only")
	u.run("backup backups")
	u.run("import box.export --address copy")
	type place struct{ Group int }
	kept, want := decoded[place](u, "where copy#0").Group, map[string]string{}
	for i := range keeperInstances {
		address := fmt.Sprint("copy@k", i)
		u.run("call %s set changed", address)
		if want[address] = fmt.Sprint("text-", i); decoded[place](u, "where %s", address).Group == kept {
			want[address] = "changed"
		}
	}
	u.fails("import box.export --address copy", "open already")
	u.fault("kill", fmt.Sprint(1-kept))
	u.run("revive %d backups --yes --resume --clocks-are-right", 1-kept)
	u.run("import box.export --address copy")
	for address, text := range want {
		u.prints("call "+address+" get", text)
	}
}

// P5042.
func TestADrainThatWaitsDoesNotUndoItsUndoing(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --groups 3 --replicas 1 --port 0 --detach")
	u.fault("kill", "2") // which may hold calls for the drained group
	said := make(chan string, 1)
	go func() {
		stdout, stderr, err := u.try(nil, "drain 1")
		said <- fmt.Sprint(stdout, stderr, err)
	}()
	type status struct{ Draining bool }
	u.waitUntil("group 1 is closed", func() bool { return decoded[status](u, "status 1").Draining })
	u.run("drain 1 --undo")
	u.fault("restart", "2")
	if u.contains(<-said, "has been undone", "exit status 1"); decoded[status](u, "status 1").Draining {
		t.Error("the group is closed again")
	}
}
