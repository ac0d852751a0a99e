package model_test

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of the messages of a move, and of the ordering of calls, on a grid of three groups with one
// caller and one callee. If those messages change, change the model first.
//
// A group takes one atomic step for each log entry, and a stream loses and reorders nothing: that is what
// consensus and sequence numbers provide. But a message between services may wait for its place on the stream, and is
// then passed by control messages and by those of other senders (stream/fair.go). The copy is reduced to "the destination becomes ready".
// held_test.go adds the copies of held messages that follow the freeze.

// Gains searches of up to 60,846,202 states. Off, since that one takes about 5 min on 4 cores, and 4 GB or more. Turn it on
// after a change to the steps of a move. See journal/checking-the-holders.md.
var large = flag.Bool("large", false, "also search the models within bounds that take minutes and gigabytes")

func TestMovesKeepEveryPromise(t *testing.T) {
	searches := []moves{{calls: 3, moves: 1, forgets: 1}, {calls: 1, moves: 2, forgets: 1}}
	if *large {
		searches = append(searches, moves{calls: 2, moves: 2, forgets: 1})
	}
	for _, m := range searches {
		r := model.Search(m, m.start())
		if t.Logf("%+v: %v", m, r); r.Finding != "" {
			t.Fail()
		}
	}
}

func TestEachRuleOfMovesIsNeeded(t *testing.T) {
	for _, without := range []rule{ordering, parking, holding, consent, sourceWaits, destinationWaits} {
		m := moves{calls: 3, moves: 1, forgets: 1, without: without}
		r := model.Search(m, m.start())
		if t.Logf("without the rule that %s: %v", without, r); r.Finding == "" {
			t.Fail()
		}
	}
}

// moves bounds a search.
type moves struct {
	calls   int8 // that the caller sends
	moves   int8 // that are ordered, of either service
	forgets int8 // times that the callee asks to forget its caller
	without rule
}

// A rule is one that a search can leave out.
type rule string

const (
	ordering rule = "a call waits for the one that it names"
	parking  rule = "a message with a newer epoch waits for the registry's change"
	holding  rule = "a frozen service holds its messages"
	consent  rule = "a callee forgets its caller only when no call is unanswered"

	// Either end could end a freeze while the registry is down only by breaking one of these, even if the other agrees.
	sourceWaits      rule = "a sealed service runs on its source again only after the registry's abort"
	destinationWaits rule = "it runs on its destination only after the registry's commit"
)

const (
	groups   = 3
	registry = groups // the registry is one more end of streams
	caller   = 0
	callee   = 1
)

type kind int8

const (
	call kind = iota + 1
	reply
	mayForget
	forget
	begin
	expect
	ready
	seal
	prepared
	commit
	abort
	heldCopy
	lastCopy
)

func (k kind) String() string {
	return [...]string{
		"", "a call", "a reply", "MayForget", "Forget", "Begin", "Expect", "Ready", "the seal", "Prepared", "the commit", "the abort",
		"a copy", "the end of the copies",
	}[k]
}

// service is all that travels in a move.
type service struct {
	sent, unanswered int8    // caller: last call number; bit set of calls without an outcome
	ran, lastRun     int8    // callee: its state (calls run); its ordering record
	early            [6]int8 // callee: early[n] is the call that n waits for
}

type message struct {
	kind, copyOf                       kind
	svc, epoch, n, after, move, toward int8
	state                              service
	// sender is one more than the service that sent the message, or for which it is forwarded; 0 for a control message.
	sender int8
}

type queue struct {
	len int8
	at  [8]message
}

func (q *queue) push(m message) { q.at[q.len] = m; q.len++ }
func (q *queue) pop() message   { return q.take(0) }

// mayComeNext reports whether a message can pass all that were sent before it.
func (q *queue) mayComeNext(i int8) bool {
	return !slices.ContainsFunc(q.at[:i], func(m message) bool { return m.sender == 0 || m.sender == q.at[i].sender })
}

func (q *queue) take(i int8) message {
	m := q.at[i]
	copy(q.at[i:], q.at[i+1:])
	q.len--
	q.at[q.len] = message{}
	return m
}

// slot is what one group knows of one service.
type slot struct {
	owner, epoch               int8
	running, frozen, readySent bool
	verified                   bool // the source runs the service until it hears from the registry
	sealDue                    bool // the seal follows the freeze, behind any number of copies
	leaving, arriving, peer    int8
	state, staged              service
	held, copied               queue
}

// hold keeps a message. Who sent it on its last stream no longer matters, and would only make states differ.
func (s *slot) hold(m message) {
	m.sender = 1 + m.svc
	s.held.push(m)
}

type record struct{ owner, epoch, move, to int8 }

type world struct {
	slots          [groups][2]slot
	streams        [groups + 1][groups + 1]queue
	table          [2]record
	copies         [2]copies // by move, from 1. Each belongs to that move's destination
	spareDead      bool
	moves, forgets int8
	ran, answered  int8 // the observer's truth
}

// A state is a world, with the rule that it runs without, and the first promise that it has broken.
type state struct {
	world
	without rule
	broken  string
}

func (m moves) start() state {
	w := state{without: m.without}
	for svc := range int8(2) {
		w.table[svc].owner = svc
		for g := range int8(groups) {
			w.slots[g][svc] = slot{owner: svc, running: g == svc}
		}
	}
	return w
}

func (w *state) must(ok bool, promise string) {
	if !ok && w.broken == "" {
		w.broken = promise
	}
}

// route sends m toward the owner that g knows of, stamped with that epoch.
func (w *state) route(g int8, m message) {
	s := &w.slots[g][m.svc]
	if m.epoch = s.epoch; m.sender == 0 {
		m.sender = 1 + (caller + callee - m.svc)
	} else {
		m.sender = 1 + m.svc
	}
	w.streams[g][s.owner].push(m)
}

func (w *state) deliver(g int8, m message) {
	s := &w.slots[g][m.svc]
	switch {
	case m.epoch > s.epoch && w.without != parking:
		s.hold(m)
	case s.frozen && w.without != holding:
		s.hold(m)
	case s.running || s.frozen:
		w.execute(g, &s.state, m)
	default:
		w.must(s.epoch > m.epoch, "a forward raises the epoch, so none loops")
		w.route(g, m)
	}
}

func (w *state) execute(g int8, s *service, m message) {
	switch m.kind {
	case call:
		if m.after != 0 && m.after != s.lastRun && w.without != ordering {
			s.early[m.n] = m.after
			return
		}
		for n := m.n; n != 0; n = max(0, int8(slices.Index(s.early[:], n))) {
			w.must(s.ran == w.ran, "no call is applied to a stale copy")
			w.must(n == w.ran+1, "calls run once, in the order sent")
			w.ran, s.ran, s.lastRun, s.early[n] = n, n, n, 0
			w.route(g, message{kind: reply, svc: caller, n: n})
		}
	case reply:
		w.must(s.unanswered&(1<<m.n) != 0 && w.answered&(1<<m.n) == 0, "one outcome per call")
		s.unanswered &^= 1 << m.n
		w.answered |= 1 << m.n
	case mayForget:
		if s.unanswered == 0 || w.without == consent {
			w.route(g, message{kind: forget, svc: callee, n: m.n})
		}
	case forget:
		if s.lastRun == m.n {
			s.lastRun = 0
		}
	}
}

func (w *state) applyAtGroup(g int8, m message) {
	s := &w.slots[g][m.svc]
	switch m.kind {
	case begin:
		w.must(s.running, "a move begins where the service runs")
		s.leaving, s.peer = m.move, m.toward
	case expect:
		s.arriving, s.peer, s.readySent = m.move, m.toward, false
	case ready:
		if s.leaving == m.move {
			s.verified = true
		}
	case seal:
		if s.arriving == m.move {
			s.staged, w.copies[m.move-1].expected = m.state, true
			w.streams[g][registry].push(message{kind: prepared, svc: m.svc, move: m.move})
		}
	case commit, abort:
		next := slot{owner: s.owner, epoch: s.epoch, running: s.running || s.frozen, state: s.state}
		if m.kind == commit {
			next = slot{owner: m.toward, epoch: m.epoch, running: m.toward == g, state: s.staged}
		}
		before := *s
		*s = next
		w.decideCopies(g, m, &before)
		for before.held.len > 0 {
			w.deliver(g, before.held.pop())
		}
	case heldCopy, lastCopy:
		w.takeCopy(g, m)
	default:
		w.deliver(g, m)
	}
}

func (w *state) applyAtRegistry(m message) {
	r := &w.table[m.svc]
	if r.move != m.move {
		return
	}
	*r = record{owner: r.to, epoch: r.epoch + 1}
	for g := range groups {
		w.streams[registry][g].push(message{kind: commit, svc: m.svc, epoch: r.epoch, toward: r.owner})
	}
}

// An end is a group or the registry.
type end int8

func (e end) String() string {
	if e == registry {
		return "the registry"
	}
	return fmt.Sprint("group ", int8(e))
}

type step struct {
	format   string // of the next three
	at, peer end
	message  kind
	optional bool // progress may not rely on it
}

func (s step) String() string { return fmt.Sprintf(s.format, s.at, s.peer, s.message) }

// steps offers each thing that can happen next.
func (b moves) steps(w *state, offer func(s step, take func(*state))) {
	copySteps(w, offer)
	for from := range w.streams {
		for to := range w.streams {
			for i := range w.streams[from][to].len {
				if !w.streams[from][to].mayComeNext(i) || w.dead(int8(to)) {
					continue
				}
				offer(step{"%[1]v takes %[3]v from %[2]v", end(to), end(from), w.streams[from][to].at[i].kind, false}, func(w *state) {
					if m := w.streams[from][to].take(i); to == registry {
						w.applyAtRegistry(m)
					} else {
						w.applyAtGroup(int8(to), m)
					}
				})
			}
		}
	}
	for svc := range int8(2) {
		r := w.table[svc]
		if r.move != 0 {
			offer(step{"%[1]v aborts the move to %[2]v", registry, end(r.to), 0, !w.dead(r.to)}, func(w *state) {
				w.table[svc] = record{owner: r.owner, epoch: r.epoch}
				w.streams[registry][r.owner].push(message{kind: abort, svc: svc})
				w.streams[registry][r.to].push(message{kind: abort, svc: svc})
			})
		}
		for g := range int8(groups) {
			if r.move == 0 && g != r.owner && w.moves < b.moves && !w.dead(g) {
				offer(step{[]string{"%[1]v begins to move the caller to %[2]v", "%[1]v begins to move the callee to %[2]v"}[svc], registry, end(g), 0, true}, func(w *state) {
					w.moves++
					w.table[svc].move, w.table[svc].to = w.moves, g
					w.streams[registry][r.owner].push(message{kind: begin, svc: svc, move: w.moves, toward: g})
					w.streams[registry][g].push(message{kind: expect, svc: svc, move: w.moves, toward: r.owner})
				})
			}
			if s := &w.slots[g][svc]; s.verified {
				offer(step{"%[1]v hears from the registry, and freezes the service for %[2]v", end(g), end(s.peer), 0, false}, func(w *state) {
					s := &w.slots[g][svc]
					s.verified, s.running, s.frozen, s.sealDue = false, false, true, true
				})
			}
			if s := &w.slots[g][svc]; s.sealDue {
				offer(step{"%[1]v sends %[2]v the seal", end(g), end(s.peer), 0, false}, func(w *state) {
					w.slots[g][svc].sealDue = false
					w.streams[g][s.peer].push(message{kind: seal, svc: svc, move: s.leaving, state: s.state})
				})
			}
			if s := &w.slots[g][svc]; s.frozen && !s.sealDue && w.slots[s.peer][svc].arriving == s.leaving && (b.without == sourceWaits || b.without == destinationWaits) {
				offer(step{"%[1]v and %[2]v agree to end the freeze", end(g), end(s.peer), 0, true}, func(w *state) {
					w.slots[g][svc].frozen = false
					w.slots[g][svc].running, w.slots[s.peer][svc].running = b.without == sourceWaits, b.without == destinationWaits
				})
			}
			if s := &w.slots[g][svc]; s.arriving != 0 && !s.readySent && w.slots[s.peer][svc].leaving == s.arriving {
				offer(step{"%[1]v has its copy, and tells %[2]v", end(g), end(s.peer), 0, false}, func(w *state) {
					w.slots[g][svc].readySent = true
					w.streams[g][s.peer].push(message{kind: ready, svc: svc, move: s.arriving})
				})
			}
		}
	}
	for g := range int8(groups) {
		if s := &w.slots[g][caller]; s.running && s.state.sent < b.calls {
			offer(step{"the caller on %[1]v sends a call to %[2]v", end(g), end(w.slots[g][callee].owner), 0, true}, func(w *state) {
				c := &w.slots[g][caller].state
				m := message{kind: call, svc: callee, n: c.sent + 1}
				if c.unanswered&(1<<c.sent) != 0 {
					m.after = c.sent
				}
				c.sent, c.unanswered = m.n, c.unanswered|1<<m.n
				w.route(g, m)
			})
		}
		if s := &w.slots[g][callee]; s.running && s.state.lastRun != 0 && w.forgets < b.forgets {
			offer(step{"the callee on %[1]v asks %[2]v if it may forget the caller", end(g), end(w.slots[g][caller].owner), 0, true}, func(w *state) {
				w.forgets++
				w.route(g, message{kind: mayForget, svc: caller, n: s.state.lastRun})
			})
		}
	}
}

func (w *state) check(atRest bool) {
	for svc, r := range w.table {
		for g := range w.slots {
			w.must(!w.slots[g][svc].running || g == int(r.owner), "only the registry's owner runs a service")
		}
		w.must(!atRest || w.slots[r.owner][svc].running, "at rest every service runs")
	}
	if atRest {
		w.must(w.copies == [2]copies{}, "at rest no destination expects copies")
		sent := w.slots[w.table[caller].owner][caller].state.sent
		w.must(w.ran == sent && w.answered == 1<<(sent+1)-2, "at rest every call has run and has its outcome")
	}
}

func (b moves) Next(w *state, yield func(step, *state)) {
	next := new(state)
	b.steps(w, func(s step, take func(*state)) {
		*next = *w
		take(next)
		yield(s, next)
	})
}

var seed = maphash.MakeSeed()

func (moves) Key(w *state) uint64 { return maphash.Comparable(seed, w.world) + uint64(len(w.broken)) }

func (b moves) Finding(w *state) string {
	checked, atRest := *w, true
	b.steps(w, func(s step, _ func(*state)) { atRest = atRest && s.optional })
	checked.check(atRest)
	return checked.broken
}
