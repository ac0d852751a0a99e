package host

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Why a handler is stopped. Each becomes the text of a reject.
var (
	errDeleted    = errors.New("the service has been deleted")
	errImporting  = errors.New("the service is still being imported")
	errTooMuch    = errors.New("the handler wrote or sent too much")
	errStoreFull  = errors.New("the service has reached its limit of stored bytes")
	errDiskFull   = errors.New("the group's disks are nearly full: no service may grow")
	errReadOnly   = errors.New("the group's disks are full: services may only read and delete")
	errLargeReply = errors.New("the group's disks are full: a large reply can't be saved")
	errNoRoom     = errors.New("no room for a large reply toward the caller")
	errTickets    = errors.New("too many replies have been put off")
	errTimers     = errors.New("too many timers, or too large a timer")
	errBadImport  = errors.New("not a page of an exported service, or the service is not being imported")
	errOpen       = errors.New(grid.OpenAlready)
	errImportHash = errors.New("what was imported doesn't match the digest")
)

// A handler is the sandbox.Host of one run, and makes it atomic. Writes go straight to the store, so that
// reads and scans see them for free, and are undone if the run fails. All else waits for it to succeed.
type handler struct {
	service   *service
	asker     *asker
	message   sandbox.Message
	caller    asker
	recording bool
	legacy

	arena      []byte // holds the latest of the slices below
	key        []byte
	undo       []undo
	grown      store.Sum
	mirrored   int // the length of the open batch of the service's mirror, before this run
	spent      int // toward MaxEffectBytes
	replaced   int // bytes of the old values that it has replaced
	stored     int // bytes of its writes
	largest    int // of their values
	calls      []stagedCall
	sent       tally
	replies    []stagedReply
	timers     []stagedTimer
	timerBytes int // that those add to the service's records
	reply      []byte
	ticket     ticketID // if the reply is put off

	refusedRoom bool // it has been given sandbox.ErrNoRoom
	needs       room // for the reply at which it was stopped
	verdict     verdict
}

// A legacy is what a timer or an outcome leaves to its handler.
type legacy struct {
	serves ticketID
	freed  int  // the timer's charge: the handler may always set timers of that size
	kept   bool // it is an outcome that is tried again
}

type undo struct {
	key []byte
	old store.Old
}

type stagedCall struct {
	pendingCall
	deadline     grid.Time // in wall time, or 0
	method, body []byte
}

type stagedReply struct {
	ticket ticketID
	body   []byte
}

type stagedTimer struct {
	name timerName
	timer
	cancel bool
}

// runCall begins a call whose turn has come, or rejects it if its deadline has passed. Either way the call has its
// one outcome, so the calls that follow it go on in order.
func (w *shard) runCall(s *service, m sandbox.Message, from *asker, deadline grid.Time) int64 {
	if deadline != 0 && deadline < w.env.Wall() {
		w.env.Note("past its deadline")
		w.countRefusal(s.id, control.Refused_DEADLINE)
		w.rejects++
		w.conclude(s, from, grid.Rejected, []byte(grid.ReasonDeadline))
		return 0
	}
	used, _ := w.run(s, m, from, legacy{})
	return used
}

// run runs one handler, gives a call its outcome, and returns the fuel used. An error is the handler's.
func (w *shard) run(s *service, m sandbox.Message, from *asker, left legacy) (int64, error) {
	t := &w.handler
	t.begin(s, from)
	t.legacy = left
	m.Self, m.Now = w.host.rows[s.id].address, int64(s.calendar)
	drawn := &s.drawn[sourceOf(m.Kind, from, left)]
	m.Seed, *drawn = cmp.Or(*drawn, s.newSeed()), 0
	m.Uncached = w.limits.CachedBytes.Exceeded(s.data.Bytes + s.data.Keys*store.CachedKeyBytes)
	m.Largest = s.largest
	t.message = m
	used, err := t.invoke()
	if w.cutShort, w.noRoom = t.verdict == cutShort, t.verdict == noRoom; w.undone() {
		*drawn = m.Seed
		t.rollBack()
		return used, err
	}
	if from != nil {
		s.meter.calls++
	}
	if err == nil {
		s.countUsage(from != nil, used, t.grown.Bytes)
		t.commit()
		return used, nil
	}
	s.countUsage(from != nil, used, 0)
	t.rollBack()
	if from != nil {
		w.rejects++
		w.conclude(s, t.asker, grid.Rejected, []byte(err.Error()))
	}
	return used, err
}

func (t *handler) begin(s *service, from *asker) {
	if t.spent > keptBufferBytes {
		*t = handler{}
	}
	t.service, t.asker = s, nil
	if from != nil {
		t.caller = *from
		t.asker = &t.caller
	}
	t.arena, t.undo, t.calls, t.replies, t.timers = t.arena[:0], t.undo[:0], t.calls[:0], t.replies[:0], t.timers[:0]
	t.grown, t.spent, t.replaced, t.timerBytes, t.sent, t.reply, t.ticket = store.Sum{}, 0, 0, 0, tally{}, nil, 0
	t.stored, t.largest, t.refusedRoom, t.needs, t.verdict = 0, 0, false, room{}, decided
	if m := s.mirrored(); m != nil {
		t.mirrored = len(m.open)
	}
}

func (t *handler) invoke() (used int64, err error) {
	s, m := t.service, &t.message
	fromClient := t.asker != nil && t.asker.service == 0
	switch {
	case s.deleted:
		return 0, errDeleted
	case fromClient && string(m.Method) == grid.MethodImport:
		err := cmp.Or(t.importPage(m.Body), t.checkBytes())
		return int64(len(t.undo)*recordWork + len(m.Body)*writeByteWork + t.replaced*undoByteWork), err
	case fromClient && string(m.Method) == grid.MethodOpen:
		return 0, t.endImport(m.Body)
	case s.importing:
		return 0, errImporting
	}
	return t.runProgram()
}

func (t *handler) commit() {
	s, w := t.service, t.service.shard
	if len(t.undo) > 0 {
		s.data, s.sum = s.data.Plus(t.grown), s.sum.Plus(t.grown)
		w.trace = machine.Mix(w.trace, t.grown.Digest)
		w.written += max(0, t.grown.Bytes)
		s.chargeWrite(t.stored)
		s.largest = max(s.largest, t.largest)
		if s.mirrored() != nil {
			s.leaving.commit(t.mirrored, t.grown)
		}
	}
	w.sent.data = t.growForCalls(w.sent.data)
	if _, open := s.tickets.get(t.serves); !open {
		t.serves = t.ticket
	}
	for i := range t.calls {
		if c := &t.calls[i]; t.serves != 0 && c.handler > 0 {
			c.serves, c.sentAt = t.serves, s.replyClock()
		}
		w.trace = machine.Mix(w.trace, xxh3.Hash(t.calls[i].note))
		w.call(s, &t.calls[i])
	}
	for _, staged := range t.timers {
		w.trace = machine.Mix(w.trace, staged.digest())
		if staged.cancel {
			s.cancelTimer(staged.name)
		} else {
			staged.serves = t.serves
			s.setTimer(staged.name, staged.timer)
			w.written += int64(len(staged.body))
			s.chargeWrite(len(staged.body))
		}
	}
	if t.ticket != 0 {
		t.commitTicket()
	} else if t.asker != nil {
		w.conclude(s, t.asker, grid.Replied, t.reply)
	}
	for _, staged := range t.replies {
		w.redeem(s, staged.ticket, grid.Replied, staged.body)
	}
}

func (t *stagedTimer) digest() uint64 {
	return xxh3.HashSeed(t.body, xxh3.HashSeed(t.method, xxh3.HashStringSeed(t.name.text, uint64(t.at))))
}

// growForCalls makes room for the staged calls at once. A large buffer grows by only a quarter in append, so one that is
// filled in pieces is copied five times over.
func (t *handler) growForCalls(b []byte) []byte {
	size := 0
	for i := range t.calls {
		size += int(t.calls[i].bytes) + messageBytes
	}
	return slices.Grow(b, size)
}

func (t *handler) commitTicket() {
	s := t.service
	s.lastTicket++
	s.addTicket(t.ticket, *t.asker)
	if t.asker.service == 0 {
		t.key = wire.Uint(t.key[:0], t.ticket)
		s.shard.concludeClient(s, t.asker, deferred, t.key)
	}
}

func (t *handler) rollBack() {
	s := t.service
	if m := s.mirrored(); m != nil {
		m.open = m.open[:t.mirrored]
	}
	for _, u := range slices.Backward(t.undo) {
		s.shard.store.Revert(s.space, u.key, u.old)
	}
}

// keep copies b out of the guest's memory, until the next run.
func (t *handler) keep(b []byte) []byte {
	t.spent += len(b)
	if len(b) > cap(t.arena)-len(t.arena) { // what has been kept stays where it is
		t.arena = make([]byte, 0, max(len(b), min(2*cap(t.arena), keptBufferBytes)))
	}
	start := len(t.arena)
	t.arena = append(t.arena, b...)
	return t.arena[start:len(t.arena):len(t.arena)]
}

func (t *handler) dataKey(key []byte) []byte {
	t.key = append(append(t.key[:0], tagData), key...)
	return t.key
}

func (t *handler) Get(key []byte) ([]byte, bool) {
	return t.service.shard.store.Get(t.service.space, t.dataKey(key))
}

func (t *handler) Put(key, value []byte) error { return t.change(t.dataKey(key), value, true) }
func (t *handler) Delete(key []byte) error     { return t.change(t.dataKey(key), nil, false) }

func (t *handler) change(key, value []byte, present bool) error {
	s, w := t.service, t.service.shard
	old := w.store.Old(s.space, key)
	existed, oldSize := old.Sum.Keys > 0, max(0, int(old.Sum.Bytes)-len(key))
	if !existed && !present {
		return nil
	}
	t.replaced += oldSize
	var delta store.Sum
	if present {
		delta = store.SumOf(key, value)
	}
	grown := t.grown.Plus(delta).Minus(old.Sum)
	switch t.spent += len(value); {
	case w.limits.MaxEffectBytes.Exceeded(t.spent):
		return errTooMuch
	case grown.Bytes > 0 && w.limits.StoredBytes.Exceeded(t.storedBytes()+grown.Bytes):
		return errStoreFull
	case grown.Bytes > 0 && !w.diskAllows(diskspace.Growth) && t.message.Kind != sandbox.KindOutcome:
		// A call is rejected and a timer put off. An outcome finishes what has begun, so it may go further.
		w.env.Note("disk full")
		return errDiskFull
	case grown.Bytes >= 0 && !w.diskAllows(diskspace.Write):
		w.env.Note("disk too full to write")
		return errReadOnly
	}
	t.grown, t.stored, t.largest = grown, t.stored+len(key)+len(value), max(t.largest, len(value))
	if old.Value = t.keep(old.Value); old.OnDisk {
		t.spent += oldSize // it must make no difference what this replica's cache holds
	}
	t.undo = append(t.undo, undo{t.keep(key), old})
	if m := s.mirrored(); m != nil {
		m.record(key, value, present)
	}
	if t.recording {
		w.transcript = appendWrite(w.transcript, key, value, present, existed, oldSize)
	}
	if present {
		w.store.Set(s.space, key, value)
	} else {
		w.store.Remove(s.space, key, oldSize)
	}
	return nil
}

// storedBytes is what counts toward StoredBytes. Kept outcomes hold back new work, but not the handlers that would end them.
func (t *handler) storedBytes() int64 {
	if t.message.Kind == sandbox.KindOutcome {
		return t.service.data.Bytes
	}
	return t.service.data.Bytes + t.service.keptBytes
}

func (t *handler) Next(from, to []byte) (key, value []byte, ok bool) {
	s, w := t.service, t.service.shard
	w.key = append(w.key[:0], tagData+1)
	if len(to) > 0 {
		w.key = append(append(w.key[:0], tagData), to...)
	}
	if slices.Compare(t.dataKey(from), w.key) >= 0 {
		return nil, nil, false
	}
	w.store.Scan(s.space, t.key, w.key, func(k, v []byte) bool {
		w.value = append(append(w.value[:0], k[1:]...), v...)
		key, value, ok = w.value[:len(k)-1], w.value[len(k)-1:], true
		return false
	})
	return key, value, ok
}

func (t *handler) Call(address, method, body, onOutcome, context []byte, by int64) error {
	w, deadline := t.service.shard, t.service.wallDeadline(by)
	to, known := w.host.ids[string(address)]
	p := pendingCall{callee: to, bytes: int32(len(method) + len(body) + len(onOutcome) + len(context))}
	switch {
	case !known || !w.host.rows[to].access.admitsService(t.service.tenant):
		return sandbox.ErrUnknownAddress
	case len(method) > grid.MaxMethodBytes || len(body) > grid.MaxBodyBytes || w.limits.MaxNoteBytes.Exceeded(len(onOutcome)+len(context)):
		return sandbox.ErrTooLarge
	case !w.diskAllows(diskspace.Write):
		w.env.Note("disk too full to call")
		return errReadOnly
	case t.full(len(t.calls), body) || !w.hasRoom(t.service, p, deadline, t.sent, t.message.Kind == sandbox.KindOutcome && len(t.calls) == 0):
		w.env.Note("no room for a call")
		t.refusedRoom = true
		if w.tooBusy(&w.host.rows[to], deadline) {
			w.countRefusal(to, control.Refused_BACKLOG)
		} else {
			w.countRefusal(t.service.id, control.Refused_NO_ROOM)
		}
		return sandbox.ErrNoRoom
	}
	if len(onOutcome) > 0 {
		p.handler, p.note = int32(len(onOutcome)), slices.Concat(onOutcome, context)
	}
	t.sent = tally{t.sent.calls + 1, t.sent.bytes + int(p.bytes)}
	t.calls = append(t.calls, stagedCall{p, deadline, t.keep(method), t.keep(body)})
	return nil
}

// full reports whether the handler, having made this many calls or replies, may not make one more with this body.
func (t *handler) full(made int, body []byte) bool {
	l := t.service.shard.limits
	return l.MaxEffects.Reached(made) || l.MaxEffectBytes.Exceeded(t.spent+len(body))
}

// disksTake reports whether there is space for a reply, which is saved for a client, and copied for a service.
func (w *shard) disksTake(body []byte) bool {
	return !w.limits.SmallReplyBytes.Exceeded(len(body)) || w.diskAllows(diskspace.LargeReply)
}

// roomForReply notes what is lacking if there is none: see aside.go. A reply that is refused now has had no effect, but one
// that has been given must be kept.
func (t *handler) roomForReply(to *asker, body []byte) bool {
	needs := room{to.service, t.spent + len(body)}
	if !t.service.shard.limits.SmallReplyBytes.Exceeded(len(body)) || t.service.hasRoomFor(needs) {
		return true
	}
	t.needs = needs
	return false
}

// roomForMore reports whether a reply that was put off fits beside the handler's others, or can be saved for its client.
func (t *handler) roomForMore(to *asker, body []byte) bool {
	w := t.service.shard
	if to.service == 0 {
		return t.roomToSave(to, body)
	}
	return !w.limits.SmallReplyBytes.Exceeded(len(body)) || w.streamFits(w.host.rows[to.service].Owner, len(t.replies)*len(body), len(body))
}

// roomToSave reports whether a reply that was put off can be saved for its client. Its call was let in when little was
// known of its size, so large ones may go as far again beyond the limit. Promises alone never use all of that: saved
// outcomes expire, but tickets whose replies are being tried again don't.
func (t *handler) roomToSave(to *asker, body []byte) bool {
	s, l := t.service, t.service.shard.limits
	promised := min(s.promisedBytes(), l.MaxSavedBytes.Get())
	return !l.SmallReplyBytes.Exceeded(len(body)) || !l.MaxSavedBytes.Reached((s.savedBytes+promised)/2) || s.savesLittle(to.session)
}

func (t *handler) Reply(body []byte) error {
	switch {
	case t.asker == nil:
	case !t.service.shard.disksTake(body):
		return errLargeReply
	case !t.roomForReply(t.asker, body):
		return errNoRoom
	}
	t.reply = t.keep(body)
	return nil
}

func (t *handler) Defer() (uint64, error) {
	if t.asker == nil || !t.service.mayDefer(t.asker) {
		t.service.shard.countRefusal(t.service.id, control.Refused_NO_ROOM)
		return 0, errTickets
	}
	t.ticket = ticketID(t.service.lastTicket + 1)
	return uint64(t.ticket), nil
}

func (t *handler) ReplyTo(number uint64, body []byte) error {
	id := ticketID(number)
	waiting, ok := t.service.tickets.get(id)
	if id != 0 && id == t.ticket {
		waiting.asker, ok = *t.asker, true
	}
	switch {
	case !ok || slices.ContainsFunc(t.replies, func(r stagedReply) bool { return r.ticket == id }):
		return sandbox.ErrNoTicket
	case !t.service.shard.disksTake(body):
		return errLargeReply
	case t.full(len(t.replies), body):
		t.refusedRoom = true
		return sandbox.ErrNoRoom
	case !t.roomForReply(&waiting.asker, body):
		return errNoRoom
	case !t.roomForMore(&waiting.asker, body):
		if t.message.Kind != sandbox.KindCall {
			return errNoRoom // a timer or an outcome is tried again, and the reply is given then
		}
		t.refusedRoom = true
		return sandbox.ErrNoRoom
	}
	t.replies = append(t.replies, stagedReply{id, t.keep(body)})
	return nil
}

func (t *handler) SetTimer(name []byte, at int64, method, body []byte) error {
	s, named := t.service, timerName{text: string(name)}
	if _, replaces := s.timers.get(named); !replaces && s.shard.limits.MaxTimers.Reached(s.timers.len()-s.timeouts+len(t.timers)) {
		return errTimers
	}
	return t.setTimer(named, at, method, body)
}

// setTimer stages a timer or a timeout, if there is room for it in memory and on the disks.
func (t *handler) setTimer(name timerName, at int64, method, body []byte) error {
	old, replaces := t.service.timers.get(name)
	if t.service.shard.limits.MaxTimerBytes.Exceeded(len(name.text) + len(method) + len(body)) {
		return errTimers
	}
	// The timers that this handler has set count as well, or one handler could take megabytes within the reserve.
	more := timer{method: method, body: body}.charge(name)
	if replaces {
		more -= old.charge(name)
	}
	if held := t.service.timerBytes; more > 0 && t.timerBytes+more > t.freed && !t.service.mayRecord(held+t.timerBytes, held+2*t.timerBytes, more) {
		t.service.shard.countRefusal(t.service.id, control.Refused_NO_ROOM)
		return errTimers
	}
	if !replaces && !t.service.shard.diskAllows(diskspace.Write) {
		return errReadOnly
	}
	t.timerBytes += max(0, more)
	// A timer fires in a later entry at the earliest, so one that sets itself again can't use up this one.
	when := max(grid.Time(at), t.service.calendar+1)
	return t.stageTimer(stagedTimer{name: name, timer: timer{at: when, method: slices.Clone(method), body: slices.Clone(body)}})
}

func (t *handler) CancelTimer(name []byte) error {
	return t.stageTimer(stagedTimer{name: timerName{text: string(name)}, cancel: true})
}

func (t *handler) stageTimer(staged stagedTimer) error {
	if t.service.shard.limits.MaxEffects.Reached(len(t.timers)) {
		return errTooMuch
	}
	t.timers = append(t.timers, staged)
	return nil
}

func (t *handler) importPage(page []byte) error {
	if !t.service.importing {
		return errBadImport
	}
	t.service.shard.flushWrites()
	return store.EachPair(page, func(key, value []byte) error {
		if len(key) == 0 || key[0] != tagData || len(key) > 1+sandbox.MaxKey || len(value) > sandbox.MaxValue {
			return errBadImport
		}
		return t.change(key, value, true)
	})
}

func (t *handler) endImport(digest []byte) error {
	s := t.service
	switch {
	case len(digest) != 8:
		return errBadImport
	case binary.LittleEndian.Uint64(digest) == s.data.Digest:
		s.importing = false // or it was already: an import may be repeated if its answer was lost
		return nil
	case !s.importing:
		return errOpen
	}
	return errImportHash
}
