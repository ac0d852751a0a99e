package replica

import (
	"meridian/internal/grid"
	"meridian/internal/store"
)

// verifyCopies has the copies read back that have caught up with their changes. The snapshot must have no
// checkpoint that is later than the claims.
func (a *applier) verifyCopies() {
	h := a.host
	if h == nil {
		return
	}
	claims := h.TakeClaims()
	if len(claims) == 0 {
		return
	}
	verified := func(move grid.MoveID, matches bool) {
		a.lane.Do(func() {
			if a.host == h {
				a.r.cfg.Event("copy read back")
				h.Verified(move, matches)
				a.report(a.takeChores(), nil)
				a.run()
			}
		})
	}
	a.pin(func(snapshot *store.Snapshot) { a.r.verifier.Verify(snapshot, claims, verified) })
}
