package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// S1582.
func TestASmallBurstIsNoOverloadThoughItComesBitByBit(t *testing.T) {
	const calls = 30
	s, service, replied := newScript(t), slowService{each: 100 * time.Millisecond}, 0
	for made := 0; replied < calls; made++ {
		if made < calls {
			s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{uint64(made + 1)}, Number: 1, Timeout: time.Minute}}, func(o Outcome) {
				if replied++; o.Code != outcome.Replied {
					t.Fatalf("a call was told %v", o.Code)
				}
			})
		}
		s.pass(20 * time.Millisecond)
		service.step(s)
	}
}
