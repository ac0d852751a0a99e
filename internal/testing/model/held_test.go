package model_test

import (
	"slices"
	"testing"

	"meridian/internal/testing/model"
)

// This part of the model of moves is for the copies of held messages (host/departure/held.go). A frozen source may copy its oldest
// held message at any time, or never, which covers any bound. A destination may also die for good before the commit.

func TestEachRuleOfHeldCopiesIsNeeded(t *testing.T) {
	// The search reports any one of the shortest ways to a finding. A message that comes twice may be a call or a reply, and a
	// stale copy shows as well when it is forwarded.
	twice := []string{"calls run once, in the order sent", "one outcome per call", "a forward raises the epoch, so none loops"}
	lost := []string{"at rest every call has run and has its outcome"}
	for without, want := range map[rule][]string{
		taggingByMove: twice, forwardingRest: twice, droppingOnAbort: twice, takingLateCopies: lost, keepingOriginals: lost,
	} {
		m := moves{calls: 1, moves: 2, without: without}
		r := model.Search(m, m.start())
		if t.Logf("without the rule that %s: %v", without, r); !slices.Contains(want, r.Finding) {
			t.Errorf("want one of %q", want)
		}
	}
}

const (
	taggingByMove    rule = "a copy names its move, and not the next epoch"
	forwardingRest   rule = "a source forwards only what it has not copied"
	takingLateCopies rule = "a destination takes copies that come after the commit"
	droppingOnAbort  rule = "a destination drops the copies of an aborted move"
	keepingOriginals rule = "a source keeps the originals, and needs nothing back after an abort"
)

// copies is what a destination has of one move's, from the first copy or the seal until the abort, or until both the commit and their end.
type copies struct {
	expected, ended bool
	kept            queue
}

// spare is the group that starts with no service. It can die while it is the first move's destination.
const spare = groups - 1

func (w *state) dead(g int8) bool { return g == spare && w.spareDead }

func copySteps(w *state, offer func(s step, take func(*state))) {
	for svc, r := range w.table {
		for g := range int8(groups) {
			if s := &w.slots[g][svc]; s.frozen && s.held.len > 0 && s.held.at[0].epoch <= s.epoch {
				offer(step{"%[1]v sends %[2]v a copy of %[3]v", end(g), end(s.peer), s.held.at[0].kind, true}, func(w *state) {
					w.sendCopy(g, &w.slots[g][svc])
				})
			}
		}
		if r.move == 1 && w.moves == 1 && r.to == spare && !w.spareDead {
			offer(step{"%[1]v dies for good, unknown to %[2]v", spare, registry, 0, true}, func(w *state) {
				w.spareDead, w.slots[spare], w.streams[spare], w.copies[0] = true, [2]slot{}, [groups + 1]queue{}, copies{}
			})
		}
	}
}

func (w *state) sendCopy(g int8, s *slot) {
	m := s.held.pop()
	if w.without != keepingOriginals {
		s.copied.push(m)
	}
	m.kind, m.copyOf, m.move, m.sender = heldCopy, m.kind, s.leaving, 0
	if w.without == taggingByMove {
		m.epoch = s.epoch + 1
	}
	w.streams[g][s.peer].push(m)
}

func (m message) original() message {
	m.kind, m.copyOf, m.move, m.sender = m.copyOf, 0, 0, 1+m.svc
	return m
}

func (w *state) takeCopy(g int8, m message) {
	c, s := &w.copies[m.move-1], &w.slots[g][m.svc]
	c.expected = c.expected || s.arriving == m.move
	switch {
	case m.kind == lastCopy:
		c.ended = c.expected
	case w.without == taggingByMove && m.epoch > s.epoch:
		s.hold(m)
	case w.without == taggingByMove:
		w.deliver(g, m.original())
	case c.expected:
		c.kept.push(m.original())
	case w.without == droppingOnAbort || w.without == keepingOriginals:
		w.route(g, m.original())
	}
	if s.arriving != m.move {
		w.deliverCopies(g, c)
	}
}

func (w *state) deliverCopies(g int8, c *copies) {
	for c.kept.len > 0 {
		w.deliver(g, c.kept.pop())
	}
	if c.ended || w.without == takingLateCopies {
		*c = copies{}
	}
}

// decideCopies acts on the commit or the abort. It is given the slot as it was, whose held messages are delivered afterwards.
func (w *state) decideCopies(g int8, decision message, s *slot) {
	committed := decision.kind == commit
	if s.frozen && committed {
		w.streams[g][s.peer].push(message{kind: lastCopy, svc: decision.svc, move: s.leaving})
	}
	for s.copied.len > 0 && (!committed || w.without == forwardingRest) {
		w.deliver(g, s.copied.pop())
	}
	if w.without == taggingByMove { // the copies wait among the parked messages, and an abort drops those that have come
		parked := s.held
		for s.held = (queue{}); parked.len > 0; {
			if m := parked.pop(); m.kind != heldCopy {
				s.held.push(m)
			} else if committed {
				s.held.push(m.original())
			}
		}
	}
	if s.arriving == 0 {
		return
	}
	c := &w.copies[s.arriving-1]
	if committed {
		w.deliverCopies(g, c)
		return
	}
	for c.kept.len > 0 && (w.without == droppingOnAbort || w.without == keepingOriginals) {
		w.route(g, c.kept.pop())
	}
	*c = copies{}
}
