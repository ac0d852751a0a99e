// Package testservice is the service that the simulation runs. It does what each call asks, and keeps a diary
// in its own store of every call it ran, made and heard back from. Each line is chained to those before,
// and each reply quotes its line, so replies and final diaries together show a call that was lost,
// repeated or reordered, and a state that forked or went back.
//
// It is a native sandbox.Program, which costs a fraction of compiling a module on every replica.
package testservice

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

const (
	// Method takes a Task, and replies with the Mark of its line.
	Method = "do"
	// MethodRead checks all of the service's data, and replies with a Page. It changes nothing.
	MethodRead = "read"
	// AsAsked is the reason that a task with the ending Reject is given.
	AsAsked = "rejected as asked"

	pageLines = 2000
	// paddingBytes is what a LargeReply adds. reserveBytes holds the lines that any outcome or timer writes.
	paddingBytes = 200
	reserveBytes = 400
	magic        = "witness edition "
)

// Module returns the code of an edition. All editions behave alike, but sign the diary differently.
func Module(edition uint8) []byte { return append([]byte(magic), edition) }

// An Observer hears what one replica's handlers do. It has no influence on them, but for Stray and CallsFrom.
type Observer interface {
	// Wrote is told the last line that a handler has written.
	Wrote(service string, head Mark)
	// Began is told that a handler has begun a call, whether or not it then succeeds.
	Began(caller string, number uint64)
	// Timed is told that a handler has succeeded, and has made a call with a deadline that far off.
	Timed(caller string, number uint64, within time.Duration)
	// Missed is told that a service has heard that its call was rejected for its deadline.
	Missed(caller string, number uint64)
	// Saw is told the time that a handler was given.
	Saw(service string, now int64)
	// Alarm is told that a service found its own state, or a message, to be wrong.
	Alarm(service, what string)
	// Failed is told that the platform stopped the handler of an outcome or a timer.
	Failed(service string, kind sandbox.Kind, err error)
	// Stray makes this replica store a wrong value, if it returns true. Replicas that stray in the same handler store
	// the same one.
	Stray() bool
	// CallsFrom returns the number after which the handler with a seed must number its calls. A service that has gone back to a
	// backup would otherwise give them numbers that others have had.
	CallsFrom(service string, seed uint64) uint64
}

// Load returns the program for code that begins as a Module does, and false for any other.
func Load(code []byte, observer Observer) (sandbox.Program, bool) {
	edition, ok := bytes.CutPrefix(code, []byte(magic))
	if !ok || len(edition) == 0 {
		return nil, false
	}
	return program{edition[0], observer}, true
}

type program struct {
	edition  uint8
	observer Observer
}

// The store holds these keys.
const (
	keyHead    = "h" // the head
	prefixLine = 'l' // and a line's number: the line
	prefixData = 'd' // and a shelf and a key: a value
	prefixSum  = 's' // and a shelf: the sum of its pairs
	prefixRoom = 'r' // and a handler's kind and number: room that is set aside for it
	keyStray   = "x" // changed only by a replica that is made to diverge
	keySteady  = "y" // set to the same by the others, so that a replica with a wrong copy of it differs from its group
)

// head is the service's summary of itself.
type head struct {
	Mark
	calls uint64 // made so far
	open  uint64
	clock int64
}

func (m Mark) next(line []byte) Mark { return Mark{m.Line + 1, xxh3.HashSeed(line, m.Chain)} }

// Head returns the diary's last line, if this is the pair of a service's store that names it.
func Head(key, value []byte) (Mark, bool) {
	mark, err := DecodeMark(value)
	return mark, string(key) == keyHead && err == nil
}

func lineKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefixLine}, n) }

// A run is the handling of one message. After the host's first error it does nothing more.
type run struct {
	program
	host   sandbox.Host
	m      *sandbox.Message
	head   head
	random rand.PCG
	fuel   int64
	err    error
}

func (p program) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if m.Kind == sandbox.KindQuery {
		return p.query(h)
	}
	r := run{program: p, host: h, m: m, fuel: 2 * sandbox.FuelPerMicrosecond}
	if r.fuel > fuel {
		return fuel, sandbox.ErrOutOfFuel
	}
	r.random.Seed(m.Seed, 0)
	r.loadHead()
	p.observer.Saw(m.Self, m.Now)
	if m.Kind == sandbox.KindMigration {
		r.migrate()
		return r.fuel, r.err
	}
	switch r.checkEdition(); {
	case m.Kind != sandbox.KindCall:
		r.resume()
	case string(m.Method) == MethodRead:
		r.read()
		return min(r.fuel, fuel), r.err
	default:
		r.task()
	}
	if r.err == nil {
		p.observer.Wrote(m.Self, r.head.Mark)
	}
	return min(r.fuel, fuel), r.err
}

func (r *run) alarm(format string, args ...any) {
	r.observer.Alarm(r.m.Self, fmt.Sprintf(format, args...))
}

func (r *run) check(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *run) put(key, value []byte) {
	if r.err == nil {
		r.err = r.host.Put(key, value)
	}
}

func (r *run) loadHead() {
	if saved, ok := r.host.Get([]byte(keyHead)); ok {
		in := wire.Read(saved)
		r.head = head{readMark(&in), in.Uint(), in.Uint(), int64(in.Uint())}
	}
	if r.m.Now < r.head.clock {
		r.alarm("its clock went back by %d ns", r.head.clock-r.m.Now)
	}
}

func (r *run) saveHead() {
	r.put([]byte(keyHead), wire.Uint(wire.Uint(wire.Uint(r.head.append(nil), r.head.calls), r.head.open), r.m.Now))
}

func (r *run) write(line Line) Mark {
	line.Edition = r.edition
	encoded := line.encode()
	r.head.Mark = r.head.next(encoded)
	r.put(lineKey(r.head.Line), encoded)
	return r.head.Mark
}

// A note travels with a call or a timer, and comes back to the handler that takes it up.
type note struct {
	number uint64 // of the call, or of the timer's line
	due    int64  // of a timer
	owed   bool   // the handler is to answer the call that follows
	ticket uint64
	caller string
	call   uint64
	mark   Mark
}

func (n note) encode() []byte {
	b := wire.Uint(wire.Bool(wire.Uint(wire.Uint(nil, n.number), n.due), n.owed), n.ticket)
	return n.mark.append(wire.Uint(wire.Bytes(b, n.caller), n.call))
}

func decodeNote(b []byte) (note, error) {
	r := wire.Read(b)
	return note{r.Uint(), int64(r.Uint()), r.Bool(), r.Uint(), string(r.Bytes()), r.Uint(), readMark(&r)}, r.Err()
}

func (r *run) task() {
	t, err := decodeTask(r.m.Body)
	if err != nil || (t.Session == "") == (r.m.Caller == "") {
		r.alarm("a call from %q arrived garbled", r.m.Caller)
		r.err = wire.ErrMalformed
		return
	}
	if t.Swayed && HasStrayed(r.host) {
		t.Fan, t.Ending = t.Fan+1, LargeReply
	}
	r.fuel += t.Work.Microseconds() * sandbox.FuelPerMicrosecond
	debt := note{caller: t.Session + r.m.Caller, call: t.Number}
	r.observer.Began(debt.caller, t.Number)
	debt.mark = r.write(Line{Deed: Ran, Peer: debt.caller, Number: t.Number})
	r.changeData(&t)
	if t.Ending >= AfterCalls && t.Ending != AfterTimeout && r.err == nil {
		debt.ticket, r.err = r.host.Defer()
	}
	if t.Timer > 0 || t.Ending == AfterTimer || t.Ending == AfterTimeout {
		r.setTimer(&t, debt)
	}
	if len(t.Path) > 0 {
		r.head.calls = max(r.head.calls, r.observer.CallsFrom(r.m.Self, r.m.Seed))
	}
	callsBefore := r.head.calls
	sentLast := r.callOn(&t, debt)
	switch {
	case r.err != nil:
	case t.Ending == Reply:
		r.err = r.host.Reply(debt.mark.append(nil))
	case t.Ending == LargeReply:
		r.err = r.host.Reply(append(debt.mark.append(nil), make([]byte, paddingBytes)...))
	case t.Ending == AfterCalls && !sentLast:
		r.answer(debt)
	}
	r.maybeStray(&t)
	r.saveHead()
	if t.Ending == Reject {
		r.check(sandbox.Reject(AsAsked))
	}
	for n := callsBefore + 1; n <= r.head.calls && t.Within != 0 && r.err == nil; n++ {
		r.observer.Timed(r.m.Self, n, t.Within)
	}
}

// maybeStray lets a replica diverge. All replicas write and store as many bytes whether they do or not, since
// otherwise a limit on those could change the answers of one of them.
func (r *run) maybeStray(t *Task) {
	zero := wire.Fixed(nil, 0)
	if _, saved := r.host.Get([]byte(keyHead)); !saved {
		r.put([]byte(keyStray), zero)
		r.put([]byte(keySteady), zero)
	}
	if t.Ending != Reject && r.observer.Stray() {
		r.put([]byte(keyStray), wire.Fixed(nil, r.head.Line))
	} else {
		stray, _ := r.host.Get([]byte(keyStray))
		r.put([]byte(keySteady), slices.Clone(stray))
	}
}

// HasStrayed reports whether a service's store holds a value that a replica wrote as it diverged.
func HasStrayed(h sandbox.Host) bool {
	stray, _ := h.Get([]byte(keyStray))
	return slices.ContainsFunc(stray, func(b byte) bool { return b != 0 })
}

func roomKey(kind sandbox.Kind, number uint64) []byte {
	return wire.Uint([]byte{prefixRoom, byte(kind)}, number)
}

// open counts an outcome or a timer that the service now waits for.
func (r *run) open(t *Task, kind sandbox.Kind, number uint64) {
	if r.head.open++; t.Reserve {
		r.put(roomKey(kind, number), make([]byte, reserveBytes))
	}
}

func (r *run) setTimer(t *Task, n note) {
	n.number, n.due, n.owed = n.mark.Line, r.m.Now+int64(t.Timer), t.Ending == AfterTimer
	name := strconv.AppendUint(nil, n.number, 10)
	r.write(Line{Deed: SetTimer, Number: n.number})
	if t.Ending == AfterTimeout {
		if r.open(t, sandbox.KindTimeout, n.number); r.err == nil {
			_, r.err = r.host.DeferUntil(n.due, []byte("fired"), n.encode())
		}
	} else if r.open(t, sandbox.KindTimer, n.number); r.err == nil {
		r.err = r.host.SetTimer(name, n.due, []byte("fired"), n.encode())
	}
}

// callOn makes a task's calls, and reports whether the last was accepted.
func (r *run) callOn(t *Task, n note) (accepted bool) {
	var deadline int64
	if t.Within != 0 {
		deadline = r.m.Now + int64(t.Within)
	}
	for i := 0; i < t.Fan && len(t.Path) > 0 && r.err == nil; i++ {
		next := Task{
			Number: r.head.calls + 1, Path: t.Path[1:], Fan: 1, Within: t.Within, Work: t.CalleeWork,
			Keys: t.Keys, Writes: min(t.Writes, 1), ValueBytes: t.ValueBytes, Reserve: t.Reserve,
			Ending: [...]Ending{Reject, AfterCalls, AfterCalls, AfterTimer, LargeReply, 15: Reply}[r.random.Uint64()%16],
		}
		if t.Relay && len(next.Path) > 0 {
			next.Relay, next.Work, next.CalleeWork, next.Ending = true, 0, t.CalleeWork, AfterCalls
		}
		n.number, n.owed = next.Number, t.Ending == AfterCalls && i == t.Fan-1
		err := r.host.Call([]byte(t.Path[0]), []byte(Method), next.Encode(), []byte("heard"), n.encode(), deadline)
		if accepted = err == nil; accepted {
			r.head.calls++
			r.open(t, sandbox.KindOutcome, next.Number)
			r.write(Line{Deed: Called, Peer: t.Path[0], Number: next.Number, Detail: uint8(next.Ending)})
		} else if !errors.Is(err, sandbox.ErrNoRoom) && !errors.Is(err, sandbox.ErrUnknownAddress) {
			r.err = err
		}
	}
	return accepted
}

// resume handles an outcome, a timer or a timeout.
func (r *run) resume() {
	encoded := r.m.Context
	if r.m.Kind != sandbox.KindOutcome {
		encoded = r.m.Body
	}
	n, err := decodeNote(encoded)
	if r.m.Kind == sandbox.KindTimeout {
		n.owed, n.ticket = true, binary.LittleEndian.Uint64(r.m.Context)
	}
	r.check(r.host.Delete(roomKey(r.m.Kind, n.number)))
	switch {
	case err != nil:
		r.alarm("the context of an outcome or a timer came back garbled")
	case r.m.Kind == sandbox.KindOutcome:
		r.write(Line{Deed: Heard, Peer: r.m.Caller, Number: n.number, Detail: uint8(r.m.Status), Body: r.m.Body})
		if r.m.Status == sandbox.Rejected && string(r.m.Body) == grid.ReasonDeadline {
			r.observer.Missed(r.m.Self, n.number)
		}
	case r.m.Now < n.due:
		r.alarm("timer %d fired %d ns early", n.number, n.due-r.m.Now)
	default:
		r.write(Line{Deed: Fired, Number: n.number})
	}
	r.head.open--
	if n.owed {
		r.answer(n)
	}
	if r.saveHead(); r.err != nil {
		r.observer.Failed(r.m.Self, r.m.Kind, r.err)
	}
}

func (r *run) answer(n note) {
	if r.err != nil {
		return
	}
	switch err := r.host.ReplyTo(n.ticket, n.mark.append(nil)); {
	case err == nil:
		r.write(Line{Deed: Answered, Peer: n.caller, Number: n.call})
	case !errors.Is(err, sandbox.ErrNoTicket):
		r.err = err
	}
}

func (r *run) read() {
	after, _ := DecodeMark(r.m.Body)
	reply := wire.Uint(wire.Uint(r.head.append(nil), r.head.open), r.edition)
	for n := after.Line + 1; n <= min(r.head.Line, after.Line+pageLines); n++ {
		line, ok := r.host.Get(lineKey(n))
		if !ok {
			r.alarm("line %d of its diary is missing", n)
		}
		reply = wire.Bytes(reply, line)
	}
	for shelf := range byte(shelves) {
		r.checkShelf(shelf)
	}
	r.err = r.host.Reply(reply)
}
