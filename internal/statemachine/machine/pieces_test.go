package machine

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/stream"
	"meridian/internal/storage/store"
	"meridian/internal/testing/crashfs"
)

var pieceSeeds = flag.Uint64("pieces.seeds", 6, "how many seeds the test of pieces runs")

// A talker sends, has acknowledged and closes at random, as a seed and the entry's index decide.
type talker struct {
	echo
	seed uint64
}

func (l talker) Advance(*control.Observations) grid.Time {
	random, streams := rand.New(rand.NewPCG(l.seed, l.env.Index)), &l.env.Streams
	peer := grid.GroupID(1 + random.IntN(3))
	switch n := random.IntN(300); {
	case n == 0:
		streams.Close(peer)
	case n < 80:
		streams.Ack(peer, streams.Acked(peer)+random.Uint64N(1<<random.IntN(5)))
	default:
		for range 1 + random.IntN(4) {
			l.env.SendFor(grid.ServiceID(random.IntN(4)), peer, fmt.Appendf(nil, "%*d", 1<<random.IntN(15), random.Uint64()))
		}
	}
	return grid.Never
}

// One replica only runs. The other loses its power within checkpoints, drops ones that it has cut, and takes the first's image.
func TestPiecesSurviveCrashesRewindsAndCatchUps(t *testing.T) {
	for seed := range *pieceSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playPieces(t, seed) })
	}
}

func playPieces(t *testing.T, seed uint64) {
	random, small := rand.New(rand.NewPCG(seed, 0)), limits.Default()
	small.Machine.LongStreamBytes.Set(1 << (10 + random.IntN(7)))
	small.Machine.SliceBytes.Set(1 << (10 + random.IntN(6)))
	small.Machine.PiecesAboveBytes.Set(1 << (10 + random.IntN(8)))
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	load := func(s *store.Store) *Machine {
		m, err := Open(0, s, &small.Shared, func(env *Env, _ []byte) (Logic, error) { return talker{echo{env}, seed}, nil })
		check(err)
		return m
	}
	step := func(m *Machine) {
		_, err := m.Apply(Opened{})
		check(err)
	}
	var disk *crashfs.FS
	var s *store.Store
	var untilCrash atomic.Int64
	var crashed atomic.Pointer[crashfs.FS]
	start := func(mem *crashfs.FS) {
		var err error
		disk = mem
		s, err = store.Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if untilCrash.Add(-1) == 0 {
				crashed.Store(mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed % 3 * 50), RNG: rand.New(rand.NewPCG(seed, 1))}))
			}
			return nil
		})), "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
		check(err)
	}
	start(crashfs.New())
	defer func() { s.Close() }()
	sound := newStore(t)
	first, second := load(sound), load(s)
	for range 400 {
		for step(first); second.Index() < first.Index(); {
			step(second)
		}
		if first.StateHash() != second.StateHash() || !slices.EqualFunc(first.Streams(), second.Streams(), sameStream) {
			t.Fatalf("the streams differ after entry %d", first.Index())
		}
		switch random.IntN(30) {
		case 0, 1, 2:
			write(t, s, second.Cut())
		case 3:
			second.Cut()
			check(s.Rewind())
			second = load(s)
		case 4, 5:
			crashed.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
			untilCrash.Store(1 + random.Int64N(40))
			write(t, s, second.Cut())
			untilCrash.Store(0)
			s.Close()
			start(crashed.Load())
			second = load(s)
		case 6:
			write(t, s, second.Cut())
			write(t, sound, first.Cut())
			for pile := range uint16(4) {
				want, _ := sound.Pieces(pile)
				if got, err := s.Pieces(pile); err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("the disks have different pieces for group %d after entry %d: %v", pile, first.Index(), err)
				}
			}
		case 7:
			write(t, sound, first.Cut())
			image, err := sound.Pin()
			check(err)
			for range 10 { // its pieces go meanwhile
				step(first)
			}
			write(t, sound, first.Cut())
			in, err := s.Restore(store.ImageID{Index: image.Index()})
			for check(err); !in.Progress().Done; {
				page, err := image.ReadPage(in.Progress().Next, 16<<10)
				check(err)
				check(in.Add(page, 0))
			}
			in.Close()
			image.Close()
			second = load(s)
		}
	}
}

func sameStream(a, b stream.Update) bool {
	if len(a.Slices)+len(b.Slices) == 0 {
		a.Slices, b.Slices = nil, nil
	}
	return reflect.DeepEqual(a, b)
}
