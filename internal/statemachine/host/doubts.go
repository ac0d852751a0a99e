package host

import (
	"fmt"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/layout"
)

// A callee that answers an inquiry with Lost knows only that it has sent the real outcome. That may still be on its way, by
// an older and longer route. So the caller's group holds such an answer as a doubt, and has the grid flushed twice.
//
// For a flush, the registry brings the table of every live group up to date. Each then waits until all that it has sent has
// been acknowledged, and says so. After the first, the real outcome can only be on a stream from a group that knows where the
// caller runs. After the second it has come, or it was in the dead group. That holds if the caller stays where it is, so a doubt
// is settled only for the epoch in which it arose. A caller that has moved doubts again.
//
// While a live group is down, no flush ends: it may have the outcome.
//
// The same goes for calls. A callee doubts those that an inquiry names and that have not come, before it rejects them. And it doubts
// one that an early call waits for, if their caller was lost with the dead group, and so can't inquire.

// An inDoubtCall is one whose outcome is said to be lost. One with no number is for the calls that the second service made to the first.
type inDoubtCall struct {
	caller, callee grid.ServiceID
	number         uint64
	epoch          grid.Epoch // of the caller
	inquiry        string     // the Number and Body of the one that names those calls, if any does
}

type doubts struct {
	all      []inDoubtCall
	flushing int  // how many of the first of those the flushes under way are for
	second   bool // the flush under way is the second
	// asked is empty until the registry has said whom it has asked. Some may have answered before that.
	asked, answered []grid.GroupID

	owed []owedFlush // to other groups, or to this one
}

type owedFlush struct {
	asker grid.GroupID
	marks map[grid.GroupID]uint64 // that its streams' acknowledgements must reach; nil until they are known
}

// onLost takes a callee's word that an outcome is lost, or the result of the flushes.
func (w *shard) onLost(s *service, m *grid.Message) int64 {
	p := s.outgoing.Find(m.Number)
	epoch := w.host.rows[s.id].Epoch
	if m.Kind == grid.KindLost && len(m.Body) > 0 {
		r := wire.Read(m.Body)
		w.onInquiry(s, &grid.Message{From: m.From, Number: r.Uint(), Body: r.Rest()}, m.CallersEpoch == epoch)
		return 0
	} else if m.Kind == grid.KindLost && m.Number == 0 && m.CallersEpoch == epoch { // after a move they have come again, and been doubted again
		w.env.Note("calls of a lost service dropped")
		w.discard(s.mail.TakeEarly(m.From, w.host.rows[m.From].lostBelow())...)
	}
	if p != nil && p.Handler > 0 && !s.deleted && (m.Kind != grid.KindLost || m.CallersEpoch != epoch) {
		w.env.Note("lost outcome doubted")
		w.doubts = append(w.doubts, inDoubtCall{caller: s.id, callee: m.From, number: m.Number, epoch: epoch})
		return 0
	}
	return w.onOutcome(s, &grid.Message{From: m.From, Number: m.Number, Status: grid.Lost, Body: []byte(reasonOutcomeLost)})
}

// doubtCalls is for a caller with an early call.
func (w *shard) doubtCalls(s *service, from grid.ServiceID) {
	d := inDoubtCall{caller: s.id, callee: from, epoch: w.host.rows[s.id].Epoch}
	if w.host.rows[from].lostBelow() > 0 && !slices.Contains(w.doubts, d) && !slices.Contains(w.host.doubts.all, d) {
		w.doubts = append(w.doubts, d)
	}
}

// doubtInquiry has an inquiry come again once no call that it names can be on its way.
func (w *shard) doubtInquiry(s *service, m *grid.Message) {
	w.env.Note("missing call doubted")
	inquiry := append(wire.Uint(nil, m.Number), m.Body...)
	d := inDoubtCall{caller: s.id, callee: m.From, epoch: w.host.rows[s.id].Epoch, inquiry: string(inquiry)}
	if w.host.passedNoCall(s.id, m) {
		w.send(d.settlement()) // behind the calls that have reached this group meanwhile
	} else {
		w.doubts = append(w.doubts, d)
	}
}

// passedNoCall reports whether an inquiry needs no flush. If all former groups of both ends are retired, the only stream that can
// still bring a call is that between their present ones, and there the inquiry was behind it.
// One that has followed its callee has no epoch, so the caller's row may be too old to tell.
func (h *Host) passedNoCall(callee grid.ServiceID, inquiry *grid.Message) bool {
	return inquiry.CallersEpoch != 0 && h.pastIsRetired(inquiry.From) && h.pastIsRetired(callee)
}

// pastIsRetired reports whether a retired group is known for each of a service's earlier epochs. That is never so for one that has
// returned to a group: a call may still be on its way from its first stay.
func (h *Host) pastIsRetired(id grid.ServiceID) bool {
	var retired grid.Epoch
	for _, group := range h.deeds.owners[id] {
		if h.env.Streams.Closed(group) {
			retired++
		}
	}
	return retired+1 == h.rows[id].Epoch
}

// settlement tells the service that has doubted that nothing more is on its way.
func (d inDoubtCall) settlement() *grid.Message {
	return &grid.Message{Kind: grid.KindLost, To: d.caller, From: d.callee, Number: d.number, CallersEpoch: d.epoch, Body: []byte(d.inquiry)}
}

func (h *Host) onFlush(m *control.Flush) {
	d := &h.doubts
	d.owed = append(d.owed, owedFlush{asker: grid.GroupID(m.Asker)})
	for _, group := range m.Groups {
		d.asked = append(d.asked, grid.GroupID(group))
	}
}

func (h *Host) onFlushed(from grid.GroupID) {
	if d := &h.doubts; d.flushing > 0 && !slices.Contains(d.answered, from) {
		d.answered = append(d.answered, from)
	}
}

// unflushed returns the live groups that have yet to answer.
func (h *Host) unflushed() []grid.GroupID {
	return slices.DeleteFunc(slices.Clone(h.doubts.asked), func(group grid.GroupID) bool {
		return slices.Contains(h.doubts.answered, group) || h.env.Streams.Closed(group)
	})
}

// advanceDoubts ends an entry, and returns when it wants the next.
func (h *Host) advanceDoubts() (wake grid.Time) {
	d, wake := &h.doubts, grid.Never
	owed := d.owed[:0]
	for _, f := range d.owed {
		if !h.flush(&f) {
			owed = append(owed, f)
		}
	}
	d.owed = owed
	if d.flushing > 0 && (len(d.asked) == 0 || len(h.unflushed()) > 0) {
		return wake
	}
	if d.second {
		for _, settled := range d.all[:d.flushing] {
			h.desk().send(settled.settlement())
		}
		h.merge(h.desk())
		d.all, d.flushing, wake = slices.Clone(d.all[d.flushing:]), 0, h.env.Now
	}
	if d.second, d.asked, d.answered = d.flushing > 0, nil, nil; !d.second {
		d.flushing = len(d.all)
	}
	if d.flushing > 0 {
		h.tellRegistry(&control.Message{Kind: &control.Message_Flush{Flush: new(control.Flush)}})
	}
	return wake
}

// flush does this group's part, and reports whether that is done.
func (h *Host) flush(f *owedFlush) bool {
	if f.marks == nil {
		if h.forwardsOverflow() {
			return false
		}
		f.marks = h.env.Streams.Flush()
	}
	for group, mark := range f.marks {
		if h.env.Streams.Acked(group) < mark {
			return false
		}
	}
	if f.asker == h.env.Group {
		h.onFlushed(f.asker)
		return true
	}
	h.env.Streams.Flush() // a retirement may have had outcomes sent again since, and the answer must follow those
	h.env.Tell(f.asker, &control.Message{Kind: &control.Message_Flushed{Flushed: true}})
	return true
}

// describeDoubts is for status.
func (h *Host) describeDoubts() []string {
	if groups := h.unflushed(); len(groups) > 0 {
		return []string{fmt.Sprintf("%d calls or outcomes may have been lost with a retired group: their callers wait until groups %v have passed on all that they hold", len(h.doubts.all), groups)}
	}
	return nil
}

func (d *doubts) save() *layout.Doubts {
	saved := &layout.Doubts{Flushing: int64(d.flushing), Second: d.second, Asked: convertIDs[uint32](d.asked), Answered: convertIDs[uint32](d.answered)}
	for _, one := range d.all {
		saved.All = append(saved.All, &layout.Doubt{
			Caller: uint32(one.caller), Callee: uint32(one.callee), Number: one.number, Epoch: uint32(one.epoch), Inquiry: []byte(one.inquiry),
		})
	}
	for _, f := range d.owed {
		marks := map[uint32]uint64{}
		for group, mark := range f.marks {
			marks[uint32(group)] = mark
		}
		saved.Owed = append(saved.Owed, &layout.OwedFlush{Asker: uint32(f.asker), HasMarks: f.marks != nil, Marks: marks})
	}
	return saved
}

func loadDoubts(saved *layout.Doubts) doubts {
	d := doubts{
		flushing: int(saved.GetFlushing()), second: saved.GetSecond(),
		asked: convertIDs[grid.GroupID](saved.GetAsked()), answered: convertIDs[grid.GroupID](saved.GetAnswered()),
	}
	for _, one := range saved.GetAll() {
		d.all = append(d.all, inDoubtCall{
			caller: grid.ServiceID(one.Caller), callee: grid.ServiceID(one.Callee), number: one.Number, epoch: grid.Epoch(one.Epoch), inquiry: string(one.Inquiry),
		})
	}
	for _, owed := range saved.GetOwed() {
		f := owedFlush{asker: grid.GroupID(owed.Asker)}
		if owed.HasMarks {
			f.marks = map[grid.GroupID]uint64{}
			for group, mark := range owed.Marks {
				f.marks[grid.GroupID(group)] = mark
			}
		}
		d.owed = append(d.owed, f)
	}
	return d
}

func convertIDs[To, From ~uint16 | ~uint32](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}
