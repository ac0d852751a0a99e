package consensus

import "slices"

// Once in a search a replica's folder may be copied, and started while the original goes on. The original then takes the
// place after the group's replicas. It never fails, not even in a power cut.

type role uint8

const (
	onlyOne role = iota
	theCopy
	theOriginal
	absent // the place of an original, until there is one
)

// A seat is the latest that a replica knows of. The model has only these three, and takes them to be given in this order.
type seat uint8

const (
	firstSeat seat = iota // the original's
	copysSeat
	renewedSeat // the original's again, from a leader that has relied on it after others forgot the copy's
	seats
)

// processes is how many of groupState.replicas are in use.
func (m *groupModel) processes() int { return m.replicas + int(m.budget.copies) }

// startCopy begins a life on an old disk, beside one that counts.
func (t *turn) startCopy() {
	if t.from.left.copies == 0 || t.from.replicas[t.index].class != counted {
		return
	}
	r, original := t.begin(), &t.to.replicas[t.replicas]
	t.to.left.copies--
	*original = *r
	original.role, r.role = theOriginal, theCopy
	if t.restart(r, oldDisk); t.tolerated(t.to) {
		t.end(step{action: isCopied})
	}
}

// seatCopy has a leader give the copy the seat, or a candidate do so when it wins.
func (t *turn) seatCopy() {
	if r := &t.from.replicas[t.index]; t.from.left.copies < t.budget.copies && r.runs != 0 && r.role != theOriginal && r.seat == firstSeat {
		t.begin().seat = copysSeat
		t.end(step{action: seatsCopy})
	}
}

// seatIn returns the seat that a request tells of.
func (w *groupState) seatIn(request set) (latest seat) {
	for s := range seats {
		if w.telling[s]&request != 0 {
			latest = s
		}
	}
	return latest
}

// A view says whose answers a candidate or a leader counts. It can hear only one of the original and the copy.
type view struct {
	without role
	seat    seat // it has no answer that tells of a later one
}

var noCopy = []view{{without: absent, seat: renewedSeat}}

// views returns those that a replica may have of some answers, with those first in which it learns least.
func (m *groupModel) views(w *groupState, asker int, answer set) (views []view) {
	if w.left.copies == m.budget.copies {
		return noCopy
	}
	r := &w.replicas[asker]
	for s := r.seat; s < seats; s++ {
		if s > r.seat && !slices.ContainsFunc(w.replicas[:], func(r modelReplica) bool { return r.answersAt[s]&answer != 0 }) {
			continue
		}
		if r.role != theOriginal && s != renewedSeat {
			views = append(views, view{theOriginal, s})
		}
		if r.role != theCopy && (s != copysSeat || m.rules.countsTheUnseated || m.rules.answersHideSeats && r.seat != s) {
			views = append(views, view{theCopy, s})
		}
	}
	return views
}

// has reports whether a replica's answer, in one of its classes, is in the view.
func (v view) has(r *modelReplica, c class, answer set) bool {
	return r.role != v.without && r.answers[c]&answer != 0 &&
		(v.seat == renewedSeat || slices.ContainsFunc(r.answersAt[:v.seat+1], func(given set) bool { return given&answer != 0 }))
}

// enoughInSomeView is enough, for an asker that learns of the seats in the answers which it can't do without.
func (m *groupModel) enoughInSomeView(w *groupState, asker int, answer set, rule enoughRule) reason {
	for _, v := range m.views(w, asker, answer) {
		why := m.enough(w, asker, answer, rule, v)
		if why == 0 {
			continue
		}
		if v.without != absent {
			w.replicas[asker].seat = v.seat
		}
		copyCounts := slices.ContainsFunc(w.replicas[:], func(r modelReplica) bool { return r.role == theCopy && (r.admissible || r.class <= rebuilding) })
		if isFence := answer&allEntries != 0; isFence && why != byMajority && v.without == theCopy && copyCounts && !m.rules.renewsNoSeat {
			w.replicas[asker].seat = renewedSeat
		}
		return why
	}
	return 0
}
