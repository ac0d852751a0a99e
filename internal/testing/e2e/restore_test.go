//go:build slow

package e2e

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

var banks = []string{"north", "east", "south", "west"}

const openingBalance = 1_000_000

// An economy has banks send each other money, and a client count, until it is stopped.
type economy struct {
	counted atomic.Int64 // the highest total that the counter has confirmed
	sent    atomic.Int64 // transfers
	stop    func()
}

func (u user) openBanks(groups int) {
	for i, bank := range banks {
		u.run("deploy examples/bank --address %s --group %d", bank, i%groups)
		u.pipe("call "+bank+" deposit -", fmt.Sprint("ana ", openingBalance))
	}
	u.run("deploy hoard --address visits --group 0")
}

func (u user) startEconomy(groups int) *economy {
	ctx, cancel := context.WithCancel(u.Context())
	var running sync.WaitGroup
	c, e := u.dialGrid(), &economy{stop: func() { cancel(); running.Wait() }}
	u.Cleanup(e.stop)
	repeat := func(do func()) {
		running.Go(func() {
			for ctx.Err() == nil {
				do()
			}
		})
	}
	anyBank := func() string { return banks[rand.IntN(len(banks))] }
	for range 8 {
		repeat(func() {
			if _, err := c.Call(ctx, anyBank(), "transfer", fmt.Appendf(nil, "ana %d %s ana", 1+rand.IntN(99), anyBank())); err == nil {
				e.sent.Add(1)
			}
		})
	}
	repeat(func() {
		if reply, err := c.Call(ctx, "visits", "add", []byte("1")); err == nil {
			total, _ := strconv.ParseInt(string(reply.Body), 10, 64)
			e.counted.Store(total)
		}
	})
	repeat(func() { u.try(nil, fmt.Sprintf("move %s --to %d", anyBank(), rand.IntN(groups))) })
	repeat(func() { u.try(nil, fmt.Sprintf("move visits --to %d", rand.IntN(groups))) })
	u.waitUntil("money flows", func() bool { return e.sent.Load() > 20 && e.counted.Load() > 0 })
	return e
}

func (u user) number(c *client.Client, address, method string) int64 {
	u.Helper()
	reply, err := c.Call(u.Context(), address, method, nil)
	u.must(err)
	n, err := strconv.ParseInt(string(reply.Body), 10, 64)
	u.must(err)
	return n
}

// checkMoney waits for the moves to end and for the money on its way to arrive. None may arrive after that.
func (u user) checkMoney() {
	u.Helper()
	c := u.dialGrid()
	addsUp := func() bool {
		var sum int64
		for _, bank := range banks {
			sum += u.number(c, bank, "total")
		}
		if want := int64(len(banks) * openingBalance); sum > want {
			u.Fatalf("the banks have %d, and began with %d", sum, want)
		}
		return sum == int64(len(banks)*openingBalance)
	}
	u.shows("status", "0 moves running, 0 queued")
	u.waitUntil("the money adds up", addsUp)
	u.waitUntil("the grid is healthy", u.healthy)
	addsUp()
}

type backupSummary struct {
	ID         string
	Bytes      int64
	AddedBytes int64 `json:"added_bytes"`
	Damage     string
}

func TestABackupOfABusyGridIsRestoredWhole(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.must(os.CopyFS(filepath.Join(u.home, "alarms"), os.DirFS("testdata/alarms")))
	u.run("up --detach --groups 3 --replicas 3 --port 0")
	u.openBanks(3)
	u.run("tenant create acme")
	u.run("deploy alarms --address acme:alarms")
	token := u.run("token create ana --tenant acme --role deploy")
	u.run("call visits fill a")
	u.run("call acme:alarms set 300")

	e := u.startEconomy(3)
	var confirmed []int64
	for round := range 3 {
		victims := []string{fmt.Sprintf("%d/%d", round, round), fmt.Sprint("registry/", round)}
		var striking sync.WaitGroup
		striking.Go(func() {
			time.Sleep(rand.N(200 * time.Millisecond))
			if err := fault(u.gridDir(), "kill", victims...); err != nil {
				t.Error(err)
			}
		})
		confirmed = append(confirmed, e.counted.Load())
		u.run("backup %s", place)
		striking.Wait()
		u.fault("restart", victims...)
		u.waitUntil("the grid is healthy", u.healthy)
	}
	e.stop()
	lost := []string{"Meridian-Call", fmt.Sprintf("after-the-backup/1/%d", time.Now().UnixMilli())}
	if response, body := u.post("/v1/call/visits/add", "1000000", lost...); response.StatusCode != http.StatusOK {
		t.Fatal(body)
	}
	u.fails("backup "+place+" --token "+token, "operate")
	u.fails("restore "+place, "already holds a grid")
	oldToken := u.manifest().Token
	u.run("down")

	for i, least := range confirmed {
		r := newUser(t)
		r.must(os.MkdirAll(r.gridDir(), 0o700))
		r.must(os.Symlink(filepath.Join(u.gridDir(), "cache"), filepath.Join(r.gridDir(), "cache")))
		r.run("restore %s --id %d --port 0 --no-wait", place, i+1)
		r.checkMoney()
		if _, body := r.post("/v1/call/visits/add", "1000000", lost...); !strings.Contains(body, "expired") {
			t.Errorf("the resend of a call that the backup lacks was told: %s", body)
		}
		if total := r.number(r.dialGrid(), "visits", "get"); total < least || total > e.counted.Load()+1 {
			t.Errorf("the counter has %d; %d had been confirmed before the backup, and %d at the end", total, least, e.counted.Load())
		}
		r.prints("call visits count a", "64")
		r.shows("call acme:alarms report", "300 fired, 0 again")
		r.mentions("tenant list", "acme")
		r.fails("status --token "+oldToken, "token")
		r.run("down")
	}
}

func TestBackupsInAFolder(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.keepBackups(place)

	u.step("damage is found, and not passed on", func(u user) {
		files, _ := filepath.Glob(filepath.Join(place, "data/00000001-*/*"))
		for _, file := range files {
			data, err := os.ReadFile(file)
			u.must(err)
			data[len(data)/2] ^= 1
			u.must(os.WriteFile(file, data, 0o600))
		}
		r := newUser(u.T)
		r.fails("restore "+place, "damaged", "--id")
		u.fails("backup verify "+place, "not every backup is whole")
		u.mentions("backup list "+place, "DAMAGED")
		u.mentions("backup verify "+place+" --id "+decoded[backupSummary](u, "backup %s", place).ID, "whole")
		r.run("restore %s --port 0 --replicas 1 --no-wait", place)
		r.prints("call visits count 7", "64")
	})
	u.step("status says when a backup is overdue", func(u user) {
		u.run("backup %s --max-age 1s", place)
		u.shows("status", "OVERDUE")
		u.waitUntil("the alert's metric says so too", func() bool {
			var page strings.Builder
			u.must(u.openGrid().Group(grid.Gateways)[0].Fetch(u.Context(), "/metrics", &page))
			return strings.Contains(page.String(), "meridian_grid_backup_overdue 1")
		})
		u.run("backup %s --max-age 0", place)
		if status := u.run("status"); strings.Contains(status, "OVERDUE") {
			u.Error(status)
		}
	})
	u.step("a schedule", func(u user) {
		ctx, stop := context.WithCancel(u.Context())
		schedule := exec.CommandContext(ctx, gridtest.Binary(u), "backup", "scheduled", "--every", "1s", "--keep", "2")
		schedule.Dir = u.home
		u.must(schedule.Start())
		defer schedule.Wait()
		defer stop()
		u.waitUntil("the first backup has been pruned", func() bool {
			all := decoded[struct{ Backups []backupSummary }](u, "backup list scheduled").Backups
			return len(all) == 2 && !strings.HasPrefix(all[0].ID, "00000001")
		})
	})
	u.step("another grid is refused", func(u user) {
		other := newUser(u.T)
		other.run("up --detach --groups 1 --replicas 1 --port 0")
		other.fails("backup "+place, "another grid")
	})
}

// keepBackups does what works alike in any place. Its grid has a retired group.
func (u user) keepBackups(place string) {
	u.fails("restore "+place, "no finished backup")
	u.run("up --detach --groups 3 --replicas 3 --port 0")
	u.run("drain 1")
	u.run("retire 1")
	u.run("deploy hoard --address visits --group 0")
	c := u.dialGrid()
	for i := range 64 {
		_, err := c.Call(u.Context(), "visits", "fill", fmt.Append(nil, i))
		u.must(err)
	}
	first := decoded[backupSummary](u, "backup %s", place)
	u.run("call visits add 5")
	second := decoded[backupSummary](u, "backup %s", place)
	if first.AddedBytes < 16<<20 || second.Bytes < 16<<20 || second.AddedBytes > first.AddedBytes/3 {
		u.Errorf("the first backup is %+v, and the second %+v", first, second)
	}
	u.mentions("backup list "+place, first.ID, second.ID)
	u.shows("status", second.ID)
	u.mentions("backup prune "+place+" --keep 1", "Removed 1 backup, kept 1")
	u.mentions("backup verify "+place, second.ID, "whole")

	r, module := newUser(u.T), decoded[struct{ Module string }](u, "inspect visits").Module
	r.mentions("restore "+place+" --port 0 --no-wait", "2 groups of 3")
	r.checkCompiled(module)
	r.prints("call visits get", "5")
	r.run("move visits --to 2")
	r.prints("call visits count 63", "64")
	r.mentions("add-group", "3")
	r.run("down")
}

// checkCompiled demands that the grid's cache has a module already. See P1560.
func (u user) checkCompiled(module string) {
	u.Helper()
	if files, _ := filepath.Glob(filepath.Join(u.gridDir(), "cache", module+"-*.v2")); len(files) == 0 {
		u.Errorf("the grid is ready, and has yet to compile module %s", module)
	}
}

func TestALostGroupsServicesAreRevived(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "alarms"), os.DirFS("testdata/alarms")))
	u.run("up --detach --groups 3 --replicas 3 --port 0")
	u.openBanks(3)
	u.run("tenant create acme")
	u.run("deploy alarms --address acme:alarms --group 2")
	for _, part := range "abcdefgh" {
		u.run("call visits fill %c", part)
	}
	u.run("backup backups") // so that the next has patches
	u.run("call visits add 5")
	u.run("call acme:alarms set 100")
	u.run("backup backups")
	u.run("move visits --to 2") // the backup has it on another group
	u.run("call visits add 1")
	u.run("deploy hoard --address newer --group 2")
	u.pipe("call north deposit -", "ana 7")

	u.fails("revive 2 backups --yes", "is not down")
	u.fault("kill", "2")
	u.fails("revive 2 backups", "owns 4 services", "is lost", "begin empty: newer", "nothing was changed", "--yes")
	u.fails("revive 2 --resume", "no service was revived")
	u.mentions("revive 2 backups --yes", "Revived 4 services")
	u.fails("call visits get", "has not been resumed")
	u.shows("status", "meridian revive --resume")
	u.run("export visits visits.export")
	u.run("import visits.export --address twin --group 0")
	u.prints("call twin get", "5")
	u.run("backup backups")
	u.mentions("revive 2 --resume --address visits", "Resumed 1 service")
	u.prints("call visits add 10", "15")
	u.fails("call south total", "has not been resumed")
	u.mentions("revive 2 backups --yes --resume", "Resumed 4 services") // a repeat loads nothing again

	u.prints("call visits get", "15")
	u.prints("call visits count h", "64")
	u.prints("call newer add 1", "1")
	u.prints("call north total", fmt.Sprint(openingBalance+7))
	u.contains(u.pipe("call south transfer -", "ana 1 north ana"), "sent")
	u.contains(u.pipe("call north transfer -", "ana 1 south ana"), "sent")
	u.shows("call acme:alarms report", "100 fired, 0 again")
	u.waitUntil("the grid is healthy", u.healthy)
}

func TestAGroupOfAProvisionedGridIsRevived(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, _ := u.provisionOnLoopback(1)
	u.run("add-group --dir grid --hosts %s", drawLoopback())
	lost := u.startNode(filepath.Join("grid", "nodes", "1-0"), "--admin", drawLoopback()+":8101")
	u.waitUntil("the group has joined", func() bool { _, _, err := u.try(nil, "add-group --dir grid --join 1"); return err == nil })
	u.run("deploy hoard --address visits --group 1%s", reach)
	u.run("call visits add 5%s", reach)
	u.run("backup backups%s", reach)
	u.kill(lost)
	u.fails("backup backups"+reach, "no replica of group 1", "meridian status 1")
	u.fails("revive 1 backups --yes"+reach, "must sign", "--dir")
	u.fails("revive 1 backups --yes --dir grid", "--endpoint", "--pass")
	u.mentions("revive 1 backups --yes --resume --dir grid --pass", "Resumed 1 service")
	u.prints("call visits get"+reach, "5")
}

// The backup stays on the operator's machine, and each node gets only its own folder.
func TestAGridIsRestoredOnNewMachines(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.run("deploy hoard --address visits%s", reach)
	u.run("call visits fill a%s", reach)
	u.run("backup backups%s", reach)
	for _, node := range nodes {
		u.kill(node)
	}
	for _, flags := range []string{"", " --data " + t.TempDir()} {
		host := drawLoopback()
		u.run("restore backups --no-wait --dir plan-%s --hosts %[1]s --admin-host %[1]s%s", host, flags)
		u.must(os.CopyFS(filepath.Join(u.home, host), os.DirFS(filepath.Join(u.home, "plan-"+host, "nodes"))))
		folders, err := os.ReadDir(filepath.Join(u.home, host))
		u.must(err)
		for _, f := range folders {
			folder := filepath.Join(host, f.Name())
			if state := filepath.Join(u.home, folder, "restored"); flags != "" && !strings.HasPrefix(f.Name(), "gateway") {
				u.must(os.Rename(state, state+"-late"))
				u.fails("node --init "+folder, "restored state")
				u.must(os.Rename(state+"-late", state))
				u.run("node --init %s", folder)
			}
			u.startNode(folder)
		}
		reach := " --pass --dir plan-" + host
		u.waitUntil("the grid is up", func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil })
		u.prints("call visits count a"+reach, "64")
		u.run("backup backups%s", reach)
		u.run("replace 0/1 --dir plan-%s", host)
	}
}

func TestALostCallWhoseStampIsAheadDoesNotRunAfterARestore(t *testing.T) {
	t.Parallel()
	u, r := newUser(t), newUser(t)
	u.run("up --groups 1 --replicas 1 --port 0 --detach")
	u.run("deploy hoard --address visits")
	u.run("backup backups")
	lost := []string{"Meridian-Call", fmt.Sprintf("ahead/1/%d", time.Now().Add(40*time.Second).UnixMilli())}
	if response, body := u.post("/v1/call/visits/add", "5", lost...); response.StatusCode != http.StatusOK {
		t.Fatal(body)
	}
	u.run("down")
	r.run("restore %s --port 0 --clocks-are-right", filepath.Join(u.home, "backups"))
	if _, body := r.post("/v1/call/visits/add", "5", lost...); !strings.Contains(body, "expired") {
		t.Errorf("the resend was told: %s", body)
	}
	r.prints("call visits add 1", "1")
}

// L1320.
func TestALostCallDoesNotRunAfterARestoreThatDidNotWait(t *testing.T) {
	t.Parallel()
	u, r := newUser(t), newUser(t)
	u.run("up --groups 1 --replicas 1 --port 0 --detach")
	u.run("deploy hoard --address visits")
	u.run("backup backups")
	era, stamp := "", time.Now().Add(55*time.Second).UnixMilli()
	lost := map[string]string{}
	for _, session := range []string{"plain", "first", "later"} {
		identity, want := fmt.Sprintf("%s/1/%d", session, stamp), "expired"
		if session != "plain" {
			identity, want = identity+"/"+cmp.Or(era, "0"), "expired|stale_era"
		}
		response, body := u.post("/v1/call/visits/add", "5", "Meridian-Call", identity)
		if response.StatusCode != http.StatusOK {
			t.Fatal(body)
		}
		era, lost[identity] = response.Header.Get("Meridian-Era"), want
	}
	u.run("down")
	r.run("restore %s --port 0 --no-wait --clocks-are-right", filepath.Join(u.home, "backups"))
	for identity, want := range lost {
		if _, body := r.post("/v1/call/visits/add", "5", "Meridian-Call", identity); !regexp.MustCompile(want).MatchString(body) {
			t.Errorf("the resend of %s was told: %s", identity, body)
		}
	}
	r.prints("call visits add 1", "1")
	if _, body := r.post("/v1/call/visits/add", "1"); body != "2" {
		t.Errorf("a call with no identity was told: %s", body)
	}
}
