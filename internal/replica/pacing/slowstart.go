package pacing

import "time"

// A SlowStart narrows the window of a stream that has to be sent again, until its backlog has gone.
//
// Whatever lost its slices has probably lost those of all the receiver's peers, and their windows together are many times what
// it can queue. So each begins with its share of one window, and may add as much as the receiver has lately acknowledged.
// They then send no faster than it works, and a stream that is alone has its whole window after a few round trips.
// The zero value narrows nothing.
type SlowStart struct {
	share  int
	period time.Duration
	lately int // bytes, fading over about a period
	at     time.Duration
}

// Begin takes the least window, and the time within which a receiver that keeps up acknowledges.
func (s *SlowStart) Begin(now time.Duration, share int, period time.Duration) {
	*s = SlowStart{share: max(share, 1), period: period, at: now}
}

// End is called when nothing waits to be sent.
func (s *SlowStart) End() { *s = SlowStart{} }

// Acked takes an acknowledgement.
func (s *SlowStart) Acked(now time.Duration, bytes int) {
	if s.share > 0 {
		s.lately, s.at = int(float64(s.lately+bytes)*float64(s.period)/float64(s.period+now-s.at)), now
	}
}

// Allows reports whether more may be sent while so many bytes are unacknowledged.
func (s *SlowStart) Allows(flying int) bool { return s.share == 0 || flying < s.share+s.lately }
