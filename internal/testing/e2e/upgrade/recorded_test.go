//go:build slow

package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/replica/formats"
)

var recordGrid = flag.Bool("record", false, "record a grid and a backup of the present formats; this needs clang and lld")

// meaning_test.go sees to it that released formats have a recording.
func TestThePresentFormatsAreRecorded(t *testing.T) {
	if *recordGrid {
		record(t)
	}
	if _, err := os.Stat(recordingPath(formats.Current.String())); err != nil {
		t.Skipf("the formats %v are still changing. Record them for their release with:\n\n"+
			"\tgo test -tags slow ./internal/testing/e2e/upgrade -run Recorded -record", formats.Current)
	}
}

func TestRecordedDisksOpen(t *testing.T) {
	eachRecording(t, func(t *testing.T, r recording) {
		g := startSmallGrid(t, r.program(t))
		g.run(g.release, "down")
		disks := filepath.Join(g.dir(), recordedDisks)
		g.must(shell(disks, `find . -type f ! -name 'owner-*' -delete`))
		g.must(os.CopyFS(disks, os.DirFS(filepath.Join(r.dir, recordedDisks))))
		for _, n := range g.local.Nodes() {
			g.must(n.ForgetLaterLogs()) // its folder has run with other disks than the recorded ones
		}
		g.setClocks(time.Until(r.Crashed)) // so that sessions and deferred replies have not expired
		if formats.TooOld(r.formats()) {
			g.wantTooOld()
			g.rollOutReleasesAfter(r.formats()[0])
		}
		if g.release == g.present {
			g.run(g.present, "up --detach")
		} else {
			g.rollOut()
		}
		g.connect()
		r.ledgers(g).collectReplies(r.Debts)
		g.setClocks(0)
		g.awaitPresentBuild()
		r.audit(g, 2)
	})
}

func TestRecordedBackupsAreRestored(t *testing.T) {
	eachRecording(t, func(t *testing.T, r recording) { r.audit(r.restore(t), 1) })
}

func TestAGroupIsRevivedFromRecordedBackups(t *testing.T) {
	eachRecording(t, func(t *testing.T, r recording) {
		g := r.restore(t)
		r.ledgers(g).finish(r.Moves)
		g.call(tenantsLedger, "add", "calls")
		g.must(g.local.Group(1)[0].Kill())
		g.run(g.present, "revive 1 %s --yes", filepath.Join(r.dir, recordedBackup))
		g.run(g.present, "revive 1 --resume")
		for _, address := range r.Addresses {
			if sum := strings.TrimSpace(g.run(g.present, "call %s sum", address)); sum != r.Sums[address] {
				t.Errorf("the data of %s adds up to %s, and did to %s", address, sum, r.Sums[address])
			}
		}
		if calls := strings.TrimSpace(g.run(g.present, "call %s get calls", tenantsLedger)); calls != "1" {
			t.Errorf("%s has had %s calls, and had 1 in the backup", tenantsLedger, calls)
		}
	})
}

// Each file is the export of a greeter who has met Ann, and is named for the release that wrote it.
func TestRecordedExportsAreImported(t *testing.T) {
	present := gridtest.Binary(t)
	g := startSmallGrid(t, present)
	for _, release := range releaseOf {
		path, err := filepath.Abs(filepath.Join("testdata/recorded", release+".export"))
		g.must(err)
		g.run(present, "import %s --address door-%s --group 0", path, release)
		g.run(present, "move door-%s --to 1", release)
		if reply := g.call("door-"+release, "greet", "ann"); reply != "welcome back, ann" {
			t.Errorf("the export of %s replies %q", release, reply)
		}
	}
}

func (g *oldGrid) setClocks(offset time.Duration) {
	for _, n := range g.local.Nodes() {
		g.must(n.SetClock(offset))
	}
}

func (r recording) restore(t *testing.T) *oldGrid {
	present := gridtest.Binary(t)
	return startGrid(t, builds{release: present, present: present}, "restore --no-wait --port 0 "+filepath.Join(r.dir, recordedBackup))
}

func (r recording) ledgers(g *oldGrid) *ledgers { return &ledgers{g, r.Addresses, r.Sums} }

func (r recording) audit(g *oldGrid, tenantsCalls int) {
	l := r.ledgers(g)
	l.awaitAlarms(r.Debts)
	l.finish(r.Moves)
	l.audit()
	for _, address := range r.Addresses {
		if g.count(address, "saved") == 0 {
			g.Errorf("%s lacks a call that was confirmed", address)
		}
	}
	g.awaitCount(tenantsLedger, "calls", tenantsCalls)
	if r.Imported != "" {
		g.awaitCount(r.Imported, "calls", 1)
		g.fails("deleted", g.present, "call %s get calls", r.Deleted)
	}
	if r.Instance != "" {
		if posts := strings.TrimSpace(g.run(g.present, "call %s post second", r.Instance)); posts != "2" {
			g.Errorf("%s counts %s posts with its second", r.Instance, posts)
		}
		if events := g.run(g.present, "listen %s posts --after 0 --count 2", r.Instance); !strings.Contains(events, "first") || !strings.Contains(events, "second") {
			g.Errorf("the events of %s are:\n%s", r.Instance, events)
		}
		if allowed := g.run(g.present, "egress list"); !strings.Contains(allowed, r.Host) {
			g.Errorf("%s is no longer allowed:\n%s", r.Host, allowed)
		}
	}
	if tenants := g.run(g.present, "tenant list"); !strings.Contains(tenants, "acme") {
		g.Errorf("the tenant has gone:\n%s", tenants)
	}
}
