package backup

import (
	"context"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
)

// A gateway asks again for a page after 1.25 s, and gives up after 5 s. These times keep pages well below that.
const (
	quickPage = 400 * time.Millisecond
	slowPage  = time.Second
	// maxPageRest bounds the pause after a slow page, which may only have waited for a gateway to come back.
	maxPageRest = 4 * time.Second
)

// A window bounds how many pages a backup asks for at once, of all groups together. They share the gateway's link with each other,
// and with clients' calls. Its zero value allows one. See journal/bugs/S1541-a-backup-flooded-a-slow-link.md.
type window struct {
	roundTrip time.Duration // of the quickest request that brought no page. That much of a page's time is no sign of a full link

	mu      sync.Mutex
	extra   int // pages that are allowed beyond the first
	open    int
	failed  bool            // a page has timed out, so small ones no longer count as proof that the link has room
	waiting []chan struct{} // in order of arrival, so that no group starves
}

// timeStep is Grid.Backup, and comes before any page.
func (w *window) timeStep(ctx context.Context, g Grid, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	began := time.Now()
	response, err := g.Backup(ctx, q)
	if took := time.Since(began); err == nil && (w.roundTrip == 0 || took < w.roundTrip) {
		w.roundTrip = took
	}
	return response, err
}

// enter needs no context, since those that it waits for have one.
func (w *window) enter() {
	turn := make(chan struct{})
	w.change(func() { w.waiting = append(w.waiting, turn) })
	<-turn
}

func (w *window) leave() { w.change(func() { w.open-- }) }

// change makes a change, and lets in whoever fits then.
func (w *window) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for do(); len(w.waiting) > 0 && w.open <= w.extra; w.open++ {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
	}
}

// askForPage waits for a place in the window, and adjusts that by how long the page takes.
func (u *upload) askForPage(ctx context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	w, workers := &u.cut.lessons.pages, u.options.Workers
	if workers == 1 {
		return u.cut.grid.Snapshot(ctx, q)
	}
	w.enter()
	defer w.leave()
	began := time.Now()
	page, err := u.cut.grid.Snapshot(ctx, q)
	took := time.Since(began) - w.roundTrip
	if ctx.Err() != nil {
		return page, err
	}
	w.change(func() {
		switch {
		case took > slowPage && err != nil:
			w.extra, w.failed = 0, true
		case took > slowPage:
			w.extra /= 2
		case took < quickPage && (!w.failed || len(page.GetPairs()) >= u.options.ChunkBytes/2):
			w.extra = min(w.extra+1, workers*workers-1)
		}
	})
	if err == nil && took > slowPage { // a second copy of it may still fill the link
		err = u.cut.grid.Sleep(ctx, min(took-slowPage, maxPageRest))
	}
	return page, err
}
