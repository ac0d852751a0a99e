package stream

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

var defaults = limits.Default()

// Frames are lost, repeated and reordered, and both ends restart from checkpoints.
func TestEveryMessageArrivesOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender, receiver := new(NewSet(&defaults.Machine)), new(NewSet(&defaults.Machine))
		var sent, got []string
		var made []Slice // every slice that ever was, so that any may turn up at any time
		offer := func(number int) {
			if receiver.Take(0, uint64(number)) {
				for r := wire.Read(made[number-1].Data); r.More(); {
					got = append(got, string(r.Bytes()))
				}
			}
			receiver.End()
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				for range rapid.IntRange(1, 3).Draw(t, "messages") {
					sent = append(sent, fmt.Sprint(len(sent)))
					sender.Send(1, []byte(sent[len(sent)-1]))
				}
				made = append(made, sender.End()[0].Slices...)
			},
			"offer": func(t *rapid.T) {
				if len(made) > 0 {
					offer(rapid.IntRange(1, len(made)).Draw(t, "number"))
				}
			},
			"ack": func(t *rapid.T) {
				for _, u := range receiver.All() {
					sender.Ack(1, rapid.Uint64Range(0, u.Received).Draw(t, "ack"))
					sender.End()
				}
			},
			"restart": func(*rapid.T) { sender, receiver = disk{}.reload(sender), disk{}.reload(receiver) },
		})
		for _, u := range sender.All() { // what the sender still has is enough to finish
			for i := range u.Slices {
				offer(int(u.Acked) + i + 1)
			}
		}
		if !slices.Equal(sent, got) {
			t.Fatalf("sent %v, got %v", sent, got)
		}
	})
}

// Three senders and the control messages share a stream that is nearly always long.
func TestEachSendersMessagesArriveOnceAndInOrder(t *testing.T) {
	small := limits.Default()
	small.Machine.LongStreamBytes.Set(200)
	small.Machine.SliceBytes.Set(50)
	small.Machine.PiecesAboveBytes.Set(150)
	rapid.Check(t, func(t *rapid.T) {
		own, twins := disk{}, disk{}
		s, twin := new(NewSet(&small.Machine)), new(NewSet(&small.Machine)) // only the twin restarts
		var sent, got [4][]string
		made := uint64(0)
		entry := func(do func(*Set)) {
			do(s)
			do(twin)
			updates := s.End()
			if other := twin.End(); fmt.Sprint(updates) != fmt.Sprint(other) {
				t.Fatalf("a restart has changed %v to %v", updates, other)
			}
			for _, slice := range updates[0].Slices {
				made++
				for r := wire.Read(slice.Data); r.More(); {
					m := r.Bytes()
					got[m[0]] = append(got[m[0]], string(m))
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				from := rapid.IntRange(0, 3).Draw(t, "sender")
				m := fmt.Appendf([]byte{byte(from)}, "%*d", rapid.IntRange(1, 120).Draw(t, "size"), len(sent[from]))
				sent[from] = append(sent[from], string(m))
				entry(func(s *Set) {
					if from == 0 {
						s.Send(1, m)
					} else {
						s.SendFor(grid.ServiceID(from), 1, m)
					}
				})
			},
			"ack": func(t *rapid.T) {
				number := rapid.Uint64Range(0, made).Draw(t, "ack")
				entry(func(s *Set) { s.Ack(1, number) })
			},
			"restart": func(*rapid.T) { twin = twins.reload(twin) },
			"save": func(t *rapid.T) {
				_, once := s.Unsaved()
				state, written := own.save(s)
				if twinState, _ := twins.save(twin); written != once || !bytes.Equal(state, twinState) || !reflect.DeepEqual(own, twins) {
					t.Fatalf("it wrote %d bytes for %d, or not what its twin has", written, once)
				}
				if _, again := own.save(s); again > 0 {
					t.Fatalf("%d bytes were written again", again)
				}
			},
		})
		for s.Backlog(1) > 0 {
			entry(func(s *Set) { s.Ack(1, made) })
		}
		if !reflect.DeepEqual(sent, got) {
			t.Fatalf("sent %v, got %v", sent, got)
		}
	})
}

func TestHeavySendersKeepAStreamShortAndTakeTurns(t *testing.T) {
	const heavy, light = 50, 99
	s, large := new(NewSet(&defaults.Machine)), make([]byte, 64<<10)
	for sender := range grid.ServiceID(heavy) {
		for range 32 {
			s.SendFor(sender, 1, large)
		}
	}
	for s.End(); s.Backlog(1) > 0; s.End() {
		if s.SendFor(light, 1, large[:1000]); s.Waiting(light, 1) > 0 {
			t.Fatal("a light sender has to wait")
		}
		if ahead := s.peers[1].bytes; ahead > 3*defaults.Machine.LongStreamBytes.Get() {
			t.Fatalf("%d KiB are ahead of it", ahead>>10)
		}
		if early, late := s.Waiting(heavy/2, 1), s.Waiting(heavy-1, 1); late-early > 2*defaults.Machine.SliceBytes.Get() {
			t.Fatalf("one sender has %d KiB left, and another %d", early>>10, late>>10)
		}
		s.End()
		s.Ack(1, s.Mark(1))
	}
}

func TestClosingAStreamReturnsWhatWaitedForIt(t *testing.T) {
	s, returned := new(NewSet(&defaults.Machine)), 0
	for range 10 {
		s.SendFor(7, 1, make([]byte, 1<<20))
	}
	for _, slice := range s.Close(1) {
		returned += len(slice.Data)
	}
	if returned>>20 != 10 || s.Backlog(1) > 0 || len(s.long) > 0 {
		t.Fatalf("it returned %d bytes, and %d are left", returned, s.Backlog(1))
	}
}

// A disk has the piles of one set's checkpoints.
type disk map[uint16]map[uint64][]byte

// save returns the state, and how much it has written beside that.
func (d disk) save(s *Set) (state []byte, written int) {
	parts, piles := s.Save()
	for _, p := range piles {
		if d[p.Number] == nil {
			d[p.Number] = map[uint64][]byte{}
		}
		for _, piece := range p.Changes {
			if len(d[p.Number][piece.ID]) != piece.OldBytes || piece.Data != nil && piece.ID < p.Lowest {
				panic("a change doesn't fit the disk")
			}
			if d[p.Number][piece.ID], written = bytes.Clone(piece.Data), written+max(0, len(piece.Data)-piece.OldBytes); piece.Data == nil {
				delete(d[p.Number], piece.ID)
			}
		}
		if len(d[p.Number]) == 0 {
			delete(d, p.Number)
		}
	}
	return bytes.Join(parts, nil), written
}

func (d disk) pile(number uint16) (map[uint64][]byte, error) { return d[number], nil }

func (d disk) reload(s *Set) *Set {
	state, _ := d.save(s)
	loaded, r := new(NewSet(s.limits)), wire.Read(state)
	if loaded.Load(&r, d.pile) != nil || r.Err() != nil {
		panic("it doesn't load")
	}
	return loaded
}

func FuzzLoad(f *testing.F) {
	s := new(NewSet(&defaults.Machine))
	s.Send(3, []byte("message"))
	s.End()
	state, _ := disk{}.save(s)
	f.Add(state)
	f.Fuzz(func(t *testing.T, saved []byte) {
		r := wire.Read(saved)
		_ = new(NewSet(&defaults.Machine)).Load(&r, disk{}.pile)
	})
}
