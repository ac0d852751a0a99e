package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
)

// Among hundreds of hosts one may well fail, and a grid is meant to outlive that. So a run can be allowed to go on without some.
// It never goes on without a generator, which holds the only record of its calls. Only the first host ever waits for any other.

// A lostError is why a host has been given up.
type lostError struct{ host, reason string }

func (e *lostError) Error() string {
	return fmt.Sprintf("the play has gone on without host %s: %s", e.host, e.reason)
}

func lostKey(host string) string { return "lost/" + host }

// lose gives a host up if that is allowed, and otherwise ends the play. The caller holds mu.
func (s *boardServer) lose(host string, why error) {
	if len(s.lost) >= s.mayLose || slices.Contains(s.generators, host) || s.failure != "" {
		s.failAll(why)
		return
	}
	s.lost[host] = &lostError{host, why.Error()}
	s.others[host] = &presence{left: true}
	_ = s.write(context.Background(), lostKey(host), []byte(why.Error())) // it can't fail
}

// read returns a lostError in place of what a lost host has not written.
func (s *boardServer) read(ctx context.Context, key string) ([]byte, error) {
	host := path.Base(key)
	wanted, lost := s.entry(key), s.entry(lostKey(host))
	select {
	case <-wanted.written:
	case <-lost.written:
	case <-ctx.Done():
	}
	select {
	case <-wanted.written:
		return wanted.value, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	default:
		return nil, &lostError{host, string(lost.value)}
	}
}

func (s *boardServer) losses() (lost []error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, host := range slices.Sorted(maps.Keys(s.lost)) {
		lost = append(lost, s.lost[host])
	}
	return lost
}

// checkWhole comes before a new grid, whose groups are founded by all of their replicas.
func (t team) checkWhole() error {
	if err := errors.Join(t.board.losses()...); err != nil {
		return fmt.Errorf("a new grid needs all hosts, and %w", err)
	}
	return nil
}

func (t team) noteLosses() (notes []string) {
	for _, err := range t.board.losses() {
		notes = append(notes, fmt.Sprintf("%v. Its nodes are in no figure of CPU, memory or disk, and were not checked for crashes", err))
	}
	return notes
}
