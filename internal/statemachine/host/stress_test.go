package host

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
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

var stressMoves = flag.Int("stress.moves", 300, "how many services arrive in the stress test")

// A nappingDisk sleeps a little, now and then, between the steps of the store's background work.
type nappingDisk struct{ vfs.FS }

func nap() {
	if rand.IntN(3) == 0 {
		time.Sleep(rand.N(time.Millisecond))
	}
}

func (d nappingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	nap()
	return d.FS.Create(name, category)
}

func (d nappingDisk) Link(from, to string) error { nap(); return d.FS.Link(from, to) }
func (d nappingDisk) Remove(name string) error   { nap(); return d.FS.Remove(name) }

// A stress gives two replicas the same entries. The calm one has each copy early, and never writes a checkpoint. The busy one
// has a tiny cache, and its copies, checkpoints and prefetches run on goroutines of their own, as they do in a process.
type stress struct {
	t          *testing.T
	calm, busy *bench
	background sync.WaitGroup
	written    chan *store.Checkpoint // nil unless one is being written
	fetched    chan func()            // nil unless a page is being prefetched
}

// The simulation never runs two lanes within one step, so it can't find what goes wrong only between two of their instructions.
func TestLanesThatRunSideBySideChangeNoTrace(t *testing.T) {
	source := newBench(t)
	var rounds []store.Page // each has all keys, of which none is ever deleted
	var seal *control.Seal
	for round := range uint64(2) {
		for session := range uint64(20) {
			source.apply(stressCalls(a, 1, source.now, round*20+session, 1))
		}
		source.checkpoint()
		moved := source.host.rows[a].service
		page, err := source.store.ReadPage(moved.space, nil, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		rounds, seal = append(rounds, page), source.seal(moved.sum)
	}
	head := store.AppendPair(nil, headKey, source.host.rows[a].service.head.appendValue(nil))

	s := &stress{t: t, calm: replicaOn(t, vfs.NewMem(), 64<<20), busy: replicaOn(t, nappingDisk{vfs.NewMem()}, 64<<10)}
	defer s.background.Wait()
	hash := sha256.Sum256([]byte("code"))
	s.tell(grid.Registry, &control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte("code")}}})
	for move := uint64(1); move <= uint64(*stressMoves); move++ {
		id, space := uint32(move), keyspace.Arrived(grid.MoveID(move))
		s.row(&control.Row{Service: id, Address: fmt.Sprint(id), Owner: 1, Epoch: 1})
		s.tell(grid.Registry, &control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: move, Service: id, Source: 1}}})
		s.tell(1, &control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: move, Start: seal}}})

		s.land(s.calm, space, rounds[1:], seal.SourceIndex)
		s.background.Go(func() { s.land(s.busy, space, rounds[rand.IntN(2):], seal.SourceIndex) })
		isMove := func(c Copy) bool { return c.Move == grid.MoveID(move) }
		for copied := false; slices.ContainsFunc(s.busy.host.arrivals.Tasks().Copies, isMove) && !t.Failed(); {
			s.busy.store.Scan(store.SpaceID(99).In(space.Part()), nil, nil, func(_, _ []byte) bool { return false }) // a neighbour's
			if progress, _ := s.busy.store.Arrived(space); !copied && (progress.Done || rand.IntN(200) == 0) {
				s.apply(&control.Observations{Copied: []uint64{move}}, nil)
				copied = true
			}
			s.busy.host.arrivals.Fetched(grid.MoveID(move))
		}
		s.tell(1, &control.Message{Kind: &control.Message_Changes{Changes: &control.Changes{Move: move, Pairs: head, Through: seal.SourceIndex, Seal: seal}}})
		for _, g := range []*bench{s.calm, s.busy} {
			g.host.arrivals.Verified(grid.MoveID(move), true)
		}
		s.row(&control.Row{Service: id, Address: fmt.Sprint(id), Epoch: 2, Move: move})

		// Resends, which only the service's records keep from running again, and new calls; also to those that came before.
		for i := range uint32(8) {
			s.apply(nil, stressCalls(grid.ServiceID(id-rand.N(min(id, i+1))), 2, source.now, rand.N[uint64](40), 1+rand.N[uint64](2)))
		}
		if s.prefetch(space); id > 8 {
			s.row(&control.Row{Service: id - 8, Epoch: 2, Deleted: true})
		}
	}
}

func replicaOn(t *testing.T, disk vfs.FS, cacheBytes int) *bench {
	st, err := store.Open(disk, "state", store.Options{CacheBytes: cacheBytes, BlockCacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { st.Close() })
	g := &bench{t: t, store: st, now: grid.Time(time.Hour), numbers: map[grid.GroupID]uint64{}}
	g.open()
	return g
}

func stressCalls(to grid.ServiceID, epoch grid.Epoch, sent grid.Time, session, number uint64) machine.Inputs {
	c := grid.ClientCall{To: to, Epoch: epoch, Number: number, FirstSent: sent, Method: []byte("set"), Body: fmt.Appendf(nil, "%300d", session+number)}
	c.Session[1] = session + 1
	return machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil)))
}

// land writes the rounds of a copy, with any kind of warm cache.
func (s *stress) land(g *bench, space store.SpaceID, rounds []store.Page, until uint64) {
	ingest, err := g.store.Ingest(space)
	if err != nil {
		s.t.Error(err)
		return
	}
	defer ingest.Close()
	if kind := rand.IntN(3); kind > 0 {
		ingest.Warm(map[bool]store.Caching{true: store.CacheValues}[kind == 1])
	}
	for _, page := range rounds {
		if err := ingest.Add(page, until); err != nil {
			s.t.Error(err)
		}
	}
}

func (s *stress) row(row *control.Row) {
	s.tell(grid.Registry, &control.Message{Kind: &control.Message_Rows{Rows: &control.Rows{Rows: []*control.Row{row}}}})
}

func (s *stress) tell(from grid.GroupID, m *control.Message) {
	s.calm.numbers[from]++
	s.apply(nil, machine.Inputs{}.Slice(from, s.calm.numbers[from], wire.Bytes(nil, m.Encode())))
}

func (s *stress) apply(observations *control.Observations, in machine.Inputs) {
	s.t.Helper()
	for _, g := range []*bench{s.calm, s.busy} {
		g.observations, g.answers, g.ran = observations, nil, nil
		g.apply(in)
	}
	if s.calm.machine.StateHash() != s.busy.machine.StateHash() || fmt.Sprint(s.calm.answers) != fmt.Sprint(s.busy.answers) {
		s.t.Fatalf("the replicas differ after entry %d: %d handlers ran on one, and %d on the other", s.calm.machine.Index(), len(s.calm.ran), len(s.busy.ran))
	}
	select {
	case c := <-s.written:
		s.busy.store.Finish(c)
		s.written = nil
	case add := <-s.fetched:
		add()
		s.fetched = nil
	default:
	}
	if s.written == nil && rand.IntN(8) == 0 {
		c, written := s.busy.machine.Cut(), make(chan *store.Checkpoint, 1)
		s.written = written
		s.background.Go(func() {
			if err := c.Write(); err != nil {
				s.t.Error(err)
			}
			written <- c
		})
	}
}

func (s *stress) prefetch(space store.SpaceID) {
	if s.fetched != nil {
		return
	}
	p, fetched := s.busy.store.Prefetch(space), make(chan func(), 1)
	ticket := p.Ticket()
	s.fetched = fetched
	s.background.Go(func() {
		pairs := p.Read(1 << 20)
		nap()
		fetched <- func() { p.Add(pairs, ticket) }
	})
}
