package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian/internal/testing/crashfs"
)

// contents is what a store should hold.
type contents map[SpaceID]map[string]string

func (c contents) clone() contents {
	out := contents{}
	for sp, pairs := range c {
		out[sp] = maps.Clone(pairs)
	}
	return out
}

// A version is the contents as of one checkpoint.
type version struct {
	index uint64
	pairs contents
}

func (v version) state() []byte { return bytes.Repeat([]byte{byte(v.index)}, int(v.index%7)) }

// A model drives a store and a few maps side by side.
type model struct {
	fs      *crashfs.FS
	options Options
	store   *Store

	live       contents
	cut, saved version
	running    *Checkpoint
	written    bool
	spaces     SpaceID
	holes      map[SpaceID][]Range
}

func (m *model) open(t *rapid.T) {
	s, err := Open(m.fs, "replica/store", m.options)
	must(t, err)
	m.store, m.running, m.live = s, nil, m.saved.pairs.clone()
	index, state, err := s.Saved()
	must(t, err)
	if index != m.saved.index || !bytes.Equal(state, m.saved.state()) {
		t.Fatalf("saved index %d and state %v, want index %d", index, state, m.saved.index)
	}
	m.topUp()
}

func (m *model) topUp() {
	for ; len(m.live) < 2; m.spaces++ {
		m.live[m.spaces.In(int(m.spaces)/2%Parts)] = map[string]string{}
	}
}

func (m *model) space(t *rapid.T) SpaceID {
	return rapid.SampledFrom(slices.Sorted(maps.Keys(m.live))).Draw(t, "space")
}

func randomKey(r *rand.Rand, keys int) []byte {
	switch n := r.IntN(keys); {
	case n < 3:
		return make([]byte, n) // the empty key, and keys that differ only in length
	case n%2 == 0:
		return fmt.Appendf(nil, "%d", n)
	default:
		return fmt.Appendf(nil, "a long shared prefix %d", n)
	}
}

func randomValue(r *rand.Rand) []byte {
	return bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(1<<r.IntN(11)))
}

// work is a burst of what handlers do. Rapid shrinks the bursts, not their insides.
func (m *model) work(t *rapid.T) {
	sp := m.space(t)
	r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	keys := rapid.SampledFrom([]int{4, 30, 300}).Draw(t, "keys")
	for range rapid.IntRange(1, 400).Draw(t, "operations") {
		m.operate(t, r, sp, keys)
	}
	m.store.Fetch([]Key{{sp, randomKey(r, keys)}, {sp, randomKey(r, keys)}})
	m.store.SetUnused(sp, r.IntN(3) == 0) // which is only advice
	m.store.SweepUnused()
	m.store.Trim()
}

func (m *model) operate(t *rapid.T, r *rand.Rand, sp SpaceID, keys int) {
	s, pairs := m.store, m.live[sp]
	key, value := randomKey(r, keys), randomValue(r)
	if anyHas(m.holes[sp], key) {
		m.scan(t, sp, key, randomKey(r, keys), 1+r.IntN(50))
		return
	}
	old, had := pairs[string(key)]
	var before Sum
	if had {
		before = SumOf(key, []byte(old))
	}
	switch r.IntN(14) {
	case 12, 13:
		puts, want := []Put{{Key: Key{sp, key}, Value: value}}, []Sum{}
		for range r.IntN(4) {
			if key := randomKey(r, keys); !anyHas(m.holes[sp], key) {
				puts = append(puts, Put{Key: Key{sp, key}, Value: randomValue(r)})
			}
		}
		for _, w := range puts {
			grown := SumOf(w.Name, w.Value)
			if old, had := pairs[string(w.Name)]; had {
				grown = grown.Minus(SumOf(w.Name, []byte(old)))
			}
			want, pairs[string(w.Name)] = append(want, grown), string(w.Value)
		}
		s.PutAll(puts)
		for i, w := range puts {
			if w.Grown != want[i] {
				t.Fatalf("PutAll gave the wrong delta for %q", w.Name)
			}
		}
	case 0, 1:
		if got, ok := s.Get(sp, key); ok != had || string(got) != old {
			t.Fatalf("Get(%q) = %q, %v; want %q, %v", key, got, ok, old, had)
		}
	case 2, 3:
		if before.Plus(s.Put(sp, key, value)) != SumOf(key, value) {
			t.Fatalf("Put(%q) gave the wrong delta", key)
		}
		pairs[string(key)] = string(value)
	case 4, 5:
		if before.Plus(s.Delete(sp, key)) != (Sum{}) {
			t.Fatalf("Delete(%q) gave the wrong delta", key)
		}
		delete(pairs, string(key))
	case 6:
		s.Set(sp, key, value)
		pairs[string(key)] = string(value)
	case 7:
		s.Unset(sp, key)
		delete(pairs, string(key))
	case 8:
		m.scan(t, sp, key, randomKey(r, keys), 1+r.IntN(5))
	case 10, 11: // as a handler does, which may then fail
		previous := s.Old(sp, key)
		if previous.Sum != before || !previous.OnDisk && string(previous.Value) != old {
			t.Fatalf("Old(%q) = %+v; want %q", key, previous, old)
		}
		previous.Value = bytes.Clone(previous.Value)
		removes := had && r.IntN(2) == 0
		if removes {
			s.Remove(sp, key, len(old))
		} else {
			s.Set(sp, key, value)
		}
		switch {
		case r.IntN(2) == 0:
			s.Revert(sp, key, previous)
		case removes:
			delete(pairs, string(key))
		default:
			pairs[string(key)] = string(value)
		}
	case 9: // take from the front, as a queue does
		if first := m.scan(t, sp, nil, nil, 1); len(first) > 0 && r.IntN(2) == 0 {
			s.Delete(sp, []byte(first[0]))
			delete(pairs, first[0])
		}
	}
}

func (m *model) scan(t *rapid.T, sp SpaceID, from, to []byte, limit int) (got []string) {
	var want []string
	for k := range m.live[sp] {
		if k >= string(from) && (len(to) == 0 || k < string(to)) {
			want = append(want, k)
		}
	}
	slices.Sort(want)
	m.store.Scan(sp, from, to, func(key, value []byte) bool {
		if string(value) != m.live[sp][string(key)] {
			t.Fatalf("Scan gave the wrong value for %q", key)
		}
		got = append(got, string(key))
		return len(got) < limit
	})
	if want = want[:min(limit, len(want))]; !slices.Equal(got, want) {
		t.Fatalf("Scan(%q, %q) = %q, want %q", from, to, got, want)
	}
	return got
}

// advance takes the checkpoint one step further, so that other actions fall between its steps.
func (m *model) advance(t *rapid.T) {
	switch {
	case m.running == nil:
		m.cut = version{m.saved.index + 1, m.live.clone()}
		state := m.cut.state()
		m.running, m.written = m.store.Cut(m.cut.index, [][]byte{state[:len(state)/2], nil, state[len(state)/2:]}), false
	case !m.written:
		must(t, m.running.Write())
		m.saved, m.written = m.cut, true
	default:
		m.store.Finish(m.running)
		m.running = nil
	}
}

func (m *model) checkDisk(t *rapid.T) {
	size := rapid.IntRange(1, 5000).Draw(t, "page")
	for n := range m.spaces {
		sp := n.In(int(n) / 2 % Parts)
		got := readAll(t, func(from []byte) (Page, error) { return m.store.ReadPage(sp, from, size) })
		if !maps.Equal(got, m.saved.pairs[sp]) {
			t.Fatalf("the disk has %d keys in space %d, want %d", len(got), sp, len(m.saved.pairs[sp]))
		}
	}
}

func (m *model) dropRanges(t *rapid.T) {
	sp := m.space(t)
	if m.holes[sp] != nil {
		return
	}
	ends := []string{"\x00", "1", "14", "2", "26", "6", "a", "a long shared prefix 2", "a long shared prefix 5", "b"}
	for i := 1; i < len(ends); i++ {
		if rapid.Bool().Draw(t, "dropped") {
			m.holes[sp] = append(m.holes[sp], Range{[]byte(ends[i-1]), []byte(ends[i])})
		}
	}
	m.store.DropRanges(sp, m.holes[sp])
	maps.DeleteFunc(m.live[sp], func(key, _ string) bool { return anyHas(m.holes[sp], []byte(key)) })
}

func (m *model) crash(t *rapid.T) {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, m.store.Close())
	m.open(t)
}

// transplant carries on with a new store, restored from this one's last checkpoint.
func (m *model) transplant(t *rapid.T) {
	snap, err := m.store.Pin()
	must(t, err)
	m.fs = crashfs.New()
	other, err := Open(m.fs, "replica/store", m.options)
	must(t, err)
	in, err := other.Restore(ImageID{Pin: 1})
	must(t, err)
	must(t, pump(in, -1, func(from []byte) (Page, error) { return snap.ReadPage(from, 3000) }))
	must(t, m.store.Close())
	m.store, m.running, m.live = other, nil, m.saved.pairs.clone()
	m.topUp()
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: crashfs.New(), holes: map[SpaceID][]Range{}, options: Options{
			CacheBytes:      rapid.SampledFrom([]int{1, 4 << 10, 32 << 10, 8 << 20}).Draw(t, "cache"),
			BlockCacheBytes: 64 << 10,
			IngestBytes:     8 << 10,
		}}
		m.open(t)
		defer func() { m.store.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"work": m.work, "work more": m.work, "advance": m.advance, "drop ranges": m.dropRanges,
			"advance and work": func(t *rapid.T) { m.advance(t); m.work(t) },
			"checkpoint": func(t *rapid.T) {
				for m.advance(t); m.running != nil; {
					m.advance(t)
				}
			},
			"check": func(t *rapid.T) {
				m.scan(t, m.space(t), nil, nil, 1<<30)
				m.checkDisk(t)
			},
			"upset": func(t *rapid.T) {
				switch rapid.IntRange(0, 3).Draw(t, "how") {
				case 0:
					m.crash(t)
				case 1:
					m.transplant(t)
				default:
					sp := m.space(t)
					m.store.Drop(sp)
					delete(m.live, sp)
					m.topUp()
				}
			},
			"": func(t *rapid.T) { must(t, m.store.Err()) },
		})
	})
}

type tester interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

type pageSource func(from []byte) (Page, error)

func readAll(t tester, read pageSource) map[string]string {
	pairs := map[string]string{}
	for from := []byte{}; from != nil; {
		page, err := read(from)
		must(t, err)
		must(t, EachPair(page.Pairs, func(key, value []byte) error {
			pairs[string(key)] = string(value)
			return nil
		}))
		from = page.Next
	}
	return pairs
}

// pump copies a number of pages, or all of them if it is negative.
func pump(in *Ingest, pages int, read pageSource) error {
	for ; pages != 0 && !in.Progress().Done; pages-- {
		page, err := read(in.Progress().Next)
		if err == nil {
			err = in.Add(page, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Put gives a key a value, and returns the change in its space's sum.
func (s *Store) Put(sp SpaceID, key, value []byte) (delta Sum) {
	in := s.partOf(sp)
	p, old := in.findWithSum(sp, key)
	delta = SumOf(key, value).Minus(old)
	in.cache.write(p, sp, key, value, SumOf(key, value).Digest, false, old.Keys == 0)
	return delta
}

// Delete removes a key, and returns the change in its space's sum.
func (s *Store) Delete(sp SpaceID, key []byte) (delta Sum) {
	in := s.partOf(sp)
	p, old := in.findWithSum(sp, key)
	if in.cache.mustDelete(p, sp) {
		in.cache.write(p, sp, key, nil, 0, true, old.Keys == 0)
	}
	return Sum{}.Minus(old)
}

func (in *part) findWithSum(sp SpaceID, key []byte) (place, Sum) {
	p := in.cache.find(sp, key)
	if p.record != nil {
		return p, p.sum()
	}
	if value, found := in.readDisk(sp, key); found {
		return p, SumOf(key, value)
	}
	return p, Sum{}
}
