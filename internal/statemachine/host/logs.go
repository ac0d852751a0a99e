package host

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/logbook"
)

// The services' logs are this replica's own, and nothing that an entry does depends on them. A line is shown only if its run has counted:
//
//   - A handler that is undone, to run again, leaves no record.
//   - A rollback loads a new Host, which takes over the records up to its checkpoint. Its replay makes the others anew.
//   - The replica holds back the answer to a question until the state that gave it is verified.
//
// A move leaves the records where they are. The gateway reads each epoch's from its owner.

// Logs are those of all of a host's services.
type Logs struct {
	book     logbook.Book
	openedAt uint64       // the index of the checkpoint that the host was loaded from
	epochs   []grid.Epoch // of the rows in that
}

type logRecord struct {
	service grid.ServiceID
	data    []byte
}

func (h *Host) openLogs() {
	h.logs.openedAt, h.logs.epochs = h.env.Index, make([]grid.Epoch, len(h.rows))
	for id := range h.rows {
		h.logs.epochs[id] = h.rows[id].Epoch
	}
}

// Logs returns them for ResumeLogs. The host must run no more entries.
func (h *Host) Logs() *Logs { return new(h.logs) }

// ResumeLogs gives a host that has just been loaded the logs of one that had run on from the same checkpoint.
func (h *Host) ResumeLogs(former *Logs) {
	h.logs = *former
	h.logs.book.Rewind(h.env.Index)
}

// Log implements sandbox.Logger.
func (t *handler) Log(o *sandbox.Output) {
	if earlier := t.output; earlier != nil { // of a trial's earlier migrations
		kept := min(len(earlier.Text), max(0, sandbox.MaxOutput-len(o.Text)))
		o.Text, o.Dropped = slices.Concat(earlier.Text[:kept], o.Text), o.Dropped+earlier.Dropped+int64(len(earlier.Text)-kept)
	}
	t.output = o
}

// logRun takes a handler that has printed or failed. To turn a call down in silence is ordinary, and its caller has the reason.
func (w *shard) logRun(t *handler, err error) {
	if _, rejected := err.(sandbox.Reject); rejected && t.output == nil && (t.isCall() || t.service.deleted) {
		return
	}
	r := &control.LogRecord{Kind: uint32(t.message.Kind), Method: t.message.Method, Key: t.instance}
	if err != nil {
		r.Error = append([]byte{}, err.Error()...)
	}
	if o := t.output; o != nil {
		if r.Output, r.DroppedBytes, r.Stack = o.Text, o.Dropped, o.Stack; len(o.Stack) > 0 {
			r.Module = t.service.module[:]
		}
	}
	w.log(t.service, r)
}

func (w *shard) logSend(s *service, call *calls.Pending, outcome *grid.Message) {
	reason := outcome.Body
	if call.Callee == grid.Outside {
		_, reason = outside.SplitOutcome(reason)
	}
	reason = reason[:min(len(reason), sandbox.MaxOutput)]
	ends, _ := s.ends(call)
	w.log(s, &control.LogRecord{Key: string(ends.From), Callee: grid.InstanceAddress(w.host.rows[outcome.From].Address, ends.To), Error: reason, Lost: outcome.Status == grid.Lost})
}

func (w *shard) log(s *service, r *control.LogRecord) {
	r.Time = int64(s.calendar)
	w.logged = append(w.logged, logRecord{s.id, control.Append(nil, r)})
}

func (h *Host) keepLogs(w *shard) {
	for _, r := range w.logged {
		h.logs.book.Add(r.service, logbook.Position{Epoch: h.rows[r.service].Epoch, Index: h.env.Index}, r.data)
	}
	w.logged = nil
}

func (h *Host) readLog(q *control.LogQuestion) *control.LogPage {
	id, from := grid.ServiceID(q.Service), logbook.Position{Epoch: grid.Epoch(q.Epoch), Index: q.After}
	page := &control.LogPage{Through: max(h.env.Index, q.After)}
	page.Records, page.Dropped = h.logs.book.Read(id, from)
	if q.After < h.logs.openedAt && int(id) < len(h.logs.epochs) && h.logs.epochs[id] >= from.Epoch {
		page.OpenedAt = h.logs.openedAt
	}
	return page
}
