//go:build linux

package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	probeGap  = 5 * time.Millisecond // the least time from one call to the next
	aftermath = time.Second          // watched after a move has ended
	calm      = 2 * time.Second      // watched with no move, as a control; and as long before it, unwatched
)

// Stalls are the longest waits of a caller whose counter is moved.
type stalls struct {
	Moves   []float64 `json:"longest_wait_ms"` // for each move
	Took    []float64 `json:"took_ms"`
	Control float64   `json:"control_ms"`
	Resends int       `json:"resends"`
}

// A watch keeps the longest wait since it was last read.
type watch struct {
	mu      sync.Mutex
	longest time.Duration
	since   time.Time // when the call in flight was sent; zero if there is none
}

func (w *watch) begin() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Now()
	return w.since
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longest, w.since = max(w.longest, time.Since(w.since)), time.Time{}
}

// after lets d pass, waits for the call that is then in flight, and returns the longest wait.
func (w *watch) after(ctx context.Context, d time.Duration) (longest time.Duration, err error) {
	err = sleep(ctx, d)
	for now := time.Now(); err == nil; err = sleep(ctx, time.Millisecond) {
		w.mu.Lock()
		answered := w.since.IsZero() || w.since.After(now)
		if answered {
			longest, w.longest = w.longest, 0
		}
		w.mu.Unlock()
		if answered {
			break
		}
	}
	return longest, err
}

// An insistent line sends a call again until it is answered, which is safe for those with a number.
type insistent struct {
	line
	resends int
}

func (l *insistent) call(ctx context.Context, c call) ([]byte, error) {
	for {
		reply, err := l.line.call(ctx, c)
		if err == nil || time.Since(c.firstSent) > waitLimit || sleep(ctx, probeGap) != nil {
			return reply, err
		}
		l.resends++
	}
}

// measureMoves calls counter 0 without a break while it is moved there and back, n moves in all.
func measureMoves(ctx context.Context, sys system, n int) (s stalls, err error) {
	var w watch
	book, to, over := new(ledger), &insistent{line: sys.http()(0)}, make(chan struct{})
	defer to.close()
	both, running := errgroup.WithContext(ctx)
	both.Go(func() error {
		for number, pace := 1, time.Tick(probeGap); ; number++ {
			select {
			case <-over:
				return nil
			case <-pace:
			}
			if err := book.add(running, to, call{number: number, firstSent: w.begin()}); err != nil {
				return err
			}
			w.end()
		}
	})
	both.Go(func() error {
		defer close(over)
		return s.order(running, sys, &w, n)
	})
	if err := both.Wait(); err != nil {
		return s, err
	}
	s.Resends = to.resends
	return s, book.audit(ctx, to, 0)
}

func (s *stalls) order(ctx context.Context, sys system, w *watch, n int) error {
	for range 2 { // the first warms up
		control, err := w.after(ctx, calm)
		if err != nil {
			return err
		}
		s.Control = millis(control)
	}
	for i := range n {
		began := time.Now()
		if err := sys.move(ctx, (i+1)%2); err != nil {
			return err
		}
		s.Took = append(s.Took, millis(time.Since(began)))
		longest, err := w.after(ctx, aftermath)
		if err != nil {
			return err
		}
		s.Moves = append(s.Moves, millis(longest))
	}
	return nil
}
