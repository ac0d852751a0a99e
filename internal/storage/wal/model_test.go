package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"meridian/internal/testing/crashfs"
)

const testDir = "replica/log"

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

// A view is all that a log says about itself.
type view struct {
	state               State
	baseIndex, baseTerm uint64
	entries             []Entry
}

func look(t tester, l *Log) view {
	t.Helper()
	v := view{state: l.State()}
	v.baseIndex, v.baseTerm = l.Base()
	for next := v.baseIndex + 1; next <= l.Last(); {
		entries, err := l.Entries(next, l.Last()+1, 3000)
		must(t, err)
		v.entries = append(v.entries, entries...)
		next += uint64(len(entries))
	}
	return v
}

func (v view) last() uint64 { return v.baseIndex + uint64(len(v.entries)) }

func (v view) equal(w view) bool {
	return v.state == w.state && v.baseIndex == w.baseIndex && v.baseTerm == w.baseTerm &&
		slices.EqualFunc(v.entries, w.entries, sameEntry)
}

func sameEntry(a, b Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && bytes.Equal(a.Data, b.Data)
}

func (v view) String() string {
	return fmt.Sprintf("%+v (%d@%d, %d]", v.state, v.baseIndex, v.baseTerm, v.last())
}

// A model drives a log beside a plain slice.
type model struct {
	fs     *crashfs.FS
	log    *Log
	rng    *rand.Rand
	failIn atomic.Int32 // the file operation that fails, counting down

	live, durable view
	batches       []*Batch
	promised      []view // by each batch
}

func (m *model) open(t *rapid.T) {
	fs := errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if m.failIn.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	l, err := Open(fs, testDir, Options{
		SegmentBytes: rapid.SampledFrom([]int{1, 2 << 10, 32 << 10}).Draw(t, "segment"),
		TailBytes:    rapid.SampledFrom([]int{0, 2 << 10, 1 << 20}).Draw(t, "tail"),
		Direct:       rapid.Bool().Draw(t, "direct"),
	})
	must(t, err)
	m.log, m.batches, m.promised = l, nil, nil
}

func (m *model) append(t *rapid.T) {
	v := &m.live
	keep := len(v.entries)
	if rapid.IntRange(0, 4).Draw(t, "overwrite") == 4 {
		keep = rapid.IntRange(0, keep).Draw(t, "keep")
		v.state.Term++
		m.log.SetState(v.state)
	}
	v.entries = slices.Clone(v.entries[:keep])
	for range rapid.IntRange(1, 5).Draw(t, "entries") {
		data := bytes.Repeat([]byte{byte(m.rng.Uint32())}, m.rng.IntN(1<<m.rng.IntN(15)))
		v.entries = append(v.entries, Entry{v.last() + 1, v.state.Term, data})
	}
	m.log.Append(v.entries[keep:])
}

func (m *model) truncate(t *rapid.T) {
	v := &m.live
	index := rapid.Uint64Range(0, v.last()+1).Draw(t, "index")
	m.log.Truncate(index)
	base, _ := m.log.Base()
	if base < v.baseIndex || base > max(index, v.baseIndex) {
		t.Fatalf("Truncate(%d) moved the base from %d to %d", index, v.baseIndex, base)
	}
	if n := base - v.baseIndex; n > 0 {
		v.baseIndex, v.baseTerm, v.entries = base, v.entries[n-1].Term, v.entries[n:]
	}
}

func (m *model) take(*rapid.T) {
	if b := m.log.Pending(); b != nil {
		m.batches, m.promised = append(m.batches, b), append(m.promised, m.live)
	}
}

func (m *model) flush(t *rapid.T) {
	for m.take(t); len(m.batches) > 0; m.batches, m.promised = m.batches[1:], m.promised[1:] {
		must(t, m.batches[0].Flush())
		m.durable = m.promised[0]
	}
}

// crash fails one file operation of a flush or of Prepare, then loses some or all of what is unsynced.
func (m *model) crash(t *rapid.T) {
	m.take(t)
	inDoubt := m.durable
	m.failIn.Store(rapid.Int32Range(1, 8).Draw(t, "operation"))
	if len(m.batches) == 0 {
		_ = m.log.Prepare()
	} else if inDoubt = m.promised[0]; m.batches[0].Flush() == nil {
		m.durable = inDoubt
	} else if m.batches[0].Flush() == nil {
		t.Fatalf("a flush succeeded after one had failed")
	}
	m.failIn.Store(0)
	must(t, m.log.Close())
	if kept := rapid.SampledFrom([]int{0, 50, 100, -1}).Draw(t, "kept"); kept >= 0 { // else only the process dies
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: m.rng})
	}
	m.open(t)
	got := look(t, m.log)
	if !got.equal(m.durable) && !got.equal(inDoubt) {
		t.Fatalf("after a crash the log is %v, want %v or %v", got, m.durable, inDoubt)
	}
	m.live, m.durable = got, got
}

func (m *model) check(t *rapid.T) {
	if got := look(t, m.log); !got.equal(m.live) || m.log.Damaged() {
		t.Fatalf("the log is %v (damaged: %v), want %v", got, m.log.Damaged(), m.live)
	}
	var size int64
	for _, e := range slices.Backward(m.live.entries) {
		size += int64(len(e.Data))
		held := m.log.Bytes(e.Index - 1)
		if term, _ := m.log.Term(e.Index); term != e.Term || held < size || m.log.IndexKeeping(held) != e.Index {
			t.Fatalf("entry %d: term %d, %d bytes from it on, IndexKeeping %d", e.Index, term, held, m.log.IndexKeeping(held))
		}
	}
}

func TestLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: crashfs.New(), rng: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		m.open(t)
		defer func() { m.log.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"append": m.append, "take": m.take, "flush": m.flush, "truncate": m.truncate, "crash": m.crash,
			"append and flush": func(t *rapid.T) { m.append(t); m.flush(t) },
			"append and crash": func(t *rapid.T) { m.append(t); m.crash(t) },
			"prepare":          func(t *rapid.T) { must(t, m.log.Prepare()) },
			"state": func(t *rapid.T) {
				m.live.state.Vote, m.live.state.Commit = rapid.Uint64Range(0, 1).Draw(t, "vote"), m.live.last()
				m.log.SetState(m.live.state)
			},
			"reset": func(t *rapid.T) {
				m.live = view{state: m.live.state, baseIndex: rapid.Uint64Range(0, 99).Draw(t, "base"), baseTerm: m.live.state.Term}
				m.log.Reset(m.live.baseIndex, m.live.baseTerm)
			},
			"": m.check,
		})
	})
}
