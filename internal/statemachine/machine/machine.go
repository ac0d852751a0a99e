// Package machine is the frame that the two state machines, host and registry, are set in. It takes a
// log entry apart, keeps the time and the streams, and collects what is to be sent.
//
// Nothing here or above reads a clock, starts a goroutine, touches a socket or depends on the order of
// a map: the same entries give the same state and the same output on every replica.
package machine

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/prefetch"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/stream"
	"meridian/internal/storage/store"
	"meridian/internal/upgrade"
)

// ErrFormat means that an entry or a checkpoint was written by a build with other formats.
var ErrFormat = errors.New("unknown format")

// Logic is what makes a machine a host or the registry. For each entry it is given the inputs, and then
// Advance. Bad input is its to refuse: a panic would stop all replicas at once.
type Logic interface {
	// Control takes the next control message from a group's stream.
	Control(from grid.GroupID, m *control.Message)
	// Deliver takes an encoded message for a service, and may keep it.
	Deliver(message []byte)
	// Request takes what a gateway has submitted. It is answered with Env.Respond, now or later.
	Request(r Request)
	// Advance ends an entry. It returns when it next needs one even if nothing arrives, or grid.Never.
	Advance(observations *control.Observations) (wake grid.Time)
	// Answer is asked between entries, on one replica only, so it must change no replicated state.
	Answer(q *control.Question) *control.Report
	// Save writes what it has been holding back to the store, and returns the state that isn't there.
	// Replicas save at different moments, so saving must not change what the logic does afterwards.
	// The parts must not change afterwards, and its Loader is given them joined.
	Save() (parts [][]byte)
}

// A Foreseer is a Logic that wants to see the next few messages first, to ask the processor for the memory that they need.
type Foreseer interface{ Foresee(messages [][]byte) }

// A Receiver is a Logic that checks who has sent a message. It is given those of the streams by Receive, and not by Deliver.
type Receiver interface {
	Receive(from grid.GroupID, message []byte)
}

// A Request is a gateway's command. The same one may be in the log more than once.
type Request struct {
	Gateway uint16
	ID      uint64
	Body    []byte
}

// A Frame is output for a gateway.
type Frame struct {
	Gateway uint16
	Data    []byte
}

// Output is what an entry has produced. Only the leader acts on it.
type Output struct {
	Streams []stream.Update
	Frames  []Frame
	Now     grid.Time
	Wake    grid.Time
}

// Env is a Logic's whole view of its machine.
type Env struct {
	Group   grid.GroupID
	Index   uint64    // of the entry being applied
	Now     grid.Time // its stamp, in steady time: see clock.go
	Before  grid.Time // that of the entry before it
	Blank   bool      // the entry is an election's: no leader chose to make it, and it has nothing in it
	Limits  *limits.Shared
	Store   *store.Store
	Streams stream.Set
	// Event, if set, is told the name of each rare thing that happens. The simulation counts them.
	Event func(name string)

	wall    wallTime
	losses  losses
	leading bool
	// Large answers have frames of their own. A link that is full drops large frames first, and the small answers of
	// other services must not be lost with them.
	answers, largeAnswers []Frame
	frames                []Frame
	stateHash             uint64
	err                   error
}

// Tell sends a control message to a group.
func (e *Env) Tell(to grid.GroupID, m *control.Message) {
	if e.Streams.Send(to, m.Encode()); !m.CanWait() {
		e.Streams.Hurry(to)
	}
}

// SendFor puts a service's message on a stream. One that waits for its slice is hashed at once, for a checkpoint may hold it.
func (e *Env) SendFor(sender grid.ServiceID, to grid.GroupID, message []byte) {
	if e.Streams.SendFor(sender, to, message) {
		e.AddToHash(xxh3.HashSeed(message, uint64(to)))
	}
}

// Respond answers a Request, whose Body it doesn't need. The response may be lost.
func (e *Env) Respond(to Request, body []byte) {
	e.AddToHash(xxh3.HashSeed(body, Mix(to.ID, uint64(to.Gateway))))
	if e.leading {
		e.frames = append(e.frames, Frame{to.Gateway, grid.AppendExchange(nil, grid.FrameResponse, to.ID, body)})
	}
}

// Leading reports whether anyone will send answers. No replicated state may depend on it.
func (e *Env) Leading() bool { return e.leading }

// Answer gives a gateway an encoded grid.Answer, which may be lost.
func (e *Env) Answer(gateway uint16, answer []byte) { e.gather(grid.FrameAnswers, gateway, answer) }

// Instruct gives a gateway an encoded outside.Instruction, which may be lost.
func (e *Env) Instruct(gateway uint16, instruction []byte) {
	e.gather(grid.FrameInstructions, gateway, instruction)
}

// gather adds to one of the entry's frames for a gateway.
func (e *Env) gather(kind grid.FrameKind, gateway uint16, answer []byte) {
	if e.AddToHash(xxh3.HashSeed(answer, uint64(gateway))); !e.leading {
		return
	}
	frames := &e.answers
	if e.Limits.Host.SmallReplyBytes.Exceeded(len(answer)) {
		frames = &e.largeAnswers
	}
	for i := range *frames {
		if f := &(*frames)[i]; f.Gateway == gateway && f.Data[0] == byte(kind) && !e.Limits.Machine.AnswerFrameBytes.Reached(len(f.Data)) {
			f.Data = append(f.Data, answer...)
			return
		}
	}
	*frames = append(*frames, Frame{gateway, append(append(make([]byte, 0, 2048), byte(kind)), answer...)})
}

// AddToHash mixes a digest of changed state into the figure that replicas compare.
func (e *Env) AddToHash(digest uint64) { e.stateHash = Mix(e.stateHash, digest) }

// Mix adds a digest to a running one.
func Mix(stateHash, digest uint64) uint64 {
	return bits.RotateLeft64((stateHash^digest)*0x9e3779b97f4a7c15, 31)
}

// Note reports an event.
func (e *Env) Note(name string) {
	if e.Event != nil {
		e.Event(name)
	}
}

// Fail says that this replica can't go on from the state that it has. The entry's output is dropped.
func (e *Env) Fail(err error) {
	if e.err == nil {
		e.err = err
	}
}

// A Machine is a group's state on one replica.
type Machine struct {
	env      Env
	logic    Logic
	foreseer Foreseer                 // the same, or nil
	foreseen [foreseenMessages][]byte // scratch

	reloads    bool           // see Build
	halted     *upgrade.Order // see build.go
	conversion uint64         // a digest of the state that an earlier build has left, until the next entry

	// Term is a consensus term by which all applied entries had been committed. The machine only keeps it in
	// its checkpoints, for its owner. It is not replicated state.
	Term uint64
}

// A Loader makes a Logic from the store and from what its Save returned, which is nil in a new group.
type Loader func(env *Env, saved []byte) (Logic, error)

// FirstIndex is the index of the entry that a new group's empty state stands for.
const FirstIndex = 1

const stateFormat = 8

// Open is Build.Open for a build that succeeds no other.
func Open(group grid.GroupID, s *store.Store, l *limits.Shared, load Loader) (*Machine, error) {
	return new(Build).Open(group, s, l, load)
}

func newMachine(group grid.GroupID, s *store.Store, l *limits.Shared, index uint64) *Machine {
	return &Machine{env: Env{Group: group, Limits: l, Store: s, Streams: stream.NewSet(&l.Machine), Index: max(index, FirstIndex)}}
}

// load reads a checkpoint's state, which is in this build's formats.
func (m *Machine) load(index uint64, state []byte, load Loader) (err error) {
	if index > 0 {
		r := wire.Read(state)
		if r.Uint() != stateFormat {
			return ErrFormat
		}
		m.Term, m.env.Now, m.env.stateHash = r.Uint(), grid.Time(r.Uint()), r.Fixed()
		m.env.wall = readWallTime(&r)
		if err := m.env.Streams.Load(&r, m.env.Store.Pieces); err != nil {
			return err
		}
		if state = r.Rest(); r.Err() != nil {
			return fmt.Errorf("%w: checkpoint: %w", store.ErrDamaged, r.Err())
		}
	}
	if err := m.env.loadCuts(); err != nil {
		return err
	}
	m.logic, err = load(&m.env, state)
	m.foreseer, _ = m.logic.(Foreseer)
	return err
}

// Cut begins a checkpoint of the state after the last entry.
func (m *Machine) Cut() *store.Checkpoint {
	head := wire.Fixed(wire.Uint(wire.Uint(append(m.haltPrefix(), stateFormat), m.Term), m.env.Now), m.env.stateHash)
	streams, piles := m.env.Streams.Save()
	checkpoint := m.env.Store.Cut(m.env.Index, slices.Concat([][]byte{m.env.wall.append(head)}, streams, m.logic.Save()))
	checkpoint.Attach(piles)
	if l, ok := m.logic.(interface{ Totals() []store.Total }); ok {
		checkpoint.Claim(l.Totals())
	}
	return checkpoint
}

// Index returns the index of the last entry applied.
func (m *Machine) Index() uint64 { return m.env.Index }

// Now returns the steady time of the last entry applied.
func (m *Machine) Now() grid.Time { return m.env.Now }

// Wall returns the wall time of the last entry applied.
func (m *Machine) Wall() grid.Time { return m.env.Wall() }

// StateHash returns a digest of all that the machine has ever written, sent, answered and acknowledged.
func (m *Machine) StateHash() uint64 { return m.env.stateHash }

// Streams describes all streams, for a new leader.
func (m *Machine) Streams() []stream.Update { return m.env.Streams.All() }

// UnsavedStreams returns how much the next checkpoint has to write for the streams, and how much of that no later one has to.
func (m *Machine) UnsavedStreams() (bytes, once int) { return m.env.Streams.Unsaved() }

// StreamBytes returns how much waits in the streams.
func (m *Machine) StreamBytes() int { return m.env.Streams.Bytes() }

// Lead says whether anyone will send the answers for gateways. Followers only add them to the state hash.
func (m *Machine) Lead(leading bool) { m.env.leading = leading }

// Answer passes a question to the logic. A store that has failed reads as empty, which is no answer.
func (m *Machine) Answer(q *control.Question) *control.Report {
	if q.GetRetired() {
		report := &control.Report{Retired: m.retired()}
		if l, ok := m.logic.(interface{ Condemned() []uint32 }); ok {
			report.Condemned = l.Condemned()
		}
		if l, ok := m.logic.(interface{ GroupIDs() []uint32 }); ok {
			report.Groups = l.GroupIDs()
		}
		return report
	}
	report := m.logic.Answer(q)
	if err := m.env.Store.Err(); err != nil {
		return &control.Report{Error: err.Error()}
	}
	return report
}

func (m *Machine) retired() (groups []uint32) {
	for id := range uint32(grid.MaxGroups) {
		if m.env.Streams.Closed(grid.GroupID(id)) {
			groups = append(groups, id)
		}
	}
	return groups
}

// An Opened entry is one whose header has been read.
type Opened struct {
	Observations *control.Observations // nil if there are none
	Stamp        grid.Time             // its steady time, or 0 if it is empty
	Halt         *upgrade.Order        // if it is a halt entry, which has nothing else
	inputs       wire.Reader
}

// OpenEntry is Build.OpenEntry for a build that succeeds no other.
func OpenEntry(data []byte) (Opened, error) { return new(Build).OpenEntry(data) }

// openBody reads what follows an entry's format.
func openBody(body []byte) (Opened, error) {
	r := wire.Read(body)
	entry := Opened{Stamp: grid.Time(r.Uint())}
	if observations := r.Bytes(); len(observations) > 0 {
		entry.Observations = new(control.Observations)
		if err := proto.Unmarshal(observations, entry.Observations); err != nil {
			return Opened{}, err
		}
	}
	entry.inputs = r
	return entry, r.Err()
}

// Apply runs the next entry. After an error the machine must be dropped, and not checkpointed.
func (m *Machine) Apply(entry Opened) (Output, error) {
	e := &m.env
	if m.reloads {
		if err := m.logic.(interface{ Reload() error }).Reload(); err != nil || e.Store.Err() != nil {
			return Output{}, cmp.Or(e.Store.Err(), err)
		}
	}
	e.Index++
	e.Store.TakeOwnWrites() // those of Save, which replicas make at moments of their own
	if m.conversion != 0 {
		e.AddToHash(m.conversion)
		m.conversion = 0
	}
	if entry.Halt != nil {
		return m.halt(entry.Halt)
	}
	e.Before, e.Now, e.Blank = e.Now, max(e.Now, entry.Stamp), entry.Stamp == 0
	e.wall.advance(e.Now, entry.Observations, &e.Limits.Machine.SettlingTime)
	e.passCut(entry.Observations.GetCut())
	e.Streams.Begin(e.Now)
	for in := range entry.eachInput {
		m.input(in)
	}
	out := Output{Now: e.Now, Wake: m.logic.Advance(entry.Observations)}
	out.Streams, out.Frames = e.Streams.End(), append(append(e.answers, e.largeAnswers...), e.frames...)
	e.answers, e.largeAnswers, e.frames = nil, nil, nil
	if writes := e.Store.TakeOwnWrites(); writes != 0 {
		e.AddToHash(writes)
	}
	e.Store.Trim()
	for _, u := range out.Streams {
		for _, slice := range u.Slices {
			e.AddToHash(xxh3.HashSeed(slice.Data, uint64(u.Peer)))
		}
	}
	return out, cmp.Or(e.Store.Err(), e.err) // what a failed store seemed to lack is no damage
}

// input takes one input. What is malformed is skipped, on every replica alike.
func (m *Machine) input(in input) {
	prefetch.Bytes(in.data) // another core has received it, and each message's length says where the next begins
	switch in.kind {
	case inputSlice:
		if m.env.Streams.Take(in.from, in.number) {
			m.env.AddToHash(Mix(in.number, uint64(in.from))) // it is about to be acknowledged
			m.slice(in.from, in.data)
		}
	case inputAhead:
		for _, message := range EachAhead(in.data) {
			m.logic.Control(in.from, message)
		}
	case inputAck:
		m.env.Streams.Ack(in.from, in.number)
	case inputCalls:
		for call := range m.messages(in.data) {
			if grid.Kind(call[0]).FromGateway() {
				m.logic.Deliver(call)
			}
		}
	case inputRequest:
		m.logic.Request(Request{Gateway: in.gateway, ID: in.number, Body: in.data})
	}
}

func (m *Machine) slice(from grid.GroupID, data []byte) {
	receiver, _ := m.logic.(Receiver)
	for message := range m.messages(data) {
		switch {
		case grid.Kind(message[0]).FromGateway(): // only a gateway speaks for a client, and no group passes its calls on
		case grid.Kind(message[0]) != grid.KindControl && receiver != nil:
			receiver.Receive(from, message)
		case grid.Kind(message[0]) != grid.KindControl:
			m.logic.Deliver(message)
		default:
			if c, err := control.Decode(message); err == nil {
				m.logic.Control(from, c)
			}
		}
	}
}

// foreseenMessages is how many are shown to the logic at a time.
const foreseenMessages = 32

// messages yields those of an input that are not empty.
func (m *Machine) messages(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		defer clear(m.foreseen[:])
		for r := wire.Read(data); r.More(); {
			next := m.foreseen[:0]
			for r.More() && len(next) < cap(next) {
				if message := r.Bytes(); len(message) > 0 {
					next = append(next, message)
				}
			}
			if m.foreseer != nil {
				m.foreseer.Foresee(next)
			}
			for _, message := range next {
				if !yield(message) {
					return
				}
			}
		}
	}
}
