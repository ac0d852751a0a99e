package node

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

func TestAGatewayGoesOnMeetingNodesWhileItsDiskHangs(t *testing.T) {
	folder, self := topology.Folder(t.TempDir()), topology.Member{Node: topology.Name{Group: grid.Gateways}, Generation: 1, Address: "g:1"}
	open := func() *directory {
		d, err := openDirectory(folder, founders, self, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		d.changed = func() {}
		return d
	}
	d, mended := open(), make(chan struct{})
	defer func() { writePeers = topology.WriteSealed }()
	writePeers = func(path string, v any) error { <-mended; return topology.WriteSealed(path, v) }

	first, second := member(1, 2, "d:1"), member(2, 2, "e:1")
	learned := make(chan error, 1)
	go func() { learned <- errors.Join(d.Learn(first), d.Learn(second), d.Learn(founders[0])) }()
	select {
	case err := <-learned:
		if found, _ := d.Find(second.ID()); err != nil || found != second {
			t.Fatalf("it has found %v: %v", found, err)
		}
	case <-time.After(time.Minute):
		t.Fatal("a handshake waits for the disk")
	}

	for close(mended); d.unsaved; time.Sleep(time.Millisecond) {
		d.Learn(second)
	}
	if found, _ := open().Find(second.ID()); found != second {
		t.Errorf("after a restart it has %v", found)
	}
}
