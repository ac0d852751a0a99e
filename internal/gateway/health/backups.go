package health

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
)

// JudgeBackups says whether the last backup, or any schedule's, is too old. It takes nil for a grid that has never begun one.
func JudgeBackups(recorded *apiv1.BackupStatus, now time.Time) *apiv1.BackupStatus {
	s := proto.CloneOf(recorded)
	if s.GetMaxAge() != nil {
		s.Overdue = now.Sub(cmp.Or(s.Last.GetBegan(), s.WatchedSince).AsTime()) > s.MaxAge.AsDuration()
	}
	for _, w := range s.GetSchedules() {
		w.Overdue = now.Sub(w.Since.AsTime()) > w.MaxAge.AsDuration()
		s.Overdue = s.Overdue || w.Overdue
	}
	return s
}
