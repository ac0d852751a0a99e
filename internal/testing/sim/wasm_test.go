package sim

import (
	"strconv"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/sandbox/guestbuild"
)

func TestARealModuleCountsThroughMovesAndPowerCuts(t *testing.T) {
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	engine, err := sandbox.NewEngine("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })

	scenario(t, calm(2, 3), func(s *simulation) {
		s.load = engine.Load
		counter := s.create(code, 0)[0]
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary: its replies are the evidence

		const calls = 300
		from := s.newSession(counter)
		s.often(10*time.Millisecond, func() bool {
			s.call(from, "add", []byte("1"), func(o *outcome) {
				if string(o.body) != strconv.FormatUint(o.number, 10) {
					s.fail("%v was answered %q", o, o.body)
				}
			})
			return from.numbers < calls
		})
		for _, destination := range []grid.GroupID{1, 0} {
			s.pass(300 * time.Millisecond)
			s.when(phaseCommitted, func(*sighting) { s.cutPowerOfGrid(nil)() })
			s.move(counter, destination)
			s.await(waitLimit, s.unreadyReplicas)
		}
		s.await(waitLimit, func() string { return unless(from.received() == calls, "the counting has not ended") })
	})
}
