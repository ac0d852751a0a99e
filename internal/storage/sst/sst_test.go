package sst

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A change has a nil value if it is a deletion.
type change struct{ key, value []byte }

type contents struct {
	changes []change
	ranges  []pebble.KeyRange
}

// draw makes keys that are prefixes of each other, or end in 0xff, and values from none to several writes long.
func draw(seed uint64) (c contents) {
	rng := rand.New(rand.NewPCG(seed, 1))
	pick := func(from ...int) int { return from[rng.IntN(len(from))] }
	count, valueBytes, deleted := pick(0, 1, 2, 17, 300, 20_000), pick(1, 32, 256, 2048, 3*WriteBytes), pick(0, 10, 100)
	prefix := bytes.Repeat([]byte{2}, pick(1, 10, 200, 5000))
	newKey := func() []byte {
		key := slices.Clone(prefix)
		for range rng.IntN(12) {
			key = append(key, byte(pick(0, 1, 2, 0xfe, 0xff)))
		}
		return key
	}
	for range min(count, 8<<20/(valueBytes+len(prefix))) {
		var value []byte
		if rng.IntN(100) >= deleted {
			value = bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(valueBytes+1))
		}
		c.changes = append(c.changes, change{newKey(), value})
	}
	slices.SortFunc(c.changes, func(a, b change) int { return bytes.Compare(a.key, b.key) })
	c.changes = slices.CompactFunc(c.changes, func(a, b change) bool { return bytes.Equal(a.key, b.key) })
	for i := range byte(pick(0, 0, 1, 40)) {
		c.ranges = append(c.ranges, pebble.KeyRange{Start: []byte{2, 2 * i}, End: []byte{2, 2*i + 1}})
	}
	return c
}

func (c contents) write(t testing.TB) []byte {
	var file bytes.Buffer
	w := NewWriter(&file)
	for _, r := range c.ranges {
		must(t, w.DeleteRange(r.Start, r.End))
	}
	for _, p := range c.changes {
		if p.value == nil {
			must(t, w.Delete(p.key))
		} else if stored, err := w.Set(p.key, p.value); err != nil || !bytes.Equal(stored, p.value) {
			t.Fatalf("%x has been stored as %x: %v", p.value, stored, err)
		}
	}
	must(t, w.Finish())
	return file.Bytes()
}

func pebblesWriter(file *objstorage.MemObj) *sstable.Writer {
	return sstable.NewWriter(file, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, Compression: sstable.NoCompression,
		BlockSize: BlockBytes, IndexBlockSize: IndexBlockBytes, FilterPolicy: filterPolicy,
	})
}

func (c contents) writeWithPebble(t testing.TB) []byte {
	var file objstorage.MemObj
	w := pebblesWriter(&file)
	for _, r := range c.ranges {
		must(t, w.DeleteRange(r.Start, r.End))
	}
	for _, p := range c.changes {
		if p.value == nil {
			must(t, w.Delete(p.key))
		} else {
			must(t, w.Set(p.key, p.value))
		}
	}
	must(t, w.Close())
	return file.Data()
}

func open(file []byte) (*sstable.Reader, error) {
	return sstable.NewMemReader(file, sstable.ReaderOptions{Filters: map[string]pebble.FilterPolicy{filterPolicy.Name(): filterPolicy}})
}

func mustOpen(t testing.TB, file []byte) *sstable.Reader {
	r, err := open(file)
	must(t, err)
	t.Cleanup(func() { _ = r.Close() })
	return r
}

const seeds = 150

func TestPebbleReadsWhatIsWritten(t *testing.T) {
	twoLevels := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := draw(seed)
			r := mustOpen(t, c.write(t))
			must(t, r.ValidateBlockChecksums())
			if r.Attributes.Has(sstable.AttributeTwoLevelIndex) {
				twoLevels++
			}
			it, err := r.NewPointIter(context.Background(), sstable.IterOptions{
				FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(r), BlobContext: sstable.AssertNoBlobHandles,
			})
			must(t, err)
			defer it.Close()
			kv := it.Last()
			for _, p := range slices.Backward(c.changes) {
				if kv == nil || !bytes.Equal(kv.K.UserKey, p.key) {
					t.Fatalf("going backward, %x is missing: %v", p.key, it.Error())
				}
				kv = it.Prev()
			}
			if kv != nil {
				t.Fatalf("%v is stray", kv.K)
			}
			for _, p := range c.changes { // this asks the filter too
				kv := it.SeekPrefixGE(p.key, p.key, 0)
				if kv == nil || !bytes.Equal(kv.K.UserKey, p.key) || (kv.Kind() == pebble.InternalKeyKindDelete) != (p.value == nil) || !bytes.Equal(kv.InPlaceValue(), p.value) {
					t.Fatalf("%x has %v: %v", p.key, kv, it.Error())
				}
			}
			ranges, err := r.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
			if must(t, err); (ranges == nil) != (c.ranges == nil) {
				t.Fatalf("%d ranges were deleted, and it has %v", len(c.ranges), ranges)
			} else if ranges != nil {
				defer ranges.Close()
			}
			for _, want := range c.ranges {
				if span, err := ranges.SeekGE(want.Start); span == nil || !bytes.Equal(span.Start, want.Start) || !bytes.Equal(span.End, want.End) {
					t.Fatalf("%v has become %v: %v", want, span, err)
				}
			}
		})
	}
	if twoLevels < 10 {
		t.Errorf("only %d tables had two levels of index", twoLevels)
	}
}

func TestATableHasThePropertiesThatPebbleWouldGiveIt(t *testing.T) {
	for seed := range uint64(seeds) {
		c := draw(seed)
		got, err := mustOpen(t, c.write(t)).ReadPropertiesBlock(context.Background(), nil)
		must(t, err)
		want, err := mustOpen(t, c.writeWithPebble(t)).ReadPropertiesBlock(context.Background(), nil)
		must(t, err)
		// A block may end one entry sooner or later.
		for _, pair := range [][2]*uint64{{&got.NumDataBlocks, &want.NumDataBlocks}, {&got.NumTombstoneDenseBlocks, &want.NumTombstoneDenseBlocks}} {
			if ours, theirs := *pair[0], *pair[1]; max(ours, theirs)-min(ours, theirs) <= 1+theirs/20 {
				*pair[0] = theirs
			}
		}
		if want.CompressionOptions = ""; got.CommonProperties != want.CommonProperties || c.changes != nil && got.FilterSize != want.FilterSize {
			t.Fatalf("seed %d: it has\n%v\nand not\n%v", seed, &got, &want)
		}
	}
}

func TestACursorFindsWhatEitherWriterHasWritten(t *testing.T) {
	for seed := range uint64(seeds) {
		c, rng := draw(seed), rand.New(rand.NewPCG(seed, 2))
		for _, file := range [][]byte{c.write(t), c.writeWithPebble(t)} {
			for _, stride := range []int{1, 3, 1000} {
				cursor, err := Open(mustOpen(t, file))
				must(t, errors.Join(err, cursor.Seek(nil)))
				for i := 0; i < len(c.changes); {
					if p := c.changes[i]; !bytes.Equal(cursor.Key, p.key) || cursor.Present != (p.value != nil) || !bytes.Equal(cursor.Value, p.value) {
						t.Fatalf("seed %d: it is at %x, not %x, or has another value", seed, cursor.Key, p.key)
					}
					switch step := rng.IntN(stride); {
					case step == 0 || i+step >= len(c.changes):
						must(t, cursor.Next())
						i++
					case rng.IntN(2) == 0:
						i += step
						must(t, cursor.Seek(c.changes[i].key))
					default:
						i += step + 1
						must(t, cursor.Seek(append(slices.Clip(c.changes[i-1].key), 0)))
					}
				}
				if cursor.Close(); cursor.Key != nil {
					t.Fatalf("seed %d: %x is stray", seed, cursor.Key)
				}
			}
		}
	}
}

// Only a compaction writes these kinds, and several entries of one key.
func TestACursorGivesOnlyTheNewestEntryOfAKey(t *testing.T) {
	var file objstorage.MemObj
	w := pebblesWriter(&file)
	add := func(key string, sequence pebble.SeqNum, kind pebble.InternalKeyKind, value string) {
		must(t, w.Raw().Add(pebble.MakeInternalKey([]byte(key), sequence, kind), []byte(value), false))
	}
	add("a", 9, pebble.InternalKeyKindSet, "new")
	add("a", 8, pebble.InternalKeyKindSet, "old")
	add("a", 7, pebble.InternalKeyKindDelete, "")
	add("b", 7, pebble.InternalKeyKindSetWithDelete, "whole")
	must(t, w.Close())
	got, err := scan(file.Data())
	if want := []change{{[]byte("a"), []byte("new")}, {[]byte("b"), []byte("whole")}}; err != nil || !slices.EqualFunc(got, want, sameChange) {
		t.Fatalf("it has read %s: %v", got, err)
	}
}

func sameChange(a, b change) bool { return bytes.Equal(a.key, b.key) && bytes.Equal(a.value, b.value) }

func scan(file []byte) (all []change, err error) {
	r, err := open(file)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	c, err := Open(r)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for err = c.Seek(nil); c.Key != nil; err = c.Next() {
		all = append(all, change{bytes.Clone(c.Key), bytes.Clone(c.Value)})
	}
	return all, err
}

func TestAKeyThatDoesNotRiseIsRefused(t *testing.T) {
	var file bytes.Buffer
	w := NewWriter(&file)
	must(t, errors.Join(w.Delete([]byte("bb")), w.DeleteRange([]byte("c"), []byte("e"))))
	for _, key := range []string{"", "a", "b", "ba", "bb"} {
		if _, err := w.Set([]byte(key), nil); err != ErrOrder {
			t.Errorf("%q gave %v", key, err)
		}
	}
	for _, r := range []string{"ab", "df", "gg", "hg"} {
		if err := w.DeleteRange([]byte(r[:1]), []byte(r[1:])); err != ErrOrder {
			t.Errorf("the range %q gave %v", r, err)
		}
	}
	must(t, w.Finish())
	if got, err := scan(file.Bytes()); err != nil || len(got) != 1 {
		t.Errorf("it has %s: %v", got, err)
	}
}

func smallTable() (c contents) {
	for i := range 200 {
		c.changes = append(c.changes, change{fmt.Appendf(nil, "key %03d", i), bytes.Repeat([]byte{byte(i)}, 40)})
	}
	return c
}

func TestNoFlippedByteChangesWhatACursorReads(t *testing.T) {
	c := smallTable()
	file := c.write(t)
	for i := range len(file) - len(Format+Magic) { // the store checks those before Pebble sees them
		file[i] ^= 1 << (i % 8)
		if got, err := scan(file); err == nil && !slices.EqualFunc(got, c.changes, sameChange) {
			t.Fatalf("byte %d of %d has changed the pairs", i, len(file))
		}
		file[i] ^= 1 << (i % 8)
	}
}

// A block that is wrong though its checksum is right must not make a cursor panic, or go on for ever.
func TestACursorSurvivesAnyBlock(t *testing.T) {
	sound := smallTable().write(t)
	layout, err := mustOpen(t, sound).Layout()
	must(t, err)
	rng, failures := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		file, h := slices.Clone(sound), layout.Index[0]
		if rng.IntN(2) == 0 {
			h = layout.Data[rng.IntN(len(layout.Data))].Handle
		}
		block := file[h.Offset:][:h.Length+trailerBytes]
		for range 1 + rng.IntN(8) {
			block[rng.IntN(int(h.Length))] = byte(rng.Uint32())
		}
		le.PutUint32(block[h.Length+1:], checksum(block[:h.Length+1]))
		if _, err := scan(file); errors.Is(err, ErrMalformed) {
			failures++
		} else {
			must(t, err)
		}
	}
	if failures == 0 {
		t.Error("no block was refused")
	}
}
