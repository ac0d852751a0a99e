package router

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// wantLongWaits checks what the router's probes tell group 0 of its services.
func (s *script) wantLongWaits(want string) {
	s.Helper()
	got, clock := "", new(control.Clock)
	if err := proto.Unmarshal(s.links.probeFrame(grid.Path{}, s.links.groups[0])[1:], clock); err != nil {
		s.Fatal(err)
	}
	for _, w := range clock.LongWaits {
		got += fmt.Sprintf("%s: %d calls", w.Address, w.Calls)
	}
	if got != want {
		s.Fatalf("the long waits are %q, want %q", got, want)
	}
}

func TestProbesTellOfCallsThatWaitLong(t *testing.T) {
	s := newBacklog(t)
	s.passLed(4 * time.Second)
	s.wantLongWaits("")
	s.passLed(2 * time.Second)
	s.wantLongWaits("a: 7 calls")
	s.acknowledge(0, grid.Replied, short, 3, 4, 5, 6, 7, 8, 9)
	s.passLed(time.Second)
	s.wantLongWaits("")
}

func TestADeferredReplyIsNoLongWait(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.acknowledge(0, grid.Taken, short, 2)
	for range 15 {
		s.passLed(time.Second)
		s.call("a", 3)
		s.wantLongWaits("")
		s.acknowledge(0, grid.Taken, short, 3)
	}
}

// The calls in the backlog are always young here, as when clients time out and resend. Their stamps are old.
func TestAResentCallHasWaitedSinceItsStampIfTheServiceWasOverloaded(t *testing.T) {
	for stampAge, want := range map[time.Duration]string{0: "", time.Minute: "a: 2 calls"} {
		s := newScript(t)
		call := func(n uint64) { s.callWith(Call{Number: n, FirstSent: grid.Time(s.now - stampAge)}) }
		call(2)
		call(3)
		for n := uint64(2); n < 9; n++ {
			s.acknowledge(0, grid.Replied, long, n)
			call(n + 2)
			if s.passLed(time.Second); n < 5 {
				s.wantLongWaits("")
			}
		}
		s.wantLongWaits(want)
	}
}

// P1224.
func TestTheWaitsOfACallAndOfThoseThatItMakesAddUp(t *testing.T) {
	s := newScript(t)
	s.call("a", 2)
	s.passLed(4 * time.Second)
	s.answerLatest(2, grid.Taken, grid.OnwardWait{Wait: 4 * time.Second, Group: 1})
	s.wantLongWaits("")
	s.passLed(2 * time.Second)
	s.wantLongWaits("a: 1 calls")
	s.passLed(3 * time.Second) // it may be a long poll by now
	s.wantLongWaits("")
}
