package backup

import (
	"context"
	"fmt"
	"slices"

	"meridian/internal/backup/place"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// Restore writes a group's state into the folder of a replica's configuration: see replica.Restore. It sets r's Origin.
func Restore(ctx context.Context, p place.Place, m *Manifest, g Group, cfg replica.Config, r machine.Restore) (logIndex uint64, err error) {
	x, err := readIndex(ctx, p, g)
	if err != nil {
		return 0, err
	}
	r.Origin = m.origin()
	err = replica.Restore(cfg, versions.Parse(m.Formats), r, func(add func(store.Page) error) error {
		return readChunks(ctx, p, x.Chunks, func(i int, pairs []byte) error {
			page := store.Page{Pairs: pairs, Index: x.LogIndex}
			if i+1 < len(x.Chunks) {
				page.Next = x.Chunks[i+1].From
			}
			return add(page)
		})
	})
	if err != nil {
		return 0, fmt.Errorf("restoring group %v: %w", g.Group, err)
	}
	return x.LogIndex, nil
}

// readChunks visits the pairs of some chunks, in order. It fetches several at a time.
func readChunks(ctx context.Context, p place.Place, chunks []chunk, visit func(i int, pairs []byte) error) error {
	done := 0
	for batch := range slices.Chunk(chunks, 4*defaultWorkers) {
		pages := make([][]byte, len(batch))
		if err := each(ctx, len(batch), len(batch), func(ctx context.Context, i int) (err error) {
			pages[i], err = batch[i].read(ctx, p)
			return err
		}); err != nil {
			return err
		}
		for _, pairs := range pages {
			if err := visit(done, pairs); err != nil {
				return err
			}
			done++
		}
	}
	return nil
}
