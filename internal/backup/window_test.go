package backup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "meridian/api/v1"
)

// A slowLink brings a gateway one page after another. Like a real gateway, it asks again for a late page, and gives up after 5 s.
type slowLink struct {
	Grid
	perPage, latency time.Duration
	page             []byte

	mu     sync.Mutex
	freeAt time.Time
}

func (l *slowLink) send() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(0, time.Until(l.freeAt)) + l.perPage
	l.freeAt = time.Now().Add(wait)
	return wait + l.latency
}

func (l *slowLink) Snapshot(context.Context, *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	const timeout = 5 * time.Second
	wait := l.send()
	for _, after := range []time.Duration{timeout / 4, timeout * 3 / 4} {
		defer time.AfterFunc(after, func() { l.send() }).Stop()
	}
	if time.Sleep(min(wait, timeout)); wait > timeout {
		return nil, errors.New("the replica has not answered")
	}
	return &apiv1.SnapshotResponse{Pairs: l.page}, nil
}

func (l *slowLink) Backup(context.Context, *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	time.Sleep(l.latency)
	return nil, nil
}

func (*slowLink) Sleep(_ context.Context, d time.Duration) error {
	time.Sleep(d)
	return nil
}

// S1541.
func TestABackupAsksForNoMorePagesThanItsLinkCarries(t *testing.T) {
	const pages, ms = 200, time.Millisecond
	for name, c := range map[string]struct{ perPage, latency, most time.Duration }{
		"20 Mbit/s":    {420 * ms, ms, pages * 450 * ms},
		"5 Mbit/s":     {1700 * ms, ms, pages * 5000 * ms},
		"fast and far": {ms, 100 * ms, pages * 10 * ms},
		"very far":     {ms, 500 * ms, pages * 50 * ms}, // P1634
	} {
		synctest.Test(t, func(t *testing.T) {
			link := &slowLink{perPage: c.perPage, latency: c.latency, page: make([]byte, defaultChunkBytes)}
			u := &upload{cut: &cut{grid: link, lessons: new(lessons)}, group: &cutGroup{holders: []uint32{0}}, options: Options{Workers: defaultWorkers, ChunkBytes: defaultChunkBytes}}
			must(u.cut.lessons.pages.timeStep(t.Context(), link, nil))
			began := time.Now()
			err := each(t.Context(), defaultWorkers*defaultWorkers, pages, func(ctx context.Context, _ int) error {
				_, err := u.read(ctx, span{}, chunk{}, defaultChunkBytes, func(span, chunk, *apiv1.SnapshotResponse) error { return nil })
				return err
			})
			if took := time.Since(began); err != nil || took > c.most {
				t.Errorf("%s: it took %v: %v", name, took, err)
			}
		})
	}
}
