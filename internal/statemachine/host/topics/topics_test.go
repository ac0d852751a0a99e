package topics

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/events"
)

// A memory is a Store that spoils each value at its next use, as the real ones may.
type memory struct {
	pairs map[string][]byte
	lent  []byte
	gets  int
}

func (m *memory) Get(key []byte) ([]byte, bool) {
	value, found := m.pairs[string(key)]
	clear(m.lent)
	m.lent, m.gets = slices.Clone(value), m.gets+1
	return m.lent, found
}

func (m *memory) Put(key, value []byte) error {
	m.pairs[string(key)] = slices.Clone(value)
	return nil
}

func (m *memory) Delete(key []byte) error {
	delete(m.pairs, string(key))
	return nil
}

func (m *memory) bytes() (n int) {
	for key, value := range m.pairs {
		n += len(key) + len(value)
	}
	return n
}

func TestEveryPositionIsFollowedByItsEventsOrAGap(t *testing.T) {
	for seed := range uint64(40) {
		r, l, m := rand.New(rand.NewPCG(seed, 0)), limits.Default(), &memory{pairs: map[string][]byte{}}
		l.Topics.KeptEvents.Set(1 + r.IntN(40))
		l.Topics.KeptBytes.Set(1 + r.IntN(500))
		l.Topics.PageBytes.Set(1 + r.IntN(100))
		l.Fanout.ReadBytes.Set(1 + r.IntN(300))
		var topic Topic
		all := []events.Event{{}}
		for n := range uint64(150) {
			body := bytes.Repeat([]byte{byte(n)}, r.IntN(30))
			if err := topic.Publish(m, []byte("t"), body, Lives{}, &l.Topics); err != nil {
				t.Fatal(err)
			}
			all = append(all, events.Event{ID: events.ID{Number: n + 1}, Body: body})
			for i, at := range all {
				p, err := topic.Read(m, events.Request{Topic: "t", After: at.ID}, Lives{}, &l.Fanout.ReadBytes)
				kept, keptBytes := all[p.From.Number+1:], 0
				for _, e := range kept {
					keptBytes += 1 + len(e.Body)
				}
				if err != nil || p.End != all[n+1].ID || p.Gap != (p.From != at.ID) || p.From.Number < at.ID.Number || len(p.Events) == 0 && i <= int(n) ||
					p.Gap && (len(kept) < l.Topics.KeptEvents.Get() || keptBytes < l.Topics.KeptBytes.Get()) ||
					!slices.EqualFunc(p.Events, kept[:len(p.Events)], func(a, b events.Event) bool { return a.ID == b.ID && bytes.Equal(a.Body, b.Body) }) {
					t.Fatalf("seed %d: after %v of %d events: %+v, %v", seed, at.ID, n+1, p, err)
				}
			}
		}
	}
}

func TestATopicStaysWithinItsBoundAndIsFollowedByFewReads(t *testing.T) {
	l, m := limits.Default(), &memory{pairs: map[string][]byte{}}
	var topic Topic
	const published = 50_000
	for range published {
		topic.Publish(m, []byte("t"), make([]byte, 100), Lives{}, &l.Topics)
	}
	if m.bytes() > 2<<20 || m.gets > published*5/4 {
		t.Errorf("it stores %d bytes, and has read %d values", m.bytes(), m.gets)
	}
	m.gets = 0
	if p, _ := topic.Read(m, events.Request{Topic: "t", After: events.ID{Number: published - 1}}, Lives{}, &l.Fanout.ReadBytes); len(p.Events) != 1 || m.gets > 2 {
		t.Errorf("%d events have taken %d reads", len(p.Events), m.gets)
	}
}

func TestWhatAnImportHasSpoiltIsAnErrorOrHarmless(t *testing.T) {
	l, r := limits.Default(), rand.New(rand.NewPCG(1, 1))
	l.Topics.KeptEvents.Set(3)
	l.Topics.KeptBytes.Set(1)
	l.Topics.PageBytes.Set(8)
	refused := 0
	for range 3000 {
		m, topic := &memory{pairs: map[string][]byte{}}, Topic{}
		for range 12 {
			topic.Publish(m, []byte("t"), []byte("abc"), Lives{}, &l.Topics)
		}
		key := string([][]byte{topic.key, topic.keyOf(topic.next - 1)}[r.IntN(2)])
		at := r.IntN(len(m.pairs[key]))
		m.pairs[key] = slices.Replace(m.pairs[key], at, at+1, append(bytes.Repeat([]byte{0xff}, r.IntN(10)), byte(r.IntN(128)))...)
		m.gets = 0
		_, err := topic.Read(m, events.Request{Topic: "t", After: events.ID{Number: r.Uint64N(14)}}, Lives{}, &l.Fanout.ReadBytes)
		if topic.Publish(m, []byte("t"), []byte("long enough"), Lives{}, &l.Topics); m.gets > 300 {
			t.Fatalf("%d reads", m.gets)
		} else if err != nil {
			refused++
		}
	}
	if refused == 0 {
		t.Error("none was refused")
	}
}
