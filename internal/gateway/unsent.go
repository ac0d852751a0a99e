package gateway

import (
	"io"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

const (
	// maxCopiedBytes is the largest body that the router's lane copies. It serves all clients, and one answer from a
	// group may be for thousands of resends.
	maxCopiedBytes = 4 << 10
	// turnBytes is about how much of the large bodies a pipe writes before small outcomes have their next turn.
	// After more than that of small ones, the large ones get as much.
	turnBytes = grid.MaxBodyBytes / 2
	// droppedBytes is charged for the record of an outcome that has been dropped.
	droppedBytes = 128
	// longestUnsent is how long a large outcome waits for a slow client. The client is then told of a timeout, and resends the call.
	// That has the service keep the outcome for another grid.OutcomeTTL, if it comes in the second half of that time.
	longestUnsent = grid.OutcomeTTL / 4
)

// unsent holds the outcomes that a pipe has yet to write. They may go in any order.
type unsent struct {
	batch   pipeline.Batch
	large   []largeOutcome
	dropped []droppedOutcome
	bytes   int64
}

// A largeOutcome shares its body, until it is written.
type largeOutcome struct {
	pipeline.Outcome
	came time.Time
}

// A droppedOutcome is a large one for which the token had no room. Its service keeps it, so the client is told of a timeout, and
// resends the call. Until longestUnsent it is told only as large outcomes leave, or its resends would fetch them again and again in vain.
type droppedOutcome struct {
	timeout   pipeline.Outcome
	bodyBytes int
	came      time.Time
}

// timeoutFor has the outcome's route, so that the client doesn't take this gateway for one that is cut off.
func timeoutFor(o *pipeline.Outcome) pipeline.Outcome {
	return pipeline.Outcome{Tag: o.Tag, Code: outcome.Timeout, Route: o.Route}
}

func (u *unsent) drop(o *pipeline.Outcome, now time.Time) (bytes int64) {
	u.dropped = append(u.dropped, droppedOutcome{timeoutFor(o), len(o.Body), now})
	u.bytes += droppedBytes
	return droppedBytes
}

// add reads the clock only for a large outcome.
func (u *unsent) add(o *pipeline.Outcome, now func() time.Time) (bytes int64) {
	if len(o.Body) > maxCopiedBytes {
		u.large, bytes = append(u.large, largeOutcome{*o, now()}), int64(len(o.Body))
	} else {
		before := u.batch.Len()
		u.batch.AddOutcome(o)
		bytes = int64(u.batch.Len() - before)
	}
	u.bytes += bytes
	return bytes
}

// smallBytes leaves out the large outcomes.
func (u *unsent) smallBytes() int64 { return int64(u.batch.Len() + len(u.dropped)*droppedBytes) }

// takeTurn moves all small outcomes, and the oldest large and dropped ones, to an empty unsent. It gives up the large ones behind those
// that have waited for longestUnsent, and returns the bytes of their bodies.
func (u *unsent) takeTurn(turn *unsent, now time.Time) (freed int64) {
	turn.batch, u.batch = u.batch, turn.batch
	count, bytes := 0, 0
	for ; count < len(u.large) && bytes < max(turnBytes, turn.batch.Len()); count++ {
		bytes += len(u.large[count].Body)
	}
	turn.large, turn.bytes, u.large = u.large[:count:count], int64(turn.batch.Len()+bytes), u.large[count:]
	tooOld := func(came time.Time) bool { return now.Sub(came) >= longestUnsent }
	for ; len(u.large) > 0 && tooOld(u.large[0].came); u.large = u.large[1:] {
		timeout := timeoutFor(&u.large[0].Outcome)
		turn.batch.AddOutcome(&timeout)
		freed += int64(len(u.large[0].Body))
		u.large[0] = largeOutcome{}
	}
	for bytes = 0; len(u.dropped) > 0 && (bytes < turnBytes || tooOld(u.dropped[0].came)); u.dropped = u.dropped[1:] {
		turn.batch.AddOutcome(&u.dropped[0].timeout)
		bytes, turn.bytes = bytes+u.dropped[0].bodyBytes, turn.bytes+droppedBytes
	}
	u.bytes -= turn.bytes + freed
	if len(u.large) == 0 {
		u.large = nil
	}
	if len(u.dropped) == 0 {
		u.dropped = nil
	}
	return freed
}

// flush writes the outcomes, or a heartbeat if there is none.
func (u *unsent) flush(w io.Writer) error {
	for i := range u.large {
		u.batch.AddOutcome(&u.large[i].Outcome)
	}
	clear(u.large) // those that still wait share its array
	u.large, u.bytes = nil, 0
	return u.batch.Flush(w)
}
