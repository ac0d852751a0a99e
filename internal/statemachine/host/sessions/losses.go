package sessions

import "meridian/internal/protocol/grid"

// A service that has gone back to a backup has no record of the calls that it ran after that: see machine/losses.go.

const (
	reasonUnvouched = "the service has come from a backup, and runs no call that lacks one of its eras " +
		"until an operator has vouched for the clocks with `meridian trust-clocks`"
	reasonLost = "the service has come from a backup, and can't tell this call from those that it ran after that backup"
)

func (t *Table) series() grid.EraSeries { return t.env.EraSeries(t.service.ID()) }

// mayBeLost reports whether a call may have run before the service's latest loss.
func (t *Table) mayBeLost(c *grid.ClientCall) bool {
	if c.FirstSent <= 0 { // only an acknowledgement
		return false
	} else if c.Era != 0 {
		own := t.series()
		return own != 0 && c.Era.Series() != own
	}
	loss := t.env.LossOf(t.service.ID())
	return loss != nil && (loss.Unvouched || c.FirstSent <= t.lastLostStamp(grid.Time(loss.At)))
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
	// A call from before a revival may just have waited for it. A restore that lies in the future was dated by a wrong clock.
	at := grid.Time(loss.GetAt())
	sentToOldGrid := loss.GetNumber() == 0 && c.FirstSent <= at && at <= t.env.Wall()
	if sentToOldGrid || t.tooOld(c) {
		return refuse(grid.Expired)
	}
	return RefuseForEra, Outcome{Status: grid.Expired, Body: []byte(reason)}
}

// sentBeforeRevival goes by the clocks, vouched for or not. It is for questions that don't say a call's era, and lets no call run.
func (t *Table) sentBeforeRevival(stamp grid.Time) bool {
	loss := t.env.LossOf(t.service.ID())
	return loss.GetNumber() > 0 && stamp <= t.lastLostStamp(grid.Time(loss.At))
}
