package gateway

import (
	"io"
	"net"
	"testing"
	"time"
)

// An endless connection always has more to be read.
type endless struct{ net.Conn }

func (endless) Read(p []byte) (int, error) { return len(p), nil }
func (endless) Close() error               { return nil }

func TestAStrangerIsReadSlowlyUntilItShowsATokenOrIsClosed(t *testing.T) {
	s := strangers{turn: make(chan struct{}, 1)}
	began := time.Now()
	if io.CopyN(io.Discard, s.meet(endless{}), 102*helping); time.Since(began) < 50*helpingTime {
		t.Errorf("a stranger's 100 helpings took %v", time.Since(began))
	}

	s.turn <- struct{}{} // and no other turn ever comes
	for _, release := range []func(*visitor){func(v *visitor) { v.recognise(new(bearer), false) }, func(v *visitor) { v.Close() }} {
		v := s.meet(endless{})
		io.CopyN(io.Discard, v, helping)
		go release(v)
		io.CopyN(io.Discard, v, 100*helping)
	}
}
