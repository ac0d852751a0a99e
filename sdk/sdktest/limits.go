package sdktest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A real grid's limits, in bytes.
const (
	maxBody        = 1 << 20
	maxContext     = 3 << 10
	maxKey         = 512
	maxValue       = 1 << 20
	maxName        = 255
	maxAddress     = 128
	maxMethod      = 128 // of a call
	maxTopic       = 128
	maxEvent       = 64 << 10
	maxReason      = 1024
	maxEffectBytes = 8 << 20 // that one handler writes, overwrites and sends
)

// Its other limits.
const (
	maxEffects       = 1024      // of one handler: its calls, its replies, and its changes to timers, each
	maxTimers        = 1024      // of one service
	maxPassingTimers = 32        // that are set for past times, ahead of one that is due
	maxTimeout       = time.Hour // how far ahead a deferred reply's timeout may be
)

var (
	errTimers  = errors.New("too many timers, or too large a timer")
	errTooMuch = errors.New("the handler wrote or sent too much")
)

// A handler that is stopped by one of those ends as if it had trapped, but its caller is told only the cause.
type stopped struct{ error }

func (stopped) Is(target error) bool { return target == errTrap }

// stop ends the handler. As on a grid, it fails even if it recovers.
func (h *handling) stop(cause error) {
	h.stoppedBy = cmp.Or(h.stoppedBy, cause)
	panic(cause)
}

func (h *handling) trap(words string) { h.stop(fmt.Errorf("%w: %s", errTrap, words)) }

func (h *handling) limit(what string, size, most int) {
	if size > most {
		h.trap(tooLarge(what, size, most))
	}
}

func tooLarge(what string, size, most int) string {
	return fmt.Sprintf("%s of %d bytes is too large: the limit is %d", what, size, most)
}

// reason returns as much of a handler's words as its caller is told.
func reason(text string) string { return strings.ToValidUTF8(text[:min(len(text), maxReason)], "?") }

func (h *handling) countWrite(key string, value []byte) {
	if h.effectBytes += len(value); h.effectBytes > maxEffectBytes {
		h.stop(stopped{errTooMuch})
	}
	h.effectBytes += 1 + len(key) + len(h.store[key])
}

func (h *handling) countTimerChange() {
	if h.timerChanges++; h.timerChanges > maxEffects {
		h.stop(stopped{errTooMuch})
	}
}

// full reports whether the handler, having made this many calls or replies, may not make one more with this body.
func (h *handling) full(made int, body []byte) bool {
	return made >= maxEffects || h.effectBytes+len(body) > maxEffectBytes
}
