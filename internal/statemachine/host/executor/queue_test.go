package executor

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A modelled service runs random handlers, and keeps what they should have left in a map.
type modelled struct {
	Rules
	*rand.Rand
	t     *testing.T
	pairs map[string]string
	sum   store.Sum
}

func (s *modelled) Write([]byte, []byte, bool, int64) error { return nil }
func (s *modelled) Room() int64                             { return s.Int64N(4000) }
func (s *modelled) End() error                              { return nil }
func (s *modelled) Stored(grown store.Sum, _ bool)          { s.sum = s.sum.Plus(grown) }

func (s *modelled) Run(h sandbox.Host, _ *sandbox.Message, _ int64) (_ int64, err error) {
	pairs := maps.Clone(s.pairs)
	for range s.IntN(8) {
		key := []byte{byte(s.IntN(6))}
		switch n := s.IntN(20); {
		case n == 0:
			err = errors.Join(err, h.Delete(key))
			delete(pairs, string(key))
		case n == 1:
			first, value, ok := h.Next(nil, nil)
			if keys := slices.Sorted(maps.Keys(pairs)); ok != (len(keys) > 0) || ok && (string(first) != keys[0] || string(value) != pairs[keys[0]]) {
				s.t.Fatalf("the first pair is %q: %q, of %q", first, value, pairs)
			}
		case n < 10:
			want, has := pairs[string(key)]
			if value, ok := h.Get(key); ok != has || string(value) != want {
				s.t.Fatalf("%q has %q, want %q", key, value, want)
			}
		default:
			value := slices.Repeat([]byte{byte(s.Uint32())}, s.IntN(40))
			err = errors.Join(err, h.Put(key, value))
			pairs[string(key)] = string(value)
		}
	}
	if err != nil {
		s.t.Fatal(err)
	} else if s.IntN(4) == 0 {
		return 0, sandbox.ErrTrap
	}
	s.pairs = pairs
	return 0, nil
}

func TestQueuedWritesAreSeenUndoneAndSummedLikeDirectOnes(t *testing.T) {
	st, err := store.Open(vfs.NewMem(), "store", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer st.Close()
	l, r := &limits.Default().Host, rand.New(rand.NewPCG(1, 2))
	var x Executor
	x.Init(st, l, nil)
	var services [3]modelled
	for i := range services {
		services[i] = modelled{Rand: r, t: t, pairs: map[string]string{}}
	}
	for range 2000 {
		l.QueuedWrites.Set(1 + r.IntN(32))
		for !x.Crowded() {
			i := r.IntN(len(services))
			s := &services[i]
			if e := x.Execute(new(sandbox.Message), State{Program: s, Space: store.SpaceID(i + 1), Owner: s, Rules: s, Fuel: sandbox.MaxFuel}); e.Err == nil {
				s.Stored(e.Grown, false)
			}
		}
		x.Flush()
		for i, s := range services {
			var stored, want store.Sum
			st.Scan(store.SpaceID(i+1), nil, nil, func(key, value []byte) bool {
				stored = stored.Plus(store.SumOf(key, value))
				return true
			})
			for key, value := range s.pairs {
				want = want.Plus(store.SumOf(append([]byte{record.TagData}, key...), []byte(value)))
			}
			if stored != want || s.sum != want {
				t.Fatalf("the store has %v, and the service was told %v; want %v", stored, s.sum, want)
			}
		}
	}
}
