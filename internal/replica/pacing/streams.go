package pacing

import "time"

// usualRounds is over about how many rounds the usual pause is averaged.
const usualRounds = 8

// Rounds spaces the rounds in which a node sends a frame to each peer for which something waits. One with few peers sends at
// once. One with many batches more, and neither it nor they spend their cores on packets.
//
// The pause for a frame is a limit, and isn't measured: most of a packet's cost falls outside the process, on the kernel, a
// tunnel, the hypervisor and the receiver. It has no clock. journal/packets-of-a-leader.md has the figures.
type Rounds struct {
	next  time.Duration
	usual time.Duration
}

// Begin notes that a round begins now, which is to be followed by this pause. One that is late lets the next be early.
func (r *Rounds) Begin(now, pause time.Duration) {
	r.next, r.usual = max(r.next+pause, now+pause/earliest), r.usual+(pause-r.usual)/usualRounds
}

// UsualPause returns the mean pause of the latest rounds, or 0 if there has been none lately.
func (r *Rounds) UsualPause(now time.Duration) time.Duration {
	if now > r.next+usualRounds*r.usual {
		return 0
	}
	return r.usual
}

// Wait returns how long it is until the next round may begin.
func (r *Rounds) Wait(now time.Duration) time.Duration { return max(0, r.next-now) }

const (
	// maxRoundTrip is longer than any on Earth. A larger figure was measured across a pause.
	maxRoundTrip = 500 * time.Millisecond
	// nearAckTime is about how long a busy group in the same building takes to log, apply and acknowledge a window.
	nearAckTime = 20 * time.Millisecond
	// maxWindows keeps one peer's window within what a leader queues for its log.
	maxWindows = 4
)

// Window widens a window that suits a near peer, so that a distant one gets the same rate.
func Window(near int, roundTrip time.Duration) int {
	return near + int(int64(near)*int64(min(roundTrip, (maxWindows-1)*nearAckTime))/int64(nearAckTime))
}

// AckTime lengthens the time that a near peer's acknowledgement may take.
func AckTime(near, roundTrip time.Duration) time.Duration { return near + min(roundTrip, maxRoundTrip) }
