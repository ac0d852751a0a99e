package replica

import (
	"slices"

	"meridian/internal/grid"
	"meridian/internal/host"
)

// newClaims returns the claims about arriving copies that are not being verified already.
func (a *applier) newClaims() []host.Claim {
	if a.host == nil {
		return nil
	}
	return slices.DeleteFunc(a.host.Claims(), func(c host.Claim) bool { return a.verifying[c.Move] })
}

// verifyCopies asks for a checkpoint if there is a copy to verify, unless the last one will do. None may be
// being written.
func (a *applier) verifyCopies() {
	if index := a.machine.Index(); index == a.saved {
		a.verifyCheckpoint()
	} else if !a.tidying && len(a.newClaims()) > 0 {
		a.needed = max(a.needed, index)
	}
}

// verifyCheckpoint has the present claims verified. The writer must have been given a checkpoint of the present
// state last, so that it pins that one.
func (a *applier) verifyCheckpoint() {
	h, claims := a.host, a.newClaims()
	if len(claims) == 0 {
		return
	}
	for _, c := range claims {
		a.verifying[c.Move] = true
	}
	verified := func(move grid.MoveID, matches bool) {
		a.lane.Do(func() {
			if a.host != h {
				return
			}
			a.r.cfg.Event("copy read back")
			delete(a.verifying, move)
			h.Verified(move, matches)
			a.report(a.takeChores(), nil)
			a.run()
		})
	}
	a.writer.Do(func() {
		snapshot, err := a.r.store.Pin()
		if err != nil {
			a.r.fail(err)
			return
		}
		a.r.verifier.Verify(snapshot, claims, verified)
	})
}
