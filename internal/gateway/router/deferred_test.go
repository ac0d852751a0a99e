package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestOnlyACallThatWasTakenHasTheLongerTimeout(t *testing.T) {
	s := newScript(t)
	s.passLed(time.Second)
	for _, n := range []uint64{2, 3} {
		call := Call{Address: []byte("a"), Method: []byte("m"), Number: n, Timeout: scriptTimeout, DeferredTimeout: 10 * time.Minute}
		s.Call([]Call{call}, func(o Outcome) { s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v", n, o.Code)) })
	}
	s.pass(0)
	s.acknowledge(0, grid.Taken, short, 2)
	s.passLed(9 * time.Minute)
	s.wantOutcomes("3:timeout")
	s.passLed(time.Minute + time.Second)
	s.wantOutcomes("2:timeout")
}

// S940.
func TestATimeoutSaysWhetherTheServiceHasTakenTheCall(t *testing.T) {
	s := newScript(t)
	s.passLed(time.Second)
	for _, n := range []uint64{2, 3} {
		call := Call{Address: []byte("a"), Method: []byte("m"), Number: n, Timeout: time.Duration(n) * time.Second}
		s.Call([]Call{call}, func(o Outcome) {
			s.outcomes = append(s.outcomes, fmt.Sprintf("%d:%v:%v", n, o.Code, o.TakenBy.Epoch != 0))
		})
	}
	s.pass(0)
	s.acknowledge(0, grid.Taken, short, 2)
	s.passLed(2500 * time.Millisecond)
	s.wantOutcomes("2:timeout:true")
	s.passLed(2 * time.Second)
	s.wantOutcomes("3:timeout:false")
}
