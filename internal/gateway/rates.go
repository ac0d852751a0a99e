package gateway

import (
	"hash/maphash"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A token's rate is for the calls that a program makes. What its client must send to see those through would otherwise crowd them out.

const (
	// earnsResend is how long the gateway must have held a call, before giving it up, for the resend to be free.
	// So a token's limit of calls in flight bounds how many of those come in a second.
	earnsResend = 2 * time.Second
	// resendWindow is how long a free resend may be put off.
	resendWindow = time.Minute
)

// rateFor returns the limiter to which a request is charged. Acknowledgements, questions for eras and withdrawals, which run no handler, have their own.
func (b *bearer) rateFor(r *http.Request) *rate.Limiter {
	if r.ContentLength != 0 || !strings.HasPrefix(r.URL.Path, callPath) {
		return b.rate
	}
	c, identified, d := parseCall(r.URL.EscapedPath(), r.Header)
	if takeForAck(&c, true); d == nil && identified && (c.IsUpkeep() || c.IsWithdrawal()) {
		return b.upkeep
	}
	return b.rate
}

// freeResends has the calls of one pipeline that the gateway has given up, because their replies are deferred or their groups are down.
// It is nil if the token has no rate.
type freeResends struct {
	seed maphash.Seed

	mu      sync.Mutex
	open    map[uint64]heldCall  // by tag
	givenUp map[uint64]time.Time // by the hash of the identity
	sweptAt time.Time
}

type heldCall struct {
	identity uint64
	since    time.Time
}

func newFreeResends(b *bearer) *freeResends {
	if b.rate == nil {
		return nil
	}
	return &freeResends{seed: maphash.MakeSeed(), open: map[uint64]heldCall{}, givenUp: map[uint64]time.Time{}}
}

func (f *freeResends) identity(c *pipeline.Call) uint64 {
	return maphash.Comparable(f.seed, [...]uint64{maphash.Bytes(f.seed, c.Address), maphash.Bytes(f.seed, c.Session), c.Number})
}

// take reports whether a call is a free resend, and uses that up.
func (f *freeResends) take(c *pipeline.Call) bool {
	identity := f.identity(c)
	f.mu.Lock()
	defer f.mu.Unlock()
	at, ok := f.givenUp[identity]
	delete(f.givenUp, identity)
	return ok && time.Since(at) < resendWindow
}

// begin notes a call that goes to the router.
func (f *freeResends) begin(c *pipeline.Call) {
	if f == nil || c.IsUpkeep() {
		return
	}
	call := heldCall{f.identity(c), time.Now()}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open[c.Tag] = call
}

// end takes the router's answer.
func (f *freeResends) end(tag uint64, code outcome.Code) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	call, ok := f.open[tag]
	if delete(f.open, tag); !ok || code != outcome.Timeout && code != outcome.Unavailable && code != outcome.Busy || time.Since(call.since) < earnsResend {
		return
	}
	now := time.Now()
	if f.givenUp[call.identity] = now; now.Sub(f.sweptAt) >= resendWindow {
		f.sweptAt = now
		maps.DeleteFunc(f.givenUp, func(_ uint64, at time.Time) bool { return now.Sub(at) >= resendWindow })
	}
}
