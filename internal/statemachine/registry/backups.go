package registry

import (
	"cmp"
	"fmt"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// backup numbers a cut, or records a backup. A cut is numbered only after its backup has begun, so it comes after every call
// that had been confirmed by then.
func (r *Registry) backup(c *request.Command, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	finished, maxAge := q.GetFinish(), q.MaxAge.AsDuration()
	switch {
	case len(q.GetBegin()) > maxNameBytes || len(finished.GetId()) > maxNameBytes:
		return nil, invalid("the name of a grid or a backup has at most %d bytes", maxNameBytes)
	case maxAge < 0 || finished != nil && !finished.Began.IsValid():
		return nil, invalid("a backup has a valid time, and its greatest age is not negative")
	case q.GetBegin() != "" && r.state.Rollout.GetHoldsMoves():
		return nil, conflict("a rollout is under way: take the backup when it has ended")
	}
	r.state.Backups = cmp.Or(r.state.Backups, new(apiv1.BackupStatus))
	s := r.state.Backups
	if q.MaxAge != nil && maxAge != s.MaxAge.AsDuration() {
		if s.MaxAge, s.WatchedSince = q.MaxAge, cmp.Or(s.WatchedSince, r.now()); maxAge == 0 {
			s.MaxAge, s.WatchedSince = nil, nil
		}
		r.audit(c, 0, "watch-backups", "at most %v old", maxAge)
	}
	if q.GetBegin() != "" {
		s.Grid, s.LastCut = cmp.Or(s.Grid, q.GetBegin()), s.LastCut+1
		r.audit(c, 0, "begin-backup", "cut %d", s.LastCut)
	} else if finished != nil {
		s.Last = finished
		r.audit(c, 0, "finish-backup", "%s", finished.Id)
	}
	response := &apiv1.BackupResponse{Status: s, Now: r.now()}
	response.Groups, response.Retired = r.Membership()
	if q.LostGroup != nil {
		r.describeLoss(q.GetLostGroup(), response)
	}
	if q.GetBegin() != "" {
		response.Version = r.state.Version
	}
	return response, nil
}

// Membership returns the groups that are part of the grid, and those that have been.
func (r *Registry) Membership() (groups, retired []uint32) {
	for _, g := range r.state.Groups {
		if g.Retired {
			retired = append(retired, g.Id)
		} else {
			groups = append(groups, g.Id)
		}
	}
	return groups, retired
}

// Restored begins a new history, and forgets what was true only of the old grid's machines and keys: see machine.Restored.
func (r *Registry) Restored(restore machine.Restore) {
	r.state.Backups = cmp.Or(r.state.Backups, new(apiv1.BackupStatus))
	s := r.state.Backups
	s.History, s.Origins, s.Last = fmt.Sprint(int64(restore.At)), append(s.Origins, restore.Origin), restore.Origin.GetBackup()
	for _, g := range r.state.Groups {
		if signature, signed := restore.Retirements[g.Id]; signed {
			g.Signature = signature
		}
	}
	r.state.Replicas, r.state.Rollout = nil, nil
	r.state.DeedKeyEnds = 0
	r.state.DirectoryVersion++
	r.forgetTokens(func(*apiv1.Token) bool { return true })
	r.audit(new(request.Command), 0, "restore", "the grid was restored to this moment, and all its tokens ended")
}

// tellOfRestore keeps a new group from running calls that the restore has lost. It comes before any service does.
func (r *Registry) tellOfRestore(group uint32) {
	at, unwaited := r.env.RecentRestore()
	if series := r.env.EraSeries(); series != 0 {
		restored := &control.Restored{At: int64(at), Unwaited: int64(unwaited), EraSeries: uint64(series)}
		r.tell(group, &control.Message{Kind: &control.Message_Restored{Restored: restored}})
	} else if at != 0 { // an earlier release has restored the grid, and the group may still run that
		r.tell(group, &control.Message{Kind: &control.Message_RestoredAt{RestoredAt: int64(at)}})
	}
}
