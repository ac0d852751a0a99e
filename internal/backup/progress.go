package backup

import (
	"context"
	"sync/atomic"
	"time"

	"meridian/internal/backup/place"
)

// maxStandstill is for how long a backup that gets nowhere keeps its snapshots. They keep replicas from freeing space, and a
// folder on a dead mount may never answer. If it does after all, the backup makes another cut.
const maxStandstill = 30 * time.Minute

// A watchedPlace counts the reads and writes that have ended.
type watchedPlace struct {
	place.Place
	steps *atomic.Uint64
}

func (p watchedPlace) Put(ctx context.Context, name string, data []byte) error {
	defer p.steps.Add(1)
	return p.Place.Put(ctx, name, data)
}

func (p watchedPlace) Get(ctx context.Context, name string) ([]byte, error) {
	defer p.steps.Add(1)
	return p.Place.Get(ctx, name)
}
