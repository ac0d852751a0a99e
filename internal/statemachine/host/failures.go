package host

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A timer or an outcome continues what an earlier handler has committed, and there is no caller to reject. So it stays
// until its handler has succeeded, or has returned an error of its own. Otherwise it is kept in the service's space,
// with its failure, and is tried again: at growing intervals, and at once when something has changed that may help. The
// service's other messages and timers go on meanwhile.

// A verdict says how a handler ended.
type verdict uint8

const (
	decided  verdict = iota // it succeeded, or turned its message down
	stopped                 // it trapped, ran into a limit, or gave up when it was refused room
	diskFull                // it was stopped for full disks
	noRoom                  // it is a call's, and is to run again as if it never had, once its reply has room: see aside.go
	cutShort                // it outlasted its trial, and is to run again as if it never had
)

// judge is for a handler that has really run. A transcript has the result.
func (t *handler) judge(err error, allowed int64) verdict {
	switch {
	case allowed < sandbox.MaxFuel && (err == sandbox.ErrOutOfFuel || err == sandbox.ErrTooDeep):
		return cutShort
	case errors.Is(err, errNoRoom) && t.asker != nil:
		return noRoom
	case errors.Is(err, errDiskFull) || errors.Is(err, errReadOnly) || errors.Is(err, errLargeReply):
		return diskFull
	case err == nil || errors.As(err, new(sandbox.Reject)) && !t.refusedRoom:
		return decided
	}
	return stopped
}

// A failure is why a timer or an outcome is still there. It never changes.
type failure struct {
	tries   int
	chance  uint64    // head.chances when it happened
	retryAt grid.Time // in the service's calendar, unless it has had another chance since
	reason  string
}

// maxReasonBytes is how much of an error's text is kept for status.
const maxReasonBytes = 200

// fail returns the failure that follows an earlier one, which may be nil.
func (s *service) fail(earlier *failure, err error) *failure {
	f, l := &failure{tries: 1, chance: s.chances, reason: err.Error()}, s.shard.limits
	if earlier != nil {
		f.tries += earlier.tries
	}
	wait := l.TimerRetry.Use()
	for n := 1; n < f.tries && wait < l.LongestRetry.Get(); n++ {
		wait *= 2
	}
	f.retryAt, f.reason = s.calendar.Add(l.LongestRetry.Clamp(wait)), strings.Clone(f.reason[:min(len(f.reason), maxReasonBytes)])
	return f
}

// due returns when to try again: after the failure's wait, or else at a time that has passed.
func (f *failure) due(s *service, passed grid.Time) grid.Time {
	if f == nil || f.chance != s.chances {
		return passed
	}
	return f.retryAt
}

func (f *failure) charge() int {
	if f == nil {
		return 0
	}
	return len(f.reason)
}

func (f *failure) append(b []byte) []byte {
	if b = wire.Bool(b, f != nil); f == nil {
		return b
	}
	return wire.Bytes(wire.Uint(wire.Uint(wire.Uint(b, f.tries), f.chance), f.retryAt), f.reason)
}

func readFailure(r *wire.Reader) *failure {
	if !r.Bool() {
		return nil
	}
	return &failure{int(r.Uint()), r.Uint(), grid.Time(r.Uint()), string(r.Bytes())}
}

// hasten makes all of a service's failures due, without rewriting them. A frozen service must not change, so it gets
// its chance when the freeze ends.
func (s *service) hasten() {
	if s.kept.len()+s.failedTimers > 0 && !s.frozen() {
		s.chances, s.unsaved = s.chances+1, true
		s.timerOrder, s.keptOrder = nil, nil
		s.enlist()
	}
}

// hastenIfFreed follows a change of the disk credit.
func (h *Host) hastenIfFreed(before diskspace.Usage) {
	freed := func(rank diskspace.Rank) bool { return h.disk.usage().Allows(rank) && !before.Allows(rank) }
	if freed(diskspace.Write) || freed(diskspace.LargeReply) {
		for s := range h.services {
			s.hasten()
		}
	}
}

// A keptOutcome has come, and its handler has failed. Its call is no longer unanswered, so no inquiry names it, and no
// other outcome can take its place. Its body may be large, and is only in the store.
type (
	keptID      callNumber
	keptOutcome struct {
		pendingCall
		status    grid.Status
		bodyBytes int
		failure   *failure
	}
)

func (id keptID) appendKey(b []byte) []byte { return wire.Uint(append(b, tagKept), id) }

// bodyKey is shorter than the key of a client's outcome.
func (id keptID) bodyKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{tagBody}, uint64(id))
}

func (k keptOutcome) appendValue(b []byte) []byte {
	return k.pendingCall.appendValue(k.failure.append(wire.Uint(wire.Uint(b, k.status), k.bodyBytes)))
}

func readKeptOutcome(r *wire.Reader) keptOutcome {
	return keptOutcome{status: grid.Status(r.Uint()), bodyBytes: int(r.Uint()), failure: readFailure(r), pendingCall: readPendingCall(r)}
}

// countKept counts an outcome in (+1) or out (-1) of those that the service keeps.
func (s *service) countKept(k keptOutcome, sign int) {
	s.keptCharge += sign * (callBytes + len(k.note) + k.failure.charge())
	s.keptBytes += int64(sign * k.bodyBytes)
	s.countFailure(k.failure, sign)
}

// countFailure counts in or out a timer or an outcome that was last stopped for want of room for a reply. It may lead to a call back (rollcall.go).
func (s *service) countFailure(f *failure, sign int) {
	if f != nil && strings.Contains(f.reason, errNoRoom.Error()) {
		s.lackedRoom += sign
		s.shard.lackedRoom += sign
	}
}

type keptSlot struct {
	at grid.Time
	id keptID
}

func (s *service) slotOf(id keptID, k keptOutcome) keptSlot { return keptSlot{k.failure.due(s, 1), id} }

// sortedKept is derived, and rebuilt after records were restored.
func (s *service) sortedKept() *btree.BTreeG[keptSlot] {
	if s.keptOrder == nil {
		before := func(a, b keptSlot) bool { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.id, b.id)) < 0 }
		s.keptOrder = btree.NewBTreeGOptions(before, btree.Options{NoLocks: true})
		for id, k := range s.kept.rows.all {
			s.keptOrder.Set(s.slotOf(id, k))
		}
	}
	return s.keptOrder
}

func (s *service) nextKept() keptSlot {
	if s.kept.len() == 0 {
		return keptSlot{at: grid.Never}
	}
	slot, _ := s.sortedKept().Min()
	return slot
}

// hear runs an outcome's handler, and reports whether that is the end of the outcome. If not, it keeps the record,
// unless the run was cut short.
func (w *shard) hear(s *service, id keptID, k keptOutcome, body []byte) (used int64, ended bool) {
	used, err := w.run(s, sandbox.Message{
		Kind: sandbox.KindOutcome, Method: k.note[:k.handler], Context: k.note[k.handler:],
		Status: sandbox.Status(k.status), Body: body, Caller: w.host.rows[k.callee].address, Identity: w.host.rows[k.callee].access.tenant.identity,
	}, nil, legacy{serves: k.serves, kept: k.failure != nil})
	switch w.handler.verdict {
	case decided:
		s.giveBack(k.serves, s.replyClock().Sub(k.sentAt))
		return used, true
	case cutShort:
		return used, false
	case diskFull:
		w.env.Note("outcome put off by a full disk")
	}
	k.failure = s.fail(k.failure, err)
	w.keep(s, id, k)
	return used, false
}

func (w *shard) keep(s *service, id keptID, k keptOutcome) {
	s.sortedKept().Set(s.slotOf(id, k))
	s.kept.put(s, id, k)
	s.countKept(k, +1)
	w.charge(recordWork, 0)
}

// keepBody can't be refused: the outcome has come, and can't be had again. But its callee can be told to send no more.
func (w *shard) keepBody(s *service, m *grid.Message) {
	s.insert(keptID(m.Number).bodyKey(), m.Body)
	w.written += int64(len(m.Body))
	s.chargeWrite(len(m.Body))
	w.charge(0, len(m.Body)*writeByteWork)
	if !w.diskAllows(diskspace.Write) || w.limits.StoredBytes.Exceeded(s.data.Bytes+s.keptBytes) {
		w.refuseLargeReplies(m)
	}
}

// hearAgain tries the kept outcome that is due first.
func (w *shard) hearAgain(s *service) int64 {
	slot, _ := s.sortedKept().PopMin()
	k, _ := s.kept.get(slot.id)
	s.kept.remove(s, slot.id)
	s.countKept(k, -1)
	key := slot.id.bodyKey()
	body, _ := w.store.Get(s.space, key)
	body = slices.Clone(body)
	w.charge(outcomeWork, len(body)*readByteWork)
	used, ended := w.hear(s, slot.id, k, body)
	if ended {
		s.erase(key, store.SumOf(key, body))
	} else if w.cutShort {
		w.keep(s, slot.id, k)
	}
	return used
}

// describeFailures names, for status, the first few services whose handlers fail.
func (h *Host) describeFailures() (lines []string) {
	failing := 0
	for s := range h.services {
		if n := s.kept.len() + s.failedTimers; n == 0 || s.deleted {
			continue
		} else if failing++; failing <= maxBlockedReported {
			kind, handler, f := s.firstFailure()
			lines = append(lines, fmt.Sprintf("%s has handlers that fail, and keeps %d outcomes and %d timers to try again: the %s handler %q has failed %d times: %q",
				h.rows[s.id].address, s.kept.len(), s.failedTimers, kind, handler, f.tries, f.reason))
		}
	}
	if failing > len(lines) {
		lines = append(lines, fmt.Sprintf("%d more services have handlers that fail", failing-len(lines)))
	}
	return lines
}

func (s *service) firstFailure() (kind string, handler []byte, f *failure) {
	for slot := range s.sortedTimers().Scan {
		if t, _ := s.timers.get(slot.name); t.failure != nil {
			if slot.name.ticket != 0 {
				return "timeout", t.method, t.failure
			}
			return "timer", t.method, t.failure
		}
	}
	k, _ := s.kept.get(s.nextKept().id)
	return "outcome", k.note[:k.handler], k.failure
}
