package backup

import (
	"context"
	"io/fs"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

// S1140.
func TestAnInterruptedBackupLeavesNothing(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	p, written := must(place.Open(t.TempDir())), 0
	_, err := Take(ctx, edition(1), &faultyPlace{Place: p, fault: func(operation, name string) error {
		if operation == "put" && strings.HasPrefix(name, dataFolder) {
			if written++; written == 3 {
				interrupt()
			}
		}
		return nil
	}}, Options{Workers: 1, ChunkBytes: 100})
	if left := must(takeStock(t.Context(), p)); err == nil || len(left) > 0 {
		t.Errorf("it has ended with %v, and left %v", err, left)
	}
}

func TestWhatAKilledFirstBackupHasLeftIsFreed(t *testing.T) {
	ctx, p, killed := t.Context(), new(place.Memory), newID(1, time.Now(), "killed")
	must(0, mark(ctx, p, killed, new(Manifest)))
	must(writeObject(ctx, p, killed, []byte("pairs")))
	if done, err := Prune(ctx, p, 1, time.Now()); err != nil || done.FreedBytes != 0 {
		t.Errorf("while the backup may be running: %+v, %v", done, err)
	}
	if _, err := Prune(ctx, p, 1, time.Now().Add(2*abandonAfter)); err != nil || len(must(takeStock(ctx, p))) > 0 {
		t.Errorf("the place has %v: %v", must(takeStock(ctx, p)), err)
	}
}

// The place is away twice, each time for some operations in a row.
func TestAPlacesOnlyBackupIsNotTakenForALeftover(t *testing.T) {
	p := new(place.Memory)
	m := must(edition(1).backUp(t, p))
	const steps = 24
	for _, length := range []int{1, 2, 3, 4, 8} {
		for i := range steps * steps {
			first, second, step := i/steps, i%steps, 0
			_, _ = Prune(t.Context(), &faultyPlace{Place: p, fault: func(string, string) error {
				if step++; first < step && step <= first+length || second < step && step <= second+length {
					return fs.ErrNotExist
				}
				return nil
			}}, 1, time.Now())
			edition(1).checkIn(t, p, m)
		}
	}
}

type otherGrid struct{ fakeGrid }

func (g otherGrid) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	r, err := g.fakeGrid.Backup(ctx, q)
	r.Status.Grid = "other"
	return r, err
}

// L1543. One grid's whole backup comes just before the other writes its first object, or its manifest.
func TestTwoGridsThatBeginInOnePlaceLoseNoBackup(t *testing.T) {
	for folder, refused := range map[string]bool{dataFolder: true, manifestFolder: false} {
		p := new(place.Memory)
		var first *Manifest
		second, err := Take(t.Context(), otherGrid{edition(2)}, &faultyPlace{Place: p, fault: func(operation, name string) error {
			if operation == "put" && strings.HasPrefix(name, folder) && first == nil {
				first = must(edition(1).backUp(t, p))
			}
			return nil
		}}, Options{Workers: 1, ChunkBytes: 100})
		if (err != nil) != refused {
			t.Fatalf("overtaken at %s, the other grid got %v", folder, err)
		}
		must(PruneAfter(t.Context(), p, first.ID, 1, time.Now()))
		must(Prune(t.Context(), p, 1, time.Now()))
		if edition(1).checkIn(t, p, first); !refused {
			edition(2).checkIn(t, p, second)
		}
	}
}
