//go:build slow

package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheLastReleaseIsUpgradedUnderLoad(t *testing.T) {
	upgradeHistoryUnderLoad(t, 3, false, nil)
}

func TestTheLastReleasesReplicasThatAreKilledAtEachStepComeBack(t *testing.T) {
	upgradeHistoryUnderLoad(t, 7, true, oneAtEachStep())
}

// Each group ends up with four replicas of seven, and must serve without trust-disks.
func TestTheLastReleasesReplicasThatAreKilledAtEachStepAreDoneWithout(t *testing.T) {
	upgradeHistoryUnderLoad(t, 7, false, oneAtEachStep())
}

func upgradeHistoryUnderLoad(t *testing.T, replicas int, restart bool, kills []kill) {
	g := startLastRelease(t, fmt.Sprint("--groups 3 --gateways 2 --replicas ", replicas))
	l := g.deployLedgers(2, 2*hot)
	h := g.makeHistory()
	l.upgradeUnderLoad(restart, kills)
	h.audit(g)
	h.auditTokens(g)
}

func TestTheLastReleasesBackupsAndExportsAreOfUse(t *testing.T) {
	g := startLastRelease(t, "--groups 3 --replicas 3")
	l := g.deployLedgers(2, 2)
	h := g.makeHistory()
	backup := filepath.Join(g.home, "backup")
	g.run(g.release, "backup %s", backup)
	g.run(g.present, "backup verify %s", backup)

	t.Run("restore", func(t *testing.T) {
		restored := startGrid(t, builds{release: g.present, present: g.present}, "restore --no-wait --port 0 "+backup)
		h.audit(restored)
		(&ledgers{restored, l.addresses, l.sums}).audit()
	})

	g.rollOut()
	g.awaitPresentBuild()
	g.run(g.present, "tenant set acme --services 4")
	g.run(g.present, "import %s --address acme:again --group 0", h.export)
	h.calls["acme:again"], h.sums["acme:again"] = 1, h.sums[ofTenant]

	g.call(migrated, "add", "calls") // which the revival loses
	for _, n := range g.local.Group(1) {
		g.must(n.Kill())
	}
	g.run(g.present, "revive 1 %s --yes --erased", backup)
	g.run(g.present, "revive 1 --resume")
	h.auditServices(g)
}

func TestThisProgramChangesNothingOnAnOlderGrid(t *testing.T) {
	g := startLastRelease(t, "--groups 1 --replicas 1")
	g.fails("the grid is older than this program", g.present, "token create kiosk --service menu")
	if tokens := g.run(g.present, "token list"); strings.Contains(tokens, "kiosk") {
		t.Errorf("a token was issued:\n%s", tokens)
	}
	g.run(g.present, "status --check")
	g.rollOut()
	g.run(g.present, "token create kiosk --service menu")
}

// The last release recorded no group's size, and its nodes' folders name neither the later groups nor the later gateways.
func TestAGridOfTheLastReleaseChangesItsShape(t *testing.T) {
	g := startLastRelease(t, "--groups 1 --replicas 3")
	g.run(g.release, "add-group")
	l := g.deployLedgers(2, 2)
	for _, change := range []string{"add-group --replicas 5", "add-gateway", "remove-gateway 0"} {
		g.fails("the grid is older than this program", g.present, "%s", change)
	}
	g.rollOut()
	g.awaitPresentBuild()

	stopCallers := l.startCallers()
	g.run(g.present, "add-group --replicas 1")
	for from, address := range []string{l.addresses[0], l.addresses[len(l.addresses)-1]} {
		want := fmt.Sprintf("group 2 has fewer replicas than group %d (1, not 3)", from)
		if said := g.run(g.present, "move %s --to 2 --dry-run", address); !strings.Contains(said, want) {
			t.Errorf("%q is missing from:\n%s", want, said)
		}
	}
	g.run(g.present, "add-group --replicas 5")
	g.run(g.present, "drain 0")
	g.run(g.present, "drain 1")
	stopCallers()
	for _, address := range l.addresses {
		if at := g.where(address); at.Group != 3 {
			t.Errorf("%s is on group %d", address, at.Group)
		}
	}
	g.run(g.present, "add-gateway")
	g.run(g.present, "remove-gateway 0")
	g.connect()
	l.audit()
}
