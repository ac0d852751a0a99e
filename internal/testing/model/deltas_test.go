package model_test

import (
	"fmt"
	"hash/maphash"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of a follower that takes a peer's checkpoint in place of running the log (replica/catchup), in a group of three.
// All entries are committed. One of them takes a service over, and needs a copy that the leader and the follower hold, and that the
// peer may lack. Or else the follower is the one that lacks it, and waits at that entry. The source is gone. The follower may lose power at any moment,
// or fall behind the leader's log. It checks in every state that:
//
//   - The follower's disk has a whole state that is verified, and a log that continues it unless the follower has ceased to count.
//   - No log begins after the stable index.
//   - The follower keeps its copy until the takeover is stable, or it has one from the peer. So the service outlives the leader.
//
// When a follower may vote is left to the model in package consensus, to which a skip is a rebase whose message was delayed.

func TestAFollowerThatTakesADeltaAlwaysHasAWholeState(t *testing.T) {
	r := model.Search(deltas{}, firstDeltaState)
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

func TestEachRuleForDeltasIsNeeded(t *testing.T) {
	for name, rule := range map[string]deltaRule{
		"installing in two steps":            installsAtOnce,
		"installing without a check":         checksTotals,
		"offering an unverified checkpoint":  offersVerified,
		"skipping beyond the state":          skipsToState,
		"skipping beyond the stable index":   skipsToStable,
		"taking a state that lacks its copy": keepsItsCopy,
		"offering an unstable takeover":      offersStableTakeovers,
		"counting behind the leader's log":   distrustsItself,
	} {
		t.Run(name, func(t *testing.T) {
			r := model.Search(deltas{without: rule}, firstDeltaState)
			if t.Log(r); r.Finding == "" {
				t.Fail()
			}
		})
	}
}

type deltas struct{ without deltaRule }

type deltaRule uint8

const (
	installsAtOnce deltaRule = iota + 1
	checksTotals
	offersVerified
	skipsToState
	skipsToStable
	keepsItsCopy
	offersStableTakeovers
	distrustsItself
)

const lastEntry, takeoverEntry = 5, 3

type deltaOffer struct {
	index   int8 // 0 for none
	hasCopy bool
	wrong   bool // what has been fetched of it is incomplete
	fetched bool
}

type deltaState struct {
	verified, stable int8

	peerApplied int8
	peerHasCopy bool

	saved, applied int8 // the follower's checkpoint and machine
	torn           bool // that checkpoint is no state of the group's
	hasCopy        bool // which a checkpoint past the takeover keeps until that is stable
	neverHeld      bool // the move has not relied on it
	base, last     int8 // of its log
	distrusted     bool
	offer          deltaOffer
}

var firstDeltaState = deltaState{verified: 1, stable: 1, peerApplied: 1, saved: 1, applied: 1, hasCopy: true, base: 1, last: 1}

type deltaStep string

func (s deltaStep) String() string { return string(s) }

func (m deltas) Next(from *deltaState, yield func(deltaStep, *deltaState)) {
	step := func(possible bool, name string, change func(*deltaState)) {
		if next := *from; possible {
			change(&next)
			yield(deltaStep(name), &next)
		}
	}
	w, offer := from, from.offer
	majority := max(w.peerApplied, w.applied) // with the leader, which has run all
	// A replica that lacks the copy doesn't count toward the stable index: see replica/holders.go.
	holding := w.applied
	if w.peerHasCopy {
		holding = majority
	}
	step(*w == firstDeltaState, "the peer has the copy in the follower's place", func(w *deltaState) { w.peerHasCopy, w.hasCopy, w.neverHeld = true, false, true })
	step(w.verified < majority, "an entry is verified", func(w *deltaState) { w.verified++ })
	step(w.stable < min(w.verified, holding), "an entry becomes stable", func(w *deltaState) { w.stable++ })
	step(!w.peerHasCopy, "the peer fetches the copy", func(w *deltaState) { w.peerHasCopy = true })
	step(w.peerApplied < lastEntry && (w.peerApplied+1 != takeoverEntry || w.peerHasCopy), "the peer runs an entry", func(w *deltaState) { w.peerApplied++ })

	mayOffer := offer.index == 0 && w.peerApplied > w.applied && (w.peerApplied <= w.verified || m.without == offersVerified) &&
		(w.peerApplied < takeoverEntry || w.stable >= takeoverEntry || m.without == offersStableTakeovers) &&
		(w.peerHasCopy || !w.hasCopy || m.without == keepsItsCopy)
	step(mayOffer, fmt.Sprint("the follower takes an offer of ", w.peerApplied), func(w *deltaState) {
		w.offer, w.applied = deltaOffer{index: w.peerApplied, hasCopy: w.peerHasCopy && w.peerApplied < takeoverEntry}, w.saved
	})
	fetching := offer.index != 0 && !offer.fetched
	step(fetching, "it fetches the delta", func(w *deltaState) { w.offer.fetched = true })
	step(fetching, "it fetches a delta that lacks a deletion", func(w *deltaState) { w.offer.fetched, w.offer.wrong = true, true })
	step(offer.fetched && m.without == installsAtOnce, "it installs a part", func(w *deltaState) { w.torn = true })
	step(offer.fetched && (!offer.wrong || m.without == checksTotals), "it installs the delta", func(w *deltaState) {
		w.saved, w.applied, w.torn, w.hasCopy, w.offer = offer.index, offer.index, offer.wrong, offer.hasCopy, deltaOffer{}
	})
	step(offer.index != 0, "it gives the delta up", func(w *deltaState) { w.offer = deltaOffer{} })

	base := min(w.saved, w.stable)
	switch m.without {
	case skipsToState:
		base = w.stable
	case skipsToStable:
		base = w.saved
	}
	step(base > w.last, fmt.Sprint("its log skips to ", base), func(w *deltaState) { w.base, w.last = base, base })
	step(w.stable > w.last, "it is behind the leader's log, and is given a new base", func(w *deltaState) {
		w.base, w.last, w.distrusted = w.stable, w.stable, m.without != distrustsItself
	})
	step(w.distrusted && w.applied >= w.base, "it counts again", func(w *deltaState) { w.distrusted = false })
	step(w.last < lastEntry, "its log takes an entry", func(w *deltaState) { w.last++ })
	mayRun := offer.index == 0 && w.base <= w.applied && w.applied < w.last && (w.applied+1 != takeoverEntry || w.hasCopy)
	step(mayRun, "it runs an entry", func(w *deltaState) { w.applied++ })
	step(w.saved < w.applied && w.applied <= w.verified, "it writes a checkpoint", func(w *deltaState) { w.saved = w.applied })
	step(true, "it loses power", func(w *deltaState) { w.applied, w.offer = w.saved, deltaOffer{} })
}

func (deltas) Key(w *deltaState) uint64 { return maphash.Comparable(seed, *w) }

func (deltas) Finding(w *deltaState) string {
	switch {
	case w.torn:
		return "the follower's checkpoint is no state of the group's"
	case w.saved > w.verified:
		return "the follower's checkpoint is not verified"
	case w.base > w.saved && !w.distrusted:
		return "the follower counts, though its log doesn't continue its state"
	case w.base > w.stable:
		return "a log begins after the stable index"
	case w.stable < takeoverEntry && !w.hasCopy && !w.neverHeld:
		return "the follower has given up a copy that its group may need"
	}
	return ""
}
