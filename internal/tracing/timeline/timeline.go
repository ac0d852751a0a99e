// Package timeline records when a node did what, so that package stall can say afterwards where a slow
// call's time went.
//
// Nothing is recorded for each call. A leader records each log entry as it is proposed, committed and
// applied, each frame of a stream, and frames to and from gateways; every replica records its flushes; and every process records the
// times when it did not run. That is about ten bytes for each event, in rings of a fixed size.
//
// A timeline belongs to one process. No replicated state and no decision depends on it.
package timeline

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
)

// A Span is something that went on from one time until another. An event has the same Start and End.
// Its Kind says which of the other fields it uses.
type Span struct {
	Kind       Kind
	Start, End grid.Time
	Entry      uint64 // an index in the log
	Number     uint64
	Service    grid.ServiceID
	Peer       grid.GroupID
	Note       string
}

// Length returns how long s lasted.
func (s Span) Length() time.Duration { return s.End.Sub(s.Start) }

// A Kind says what a Span records. Nodes send these numbers to each other, so new kinds go at the end.
type Kind uint8

const (
	// Proposed lasts from the first input of an Entry until the leader proposed it.
	Proposed Kind = iota + 1
	// Flushed is a write to the log, after which the log was on disk up to Entry.
	Flushed
	// Committed is the leader's learning that the log is committed up to Entry.
	Committed
	// Applied is the leader's applying an Entry. Note may name the service with its longest handler, which by its fuel ran for Number nanoseconds.
	Applied

	// Produced is the leader's getting the slices that an Entry made for Peer, of which Number is the first.
	Produced
	// Sent and Received say that the stream to or from Peer has come as far as slice Number.
	Sent
	Received

	// AwaitCommit, AwaitApply and AwaitFollowers last while the leader may propose nothing, because too
	// many entries are uncommitted, are not applied here, or are not applied by a majority.
	AwaitCommit
	AwaitApply
	AwaitFollowers
	// AwaitCheckpoint and AwaitCopy last while a replica applies nothing, because its cache is full of
	// unwritten data, or because it lacks the copy of an arriving service.
	AwaitCheckpoint
	AwaitCopy

	// Backlog lasts from the end of an entry that left messages in Service's mailbox until the end of the
	// entry that ran the last of them. Slowed is the same for a service that its move has slowed.
	Backlog
	Slowed
	// Unadmitted lasts while clients' calls to Service are kept back because the group is overloaded.
	Unadmitted
	// Frozen lasts while Service is frozen, from an Entry on, for its move to Peer.
	Frozen
	// Resent lasts from the arrival at a gateway of the oldest call to Service until a late attempt.
	Resent

	// Moved is a group's learning, in an Entry, that Service has left Peer, and now has the epoch Number.
	Moved
	// Elected lasts from when a replica last heard from a leader until it became the leader.
	Elected
	// SlowCall is a wait of a call to Service from the service Number, or from a client if that is 0. The time for which
	// Service deferred its reply is no part of it.
	SlowCall
	// Forgotten ends an answer about slow calls. Those before it have been dropped from the ring.
	Forgotten

	// Stopped is a time in which a timer was overdue and the process used hardly any CPU. Starved is one in
	// which it did use CPU, so that other threads may have been running.
	Stopped
	Starved
	// Collected is the time that one garbage collection took from the program's own goroutines.
	Collected
	// ControlBusy and MachineBusy are one long function, named in Note, on a brief or a computing lane.
	ControlBusy
	MachineBusy
	// Preempted is a MachineBusy in which the thread waited for a CPU, for Number nanoseconds in all.
	Preempted

	// CallsSent is a gateway's sending a frame of calls to Peer, and CallsReceived a leader's getting one from the
	// gateway whose index is Entry. Number is the attempt of its first call. See FrameGap.
	CallsSent
	CallsReceived
	// AnswersSent is a leader's sending a frame of answers to the gateway whose index is Entry, and AnswersReceived a
	// gateway's getting one from Peer. Number is a digest of the frame.
	AnswersSent
	AnswersReceived

	// Verified is the leader's learning that a majority has run an Entry to its trace, so that the results may leave.
	Verified
	// Deposed is a replica's ceasing to lead.
	Deposed

	// HeldBack lasts while a gateway keeps a call in Service's backlog. The call came Number nanoseconds before that. See HeldBackGrain.
	HeldBack
	// Deferred lasts from a call's arrival at a gateway until its deferred reply. Service took the call after Number nanoseconds.
	Deferred
	// HeldUp lasts from when Service had work to do, which Note names, until it could do that. If a freeze held the work,
	// Entry is the move, and the span ends when the source heard the decision. See Waits.
	HeldUp
	// TookOver is a destination's beginning to run Service, by the move Entry.
	TookOver
)

// HeldBackGrain thins the HeldBack spans: a call gets one only if it came this part of its hold after the last that did.
// A backlog is served in order, so those in between were held about as long.
const HeldBackGrain = 16

// Each class of spans has its own ring, so that a flood of one doesn't erase the others.
const (
	entryRing = iota
	mailboxRing
	slowCallRing
	moveRing
	electionRing
	gatewayRing
	heldCallRing
	freezeRing
	rings
)

// ringBytes bounds the memory of a timeline, at about 23 MiB. It is allocated as it fills.
var ringBytes = [rings]int{
	entryRing: 8 << 20, mailboxRing: 2 << 20, slowCallRing: 2 << 20, moveRing: 1 << 20, electionRing: 2 * blockBytes,
	gatewayRing: 8 << 20, heldCallRing: 2 << 20, freezeRing: 256 << 10,
}

func (k Kind) ring() int {
	switch k {
	case Backlog, Slowed, Unadmitted, Frozen, Resent:
		return mailboxRing
	case SlowCall:
		return slowCallRing
	case Moved:
		return moveRing
	case Elected, Deposed:
		return electionRing
	case CallsSent, CallsReceived, AnswersSent, AnswersReceived:
		return gatewayRing
	case HeldBack, Deferred:
		return heldCallRing
	case HeldUp, TookOver:
		return freezeRing
	}
	return entryRing
}

// A Recorder keeps a node's timeline. Its methods may be called from any goroutine. A nil Recorder
// records nothing.
type Recorder struct {
	clock    func() grid.Time
	servedAt atomic.Int64 // a grid.Time

	mu    sync.Mutex
	rings [rings]ring
	slow  slowCalls
}

// New returns a Recorder that reads a clock which never goes back.
func New(clock func() grid.Time) *Recorder {
	return &Recorder{clock: clock, slow: slowCalls{slowest: map[slowKey]Span{}}}
}

// Now reads the timeline's clock.
func (r *Recorder) Now() grid.Time {
	if r == nil {
		return 0
	}
	return r.clock()
}

// Add records a span. An End of zero means now, and a Start of zero makes it an event.
func (r *Recorder) Add(s Span) {
	if r == nil {
		return
	}
	if s.End == 0 {
		s.End = r.clock()
	}
	if s.Start == 0 || s.Start > s.End {
		s.Start = s.End
	}
	i := s.Kind.ring()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rings[i].add(s, ringBytes[i])
}

// servingMemory is how long a node counts as serving after calls have passed through it.
const servingMemory = time.Second

// Serve says that calls are passing through this node.
func (r *Recorder) Serve() {
	if r != nil {
		r.servedAt.Store(int64(r.clock()))
	}
}

// Serving reports whether calls have lately passed through this node. The dearer measurements are taken only
// then, which spares followers and idle nodes.
func (r *Recorder) Serving(now grid.Time) bool {
	return now.Sub(grid.Time(r.servedAt.Load())) < servingMemory
}

// A Query picks spans from a timeline.
type Query struct {
	From, To grid.Time
	Services []grid.ServiceID // spans of other services are left out
	// SlowCalls asks for the slow calls to and from the services, and what else Waits takes, in place of all other spans.
	SlowCalls bool
	// GiveTurn, if set, is called before each block of spans is read. An order of thousands of moves leaves milliseconds of them.
	GiveTurn func()
}

// MaxAnswerBytes bounds the answer to a query. The latest spans are left out of a longer one.
const MaxAnswerBytes = 2 << 20

// Read returns the spans that a query picks, for Decode. Elections and the services' moves are always
// among them, whenever they were, since they say who led and who owned what.
func (r *Recorder) Read(q Query) []byte {
	if r == nil {
		return nil
	}
	var answer block
	q.Services = slices.Sorted(slices.Values(q.Services))
	read := func(ring int, from, to grid.Time) {
		r.mu.Lock()
		blocks := slices.Clone(r.rings[ring].blocks) // their bytes are only ever appended to
		r.mu.Unlock()
		for _, b := range blocks {
			if b.end < from || b.start > to {
				continue
			}
			if q.GiveTurn != nil {
				q.GiveTurn()
			}
			for s := range Decode(b.data) {
				if s.End >= from && s.Start <= to && q.concerns(s) && len(answer.data) < MaxAnswerBytes {
					answer.add(s)
				}
			}
		}
	}
	if q.SlowCalls {
		r.mu.Lock()
		r.keepSlowCalls()
		forgotten := r.rings[slowCallRing].forgotten
		r.mu.Unlock()
		read(slowCallRing, q.From, q.To)
		read(freezeRing, q.From.Add(-longestTakeover), q.To)
		if forgotten > q.From {
			answer.add(Span{Kind: Forgotten, Start: forgotten, End: forgotten})
		}
		return answer.data
	}
	read(electionRing, 0, grid.Never)
	read(moveRing, 0, grid.Never)
	read(mailboxRing, q.From, q.To)
	read(entryRing, q.From, q.To)
	read(gatewayRing, q.From, q.To)
	read(heldCallRing, q.From, q.To)
	return answer.data
}

func (q Query) concerns(s Span) bool {
	names := func(id grid.ServiceID) bool {
		_, found := slices.BinarySearch(q.Services, id)
		return found
	}
	return s.Service == 0 || names(s.Service) || s.Kind == SlowCall && names(grid.ServiceID(s.Number))
}

// shortestWait is the length below which a Wait is not worth recording.
const shortestWait = 250 * time.Microsecond

// A Wait turns the changes of a state into spans. It belongs to one lane.
type Wait struct {
	kind  Kind
	since grid.Time
}

// Set says what is being waited for from now on, or with 0 that nothing is.
func (w *Wait) Set(r *Recorder, kind Kind) {
	if kind == w.kind {
		return
	}
	now := r.Now()
	if w.kind != 0 && now.Sub(w.since) >= shortestWait {
		r.Add(Span{Kind: w.kind, Start: w.since, End: now})
	}
	w.kind, w.since = kind, now
}
