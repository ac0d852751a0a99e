package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
	"meridian/internal/storage/store"
)

// A fakeGrid is a registry alone, with these pairs. The simulation has real ones.
type fakeGrid map[string]string

// edition returns a grid that shares half of its pairs with every other edition. Its first chunk differs by a patch.
func edition(n int) fakeGrid {
	g := fakeGrid{"edition": fmt.Sprint(n)}
	for i := range 24 {
		g[fmt.Sprintf("key %02d", i)] = strings.Repeat(fmt.Sprint(i/12*n), 30)
	}
	return g
}

func (fakeGrid) Sleep(ctx context.Context, _ time.Duration) error { return ctx.Err() }

func (fakeGrid) Backup(context.Context, *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	return &apiv1.BackupResponse{Status: &apiv1.BackupStatus{Grid: "fake"}, Now: timestamppb.Now(), Replicas: 1}, nil
}

func (g fakeGrid) Snapshot(_ context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	r := &apiv1.SnapshotResponse{Snapshot: new(apiv1.GroupSnapshot)}
	for _, key := range slices.Sorted(maps.Keys(g)) {
		switch {
		case key < string(q.From) || q.End != nil && key >= string(q.End) || r.Next != nil:
		case len(r.Pairs) > int(q.MaxBytes):
			r.Next = []byte(key)
		default:
			r.Pairs = store.AppendPair(r.Pairs, []byte(key), []byte(g[key]))
		}
	}
	hash := sha256.Sum256(r.Pairs)
	r.Unchanged = r.Next == nil && bytes.Equal(hash[:], q.KnownHash)
	return r, nil
}

func (g fakeGrid) backUp(t *testing.T, p place.Place) (*Manifest, error) {
	return Take(t.Context(), g, p, Options{Workers: 1, ChunkBytes: 100})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (g fakeGrid) checkIn(t *testing.T, p place.Place, m *Manifest) {
	t.Helper()
	got := fakeGrid{}
	err := readChunks(t.Context(), p, must(readIndex(t.Context(), p, m.Groups[0])).Chunks, func(_ int, pairs []byte) error {
		return store.EachPair(pairs, func(key, value []byte) error {
			got[string(key)] = string(value)
			return nil
		})
	})
	if err != nil || !maps.Equal(got, g) {
		t.Fatalf("backup %s has %v, not %v: %v", m.ID, got, g, err)
	}
}

func checkAllWhole(t *testing.T, p place.Place) []Entry {
	t.Helper()
	entries := must(List(t.Context(), p))
	if err := Verify(t.Context(), p, entries); err != nil || slices.ContainsFunc(entries, func(e Entry) bool { return e.Damage != "" }) {
		t.Fatalf("%+v: %v", entries, err)
	}
	return entries
}

// A steppedPlace calls before ahead of each of its operations, with that one's number.
type steppedPlace struct {
	place.Place
	before func(step int) error

	mu    sync.Mutex
	steps int
}

func (p *steppedPlace) step() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.steps++
	return p.before(p.steps)
}

func (p *steppedPlace) Put(ctx context.Context, name string, data []byte) error {
	if err := p.step(); err != nil {
		return err
	}
	return p.Place.Put(ctx, name, data)
}

func (p *steppedPlace) Get(ctx context.Context, name string) ([]byte, error) {
	if err := p.step(); err != nil {
		return nil, err
	}
	return p.Place.Get(ctx, name)
}

func (p *steppedPlace) List(ctx context.Context, folder string) ([]place.Object, error) {
	if err := p.step(); err != nil {
		return nil, err
	}
	return p.Place.List(ctx, folder)
}

func (p *steppedPlace) Delete(ctx context.Context, name string) error {
	if err := p.step(); err != nil {
		return err
	}
	return p.Place.Delete(ctx, name)
}

// atEachStep runs main once for each of its operations on a place that has two backups, and has meanwhile run just before that one.
func atEachStep(t *testing.T, main, meanwhile func(place.Place)) {
	for at, steps := 1, 1; at <= steps; at++ {
		p := new(place.Memory)
		must(edition(1).backUp(t, p))
		must(edition(2).backUp(t, p))
		stepped := &steppedPlace{Place: p, before: func(step int) error {
			if step == at {
				meanwhile(p)
			}
			return nil
		}}
		main(stepped)
		checkAllWhole(t, p)
		steps = stepped.steps
	}
}

func TestPruningSparesARunningBackup(t *testing.T) {
	atEachStep(t, func(p place.Place) {
		must(edition(2).backUp(t, p))
	}, func(p place.Place) {
		must(edition(3).backUp(t, p))
		must(Prune(t.Context(), p, 1, time.Now()))
	})
}

// The last backup builds on one that a second prune removes, while the first prune is between any two of its steps.
func TestPruningSparesABackupThatBeginsMeanwhile(t *testing.T) {
	var finishing sync.WaitGroup
	var release chan struct{}
	atEachStep(t, func(p place.Place) {
		release = make(chan struct{})
		must(Prune(t.Context(), p, 1, time.Now()))
		close(release)
		finishing.Wait()
	}, func(p place.Place) {
		const firstWrite = 7 // after it has chosen its parent, and taken stock
		paused := make(chan struct{})
		finishing.Go(func() {
			must(edition(2).backUp(t, &steppedPlace{Place: p, before: func(step int) error {
				if step == firstWrite {
					close(paused)
					<-release
				}
				return nil
			}}))
		})
		<-paused
		must(edition(3).backUp(t, p))
		must(Prune(t.Context(), p, 1, time.Now()))
	})
}

func TestABackupThatAPruneHasGivenUpIsNotListed(t *testing.T) {
	refused := 0
	atEachStep(t, func(p place.Place) {
		if _, err := edition(2).backUp(t, p); err != nil {
			refused++
		}
	}, func(p place.Place) {
		must(edition(3).backUp(t, p))
		must(edition(4).backUp(t, p))
		must(Prune(t.Context(), p, 1, time.Now().Add(2*abandonAfter)))
	})
	if refused == 0 {
		t.Error("no backup was given up")
	}
}

func TestAKilledBackupIsNeverTakenForWholeAndItsSpaceIsFreed(t *testing.T) {
	for at, finished := 1, false; !finished; at++ {
		p := new(place.Memory)
		must(edition(1).backUp(t, p))
		_, err := edition(2).backUp(t, &steppedPlace{Place: p, before: func(step int) error {
			if step >= at {
				return errors.New("killed")
			}
			return nil
		}})
		finished = err == nil
		edition(len(checkAllWhole(t, p))).checkIn(t, p, must(Find(t.Context(), p, "")))

		must(edition(3).backUp(t, p))
		last, needed := must(edition(3).backUp(t, p)), 0
		must(Prune(t.Context(), p, 1, time.Now().Add(2*abandonAfter)))
		edition(3).checkIn(t, p, last)
		if err := eachObject(t.Context(), p, last, func(object) error { needed++; return nil }); err != nil || len(must(takeStock(t.Context(), p))) != needed {
			t.Fatalf("%d objects are needed, and the place has %v: %v", needed, must(takeStock(t.Context(), p)), err)
		}
	}
}

func TestDamageToAnyFileIsFoundAndNotPassedOn(t *testing.T) {
	harms := map[string]func([]byte) []byte{
		"flipped":   func(data []byte) []byte { data[len(data)/2] ^= 4; return data },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"emptied":   func([]byte) []byte { return nil },
	}
	for name, harm := range harms {
		for i, files := 0, 1; i < files; i++ {
			ctx, p := t.Context(), new(place.Memory)
			must(edition(1).backUp(t, p))
			all := append(must(p.List(ctx, dataFolder)), must(p.List(ctx, manifestFolder))...)
			files = len(all)
			must(0, p.Put(ctx, all[i].Name, harm(must(p.Get(ctx, all[i].Name)))))
			entries := must(List(ctx, p))
			if must(0, Verify(ctx, p, entries)); entries[0].Damage == "" || must(List(ctx, p))[0].Damage == "" {
				t.Fatalf("%s was %s, and the backup passes for whole", all[i].Name, name)
			}
			edition(1).checkIn(t, p, must(edition(1).backUp(t, p)))
		}
	}
}

func TestADamagedBackupTakesNoWholeOnesPlace(t *testing.T) {
	ctx, p := t.Context(), new(place.Memory)
	whole, damaged := must(edition(1).backUp(t, p)), must(edition(2).backUp(t, p))
	must(0, p.Put(ctx, manifestName(manifestFolder, damaged.ID), []byte("{")))
	if _, err := Find(ctx, p, ""); !errors.Is(err, ErrDamaged) {
		t.Errorf("looking for the newest gave %v", err)
	}
	if _, err := Prune(ctx, p, 1, time.Now()); !errors.Is(err, ErrDamaged) {
		t.Errorf("pruning gave %v", err)
	}
	edition(1).checkIn(t, p, must(Find(ctx, p, whole.ID)))
	edition(2).checkIn(t, p, damaged) // so its manifest can be put back
}

func TestPruningLeavesOtherFilesAlone(t *testing.T) {
	ctx, p := t.Context(), must(place.Open(t.TempDir()))
	others := []string{"notes.txt", "data/photos/cat.jpg", "data/report", "backups/old.json", "running/shoes.json"}
	for _, name := range others {
		must(0, p.Put(ctx, name, []byte("mine")))
	}
	first := must(edition(1).backUp(t, p))
	must(edition(2).backUp(t, p))
	if done := must(Prune(ctx, p, 1, time.Now().Add(2*abandonAfter))); !slices.Equal(done.Removed, []string{first.ID}) || done.FreedBytes == 0 {
		t.Errorf("%+v", done)
	}
	for _, name := range others {
		must(p.Get(ctx, name))
	}
}
