package host

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// A slowUnlink disk takes a while to remove a staged table's name. Pebble does that last in an ingest, when the table can
// already be read.
type slowUnlink struct {
	vfs.FS
	meanwhile func()
}

func (d *slowUnlink) Remove(name string) error {
	if strings.HasSuffix(name, ".staged") && d.meanwhile != nil {
		d.meanwhile()
	}
	return d.FS.Remove(name)
}

// A replica whose copy is late may apply the entry that says "copied" just as its own last page lands, on another lane.
func TestACopyThatIsOpenedAsItLandsHasAllItsRecords(t *testing.T) {
	for _, when := range []string{"before", "as", "after"} {
		t.Run(when, func(t *testing.T) {
			const move = 7
			source := newBench(t)
			source.expect(source.client(1, source.now, "set"), "1 replied")
			source.checkpoint()
			moved := source.host.rows[a].service
			page, err := source.store.ReadPage(moved.space, nil, 1<<20)
			if err != nil {
				t.Fatal(err)
			}
			seal := source.seal(moved.sum)

			disk := &slowUnlink{FS: vfs.NewMem()}
			s, err := store.Open(disk, "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			g := &bench{t: t, store: s, now: source.now, numbers: map[grid.GroupID]uint64{}}
			g.open()
			hash := sha256.Sum256([]byte("code"))
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte("code")}}}).Encode())
			g.rows(&control.Row{Service: 1, Address: "a", Owner: 1, Epoch: 1})
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: move, Service: 1, Source: 1}}}).Encode())
			g.stream(1, (&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: move, Start: seal}}}).Encode())
			// Any scan in the same part of the store will do: a neighbour's, another copy's, or those of a restart.
			s.Scan(store.SpaceID(99).In(keyspace.Arrived(move).Part()), nil, nil, func(_, _ []byte) bool { return false })

			applied := make(chan struct{})
			applyCopied := sync.OnceFunc(func() {
				go func() { // the machine lane
					defer close(applied)
					g.observations = &control.Observations{Copied: []uint64{move}}
					g.apply(nil)
					g.observations = nil
				}()
				select {
				case <-applied:
				case <-time.After(time.Second): // it may wait for the ingest
				}
			})
			if when == "before" {
				applyCopied()
			} else if when == "as" {
				disk.meanwhile = applyCopied
			}
			ingest, err := s.Ingest(keyspace.Arrived(move))
			if err == nil {
				err = ingest.Add(page, seal.SourceIndex)
			}
			if err != nil {
				t.Fatal(err)
			}
			applyCopied()
			<-applied
			g.host.arrivals.Fetched(move)

			head := store.AppendPair(nil, headKey, moved.head.appendValue(nil)) // the seal always brings that
			g.stream(1, (&control.Message{Kind: &control.Message_Changes{Changes: &control.Changes{Move: move, Pairs: head, Through: seal.SourceIndex, Seal: seal}}}).Encode())
			snapshot, err := s.Pin()
			if err != nil {
				t.Fatal(err)
			}
			defer snapshot.Close()
			for _, claim := range g.host.arrivals.TakeClaims() {
				sum, _, err := snapshot.Sum(claim.Space, nil, 1<<20, nil)
				g.expect(fmt.Sprint(sum == claim.Sum, err), "true <nil>")
				g.host.arrivals.Verified(move, true)
			}
			g.rows(&control.Row{Service: 1, Address: "a", Epoch: 2, Move: move})

			resend := grid.ClientCall{To: a, Epoch: 2, Number: 1, FirstSent: g.now, Method: []byte("set"), Body: []byte("1")}
			g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, resend.Append(nil))))
			if told := g.told(); len(g.ran) > 0 || told != "1 replied" {
				t.Fatalf("a call that had run at the source ran again: handlers %v, answer %q", g.ran, told)
			}
		})
	}
}
