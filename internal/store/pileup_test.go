package store

import (
	"testing"

	"meridian/internal/diskspace"
	"meridian/internal/knownbug"
)

// A read opens every overlapping table, so without a bound on them a process runs out of files in the end.
func TestTablesDoNotPileUpWhileCompactionsWaitForSpace(t *testing.T) {
	if knownbug.Open(t, "S58", `tables have piled up`) {
		return
	}
	const checkpoints = 400
	s, allow := openRanked(t)
	for index := range uint64(checkpoints) {
		allow(diskspace.Checkpoint)
		checkpointOverlapping(t, s, index+1)
		s.RetryCompactions()
	}
	if tables := s.db.Metrics().Total().TablesCount; tables > checkpoints/2 {
		t.Errorf("%d tables have piled up in %d checkpoints", tables, checkpoints)
	}
}
