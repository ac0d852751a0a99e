package process

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

func TestCollectionsThatHoldUpTheProgramAreRecorded(t *testing.T) {
	r := NewTimeline(new(Clock))
	(&collections{ctx: t.Context(), recorder: r}).await()
	// A long list is slow to mark, so whoever allocates meanwhile is made to help.
	type link struct{ next *link }
	var list *link
	for range 1000 {
		for range 100_000 {
			list = &link{list}
		}
		for s := range timeline.Decode(r.Read(timeline.Query{To: grid.Never})) {
			if s.Kind == timeline.Collected && list != nil {
				return
			}
		}
	}
	t.Error("no collection was recorded")
}
