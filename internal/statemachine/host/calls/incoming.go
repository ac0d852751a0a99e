package calls

import (
	"cmp"

	"meridian/internal/platform/prefetch"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A caller is the record of a service that has called this one.
type caller struct {
	lastRun uint64
	askAt   grid.Time // when to ask whether it may be forgotten; Never if it has agreed, and the record has to stay
	// An inquiry has rejected calls of its that had not arrived. The record is then kept for ever, since such a call may
	// be waiting in a third group, for any length of time.
	skippedCalls bool
	retained
}

type callerKey grid.ServiceID

func (id callerKey) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagCaller), id) }

func (c caller) AppendValue(b []byte) []byte {
	b = wire.Bool(wire.Uint(wire.Uint(b, c.lastRun), c.askAt), c.skippedCalls)
	return append(wire.Uint(wire.Uint(wire.Uint(b, c.first), c.next), c.asked), c.inline...)
}

func readCaller(r *wire.Reader) caller {
	c := caller{r.Uint(), grid.Time(r.Uint()), r.Bool(), retained{first: r.Uint(), next: r.Uint(), asked: r.Uint(), inline: append([]byte(nil), r.Rest()...)}}
	for copies := wire.Read(c.inline); copies.More(); c.inlineCount++ {
		_, _, _ = copies.Uint(), copies.Uint(), copies.Bytes()
	}
	return c
}

// Incoming is what one service remembers of the services that call it: the order of their calls, and the outcomes that they may lack.
type Incoming struct {
	callers     record.Table[callerKey, caller]
	space       *record.Space
	account     *budgets.Account
	storedBytes *int64 // of the retained outcomes that have keys of their own
	inlineBytes int    // of the others
	allocated   int    // for those, on this replica
}

// Init prepares an empty table. It keeps the size of the outcomes that it has in the store in a counter that the service saves.
func (in *Incoming) Init(space *record.Space, account *budgets.Account, storedBytes *int64) {
	in.callers.Init(space)
	in.space, in.account, in.storedBytes = space, account, storedBytes
}

// Prefetch asks the processor for a caller's record.
func (in *Incoming) Prefetch(from grid.ServiceID) { in.callers.Prefetch(callerKey(from)) }

// An Order says where a call stands among those of its caller.
type Order uint8

const (
	Next    Order = iota // it may run
	Early                // the call that it names has yet to run
	Skipped              // an inquiry has rejected it, or its caller has been revived and has called since
)

// IncarnationBits is how many low bits of a service's counters are left for one incarnation. Each revival begins another.
const IncarnationBits = 44

// Order judges a call.
func (in *Incoming) Order(m *grid.Message) Order {
	switch c := in.callers.Find(callerKey(m.From)); {
	case c != nil && m.Number <= c.lastRun && (c.skippedCalls || m.Number>>IncarnationBits < c.lastRun>>IncarnationBits):
		return Skipped
	case m.After != 0 && (c == nil || c.lastRun < m.After):
		return Early
	}
	return Next
}

// Begun is what UndoBegin needs.
type Begun struct {
	lastRun uint64
	askAt   grid.Time // 0 for a caller that had no record
}

// Begin notes that a call runs, and drops the outcomes that it says its caller has had. The caller is to be asked at a time
// whether it may be forgotten.
func (in *Incoming) Begin(m *grid.Message, askAt grid.Time) Begun {
	c := in.edit(m.From)
	before := Begun{c.lastRun, c.askAt}
	prefetch.Bytes(c.inline[:min(cap(c.inline), 1)]) // for the outcome's copy
	in.confirm(m.From, c, m.Received)
	c.lastRun, c.askAt = m.Number, askAt
	return before
}

// UndoBegin is for a call that is to run again, as if it never had. The outcomes that were dropped stay so.
func (in *Incoming) UndoBegin(from grid.ServiceID, before Begun) {
	if c := in.edit(from); before.askAt != 0 {
		c.lastRun, c.askAt = before.lastRun, before.askAt
	} else {
		in.remove(from, c)
	}
}

func (in *Incoming) edit(from grid.ServiceID) *caller {
	known := in.Len()
	c := in.callers.Edit(callerKey(from))
	if in.Len() > known {
		in.account.Reserve(budgets.Callers, budgets.PeerBytes)
	}
	return c
}

func (in *Incoming) remove(from grid.ServiceID, c *caller) {
	in.setInline(c, nil)
	in.callers.Remove(callerKey(from))
	in.account.Release(budgets.Callers, budgets.PeerBytes)
}

// Skip gives up a caller's calls up to a number, which have not come. They will never run.
func (in *Incoming) Skip(from grid.ServiceID, upTo uint64, askAt grid.Time) {
	c := in.edit(from)
	c.lastRun, c.askAt, c.skippedCalls = upTo, askAt, true
}

// LastRun returns the number of a caller's last call that has run, or 0.
func (in *Incoming) LastRun(from grid.ServiceID) uint64 {
	c, _ := in.callers.Get(callerKey(from))
	return c.lastRun
}

// AskIdle calls ask for each caller that has been idle for long, and returns when the next will have been. Without its consent
// a record can't go: a call on its way may name the last one that ran.
func (in *Incoming) AskIdle(now grid.Time, ask func(caller grid.ServiceID, lastRun uint64)) grid.Time {
	l := in.account.Limits
	ids, next := record.Due(now, &l.SweepItems, in.callers.All, func(_ callerKey, c *caller) grid.Time { return c.askAt }, cmp.Compare)
	for _, id := range ids {
		in.account.Charge(budgets.RecordWork, 0)
		c := in.callers.Edit(id)
		c.askAt = now.Add(l.ForgetAfter.Use())
		next = min(next, c.askAt)
		ask(grid.ServiceID(id), c.lastRun)
	}
	return next
}

// Forget takes a caller's consent, which names the last call that ran. It reports whether the caller must be asked again,
// because it has more retained outcomes than one step drops.
func (in *Incoming) Forget(from grid.ServiceID, lastRun uint64) (askAgain bool) {
	c := in.callers.Find(callerKey(from))
	if c == nil || c.lastRun != lastRun {
		return false
	}
	switch in.confirm(from, c, lastRun); {
	case c.first < c.next:
		in.edit(from)
		return true
	case c.skippedCalls:
		in.edit(from).askAt = grid.Never
	default:
		in.account.Env.Note("forgot a caller")
		in.remove(from, c)
	}
	return false
}

// Len counts the callers.
func (in *Incoming) Len() int { return in.callers.Len() }

// Callers yields them in no order.
func (in *Incoming) Callers(yield func(grid.ServiceID) bool) {
	in.callers.All(func(id callerKey, _ *caller) bool { return yield(grid.ServiceID(id)) })
}

// Save writes the records that have changed.
func (in *Incoming) Save() { in.callers.Save() }

// Restore takes a pair with record.TagCaller. An empty sum means that the key is gone.
func (in *Incoming) Restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	in.callers.Restore(callerKey(k.Uint()), readCaller(&v), sum)
}

// Adopt charges the records that were restored, once their service is to run here.
func (in *Incoming) Adopt() {
	in.account.Reserve(budgets.Callers, in.Len()*budgets.PeerBytes)
	for _, c := range in.callers.All {
		in.inlineBytes, in.allocated = in.inlineBytes+len(c.inline), in.allocated+cap(c.inline)
	}
}
