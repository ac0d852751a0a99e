package registry

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// lastYear leaves room below the end of grid.Time.
const lastYear = 2200

// backup numbers a cut, records a backup, or takes an operator's word for the clocks. A cut is numbered only after its backup has begun,
// so it comes after every call that had been confirmed by then.
func (r *Registry) backup(c *request.Command, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	finished, maxAge, clock := q.GetFinish(), q.MaxAge.AsDuration(), q.GetTrustClocks()
	switch {
	case len(q.GetBegin()) > maxNameBytes || len(finished.GetId()) > maxNameBytes || len(q.Place) > maxNameBytes:
		return nil, invalid("the name of a grid, a backup or a place has at most %d bytes", maxNameBytes)
	case maxAge < 0 || finished != nil && !finished.Began.IsValid():
		return nil, invalid("a backup has a valid time, and its greatest age is not negative")
	case clock != nil && (!clock.IsValid() || clock.Seconds < 0 || clock.AsTime().Year() > lastYear):
		return nil, invalid("the time that is vouched for is between the years 1970 and %d", lastYear)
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
	r.watchSchedules(q)
	if q.GetBegin() != "" {
		s.Grid, s.LastCut = cmp.Or(s.Grid, q.GetBegin()), s.LastCut+1
		if s.History == "" { // so that this backup is told from those of any grid that an earlier release restores
			s.History, s.LastUnnamed = fmt.Sprint(int64(r.env.Wall())), s.Last.GetId()
		}
		r.audit(c, 0, "begin-backup", "cut %d", s.LastCut)
	} else if finished != nil {
		s.Last = finished
		r.audit(c, 0, "finish-backup", "%s", finished.Id)
	}
	response := &apiv1.BackupResponse{Status: s, Now: r.now()}
	response.Groups, response.Retired = r.Membership()
	for _, id := range response.Groups {
		response.GroupReplicas = append(response.GroupReplicas, r.size(r.group(id)))
	}
	if clock != nil {
		response.Wait = durationpb.New(r.trustClocks(c, grid.Time(clock.AsTime().UnixNano())))
	}
	if q.LostGroup != nil {
		r.describeLoss(q.GetLostGroup(), response)
	}
	if q.GetBegin() != "" {
		response.Version = r.state.Version
	}
	return response, nil
}

// maxSchedules is how many are watched. Beyond that, the one that was first is forgotten.
const maxSchedules = 16

// watchSchedules takes what a request says of its place. A limit of zero ends a schedule's own watch, and from any other command all of them.
func (r *Registry) watchSchedules(q *apiv1.BackupRequest) {
	s := r.state.Backups
	own := func(w *apiv1.BackupSchedule) bool { return w.Place == q.Place }
	if q.MaxAge != nil && q.MaxAge.AsDuration() == 0 {
		s.Schedules = slices.DeleteFunc(s.Schedules, func(w *apiv1.BackupSchedule) bool { return !q.Scheduled || own(w) })
	} else if i := slices.IndexFunc(s.Schedules, own); i >= 0 {
		w := s.Schedules[i]
		w.MaxAge, w.Since = cmp.Or(q.MaxAge, w.MaxAge), cmp.Or(q.GetFinish().GetBegan(), w.Since)
	} else if q.Scheduled && q.MaxAge != nil {
		s.Schedules = append(s.Schedules, &apiv1.BackupSchedule{Place: q.Place, MaxAge: q.MaxAge, Since: cmp.Or(q.GetFinish().GetBegan(), r.now())})
		s.Schedules = s.Schedules[max(0, len(s.Schedules)-maxSchedules):]
	}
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
	s.Schedules = nil
	for _, g := range r.state.Groups {
		if signature, signed := restore.Retirements[g.Id]; signed {
			g.Signature = signature
		}
		g.Replicas = 0
	}
	r.showLosses()
	r.holdEgress()
	r.suspendUserKeys()
	r.state.Replicas, r.state.Rollout = nil, nil
	r.state.DeedKeyEnds = 0
	r.state.DirectoryVersion++
	r.forgetTokens(func(*apiv1.Token) bool { return true })
	r.audit(new(request.Command), 0, "restore", "the grid was restored to this moment, and all its tokens ended")
}
