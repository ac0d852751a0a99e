package process

import (
	"slices"
	"testing"
	"time"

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

func TestALanesLateTimerIsRecordedOnce(t *testing.T) {
	now := grid.Time(time.Hour)
	r := timeline.New(func() grid.Time { return now })
	d := NewWatchdog(r)
	first, second := d.timed(idlePeriod/2, func() {}), d.timed(idlePeriod, func() {})
	now = now.Add(time.Minute)
	first()
	second()
	spans := slices.Collect(timeline.Decode(r.Read(timeline.Query{To: grid.Never})))
	if len(spans) != 1 || spans[0].Kind != timeline.Stopped || spans[0].End.Sub(spans[0].Start) != time.Minute-idlePeriod/2 {
		t.Errorf("the timeline has %+v", spans)
	}
}

// P2180.
func TestAPauseIsRecordedWholeThoughTheLaterTimerRunsFirst(t *testing.T) {
	now := grid.Time(time.Hour)
	r := timeline.New(func() grid.Time { return now })
	d := NewWatchdog(r)
	first, second := d.timed(idlePeriod/2, func() {}), d.timed(idlePeriod, func() {})
	own := now.Add(restingPeriod)
	now = now.Add(time.Minute)
	d.look(own)
	now = now.Add(noticeable)
	second()
	first()
	var recorded time.Duration
	for s := range timeline.Decode(r.Read(timeline.Query{To: grid.Never})) {
		recorded += s.End.Sub(s.Start)
	}
	if want := time.Minute + noticeable - idlePeriod/2; recorded != want {
		t.Errorf("%v is recorded, and not %v", recorded, want)
	}
}
