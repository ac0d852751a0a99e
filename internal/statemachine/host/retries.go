package host

import (
	"errors"
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A timer or an outcome whose handler has failed is tried again. Package timers says when.

// hasten makes all of a service's failures due, without rewriting them. A frozen service must not change, so it gets
// its chance when the freeze ends.
func (s *service) hasten() {
	if s.retries.Len()+s.timers.Failed() > 0 && !s.frozen() {
		s.giveChance()
		s.enlist()
	}
}

func (s *service) giveChance() {
	s.chances, s.unsaved = s.chances+1, true
	s.timers.Reorder()
	s.retries.Reorder()
}

// hastenIfFreed follows a change of the disk credit.
func (h *Host) hastenIfFreed(before diskspace.Usage) {
	freed := func(rank diskspace.Rank) bool { return h.disk.Usage().Allows(rank) && !before.Allows(rank) }
	if freed(diskspace.Write) || freed(diskspace.LargeReply) {
		for s := range h.services {
			s.hasten()
		}
	}
}

// nextRetry returns when the first of the service's outcomes is to be tried again, by its calendar.
func (s *service) nextRetry() grid.Time {
	if s.account.Held(budgets.Retries) == 0 || s.importing {
		return grid.Never
	}
	_, at := s.retries.Next()
	return at
}

// retryLater keeps an outcome whose handler has just failed.
func (w *shard) retryLater(s *service, id timers.RetryID, r timers.Retry, e *executor.Effects) {
	if e.Verdict == executor.DiskFull {
		w.env.Note("outcome put off by a full disk")
	}
	if !e.Verdict.Undone() {
		r.Failure = r.Failure.Again(e.Err, s.calendar, s.chances, w.limits)
	}
	if errors.Is(e.Err, errReadOnly) && !w.host.round.Disk.Allows(diskspace.Write) {
		r.Failure = r.Failure.AwaitingChance(s.calendar, w.limits) // see hastenIfFreed. Each try would write its record again
	}
	s.retries.Set(id, r)
	w.ledger.Charge(budgets.RecordWork, 0)
}

// keepBody can't be refused: the outcome has come, and can't be had again. But its callee can be told to send no more.
func (w *shard) keepBody(s *service, m *grid.Message) {
	s.records.Insert(timers.RetryID(m.Number).BodyKey(), m.Body)
	w.ledger.Written += int64(len(m.Body))
	s.ChargeWrite(len(m.Body))
	w.ledger.Charge(0, len(m.Body)*budgets.WriteByteWork)
	if !w.ledger.DiskAllows(diskspace.Write) || w.limits.StoredBytes.Exceeded(s.heldBytes()) || s.keepsTooMuch(s.tenant.kept) {
		w.refuseLargeReplies(m)
	}
}

// hearAgain tries the outcome that is due first.
func (w *shard) hearAgain(s *service) int64 {
	id, _ := s.retries.Next()
	r, key := s.retries.Take(id), id.BodyKey()
	body, _ := s.records.Get(key)
	body = slices.Clone(body)
	w.ledger.Charge(budgets.OutcomeWork, len(body)*budgets.ReadByteWork)
	e := w.hear(s, fromRetries, &r.Pending, r.Status, body)
	if e.Verdict == executor.Decided {
		s.records.Erase(key, store.SumOf(key, body))
	} else {
		w.retryLater(s, id, r, e)
	}
	return e.Fuel
}

// putOffGoFirst reports whether the disks have space again for outcomes that they have put off. While any retry is due, other
// services' messages then wait, for later outcomes are among them.
func (w *shard) putOffGoFirst(s *service) bool {
	return s.retries.PutOff() > 0 && w.ledger.DiskAllows(diskspace.Write)
}

// hearPutOffOrClient gives the retries the time of those messages, and clients their own.
func (w *shard) hearPutOffOrClient(s *service, client bool) int64 {
	if client {
		return w.takeMessage(s, true)
	}
	used := budgets.StepWork + w.hearAgain(s)
	s.clientsAhead = max(0, s.clientsAhead-used)
	return used
}

// describeFailures names, for status, the first few services whose handlers fail.
func (h *Host) describeFailures(asker *string) (lines []string) {
	failing := 0
	for s := range h.ownFirst(asker) {
		if n := s.retries.Len() + s.timers.Failed(); n == 0 || s.deleted || s.importing {
			continue
		} else if failing++; failing <= maxBlockedReported {
			kind, handler, f := s.firstFailure()
			lines = append(lines, fmt.Sprintf("%s has handlers that fail, and keeps %d outcomes and %d timers to try again: the %s handler %q has failed %d times: %q",
				h.rows[s.id].Address, s.retries.Len(), s.timers.Failed(), kind, handler, f.Tries, f.Reason))
		}
	}
	if failing > len(lines) {
		lines = append(lines, fmt.Sprintf("%d more services have handlers that fail", failing-len(lines)))
	}
	return append(lines, h.describeRevivals()...)
}

func (s *service) firstFailure() (kind string, handler []byte, f *timers.Failure) {
	for name, t := range s.timers.InOrder {
		if t.Failure != nil && name.Ticket != 0 {
			return "timeout", t.Method, t.Failure
		} else if t.Failure != nil {
			return "timer", t.Method, t.Failure
		}
	}
	id, _ := s.retries.Next()
	r := s.retries.Find(id)
	return "outcome", r.Note[:r.Handler], r.Failure
}
