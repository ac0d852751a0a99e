package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meridian/internal/backup/place"
)

// A faultyPlace has fault decide first on each operation, one at a time. A folder whose list gets fs.ErrNotExist seems empty.
type faultyPlace struct {
	place.Place
	fault func(operation, name string) error
	mu    sync.Mutex
}

func (p *faultyPlace) try(operation, name string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fault(operation, name)
}

func (p *faultyPlace) Put(ctx context.Context, name string, data []byte) error {
	if err := p.try("put", name); err != nil {
		return err
	}
	return p.Place.Put(ctx, name, data)
}

func (p *faultyPlace) Get(ctx context.Context, name string) ([]byte, error) {
	if err := p.try("get", name); err != nil {
		return nil, err
	}
	return p.Place.Get(ctx, name)
}

func (p *faultyPlace) List(ctx context.Context, folder string) ([]place.Object, error) {
	if err := p.try("list", folder); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return p.Place.List(ctx, folder)
}

func unreadable(p place.Place, file string) place.Place {
	return &faultyPlace{Place: p, fault: func(operation, name string) error {
		if operation == "get" && name == file {
			return syscall.EIO
		}
		return nil
	}}
}

func flip(t *testing.T, p place.Place, name string) {
	data := slices.Clone(must(p.Get(t.Context(), name)))
	data[len(data)/2] ^= 1
	must(0, p.Put(t.Context(), name, data))
}

// eachFile gives test a place with two backups that share all their chunks, once for each of its files.
func eachFile(t *testing.T, test func(p place.Place, name string)) {
	for i, files := 0, 1; i < files; i++ {
		p := new(place.Memory)
		must(edition(1).backUp(t, p))
		must(edition(1).backUp(t, p))
		all := append(must(p.List(t.Context(), dataFolder)), must(p.List(t.Context(), manifestFolder))...)
		files = len(all)
		test(p, all[i].Name)
	}
}

func TestABackupSharesNoFileThatHasGoneBadUnnoticed(t *testing.T) {
	eachFile(t, func(p place.Place, name string) {
		flip(t, p, name)
		edition(1).checkIn(t, p, must(edition(1).backUp(t, p)))
		if entries := must(List(t.Context(), p)); entries[0].Damage+entries[1].Damage == "" || entries[2].Damage != "" {
			t.Fatalf("%s has gone bad, and the list is %+v", name, entries)
		}
	})
}

func TestAFileThatCannotBeReadIsNeitherBuiltOnNorCondemned(t *testing.T) {
	eachFile(t, func(sound place.Place, name string) {
		ctx, p := t.Context(), unreadable(sound, name)
		entries := must(List(ctx, p))
		if must(0, Verify(ctx, p, entries)); !entries[0].Unreadable && !entries[1].Unreadable {
			t.Fatalf("%s can't be read, and Verify gives %+v", name, entries)
		}
		m := must(edition(1).backUp(t, p))
		edition(1).checkIn(t, p, m)
		if slices.ContainsFunc(must(List(ctx, sound)), func(e Entry) bool { return e.Damage != "" }) {
			t.Fatalf("%s can be read again, and still counts as damaged", name)
		}
		if done := must(Prune(ctx, p, 1, time.Now())); len(done.Removed) != 2 {
			t.Fatalf("with %s unreadable: %+v", name, done)
		}
		edition(1).checkIn(t, p, m)
	})
}

func TestAPlaceWhoseManifestsCannotBeReadMayBeAnotherGrids(t *testing.T) {
	sound := new(place.Memory)
	m := must(edition(1).backUp(t, sound))
	p := unreadable(sound, manifestName(manifestFolder, m.ID))
	if _, _, err := findParent(t.Context(), p, "another"); !errors.Is(err, syscall.EIO) {
		t.Errorf("a grid that doesn't know the backup got %v", err)
	}
	if last, _, err := findParent(t.Context(), p, m.ID); err != nil || last != 1 {
		t.Errorf("the backup's own grid got %d, %v", last, err)
	}
}

func TestVerifyGoesOnAfterADamagedIndex(t *testing.T) {
	ctx, p := t.Context(), new(place.Memory)
	first := must(edition(1).backUp(t, p))
	m := must(Take(ctx, edition(2), p, Options{Full: true, ChunkBytes: 100}))
	m.Groups = append(first.Groups, m.Groups...)
	part := must(readIndex(ctx, p, m.Groups[1])).Chunks[0].Object.Name
	flip(t, p, m.Groups[0].Index.Name)
	flip(t, p, part)
	must(0, Verify(ctx, p, []Entry{{ID: m.ID, Manifest: m}}))
	if _, err := p.Get(ctx, part+damagedSuffix); err != nil {
		t.Errorf("the damage to the second group was not found: %v", err)
	}
}

func TestAPruneKeepsTheLastWholeBackup(t *testing.T) {
	for _, rots := range []bool{true, false} {
		ctx, p := t.Context(), place.Place(new(place.Memory))
		whole, newest := must(edition(1).backUp(t, p)), must(edition(2).backUp(t, p))
		chunks := must(readIndex(ctx, p, newest.Groups[0])).Chunks
		if name := chunks[len(chunks)-1].Object.Name; rots {
			flip(t, p, name)
		} else {
			p = unreadable(p, name)
		}
		must(Prune(ctx, p, 1, time.Now()))
		edition(1).checkIn(t, p, must(Find(ctx, p, whole.ID)))
	}
}

// For some operations in a row the place seems empty, as one does whose mount is away, or its files seem to be missing.
func TestAPruneDeletesNothingBecauseThePlaceWasAway(t *testing.T) {
	for _, listsWork := range []bool{false, true} {
		for _, length := range []int{1, 2, 3, 4, 8} {
			for first, steps := 0, 1; first < steps; first++ {
				p := new(place.Memory)
				for n := range 3 {
					must(edition(n).backUp(t, p))
				}
				steps = 0
				_, _ = Prune(t.Context(), &faultyPlace{Place: p, fault: func(operation, _ string) error {
					if steps++; first < steps && steps <= first+length && (operation != "list" || !listsWork) {
						return fs.ErrNotExist
					}
					return nil
				}}, 3, time.Now())
				if kept := checkAllWhole(t, p); len(kept) != 3 {
					t.Fatalf("%d backups are left", len(kept))
				}
			}
		}
	}
}

func TestABackupIsNotListedIfAFileHasGoneWhileItWasTaken(t *testing.T) {
	p, written := new(place.Memory), []string{}
	m := must(edition(1).backUp(t, &faultyPlace{Place: p, fault: func(operation, name string) error {
		if operation == "put" && strings.HasPrefix(name, dataFolder) {
			if written = append(written, name); len(written) == 2 {
				return p.Delete(t.Context(), written[0])
			}
		}
		return nil
	}}))
	edition(1).checkIn(t, p, m)
	checkAllWhole(t, p)
}

func TestAPruneSparesABackupThatIsInUse(t *testing.T) {
	// The reader begins between any two of the prune's steps. If it is told that it has the backup, that lasts.
	var m *Manifest
	var release func()
	var began int
	atEachStep(t, func(p place.Place) {
		ctx := t.Context()
		release = nil
		if must(Prune(ctx, p, 1, time.Now())); release == nil {
			return
		}
		began++
		p = p.(*steppedPlace).Place
		must(edition(3).backUp(t, p))
		must(Prune(ctx, p, 1, time.Now().Add(2*abandonAfter)))
		edition(1).checkIn(t, p, must(Find(ctx, p, m.ID)))
		release()
		must(Prune(ctx, p, 1, time.Now()))
		if _, err := Find(ctx, p, m.ID); err == nil {
			t.Fatal("the backup has outlasted its use")
		}
	}, func(p place.Place) {
		var err error
		if m, err = Find(t.Context(), p, "1"); err == nil {
			release = must(Use(t.Context(), p, m, "reader"))
		}
	})
	if began == 0 {
		t.Error("no reader has had the backup")
	}
}

func TestABackupThatHasJustBeenPrunedCannotBeUsed(t *testing.T) {
	ctx, p := t.Context(), new(place.Memory)
	m := must(edition(1).backUp(t, p))
	must(edition(2).backUp(t, p))
	must(Prune(ctx, p, 1, time.Now()))
	if _, err := Use(ctx, p, m, "reader"); !errors.Is(err, ErrPruned) {
		t.Error(err)
	}
}

func TestTheMarkOfAKilledReaderEndsWithABackupOfADayLater(t *testing.T) {
	ctx, p := t.Context(), new(place.Memory)
	must(Use(ctx, p, must(edition(1).backUp(t, p)), "reader"))
	later := must(edition(2).backUp(t, p))
	later.Began = later.Began.Add(abandonAfter + time.Hour)
	must(0, writeManifest(ctx, p, manifestFolder, later))
	if done := must(Prune(ctx, p, 1, later.Began)); len(done.Removed) != 1 || done.FreedBytes == 0 {
		t.Errorf("%+v", done)
	}
}

func TestABackupThatDoesNotFitLeavesNothing(t *testing.T) {
	p, room := new(place.Memory), 4
	_, err := edition(1).backUp(t, &faultyPlace{Place: p, fault: func(operation, _ string) error {
		if operation != "put" {
			return nil
		} else if room--; room < 0 {
			return syscall.ENOSPC
		}
		return nil
	}})
	if left := must(takeStock(t.Context(), p)); !errors.Is(err, syscall.ENOSPC) || len(left) > 0 {
		t.Errorf("it has ended with %v, and left %v", err, left)
	}
}

func TestWhatAKilledBackupHasLeftIsFreedThoughNoOtherCanFinish(t *testing.T) {
	ctx, p := t.Context(), new(place.Memory)
	m := must(edition(1).backUp(t, p))
	before, killed := len(must(takeStock(ctx, p))), newID(2, time.Now(), "killed")
	must(0, mark(ctx, p, killed, m))
	must(writeObject(ctx, p, killed, []byte("pairs")))
	if freed := must(FreeLeftovers(ctx, p, time.Now())); freed != 0 {
		t.Errorf("a backup that may be running has lost %d bytes", freed)
	}
	if must(FreeLeftovers(ctx, p, time.Now().Add(2*abandonAfter))); len(must(takeStock(ctx, p))) != before {
		t.Errorf("the place has %v", must(takeStock(ctx, p)))
	}
	edition(1).checkIn(t, p, m)
}
