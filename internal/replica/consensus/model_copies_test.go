package consensus

// Once in a search a replica's folder may be copied, and started while the original goes on. The original then takes the
// place after the group's replicas. It never fails, not even in a power cut. The roster is one bit: whether a replica has been told of the copy's seat.

type role uint8

const (
	onlyOne role = iota
	theCopy
	theOriginal
	absent // the place of an original, until there is one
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
	if r := &t.from.replicas[t.index]; t.from.left.copies < t.budget.copies && r.runs != 0 && r.role != theOriginal && !r.told {
		t.begin().told = true
		t.end(step{action: seatsCopy})
	}
}

// A view says whose answers a candidate or a leader counts. It can hear only one of the original and the copy.
type view struct {
	without role
	untold  bool // it has only those that bring no news of the seat
}

// views returns those that a replica may have, with those first in which it learns nothing.
func (m *groupModel) views(w *groupState, asker int) (views []view) {
	if w.left.copies == m.budget.copies {
		return noCopy
	}
	r := &w.replicas[asker]
	if r.role != theCopy && (!r.told || m.rules.countsTheUnseated) {
		views = append(views, view{theCopy, !m.rules.countsTheUnseated && !m.rules.answersHideSeats})
	}
	if r.role != theOriginal {
		views = append(views, view{theOriginal, true}, view{theOriginal, false})
	}
	return views
}

var noCopy = []view{{without: absent}}

// has reports whether a replica's answer, in one of its classes, is in the view.
func (v view) has(r *modelReplica, c class, answer set) bool {
	return r.role != v.without && r.answers[c]&answer != 0 && (!v.untold || r.untold&answer != 0)
}

// enoughInSomeView is enough, for an asker that learns of the seat if it can't do without an answer which tells it.
func (m *groupModel) enoughInSomeView(w *groupState, asker int, answer set, rule enoughRule) reason {
	for _, v := range m.views(w, asker) {
		if why := m.enough(w, asker, answer, rule, v); why != 0 {
			w.replicas[asker].told = w.replicas[asker].told || v == view{theOriginal, false}
			return why
		}
	}
	return 0
}
