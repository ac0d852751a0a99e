package registry

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// The registry's part in what machine/losses.go describes.

// noteRevivals records a loss of some services, for whose time nobody has vouched yet.
func (r *Registry) noteRevivals(revivals []revival) {
	all := cmp.Or(proto.CloneOf(r.env.Losses()), new(control.Losses))
	loss := &control.Loss{Number: 1, At: int64(r.env.Wall()), Steady: int64(r.env.Now), Unvouched: true}
	again := map[uint32]bool{}
	for _, v := range revivals {
		loss.Services, again[v.service.Id] = append(loss.Services, v.service.Id), true
	}
	for _, earlier := range all.Revivals {
		loss.Number = earlier.Number + 1
		earlier.Services = slices.DeleteFunc(earlier.Services, func(id uint32) bool { return again[id] })
	}
	all.Revivals = slices.DeleteFunc(all.Revivals, func(l *control.Loss) bool { return len(l.Services) == 0 })
	all.Revivals = append(all.Revivals, loss)
	r.changeLosses(all)
}

// trustClocks dates each loss by the time that an operator has vouched for, and returns how long it takes until all lost calls' stamps
// have passed. Of the operator's clock and the grid's it takes the later, so it is safe if either is right.
func (r *Registry) trustClocks(c *request.Command, operators grid.Time) (wait time.Duration) {
	all, now := proto.CloneOf(r.env.Losses()), max(operators, r.env.Wall())
	if all == nil {
		return 0
	}
	for _, loss := range append([]*control.Loss{all.Restore}, all.Revivals...) {
		if loss == nil {
			continue
		}
		// Steady time never runs fast, so the loss was no later than this. An earlier word for a clock that was ahead gives way.
		at := int64(now.Add(-r.env.Now.Sub(grid.Time(loss.Steady))))
		if loss.Unvouched || at < loss.At {
			loss.At, loss.Unvouched = at, false
		}
		wait = max(wait, grid.Time(loss.At).Add(r.env.Limits.Client.MaxStampLead.Get()).Sub(now))
	}
	r.changeLosses(all)
	r.audit(c, 0, "trust-clocks", "at %s", time.Unix(0, int64(now)).UTC().Format(time.RFC3339))
	return wait
}

// repeatLosses follows a conversion. A group that was added just after a restore may have had the earlier build's news of that still on
// its way, in a form that this build doesn't read. It hears again before any service can move to it.
func (r *Registry) repeatLosses() {
	if r.state.LossesUntold && r.env.Losses().GetRestore() != nil {
		r.changeLosses(r.env.Losses())
	}
	r.state.LossesUntold = false
}

func (r *Registry) changeLosses(all *control.Losses) {
	r.env.NoteLosses(all)
	r.showLosses()
	groups, _ := r.Membership()
	for _, group := range groups {
		r.tellLosses(group)
		r.env.Streams.Hurry(grid.GroupID(group))
	}
}

// showLosses keeps the status up to date.
func (r *Registry) showLosses() {
	r.state.Backups = cmp.Or(r.state.Backups, new(apiv1.BackupStatus))
	s, all := r.state.Backups, r.env.Losses()
	s.RestoreUnvouched, s.RevivedUnvouched = all.GetRestore().GetUnvouched(), 0
	for _, loss := range all.GetRevivals() {
		if loss.Unvouched {
			s.RevivedUnvouched += uint32(len(loss.Services))
		}
	}
}

func (r *Registry) tellLosses(group uint32) {
	if all := r.env.Losses(); all != nil {
		r.tell(group, &control.Message{Kind: &control.Message_Losses{Losses: all}})
	}
}
