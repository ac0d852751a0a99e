package node

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

// Whole nodes are tested as processes, in the packages localgrid and deploy.

func member(index uint16, generation uint32, address string) topology.Member {
	return topology.Member{Node: topology.Name{Index: index}, Generation: generation, Address: address}
}

func TestGenerationsOnlyRiseAndOutlastARestart(t *testing.T) {
	folder, first := topology.Folder(t.TempDir()), []topology.Member{member(0, 1, "a:1"), member(1, 1, "b:1")}
	var replaced error
	open := func() (*directory, error) {
		d, err := openDirectory(folder, first, first[0], slog.New(slog.DiscardHandler))
		d.changed, d.replaced = func() {}, func(err error) { replaced = err }
		return d, err
	}
	d, _ := open()
	if err := d.Learn(member(1, 3, "c:1"), member(1, 2, "d:1"), member(1, 3, "e:1")); err != nil {
		t.Fatal(err)
	}
	d, err := open()
	if got := d.Replacements(0); err != nil || len(got) != 1 || got[0] != member(1, 3, "c:1") {
		t.Fatalf("got %v, %v", got, err)
	}
	if err := d.Learn(member(0, 2, "f:1")); err != nil || !errors.Is(replaced, errReplaced) {
		t.Fatalf("on learning of its successor: %v, %v", err, replaced)
	}
	if _, err := open(); !errors.Is(err, errReplaced) {
		t.Fatalf("a replaced node started again: %v", err)
	}
}

func TestAGenerationThatCannotBeSavedIsNotAccepted(t *testing.T) {
	d, _ := openDirectory(topology.Folder(t.TempDir()+"/gone"), nil, member(0, 1, "a:1"), slog.New(slog.DiscardHandler))
	err := d.Learn(member(1, 2, "b:1"))
	if _, known := d.Find(grid.NodeID{Index: 1}); err == nil || known {
		t.Fatalf("known: %v, error: %v", known, err)
	}
}

func TestAReplicaIsFoundedOnlyOnce(t *testing.T) {
	plan, err := provision.Create(t.TempDir(), provision.Spec{
		Groups: 1, Replicas: 1, Hosts: []string{"a"}, Gateways: []string{"a"}, Settings: provision.Settings{Port: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	folder := plan.Folder(grid.NodeID{})
	config, _ := folder.Config()
	path := folder.Path(config.Data)

	data, _ := lockData(path)
	if err := spendPermit(folder, path); err == nil {
		t.Error("a founder may run without a disk")
	}
	if err := Found(folder, config); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("founding on data that is in use: %v", err)
	}
	data.Close()
	if err := errors.Join(Found(folder, config), os.RemoveAll(path)); err != nil {
		t.Fatal(err)
	}
	if err := Found(folder, config); err == nil {
		t.Error("a wiped replica was founded again")
	}
}

func TestALargeHeapMayNotDouble(t *testing.T) {
	for live, want := range map[int]int{1 << 20: 100, 192 << 20: 100, 256 << 20: 75, 1 << 30: 50} {
		if got := new(pacer).percent(time.Time{}, live, live, 0); got != want {
			t.Errorf("%d MiB may grow by %d%%, want %d%%", live>>20, got, want)
		}
	}
}

func TestAHeapWithFewPointersMayNotDouble(t *testing.T) {
	if got := new(pacer).percent(time.Time{}, 192<<20, 32<<20, 0); got != 50 {
		t.Errorf("it may grow by %d%%", got)
	}
}

func TestTheHeapsSlackFollowsTheLoadButNotABurst(t *testing.T) {
	const live = 16 << 20
	p := &pacer{most: 96 << 20}
	var now time.Time
	var allocated uint64
	for _, step := range []struct {
		name    string
		took    time.Duration
		mib     uint64
		percent int
	}{
		{"a burst", 100 * time.Millisecond, 60, 100},
		{"its end", time.Minute, 16, 100},
		{"a load", wantedCycle, 48, 300},
		{"a flood", 2 * time.Second, 4000, 600},
		{"rest", 2 * time.Minute, 5, 100},
	} {
		now, allocated = now.Add(step.took), allocated+step.mib<<20
		if idle := p.idle(now, allocated); idle != (step.name == "rest") {
			t.Errorf("%s is taken to be idle: %v", step.name, idle)
		}
		if got := p.percent(now, live, live, allocated); got != step.percent {
			t.Errorf("%s: %d%%, want %d%%", step.name, got, step.percent)
		}
	}
}

func TestAFullDiskKeepsNoMemberOutAndForgetsNoneOfTheOwnGroup(t *testing.T) {
	folder := topology.Folder(t.TempDir())
	open := func() *directory {
		d, err := openDirectory(folder, nil, member(0, 1, "a:1"), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		d.changed, d.path = func() {}, folder.Path("gone/peers.json") // so that no new file can be written
		return d
	}
	learn := func(d *directory, m topology.Member) {
		t.Helper()
		err := d.Learn(m)
		if got, _ := d.Find(m.ID()); err != nil || got != m {
			t.Fatalf("having heard of %v, it knows %v: %v", m, got, err)
		}
	}
	expectAfterRestart := func(want topology.Member) {
		t.Helper()
		if got, _ := open().Find(want.ID()); got != want {
			t.Fatalf("after a restart it knows %v, and not %v", got, want)
		}
	}
	for generation := range uint32(3) {
		learn(open(), member(1, 2+generation, "b:1"))
		expectAfterRestart(member(1, 2+generation, "b:1"))
	}

	learn(open(), member(2, 2, "c:1"))
	slots, err := os.ReadFile(folder.Path(topology.PeersReserveFile))
	if err != nil {
		t.Fatal(err)
	}
	slots[20] ^= 1 // as if a crash had torn that last write
	if err := os.WriteFile(folder.Path(topology.PeersReserveFile), slots, 0o600); err != nil {
		t.Fatal(err)
	}
	expectAfterRestart(member(1, 4, "b:1"))

	d, stranger := open(), topology.Member{Node: topology.Name{Group: 1}, Generation: 1, Address: "d:1"}
	learn(d, stranger)
	d.path = folder.Path(topology.PeersFile)
	learn(d, stranger) // there is space again
	expectAfterRestart(stranger)
}
