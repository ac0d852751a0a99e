package replica

import "meridian/internal/grid"

// verifyCopies has the copies read back that have caught up with their changes. The disk is pinned by the lane
// that writes checkpoints, so no checkpoint that is later than the claims can come first.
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
	a.writer.Do(func() {
		snapshot, err := a.r.store.Pin()
		if err != nil {
			a.r.fail(err)
			return
		}
		a.r.verifier.Verify(snapshot, claims, verified)
	})
}
