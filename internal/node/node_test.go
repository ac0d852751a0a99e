package node

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/provision"
	"meridian/internal/topology"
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

func TestTheHeapsSlackFollowsTheLoad(t *testing.T) {
	const live = 16 << 20
	p := &pacer{slack: minHeapSlack, most: replicaHeapSlack}
	for range 10 {
		p.percent(live, 20*time.Millisecond)
	}
	if got := p.percent(live, time.Second); got != 100*replicaHeapSlack/live {
		t.Errorf("busy: %d%%", got)
	}
	if got := p.percent(live, 2*time.Minute); got != 100 {
		t.Errorf("idle: %d%%", got)
	}
}
