package backup

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/backup/place"
)

// A noisyGrid has values that don't compress.
type noisyGrid struct {
	fakeGrid
	noise      *rand.ChaCha8
	valueBytes int
}

// noisyKeys is how many keys each of its two chunks has, roughly.
const noisyKeys = 256

func newNoisyGrid(valueBytes int) noisyGrid {
	g := noisyGrid{fakeGrid{}, rand.NewChaCha8([32]byte{}), valueBytes}
	g.write(0, 1)
	return g
}

func noisyKey(i int) string { return fmt.Sprintf("%03d", i) }

// write changes keys all over the grid.
func (g noisyGrid) write(first, step int) {
	for i := first; i < 2*noisyKeys; i += step {
		value := make([]byte, g.valueBytes)
		must(g.noise.Read(value))
		g.fakeGrid[noisyKey(i)] = string(value)
	}
}

func (g noisyGrid) backUp(t *testing.T, p place.Place) (*Manifest, []chunk) {
	t.Helper()
	m := must(Take(t.Context(), g, p, Options{Workers: 1, ChunkBytes: noisyKeys * (g.valueBytes + 6)}))
	g.checkIn(t, p, m)
	return m, must(readIndex(t.Context(), p, m.Groups[0])).Chunks
}

func TestScatteredWritesAddLittleToABackup(t *testing.T) {
	g, p := newNoisyGrid(1000), new(place.Memory)
	g.backUp(t, p)
	for _, step := range []int{5, 7, noisyKeys} { // a few writes after many
		g.write(1, step)
		m, _ := g.backUp(t, p)
		if total := m.Total(); total.AddedBytes > 3*total.Bytes/int64(step) {
			t.Errorf("one key in %d has changed, and the backup has added %d bytes of %d", step, total.AddedBytes, total.Bytes)
		}
	}
}

func TestPatchesDoNotPileUp(t *testing.T) {
	g, p := newNoisyGrid(100), new(place.Memory)
	first, _ := g.backUp(t, p)
	checkSpace := func(m *Manifest) {
		must(Prune(t.Context(), p, 1, time.Now()))
		g.checkIn(t, p, m)
		var held int64
		for _, o := range must(takeStock(t.Context(), p)) {
			held += o.Bytes
		}
		if held > 2*m.Total().Bytes {
			t.Fatalf("backup %s holds %d bytes for %d", m.ID, held, m.Total().Bytes)
		}
	}
	var added int64
	for i := range noisyKeys {
		g.write(i, noisyKeys)
		m, chunks := g.backUp(t, p)
		if added += m.Total().AddedBytes - m.Groups[0].Index.Bytes; len(chunks[0].Patches) > 6 {
			t.Fatalf("a chunk has %d patches", len(chunks[0].Patches))
		}
		checkSpace(m)
	}
	if added > 8*first.Total().Bytes {
		t.Errorf("each of %d bytes has changed once, and %d were stored", first.Total().Bytes, added)
	}
	maps.DeleteFunc(g.fakeGrid, func(key, _ string) bool { return key[2] > '2' })
	m, _ := g.backUp(t, p)
	checkSpace(m)
}

// Chunks grow and split, shrink and join, and go back to what they were.
func TestEveryKeptBackupHasItsOwnPairsWhateverCameAfterIt(t *testing.T) {
	const keep = 3
	g, p, r := newNoisyGrid(20), new(place.Memory), rand.New(rand.NewPCG(7, 8))
	had, patched := map[string]fakeGrid{}, 0
	for range 300 {
		from, kind := r.IntN(4*noisyKeys), r.IntN(3)
		for i := range 1 << r.IntN(10) {
			if key := noisyKey(from + i); kind == 0 {
				delete(g.fakeGrid, key)
			} else {
				g.fakeGrid[key] = strings.Repeat("x", r.IntN(2)*kind*30)
			}
		}
		m, chunks := g.backUp(t, p)
		if had[m.ID] = maps.Clone(g.fakeGrid); slices.ContainsFunc(chunks, func(c chunk) bool { return len(c.Patches) > 1 }) {
			patched++
		}
		must(Prune(t.Context(), p, keep, time.Now()))
		kept := checkAllWhole(t, p)
		for _, e := range kept {
			had[e.ID].checkIn(t, p, e.Manifest)
		}
		if r.IntN(5) == 0 {
			g.fakeGrid = maps.Clone(had[kept[r.IntN(len(kept))].ID])
		}
	}
	if patched < 30 {
		t.Errorf("only %d backups had a chunk with several patches", patched)
	}
}

func TestDamageUnderAPatchIsFoundAndNotPassedOn(t *testing.T) {
	for _, verified := range []bool{true, false} {
		for layer := range 3 {
			ctx, p := t.Context(), new(place.Memory)
			g, chunks := patchTwice(t, p)
			name := chunks[0].objects()[layer].Name
			data := slices.Clone(must(p.Get(ctx, name)))
			data[len(data)/2] ^= 4
			must(0, p.Put(ctx, name, data))
			if _, err := chunks[0].read(ctx, p); !errors.Is(err, ErrDamaged) {
				t.Fatalf("reading layer %d gave %v", layer, err)
			}
			if entries := must(List(ctx, p)); !verified {
				g.write(0, noisyKeys)
			} else if must(0, Verify(ctx, p, entries)); entries[2].Damage == "" {
				t.Fatalf("layer %d is damaged, and the backup passes for whole", layer)
			}
			g.backUp(t, p)
		}
	}
}

func TestAChunkWithoutOneOfItsPatchesIsDamaged(t *testing.T) {
	p := new(place.Memory)
	_, chunks := patchTwice(t, p)
	chunks[0].Patches = chunks[0].Patches[1:]
	if _, err := chunks[0].read(t.Context(), p); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

// patchTwice takes three backups. They are recorded, so their pairs must not change.
func patchTwice(t *testing.T, p place.Place) (noisyGrid, []chunk) {
	g := newNoisyGrid(8)
	g.backUp(t, p)
	g.write(0, 5)
	g.backUp(t, p)
	g.write(1, 100)
	delete(g.fakeGrid, noisyKey(5))
	_, chunks := g.backUp(t, p)
	if len(chunks[0].Patches) != 2 {
		t.Fatalf("the first chunk is %+v", chunks[0])
	}
	return g, chunks
}

var record = flag.Bool("record", false, "record backups of the present format")

func TestThePatchesOfEveryFormatAreRead(t *testing.T) {
	folder := func(n int) string { return fmt.Sprint("testdata/format-", n) }
	if *record {
		must(0, os.RemoveAll(folder(format)))
		patchTwice(t, must(place.Open(folder(format))))
	}
	g, _ := patchTwice(t, new(place.Memory))
	for n := 2; n <= format; n++ {
		p := must(place.Open(folder(n)))
		g.checkIn(t, p, must(Find(t.Context(), p, "")))
	}
}
