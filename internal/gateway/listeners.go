package gateway

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/connlimit"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/outcome"
)

const (
	// maxListeners bounds a gateway's subscriptions, of about 40 KiB each. They also leave an eighth of its clients' files to calls.
	maxListeners = 100_000
	// maxStuckBytes bounds the events that one account's listeners hold while their clients don't read.
	maxStuckBytes = 64 << 20
	sweepEvery    = time.Second
)

// listeners has the open subscriptions. One account may take all places. But when none is free, a newcomer takes that of the
// newest listener of the account which has most, so each can always have an equal part.
type listeners struct {
	mu        sync.Mutex
	places    int
	count     int
	byAccount map[*account]*list.List // of *listener, oldest first
}

func newListeners() *listeners {
	files := connlimit.Files(connlimit.ClientsShare)
	return &listeners{places: min(maxListeners, files-files/8), byAccount: map[*account]*list.List{}}
}

// A listener is one subscription's response. A write has no deadline, which would cost more than the write: sweep ends it instead.
type listener struct {
	bearer  *bearer
	w       http.ResponseWriter
	control *http.ResponseController
	ctx     context.Context
	end     context.CancelCauseFunc
	beat    chan struct{} // has room for one

	mu      sync.Mutex               // is held during a write
	writes  atomic.Uint64            // that have begun
	writing atomic.Pointer[[][]byte] // the parts of one that has yet to end, which never change

	// Under the lock of listeners.
	place *list.Element // nil once it has lost that
	seen  uint64        // its writes at the last sweep
	still time.Duration // for how long those have not changed
}

var errDisplaced = errors.New("this gateway is full of listeners, and others than this token's tenant have fewer")

func (ls *listeners) add(ctx context.Context, w http.ResponseWriter, b *bearer) (*listener, *denial) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	own := ls.byAccount[b.account]
	if own == nil {
		own = list.New()
	}
	if b.listening().Load() >= int64(b.InFlight) {
		return nil, &denial{outcome.RateLimited, b.limitReached(fmt.Sprintf("may have %d subscriptions", b.InFlight))}
	}
	if ls.count >= ls.places {
		most := own
		for _, other := range ls.byAccount {
			if other.Len() > most.Len() {
				most = other
			}
		}
		if most.Len() <= own.Len()+1 {
			return nil, &denial{outcome.RateLimited, b.limitReached(fmt.Sprintf("has its share of the %d listeners that this gateway may have", ls.places))}
		}
		ls.cut(most.Back().Value.(*listener), errDisplaced)
	}
	l := &listener{bearer: b, w: w, control: http.NewResponseController(w), beat: make(chan struct{}, 1)}
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.place, ls.byAccount[b.account], ls.count = own.PushBack(l), own, ls.count+1
	b.listening().Add(1)
	return l, nil
}

// remove must be called before the listener's handler returns.
func (ls *listeners) remove(l *listener) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.unlist(l)
	l.end(nil)
	l.bearer.listening().Add(-1)
}

// listening counts a token's subscriptions. Like calls in flight, a user's count for all of its tokens, so that renewing one buys nothing.
func (b *bearer) listening() *atomic.Int64 {
	if b.user != nil {
		return &b.user.listeners
	}
	return &b.listeners
}

func (ls *listeners) unlist(l *listener) {
	if l.place == nil {
		return
	}
	own := ls.byAccount[l.bearer.account]
	if own.Remove(l.place); own.Len() == 0 {
		delete(ls.byAccount, l.bearer.account)
	}
	l.place, ls.count = nil, ls.count-1
}

// cut ends a subscription, and soon any write of it. Its client can resume.
func (ls *listeners) cut(l *listener, why error) {
	ls.unlist(l)
	l.end(why)
	l.control.SetWriteDeadline(time.Now().Add(farewellTimeout))
}

func (ls *listeners) len() float64 {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return float64(ls.count)
}

// run sweeps until ctx ends, and then cuts all. It counts those that it cuts for not reading.
func (ls *listeners) run(ctx context.Context, stalled func()) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		ls.sweep(ctx.Err(), stalled)
	}
}

// sweep has idle listeners send a heartbeat, and cuts those whose writes are stuck.
func (ls *listeners) sweep(stopping error, stalled func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, own := range ls.byAccount {
		var stuck heldEvents
		for place := own.Front(); place != nil; {
			l := place.Value.(*listener)
			if place, l.still = place.Next(), l.still+sweepEvery; l.seen != l.writes.Load() {
				l.seen, l.still = l.writes.Load(), 0
			}
			switch parts := l.writing.Load(); {
			case stopping != nil || l.ctx.Err() != nil:
				ls.cut(l, stopping)
			case parts == nil && l.still >= events.HeartbeatEvery-sweepEvery:
				select {
				case l.beat <- struct{}{}:
				default:
				}
			case parts == nil || l.still == 0:
			case l.still >= bodyTimeout || !stuck.admit(*parts):
				ls.cut(l, nil)
				stalled()
			}
		}
	}
}

// heldEvents counts the memory that blocked writes hold. A topic's listeners are given tails of the same texts, and each text counts once.
type heldEvents struct {
	bytes   int
	longest map[*byte]int // tail of each text, by its last byte
}

// admit counts a write, unless that would pass maxStuckBytes.
func (h *heldEvents) admit(parts [][]byte) bool {
	more := 0
	for _, part := range parts {
		if len(part) > 0 {
			more += max(0, len(part)-h.longest[&part[len(part)-1]])
		}
	}
	if h.bytes+more > maxStuckBytes {
		return false
	}
	if h.bytes += more; h.longest == nil {
		h.longest = map[*byte]int{}
	}
	for _, part := range parts {
		if len(part) > 0 {
			last := &part[len(part)-1]
			h.longest[last] = max(h.longest[last], len(part))
		}
	}
	return true
}

// send writes unless the subscription has ended, and reports whether that goes on. Any goroutine may call it.
func (l *listener) send(parts ...[]byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil && !l.write(parts...) {
		l.end(nil)
	}
	return l.ctx.Err() == nil
}

// write needs the listener's lock. It reports whether the connection has taken all.
func (l *listener) write(parts ...[]byte) bool {
	l.writes.Add(1)
	l.writing.Store(new(slices.Clone(parts))) // the caller reuses that list, while a sweep may still read this one
	defer l.writing.Store(nil)
	for _, part := range parts {
		if _, err := l.w.Write(part); err != nil {
			return false
		}
	}
	return l.control.Flush() == nil
}

// await returns why the subscription has ended. It sends heartbeats meanwhile.
func (l *listener) await(failed <-chan fanout.Delivery) *router.Outcome {
	for {
		select {
		case d := <-failed:
			if l.ctx.Err() == nil {
				return d.Failure
			}
		case <-l.beat:
			l.send([]byte(events.Heartbeat))
		case <-l.ctx.Done():
			return l.whyEnded()
		}
	}
}

func (l *listener) whyEnded() *router.Outcome {
	switch why := context.Cause(l.ctx); {
	case why == errDisplaced:
		return &router.Outcome{Code: outcome.RateLimited, RetryAfter: limitRetry, Body: []byte(why.Error())}
	case why == token.ErrExpired, why == token.ErrRevoked, why == errKeyRemoved:
		return &router.Outcome{Code: outcome.Unauthenticated, Body: []byte(why.Error())}
	}
	return &router.Outcome{Code: outcome.Unavailable}
}
