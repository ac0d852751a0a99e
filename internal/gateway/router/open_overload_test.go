package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/testing/knownbug"
)

// The service is offered 100 calls a second. After 10 s it can do only 10.
func TestRefusalsBeginWithinTwoSecondsOfCallsGrowingDearer(t *testing.T) {
	if knownbug.Open(t, "P1584", `the first refusal came after [5-9]`) {
		return
	}
	s, service, refused := newScript(t), slowService{}, false
	dearerAt := s.now + 10*time.Second
	for n := uint64(1); !refused && s.now < dearerAt+time.Minute; n++ {
		if s.now >= dearerAt {
			service.each = 100 * time.Millisecond
		}
		s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{n}, Number: 1, Timeout: time.Minute}}, func(o Outcome) {
			refused = refused || o.Code == outcome.Overloaded
		})
		s.pass(10 * time.Millisecond)
		service.step(s)
	}
	if took := s.now - dearerAt; took < 0 || took > 2*time.Second {
		t.Errorf("the first refusal came after %v", took)
	}
}

// The call waits 2 s for its service, 2 s for that one's callee, and 2 s for the next.
func TestAWaitThatIsSpreadOverThreeQueuesIsReported(t *testing.T) {
	if knownbug.Open(t, "P1585", `a: 1 calls`) {
		return
	}
	s := newScript(t)
	s.call("a", 2)
	s.passLed(2 * time.Second)
	s.answerLatest(2, grid.Taken, grid.OnwardWait{Wait: 2 * time.Second, Group: 1})
	s.passLed(4 * time.Second)
	s.wantLongWaits("a: 1 calls")
}
