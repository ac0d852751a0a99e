package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
)

// questionShare is the part of the machine lane's time that all tenants' questions together may take: one in so many.
const questionShare = 4

// A questionQueue holds the API's questions until the machine lane answers them. No service is charged for an answer, and one
// may walk all of a group's services. So:
//
//   - The lane answers one at a time, and runs the entries that have come meanwhile before the next.
//   - Accounts take turns, and all but the operators' together have only a share of the time.
//   - A copy of a question that is waiting takes its place, and one that nobody waits for any more is dropped.
//
// It belongs to that lane.
type questionQueue struct {
	lane    world.Lane
	elapsed func() time.Duration
	limits  *limits.Replica

	lines         []*questionLine // in the order of their turns
	byID          map[uint64]*question
	bytes         int
	paidAt        time.Duration // when the share has paid for the answers so far
	posted, timed bool          // serve is due at once, or after a rest
}

// A questionLine is one account's questions, oldest first.
type questionLine struct {
	account string
	waiting []*question
	bytes   int
}

type question struct {
	id       uint64
	bytes    int
	deadline time.Duration
	answer   func()
}

// add calls answer in the question's turn, or refuse at once, or neither if the question is dropped.
func (w *questionQueue) add(q *control.Question, answer func(), refuse func(*control.Report)) {
	asker := q.Asker
	if asker == nil { // the grid's own
		answer()
		return
	}
	if first := w.byID[asker.Id]; first != nil {
		first.answer = answer // the copy may have come by a path that works
		return
	}
	i, line := slices.IndexFunc(w.lines, func(l *questionLine) bool { return l.account == asker.Account }), &questionLine{account: asker.Account}
	if i >= 0 {
		line = w.lines[i]
	}
	added := &question{asker.Id, readBytes + proto.Size(q), w.elapsed() + time.Duration(asker.PatienceNanos), answer}
	if pool := (admission.Pool{Size: w.limits.MaxQueuedBytes.Get(), Used: w.bytes}); i >= 0 && !pool.Admits(line.bytes, added.bytes) {
		refuse(&control.Report{Error: "too many of your questions are waiting"})
		return
	}
	if i < 0 {
		w.lines = append(w.lines, line)
	}
	if w.byID == nil {
		w.byID = map[uint64]*question{}
	}
	w.byID[added.id], line.waiting = added, append(line.waiting, added)
	line.bytes, w.bytes = line.bytes+added.bytes, w.bytes+added.bytes
	w.post()
}

func (w *questionQueue) post() {
	if !w.posted && len(w.lines) > 0 {
		w.posted = true
		w.lane.Do(func() { w.posted = false; w.serve() })
	}
}

// serve takes one question.
func (w *questionQueue) serve() {
	began := w.elapsed()
	rest := w.paidAt - began
	resting := w.limits.RunTime.Exceeded(rest)
	i := slices.IndexFunc(w.lines, func(l *questionLine) bool { return l.account == "" || !resting })
	if i < 0 {
		if !w.timed {
			w.timed = true
			w.lane.After(rest, func() { w.timed = false; w.post() })
		}
		return
	}
	line := w.lines[i]
	q := line.waiting[0]
	line.waiting[0], line.waiting = nil, line.waiting[1:]
	line.bytes, w.bytes = line.bytes-q.bytes, w.bytes-q.bytes
	delete(w.byID, q.id)
	if w.lines = slices.Delete(w.lines, i, i+1); len(line.waiting) > 0 {
		w.lines = append(w.lines, line)
	}
	if began < q.deadline {
		if q.answer(); line.account != "" {
			// A process that was paused in the middle of an answer must not rest for three times as long.
			w.paidAt = max(w.paidAt, began) + questionShare*w.limits.MaxQuestionCharge.Clamp(w.elapsed()-began)
		}
	}
	w.post()
}
