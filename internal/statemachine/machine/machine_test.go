package machine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

var defaults = limits.Default()

// An echo sends whatever it is given to group 1, so that the state hash depends on all of it.
type echo struct{ env *Env }

func (e echo) Control(_ grid.GroupID, m *control.Message) { e.env.Tell(1, m) }
func (e echo) Deliver(message []byte)                     { e.env.Streams.Send(1, message) }
func (e echo) Request(r Request)                          { e.env.Streams.Send(1, r.Body) }
func (echo) Advance(*control.Observations) grid.Time      { return grid.Never }
func (echo) Answer(*control.Question) *control.Report     { return new(control.Report) }
func (echo) Save() [][]byte                               { return nil }

func newStore(t testing.TB) *store.Store {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func loadEcho(env *Env, _ []byte) (Logic, error) { return echo{env}, nil }

func open(t testing.TB, s *store.Store) *Machine {
	m, err := Open(0, s, &defaults.Shared, loadEcho)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func write(t testing.TB, s *store.Store, c *store.Checkpoint) {
	if err := c.Write(); err != nil {
		t.Fatal(err)
	}
	s.Finish(c)
}

func sampleEntry() []byte {
	call := wire.Bytes(nil, []byte{byte(grid.KindClientCall), 1})
	order := wire.Bytes(nil, (&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: 1}}}).Encode())
	return Entry(5, &control.Observations{Applied: 3}, Inputs{}.Slice(2, 1, call).Slice(grid.Registry, 1, order).Ack(1, 1).Calls(call).Request(Request{Body: []byte("x")}))
}

func TestAStoreThatHasFailedGivesNoAnswer(t *testing.T) {
	s := newStore(t)
	m := open(t, s)
	s.Close()
	if m.Answer(new(control.Question)).Error == "" {
		t.Error("it answered")
	}
}

// An answerer writes and sends nothing, and only answers.
type answerer struct {
	echo
	say func(*Env)
}

func (a answerer) Advance(*control.Observations) grid.Time { a.say(a.env); return grid.Never }

func TestTheTraceCoversEveryAnswer(t *testing.T) {
	seen := map[uint64]string{}
	for name, say := range map[string]func(*Env){
		"nothing":            func(*Env) {},
		"an answer":          func(e *Env) { e.Answer(0, []byte("a")) },
		"another answer":     func(e *Env) { e.Answer(0, []byte("b")) },
		"to another gateway": func(e *Env) { e.Answer(1, []byte("a")) },
		"a response":         func(e *Env) { e.Respond(Request{ID: 1}, []byte("a")) },
		"another response":   func(e *Env) { e.Respond(Request{ID: 1}, []byte("b")) },
		"to another request": func(e *Env) { e.Respond(Request{ID: 2}, []byte("a")) },
		"a message":          func(e *Env) { e.Streams.Send(1, []byte("m")) },
		"to another group":   func(e *Env) { e.Streams.Send(2, []byte("m")) },
	} {
		var stateHashes []uint64
		for _, leading := range []bool{false, true} {
			m, err := Open(0, newStore(t), &defaults.Shared, func(env *Env, _ []byte) (Logic, error) { return answerer{echo{env}, say}, nil })
			if err != nil {
				t.Fatal(err)
			}
			m.Lead(leading)
			if _, err := m.Apply(Opened{}); err != nil {
				t.Fatal(err)
			}
			stateHashes = append(stateHashes, m.StateHash())
		}
		if other, taken := seen[stateHashes[0]]; taken || stateHashes[0] != stateHashes[1] {
			t.Errorf("%s: a follower and a leader have the hashes %x, and %q had the first", name, stateHashes, other)
		}
		seen[stateHashes[0]] = name
	}
}

// FuzzEntry holds that an entry which opens also applies, and does the same after a restart as without one.
func FuzzEntry(f *testing.F) {
	f.Add(sampleEntry())
	f.Add([]byte{})
	f.Add([]byte{entryFormat + 1})
	f.Add(Entry(1, nil, Inputs{}.Slice(grid.Gateways, 1, nil).Ack(grid.Gateways, 1), Inputs{0}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := OpenEntry(data)
		if err != nil {
			return
		}
		apply := func(m *Machine) uint64 {
			if _, err := m.Apply(entry); err != nil {
				t.Fatal(err)
			}
			return m.StateHash()
		}
		s := newStore(t)
		m := open(t, s)
		apply(m)
		write(t, s, m.Cut())
		if apply(m) != apply(open(t, s)) {
			t.Fatal("a restart changed what the entry does")
		}
	})
}

func FuzzOpen(f *testing.F) {
	s := newStore(f)
	m := open(f, s)
	entry, _ := OpenEntry(sampleEntry())
	_, _ = m.Apply(entry)
	write(f, s, m.Cut())
	_, saved, _ := s.Saved()
	f.Add(saved)
	f.Add(saved[:len(saved)/2])
	f.Fuzz(func(t *testing.T, saved []byte) {
		s := newStore(t)
		write(t, s, s.Cut(2, [][]byte{saved}))
		if m, err := Open(0, s, &defaults.Shared, loadEcho); err == nil {
			_, _ = m.Apply(entry)
		}
	})
}
