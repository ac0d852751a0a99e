package calls

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// An outcome may be in the custody of a group that is only passing it on, and be destroyed with that. So the callee retains a copy, and
// sends that again if an inquiry names the call. Each call says up to which number its caller has had all outcomes, and so does a
// caller's consent to be forgotten.
//
// Most copies are small and go with the caller's next call. Those are inline: in the caller's record, where they cost no use of the
// store. The others have keys of their own, and take no memory.
//
// One call that stays unanswered holds the caller's number back. So a callee with many stored copies asks their caller which outcomes it
// lacks, and drops the rest. No copy is dropped to make room: what is left is a few small ones for each caller, and about as many as
// were lately on their way, which the streams and mailboxes bound. They outlast the callee's deletion.

// retained is the copies for one caller.
type retained struct {
	// The places of those in the store, mostly in the order in which they were sent. The caller has been asked about those before the third.
	first, next, asked uint64
	inline             []byte // of each: the call's number, the status, and the body behind its length
	inlineCount        int
}

// LeastToAsk is how many new copies of small outcomes are worth a question, unless they lie in the disks' reserve.
const LeastToAsk = 16

// Retain keeps a copy of an outcome. It returns the place up to which the caller is to be asked which outcomes it lacks, or 0.
func (in *Incoming) Retain(to grid.ServiceID, number uint64, status grid.Status, body []byte) (ask uint64) {
	if c := in.callers.Find(callerKey(to)); c == nil || c.askAt == grid.Never {
		return 0
	}
	c := in.callers.Edit(callerKey(to))
	if size := len(c.inline); in.fitsInline(c, len(body)) {
		in.setInline(c, wire.Bytes(wire.Uint(wire.Uint(c.inline, number), status), body))
		c.inlineCount++
		in.account.Written += int64(len(c.inline) - size)
	} else {
		in.store(to, c.next, append(wire.Uint(wire.Uint(in.space.Value[:0], number), status), body...))
		c.next++
	}
	return in.ask(c, len(body))
}

// inlineAllowance bounds the memory for a service's inline copies by what its callers' records are charged already.
func (in *Incoming) inlineAllowance() int {
	return in.account.Pools.Records.Reserve + in.account.Held(budgets.Callers)
}

// fitsInline is false wherever the caller should soon be asked, since only stored copies bring a question: when it has many, and on full disks.
func (in *Incoming) fitsInline(c *caller, bytes int) bool {
	l := in.account.Limits
	return !l.InlineOutcomesBytes.Reached(len(c.inline)+bytes+1) && c.inlineCount*LeastToAsk < l.RetainedOutcomes.Get() &&
		in.inlineBytes+bytes < in.inlineAllowance() && in.account.DiskAllows(diskspace.Growth)
}

func (in *Incoming) setInline(c *caller, inline []byte) {
	in.inlineBytes += len(inline) - len(c.inline)
	in.allocated += cap(inline) - cap(c.inline)
	c.inline = inline
}

// keepInline drops the inline copies that are not needed.
func (in *Incoming) keepInline(c *caller, needed func(number uint64) bool) {
	left := c.inline[:0]
	c.inlineCount = 0
	for r := wire.Read(c.inline); r.More(); {
		in.account.Charge(budgets.ReviewWork, 0)
		if number, status, body := r.Uint(), r.Uint(), r.Bytes(); needed(number) {
			left = wire.Bytes(wire.Uint(wire.Uint(left, number), status), body)
			c.inlineCount++
		}
	}
	in.setInline(c, left)
}

// confirm drops the copies up to a number, or one step's worth.
func (in *Incoming) confirm(from grid.ServiceID, c *caller, upTo uint64) {
	if upTo >= c.lastRun {
		in.setInline(c, c.inline[:0])
		c.inlineCount = 0
	} else if oldest := wire.Read(c.inline); oldest.More() && oldest.Uint() <= upTo {
		in.keepInline(c, func(number uint64) bool { return number > upTo })
	}
	if in.allocated > 4*in.inlineAllowance() {
		in.setInline(c, append([]byte(nil), c.inline...))
	}
	for dropped := 0; c.first < c.next && (dropped < 2 || !in.account.TasksDone()) && in.dropOldest(from, c, upTo); {
		dropped++
	}
}

// ask returns the place up to which a caller is now to be asked which outcomes it lacks, or 0. The question follows an outcome, so
// that the caller has had those that came straight. While it doesn't answer, it is asked ever more seldom.
func (in *Incoming) ask(c *caller, lastBytes int) uint64 {
	a, copies, unasked := in.account, c.next-c.first, c.next-max(c.first, c.asked)
	worth := unasked >= max(1, copies/2) && (unasked >= LeastToAsk || lastBytes > a.Limits.SmallReplyBytes.Get() || !a.DiskAllows(diskspace.Growth))
	if !worth || !a.Limits.RetainedOutcomes.Reached(int(copies)+c.inlineCount) && *in.storedBytes <= a.HistoryBytes() {
		return 0
	}
	c.asked = c.next
	return c.next
}

// TakeLacks takes the answer, a grid.KindLacks. It looks at one step's worth of the copies that were asked about, and reports whether
// that was all. If not, m.After is where to go on. A copy that is still needed stays where it is, since it may be large and be needed
// for long. What the answer says stays true, however late it comes, and of a copy in any place.
func (in *Incoming) TakeLacks(m *grid.Message) (done bool, ask uint64) {
	if in.callers.Find(callerKey(m.From)) == nil {
		return true, 0
	}
	a, c, r := in.account, in.edit(m.From), wire.Read(m.Body)
	latest, lacks := r.Uint(), ReadNumbers(r.Rest())
	needed := func(number uint64) bool { return number > latest || lacks[number] }
	in.keepInline(c, needed)
	place := max(m.After, c.first)
	for seen := 0; place < min(m.Number, c.next) && (seen < 2 || !a.TasksDone()); seen++ {
		value := in.load(m.From, place)
		switch size := len(value); {
		case needed(numberOf(value)):
			a.Charge(budgets.OutcomeWork, size*budgets.ReadByteWork)
			place++
		case place == c.first:
			in.dropOldest(m.From, c, ^uint64(0))
			place++
		default: // the places have no gaps, so it is the last that has to go
			last := in.load(m.From, c.next-1)
			if !needed(numberOf(last)) {
				c.next--
				in.drop(m.From, c.next, ^uint64(0))
				break
			}
			if len(last) <= max(size, 2*a.Limits.SmallReplyBytes.Get()) || a.DiskAllows(diskspace.Growth) {
				last = append(in.space.Value[:0], last...)
				c.next, c.asked = c.next-1, min(c.asked, place)
				in.drop(m.From, c.next, ^uint64(0))
				in.drop(m.From, place, ^uint64(0))
				in.store(m.From, place, last)
				a.Charge(0, len(last)*budgets.WriteByteWork)
			}
			a.Charge(budgets.OutcomeWork, size*budgets.ReadByteWork)
			place++
		}
	}
	a.Charge(len(lacks)*budgets.ReviewWork, 0)
	if c.asked, m.After = min(c.asked, c.next), place; place < min(m.Number, c.next) {
		return false, 0
	}
	return true, in.ask(c, 0) // no further outcome may come to ask about the rest
}

// EachRetained visits the copies for a caller, mostly in the order of their calls. A body is valid only during its visit.
func (in *Incoming) EachRetained(from grid.ServiceID, visit func(number uint64, status grid.Status, body []byte)) {
	c, _ := in.callers.Get(callerKey(from))
	inline := wire.Read(c.inline)
	visitInline := func(upTo uint64) {
		for next := inline; next.More() && next.Uint() <= upTo; next = inline {
			in.account.Charge(budgets.ReviewWork, 0)
			visit(inline.Uint(), grid.Status(inline.Uint()), inline.Bytes())
		}
	}
	for place := c.first; place < c.next; place++ {
		value := in.load(from, place)
		in.account.Charge(budgets.OutcomeWork, len(value)*budgets.ReadByteWork)
		visitInline(numberOf(value))
		r := wire.Read(value)
		visit(r.Uint(), grid.Status(r.Uint()), r.Rest())
	}
	visitInline(^uint64(0))
}

// A stored copy is the call's number, the status and the body.
func numberOf(value []byte) uint64 {
	r := wire.Read(value)
	return r.Uint()
}

func (in *Incoming) key(caller grid.ServiceID, place uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(in.space.Key[:0], record.TagRetained), uint32(caller))
	in.space.Key = binary.BigEndian.AppendUint64(key, place)
	return in.space.Key
}

func (in *Incoming) load(caller grid.ServiceID, place uint64) []byte {
	value, _ := in.space.Get(in.key(caller, place))
	return value
}

// store puts a copy, which was encoded into the scratch, in a free place.
func (in *Incoming) store(caller grid.ServiceID, place uint64, value []byte) {
	key := in.key(caller, place)
	in.space.Insert(key, value)
	size := int64(len(key) + len(value))
	in.space.Value, *in.storedBytes, in.account.Written = value, *in.storedBytes+size, in.account.Written+size
	in.account.Charge(budgets.OutcomeWork, 0) // the price of sending the body covers this
}

// drop erases a stored copy if its number is at most this, and reports whether it did.
func (in *Incoming) drop(caller grid.ServiceID, place, upTo uint64) bool {
	value := in.load(caller, place)
	if in.account.Charge(budgets.OutcomeWork, len(value)*budgets.UndoByteWork); numberOf(value) > upTo {
		return false
	}
	key := in.key(caller, place)
	sum := store.SumOf(key, value)
	in.space.Erase(key, sum)
	*in.storedBytes -= sum.Bytes
	return true
}

func (in *Incoming) dropOldest(from grid.ServiceID, c *caller, upTo uint64) bool {
	dropped := in.drop(from, c.first, upTo)
	if dropped {
		c.first++
	}
	return dropped
}

// ScanStored visits the pairs of the stored copies, in order from a key on, and reports whether it has visited them all.
func (in *Incoming) ScanStored(from []byte, visit func(key, value []byte) bool) bool {
	var first grid.ServiceID
	var start uint64
	if len(from) > 1 {
		first, start = grid.ServiceID(binary.BigEndian.Uint32(from[1:])), binary.BigEndian.Uint64(from[5:])
	}
	var ids []grid.ServiceID
	for id, c := range in.callers.All {
		if c.first < c.next && grid.ServiceID(id) >= first {
			ids = append(ids, grid.ServiceID(id))
		}
	}
	slices.Sort(ids)
	in.account.Charge(in.Len()*budgets.ReviewWork, 0)
	for _, id := range ids {
		c, _ := in.callers.Get(callerKey(id))
		if id == first {
			c.first = start
		}
		for place := c.first; place < c.next; place++ {
			if value := in.load(id, place); !visit(in.key(id, place), value) {
				return false
			}
		}
	}
	return true
}
