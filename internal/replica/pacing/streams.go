package pacing

import "time"

const (
	// pausePerCost makes sending take an eighth of a leader's time at most. Receiving the peers' frames takes about as much again.
	pausePerCost = 8
	// smallFrameBytes is the size up to which a frame's cost is mostly fixed. Batching saves only that part.
	smallFrameBytes = 16 << 10
	// maxFrameCost is more than a send takes on any healthy machine. A longer one has waited for a CPU.
	maxFrameCost = 60 * time.Microsecond
	// costStep is the part of itself, one in this many, by which the estimate moves toward each sample.
	costStep = 32
	// usualRounds is over about how many rounds the usual pause is averaged.
	usualRounds = 8
)

// Rounds spaces the rounds in which a leader sends a frame to each peer that has slices waiting. A leader with few peers, or
// with cheap packets, sends after every entry. One with many batches more, and doesn't spend its core on packets.
// It has no clock. journal/pacing-streams.md has the figures.
type Rounds struct {
	least time.Duration
	cost  time.Duration // about the median of the samples, so a send that was interrupted counts for little
	next  time.Duration
	usual time.Duration
}

// NewRounds takes a frame to cost no less than least.
func NewRounds(least time.Duration) Rounds { return Rounds{least: least, cost: least} }

// Observe takes the time that it took to send one frame.
func (r *Rounds) Observe(bytes int, took time.Duration) {
	switch step := r.cost/costStep + 1; {
	case bytes > smallFrameBytes:
	case min(took, maxFrameCost) > r.cost:
		r.cost += step
	default:
		r.cost = max(r.cost-step, r.least)
	}
}

// Pause is the time from a round of so many frames to the next.
func (r *Rounds) Pause(frames int) time.Duration {
	return time.Duration(frames) * r.cost * pausePerCost
}

// Begin notes that a round of so many frames begins now. One that is late lets the next be early by up to half a pause. So
// entries that are a pause apart find their rounds open, though some take longer than others.
func (r *Rounds) Begin(now time.Duration, frames int) {
	pause := r.Pause(frames)
	r.next, r.usual = max(r.next+pause, now+pause/2), r.usual+(pause-r.usual)/usualRounds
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
