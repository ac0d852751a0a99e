package stream

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian/internal/limits"
	"meridian/internal/wire"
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
			"restart": func(*rapid.T) { sender, receiver = reload(sender), reload(receiver) },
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

func reload(s *Set) *Set {
	loaded, r := new(NewSet(&defaults.Machine)), wire.Read(bytes.Join(s.Save(), nil))
	loaded.Load(&r)
	return loaded
}

func FuzzLoad(f *testing.F) {
	s := new(NewSet(&defaults.Machine))
	s.Send(3, []byte("message"))
	s.End()
	f.Add(bytes.Join(s.Save(), nil))
	f.Fuzz(func(t *testing.T, saved []byte) {
		r := wire.Read(saved)
		new(NewSet(&defaults.Machine)).Load(&r)
	})
}
