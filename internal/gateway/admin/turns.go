package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// turns hands out places. Each that is free goes to the account that holds fewest, and among equals to the one that has waited
// longest since its last. So however many requests one account has waiting, another's waits for one place only.
type turns struct {
	places     int // for all accounts together
	perAccount int

	mu      sync.Mutex
	taken   int
	held    map[string]int
	waiting []*turnLine
}

// A turnLine is one account's waiters, oldest first. Each channel is closed when it has a place.
type turnLine struct {
	account string
	waiters []chan struct{}
}

func newTurns(places, perAccount int) *turns {
	return &turns{places: places, perAccount: perAccount, held: map[string]int{}}
}

// take waits for a place for the request's account. Its result gives that back, and may be called more than once.
func (t *turns) take(ctx context.Context) (done func(), err error) {
	account, given := accountOf(ctx), make(chan struct{})
	t.mu.Lock()
	i := slices.IndexFunc(t.waiting, func(l *turnLine) bool { return l.account == account })
	if i < 0 {
		i, t.waiting = len(t.waiting), append(t.waiting, &turnLine{account: account})
	}
	line := t.waiting[i]
	line.waiters = append(line.waiters, given)
	t.handOut()
	t.mu.Unlock()

	done = sync.OnceFunc(func() { t.giveBack(account) })
	select {
	case <-given:
		return done, nil
	case <-ctx.Done():
	}
	if !t.leave(line, given) {
		done()
	}
	return nil, ctx.Err()
}

// leave reports whether the waiter was still waiting.
func (t *turns) leave(line *turnLine, waiter chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(line.waiters, waiter)
	if i < 0 {
		return false
	}
	if line.waiters = slices.Delete(line.waiters, i, i+1); len(line.waiters) == 0 {
		t.waiting = slices.DeleteFunc(t.waiting, func(l *turnLine) bool { return l == line })
	}
	return true
}

func (t *turns) giveBack(account string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken, t.held[account] = t.taken-1, t.held[account]-1; t.held[account] == 0 {
		delete(t.held, account)
	}
	t.handOut()
}

// handOut needs the lock.
func (t *turns) handOut() {
	for t.taken < t.places && len(t.waiting) > 0 {
		line := slices.MinFunc(t.waiting, func(a, b *turnLine) int { return cmp.Compare(t.held[a.account], t.held[b.account]) })
		if t.held[line.account] >= t.perAccount {
			return
		}
		t.taken++
		t.held[line.account]++
		close(line.waiters[0])
		t.waiting = slices.DeleteFunc(t.waiting, func(l *turnLine) bool { return l == line })
		if line.waiters = line.waiters[1:]; len(line.waiters) > 0 {
			t.waiting = append(t.waiting, line)
		}
	}
}
