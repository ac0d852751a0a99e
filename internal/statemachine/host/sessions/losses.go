package sessions

import "meridian/internal/protocol/grid"

// A service that has gone back to a backup has no record of the calls that it ran after that: see machine/losses.go. Nor has the
// stand-in for a deleted service that was lost with its group. Nobody vouches for that one's time, so it always needs one of its own eras.

const (
	reasonUnvouched = "the service has come from a backup, and runs no call that lacks one of its eras " +
		"until an operator has vouched for the clocks with `meridian trust-clocks`"
	reasonLost    = "the service has come from a backup, and can't tell this call from those that it ran after that backup"
	reasonStandIn = "the service is deleted, and its records were lost with its group. It can tell that a call has not run only by one of its eras"
)

// standInRevivals sets a stand-in's series apart from any that the lost service can have had.
const standInRevivals = 1 << 18

func (t *Table) series() grid.EraSeries {
	series := t.env.EraSeries(t.service.ID())
	if t.service.StandIn() {
		return series.Plus(standInRevivals)
	}
	return series
}

// mayBeLost reports whether a call may have run before the service's latest loss.
func (t *Table) mayBeLost(c *grid.ClientCall) bool {
	if c.FirstSent <= 0 { // only an acknowledgement
		return false
	} else if c.Era != 0 {
		own := t.series()
		return own != 0 && c.Era.Series() != own
	}
	loss := t.env.LossOf(t.service.ID())
	return t.service.StandIn() || loss != nil && (loss.Unvouched || c.FirstSent <= t.lastLostStamp(grid.Time(loss.At)))
}

func (t *Table) lastLostStamp(lossAt grid.Time) grid.Time {
	return lossAt.Add(t.ttl.MaxStampLead.Get())
}

// refuseLost turns away a call that mayBeLost. It names the service's era, with which a fresh call can be made anew, unless
// the call is plainly an old one. It runs in neither case.
func (t *Table) refuseLost(c *grid.ClientCall) (Action, Outcome) {
	t.env.Note("call may have been lost")
	loss, reason := t.env.LossOf(t.service.ID()), reasonLost
	if c.Era == 0 {
		t.expire(c) // or it might run once the clocks have been vouched for
		if loss.GetUnvouched() {
			reason = reasonUnvouched
		}
	}
	if t.service.StandIn() {
		reason = reasonStandIn
	}
	// A call from before a revival may just have waited for it. A restore that lies in the future was dated by a wrong clock.
	at := grid.Time(loss.GetAt())
	sentToOldGrid := loss.GetNumber() == 0 && c.FirstSent <= at && at <= t.env.Wall()
	if sentToOldGrid || t.tooOld(c) {
		return refuse(grid.Expired)
	}
	return RefuseForEra, Outcome{Status: grid.Expired, Body: []byte(reason)}
}

// sentBeforeLoss goes by the clocks for a revival, vouched for or not. It is for questions that don't say a call's era, and lets no call run.
func (t *Table) sentBeforeLoss(stamp grid.Time) bool {
	loss := t.env.LossOf(t.service.ID())
	return t.service.StandIn() || loss.GetNumber() > 0 && stamp <= t.lastLostStamp(grid.Time(loss.At))
}
