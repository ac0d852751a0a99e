package balance

// A Watch tells the autopilot which groups need relief: not those in a burst, nor those that are only
// working off a backlog, as they are after relief. Its zero value has seen nothing.
type Watch struct {
	last map[uint32]look
}

type look struct {
	streak  int // of looks that found the group hot
	waiting int64
}

const (
	// waitLimit is how many looks in a row must find a group hot. Loads are averages of a few seconds already.
	waitLimit = 2
	// minBacklog is the least number of waiting calls whose rise or fall means anything.
	minBacklog = 1000
)

// Look takes the latest loads, and returns the groups that have stayed hot.
func (w *Watch) Look(g Grid, hot float64) (overloaded []uint32) {
	looks := make(map[uint32]look)
	for _, group := range g {
		last, now := w.last[group.ID], look{waiting: group.Waiting}
		// A backlog shows an overload seconds before the average of the load does.
		backlogged, step := max(last.waiting, now.waiting) >= minBacklog, last.waiting/20
		piling, recovering := backlogged && now.waiting > last.waiting+step, backlogged && now.waiting < last.waiting-step
		if piling || group.Modules.Crowded() || group.Busy > hot && !recovering {
			now.streak = last.streak + 1
		}
		if looks[group.ID] = now; now.streak >= waitLimit {
			overloaded = append(overloaded, group.ID)
		}
	}
	w.last = looks
	return overloaded
}
