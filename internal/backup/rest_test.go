package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
)

// A tenderGrid asks for a rest after each page.
type tenderGrid struct {
	slowLink
	rest time.Duration
}

func (g *tenderGrid) Snapshot(context.Context, *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	return &apiv1.SnapshotResponse{Pairs: g.page, Rest: durationpb.New(g.rest)}, nil
}

func TestABackupTakesWhatTheCallersCanSpare(t *testing.T) {
	for _, mib := range []struct{ ceiling, spare, want int }{{320, 1000, 320}, {320, 100, 100}, {320, 10, 10}, {0, 10, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const pages = 2000
			g := &tenderGrid{slowLink{page: make([]byte, 1<<20)}, time.Second / time.Duration(mib.spare)}
			u := &upload{cut: &cut{grid: g, lessons: new(lessons)}, group: new(cutGroup), options: Options{Workers: 1}}
			if u.group.setHolders([]uint32{1}); mib.ceiling > 0 {
				u.ceiling = rate.NewLimiter(rate.Limit(mib.ceiling<<20), 2<<20)
			}
			began, got := time.Now(), 0
			for range pages {
				must(u.read(t.Context(), span{}, chunk{}, 1<<20, func(span, chunk, *apiv1.SnapshotResponse) error { return nil }))
			}
			if took := time.Since(began); took > 0 {
				got = int(pages/took.Seconds() + 0.5)
			}
			if got != mib.want {
				t.Errorf("%+v: it read %d MiB/s, where 0 is no limit", mib, got)
			}
		})
	}
}
