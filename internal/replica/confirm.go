package replica

import (
	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
)

// A replica's state may lack what clients have been told, even if it leads: it may have been deposed without knowing,
// or have yet to apply the last entries of an earlier term. So a question that must not be answered from such a state
// waits until the leader has applied an entry that it made after the question came, and that is verified. A majority has then taken that
// entry, so no other leader had committed anything that it lacks. Questions that wait together share one entry.

// A read is a question that waits for such an entry.
type read struct {
	after  uint64 // the log's last index when it came
	bytes  int
	answer func()
	refuse func(*control.Report)
}

// readBytes is about what one costs besides its question.
const readBytes = 256

type reads struct {
	waiting []read
	bytes   int
}

// needsConfirming is true of every export's beginning, whoever asks.
func needsConfirming(q *control.Question) bool {
	return q.Confirmed || q.GetExport() != nil && q.GetExport().Image == 0
}

// confirm answers a question once the state is known to hold all that was committed before now.
func (r *Replica) confirm(q *control.Question, done func(*control.Report)) {
	l, bytes := r.leader, readBytes+proto.Size(q)
	if l == nil {
		done(notLeading())
		return
	}
	taken := l.afterNextEntry(bytes, done, func() {
		if q.GetHealth() || q.GetRetired() { // no client's call shows in those, and a gateway's lease mustn't wait
			r.answer(q, done)
		} else {
			l.tellClients(bytes, func() { r.answer(q, done) })
		}
	})
	if m := q.GetMarks(); taken && m != nil && m.StandstillMillis != nil {
		news := l.observations.note()
		news.Standstills = append(news.Standstills, &control.Standstill{Services: m.Services, Millis: m.GetStandstillMillis()})
	}
}

// afterNextEntry calls answer once an entry that has yet to be made is verified, or else refuse.
func (l *leader) afterNextEntry(bytes int, refuse func(*control.Report), answer func()) (taken bool) {
	if l.r.limits.MaxQueuedBytes.Reached(l.reads.bytes) {
		refuse(&control.Report{Error: "too many questions are waiting for the log"})
		return false
	}
	l.reads.waiting, l.reads.bytes = append(l.reads.waiting, read{l.r.log.Last(), bytes, answer, refuse}), l.reads.bytes+bytes
	return true
}

func notLeading() *control.Report { return &control.Report{Error: "this replica doesn't lead"} }

// needEntry reports whether some question came after the last entry was made.
func (w *reads) needEntry(last uint64) bool {
	return len(w.waiting) > 0 && w.waiting[len(w.waiting)-1].after >= last
}

// settle answers the questions that came before an entry which is verified.
func (w *reads) settle(applied uint64) {
	for len(w.waiting) > 0 && w.waiting[0].after < applied {
		first := w.waiting[0]
		w.waiting[0] = read{}
		w.waiting, w.bytes = w.waiting[1:], w.bytes-first.bytes
		first.answer()
	}
}

// abandon is for a leader whose term has ended.
func (w *reads) abandon() {
	for _, q := range w.waiting {
		q.refuse(notLeading())
	}
}
