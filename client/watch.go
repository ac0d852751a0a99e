package client

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"meridian/internal/protocol/pipeline"
)

const (
	// A client's own upload can fill a router's queue, and a gateway's heartbeats then wait for acknowledgements that are in it.
	// So a silence may last for silentRoundTrips, up to slowestSilence.
	silentRoundTrips, slowestSilence = 4, 30 * time.Second
	// mostRetransmits is how often in a row TCP may send a packet again. On a fast network that takes 3 s.
	mostRetransmits = 4
)

var errUplink = errors.New("what is sent to the gateway doesn't arrive")

// An uplinkState is what the kernel knows of a socket's sending. It is zero if it can't be asked.
type uplinkState struct {
	roundTrip   time.Duration
	retransmits int // of the oldest packet. A gateway that only doesn't read causes none
}

// A watch fails the reads from a gateway that has missed its heartbeats: a paused process breaks no connection. It also does so if
// heartbeats come and nothing gets the other way, as on a path that loses large packets.
type watch struct {
	silence         time.Duration // that is allowed at first
	began, extended time.Time
	uplink          func() uplinkState // or nil
}

func (w *watch) silenceLimit(now time.Time) time.Duration {
	if now.Sub(w.began) > steadyAfter {
		return shortestSilence
	}
	return w.silence
}

func (w *watch) uplinkState() uplinkState {
	if w.uplink == nil {
		return uplinkState{}
	}
	return w.uplink()
}

type watchedSocket struct {
	net.Conn
	*watch
}

func (s watchedSocket) Read(b []byte) (int, error) {
	if now := time.Now(); now.Sub(s.extended) > pipeline.Heartbeat/2 {
		if s.uplinkState().retransmits >= mostRetransmits {
			return 0, errUplink
		}
		s.extended = now
		s.SetReadDeadline(now.Add(s.silenceLimit(now)))
	}
	n, err := s.Conn.Read(b)
	for again := timedOut(err); again; { // it may be this process that was paused, while the heartbeats came
		s.SetReadDeadline(time.Now().Add(pipeline.Heartbeat / 2))
		n, err = s.Conn.Read(b)
		again = timedOut(err) && time.Since(s.extended) < min(silentRoundTrips*s.uplinkState().roundTrip, slowestSilence)
	}
	return n, err
}

func timedOut(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}
