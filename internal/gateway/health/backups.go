package health

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
)

// JudgeBackups says whether the last backup is too old. It takes nil for a grid that has never begun one.
func JudgeBackups(recorded *apiv1.BackupStatus, now time.Time) *apiv1.BackupStatus {
	s := proto.CloneOf(recorded)
	if s.GetMaxAge() != nil {
		s.Overdue = now.Sub(cmp.Or(s.Last.GetBegan(), s.WatchedSince).AsTime()) > s.MaxAge.AsDuration()
	}
	return s
}
