package registry

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// L5562.
func TestEachScheduleIsWatchedByItself(t *testing.T) {
	h := newHarness(t, false)
	const unset = -1
	finish := func(place string, scheduled bool, maxAge time.Duration, began int64) (watched []string) {
		q := &apiv1.BackupRequest{Place: place, Scheduled: scheduled, Step: &apiv1.BackupRequest_Finish{Finish: &apiv1.FinishedBackup{Began: &timestamppb.Timestamp{Seconds: began}}}}
		if maxAge != unset {
			q.MaxAge = durationpb.New(maxAge)
		}
		response := new(apiv1.BackupResponse)
		must(0, h.do(&request.Command{Kind: &request.Command_Backup{Backup: q}}, response))(t)
		for _, w := range response.Status.Schedules {
			watched = append(watched, fmt.Sprint(w.Place, "/", w.MaxAge.AsDuration().Hours(), "/", w.Since.Seconds))
		}
		return watched
	}
	for i, step := range []struct {
		place     string
		scheduled bool
		maxAge    time.Duration
		want      string
	}{
		{"a", true, time.Hour, "[a/1/0]"},
		{"b", true, 2 * time.Hour, "[a/1/0 b/2/1]"},
		{"dated", false, time.Hour, "[a/1/0 b/2/1]"}, // cron may use a new place each time
		{"a", false, unset, "[a/1/3 b/2/1]"},
		{"b", false, 25 * time.Hour, "[a/1/3 b/25/4]"}, // cron has taken over
		{"c", true, 0, "[a/1/3 b/25/4]"},
		{"a", true, 0, "[b/25/4]"},
		{"c", false, 0, "[]"},
	} {
		if got := fmt.Sprint(finish(step.place, step.scheduled, step.maxAge, int64(i))); got != step.want {
			t.Fatalf("after step %d: %s, want %s", i, got, step.want)
		}
	}
	for i := range maxSchedules {
		finish(fmt.Sprint(i), true, time.Hour, 0)
	}
	if got := finish("last", true, time.Hour, 0); len(got) != maxSchedules || got[0] != "1/1/0" || got[maxSchedules-1] != "last/1/0" {
		t.Error(got)
	}
}
