package model_test

import (
	"hash/maphash"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of who is believed about a service (host/unproven.go). The service moves from group 0 to 1 and to 2, and the
// registry makes its key at any moment of that. Each of those may send one message at any time after it has had the service.
// Group 3 forges one. A fifth group receives them, and may be sent only the latest row.

func TestOnlyForgedMessagesAreDroppedAndNoneIsBelieved(t *testing.T) {
	for _, without := range []rule{"", rowsListOwners, keyFollowsOwners, askedAfterArrival, deedsAreShown} {
		r := model.Search(deeds{without}, deedGrid{known: 1})
		if t.Logf("without %q: %v", without, r); (r.Finding == "") != (without == "") {
			t.Fail()
		}
	}
}

const (
	rowsListOwners    rule = "a row lists all owners"
	keyFollowsOwners  rule = "the key comes behind the earlier owners"
	askedAfterArrival rule = "an answer drops only what came before its question"
	deedsAreShown     rule = "an owner shows its deed"
)

const thief = 3

type deeds struct{ without rule }

type deedStep string

func (s deedStep) String() string { return string(s) }

// Sets of groups, and of their messages, are bits.
type deedGrid struct {
	owner, deeds uint8
	signs        bool
	stream       [6]deedNotice // from the registry
	queued       int

	known                               uint8
	wary, asking, heard                 bool
	sent, waiting, beforeQuestion, lost uint8
	fooled                              bool
}

type deedNotice struct {
	owners      uint8
	key, answer bool
}

func (x *deedGrid) tell(n deedNotice) { x.stream[x.queued], x.queued = n, x.queued+1 }

func (m deeds) row(x *deedGrid) deedNotice {
	if !x.signs || m.without == rowsListOwners {
		return deedNotice{owners: 1 << x.owner}
	}
	return deedNotice{owners: 2<<x.owner - 1}
}

func (m deeds) Next(s *deedGrid, yield func(deedStep, *deedGrid)) {
	step := func(possible bool, name deedStep, change func(*deedGrid)) {
		if x := *s; possible {
			change(&x)
			x.waiting &^= x.known
			yield(name, &x)
		}
	}
	room := s.queued < len(s.stream)
	step(s.owner < 2, "the service moves", func(x *deedGrid) {
		if x.owner++; x.signs {
			x.deeds |= 1 << x.owner
		}
	})
	step(room, "the registry sends the row", func(x *deedGrid) { x.tell(m.row(x)) })
	step(room && !s.signs, "the registry makes its key", func(x *deedGrid) {
		x.signs = m.without != keyFollowsOwners
		x.tell(deedNotice{owners: m.row(x).owners, key: true})
		x.signs = true
	})
	step(!s.asking, "the receiver asks", func(x *deedGrid) { x.asking, x.beforeQuestion = true, x.waiting })
	step(room && s.asking && !s.heard, "the registry answers", func(x *deedGrid) {
		x.heard = true
		x.tell(deedNotice{owners: m.row(x).owners, answer: true})
	})
	step(s.queued > 0, "the receiver hears the registry", m.hear)
	for group := range uint8(thief + 1) {
		bit, name := uint8(1)<<group, deedStep("group "+string('0'+group))
		step(s.sent&bit == 0 && (group <= s.owner || group == thief), name+"'s message comes", func(x *deedGrid) {
			if x.sent |= bit; x.wary {
				x.waiting, x.fooled = x.waiting|bit, x.fooled || group == thief && x.known&bit != 0
			}
		})
		step(m.shown(s)&bit != 0, name+" shows its deed", func(x *deedGrid) { x.known |= bit })
	}
}

// shown returns the waiting messages that a deed can prove.
func (m deeds) shown(x *deedGrid) uint8 {
	if m.without == deedsAreShown {
		return 0
	}
	return x.waiting & x.deeds
}

func (m deeds) hear(x *deedGrid) {
	n := x.stream[0]
	copy(x.stream[:], x.stream[1:])
	x.stream[len(x.stream)-1], x.queued = deedNotice{}, x.queued-1
	if !x.wary { // it has only its row
		x.known = 0
	}
	x.known, x.wary = x.known|n.owners, x.wary || n.key
	if !n.answer {
		return
	} else if m.without == askedAfterArrival {
		x.beforeQuestion = x.waiting
	}
	x.lost |= x.waiting & x.beforeQuestion &^ x.known
	x.waiting, x.asking, x.heard, x.beforeQuestion = x.waiting&^x.lost, false, false, 0
}

func (deeds) Key(x *deedGrid) uint64 { return maphash.Comparable(seed, *x) }

func (m deeds) Finding(x *deedGrid) string {
	switch {
	case x.fooled:
		return "a forged message is believed"
	case x.lost&^(1<<thief) != 0:
		return "a true message is dropped"
	case x.waiting&^(1<<thief)&^m.shown(x) != 0:
		return "a true message has to wait for the registry"
	}
	return ""
}
