package model_test

import (
	"hash/maphash"
	"testing"

	"meridian/internal/statemachine/movestate"
	"meridian/internal/testing/model"
)

// This is a model of what moves_test.go reduces to "the destination becomes ready": one replica's copy, from the start of
// a move, staged or not, until it is verified. It takes the product's own steps between states, which panic on any other.
//
// A service has two keys, and a page has one. Any index of the source's log may be a checkpoint of the replica that
// serves a page. The copy's sum is never taken by a scan: it is kept up, by adding each pair that lands and subtracting the one that it replaces.
//
// A peer may have fetched a page earlier, for any round of its own, and pass that on however late. It may also lose it or damage it. The
// source can always be asked instead.

func TestRoundsAndStagingGiveAnExactCopy(t *testing.T) {
	for _, staged := range []bool{false, true} {
		r := model.Search(rounds{}, startRounds(staged))
		if t.Logf("staged %v: %v", staged, r); r.Finding != "" {
			t.Fail()
		}
	}
}

func TestPagesThatAPeerPassesOnGiveAnExactCopy(t *testing.T) {
	r := model.Search(rounds{passing: true}, startRounds(false))
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

func TestEachRuleOfRoundsIsNeeded(t *testing.T) {
	for _, without := range []rule{fromOldest, subtracting, exactRound, pastNewest, withholding, earlyNear, sameRound} {
		r := model.Search(rounds{without, without == sameRound}, startRounds(true))
		if t.Logf("without the rule that %s: %v", without, r); r.Finding == "" {
			t.Fail()
		}
	}
}

const (
	fromOldest  rule = "a round starts from the oldest page of the round before"
	subtracting rule = "the sum loses each pair that is replaced"
	exactRound  rule = "a staged copy is compared only with a checkpoint that no page is newer than"
	pastNewest  rule = "a copy is verified only once the writes have passed its newest page"
	withholding rule = "a staged move never says that little is left"
	earlyNear   rule = "the source believes the destination that a staged move is to be finished"
	sameRound   rule = "a page is passed on only to a fetch of its own round"
)

const lastIndex = 4 // of the source's log, which starts at 1

type (
	pairs   [2]int8 // a value is the index at which it was written, or 0 if the key has none
	pairSum int16
)

func sumOfPair(key, value int8) pairSum { return pairSum(value) << (6 * key) }
func (p pairs) sum() pairSum            { return sumOfPair(0, p[0]) + sumOfPair(1, p[1]) }

type rounds struct {
	without rule
	passing bool // a peer has pages. Then none lands wrong, or there would be too many states
}

type copyState struct {
	history         [lastIndex + 1]pairs
	index, mirrored int8
	source          movestate.Source
	destination     movestate.Destination

	ordered                      bool
	orderAtSource, orderAtTarget bool // these four are messages on their way
	stagedSent, nearSent         bool

	copy                        pairs
	sum                         pairSum
	next, since, oldest, newest int8 // as in store.Progress
	through                     int8
	kept                        keptPage // by a peer
	spoiled                     bool     // a page has had a wrong value
	broken                      string
}

// A keptPage has no index if there is none.
type keptPage struct{ key, since, index int8 }

// page returns what a key's value is once the source's page of an index has landed, in a round that began at since.
func (s *copyState) page(key, since, index int8) int8 {
	value, changed := s.history[index][key], since == 0
	for _, earlier := range s.history[since:index] {
		changed = changed || earlier[key] != value
	}
	if !changed {
		return s.copy[key]
	}
	return value
}

func startRounds(staged bool) copyState {
	s := copyState{index: 1, source: movestate.Staging, destination: movestate.FetchingAhead}
	if s.history[1] = (pairs{1, 0}); !staged {
		s.source, s.destination, s.ordered = movestate.Offering, movestate.Fetching, true
	}
	return s
}

func (r rounds) put(s *copyState, key, value int8) {
	if r.without != subtracting {
		s.sum -= sumOfPair(key, s.copy[key])
	}
	s.copy[key], s.sum = value, s.sum+sumOfPair(key, value)
}

// compare holds the kept sum against the source's at an index, and reports whether they match.
func (s *copyState) compare(index int8) bool {
	matches := s.sum == s.history[index].sum()
	if matches && s.copy != s.history[index] {
		s.broken = "a copy that passes is exact"
	} else if !matches && !s.spoiled {
		s.broken = "a copy of sound pages passes"
	}
	return matches
}

func (r rounds) takePage(s *copyState, index, value int8) {
	if r.put(s, s.next, value); s.next == 0 || index < s.oldest || r.without == fromOldest {
		s.oldest = index
	}
	if s.next, s.newest = 1-s.next, max(s.newest, index); s.next != 0 {
		return
	}
	s.since = s.oldest
	switch exact := s.since == s.newest || r.without == exactRound; {
	case s.destination == movestate.FinishingCopy && s.since >= s.mirrored:
		s.destination.Enter(movestate.Verifying)
		s.source.Enter(movestate.Draining)
		s.through = s.mirrored
	case !s.destination.IsStaged() || !exact:
	case !s.compare(index):
		s.erase()
	case s.destination == movestate.FetchingAhead:
		s.destination.Enter(movestate.KeepingFresh)
		s.stagedSent = true
	}
}

func (s *copyState) erase() {
	s.copy, s.sum, s.next, s.since, s.oldest, s.newest = pairs{}, 0, 0, 0, 0, 0
}

type roundStep string

func (s roundStep) String() string { return string(s) }

func (r rounds) Next(from *copyState, yield func(roundStep, *copyState)) {
	s := new(copyState)
	offer := func(possible bool, name roundStep, take func()) {
		if possible {
			*s = *from
			take()
			yield(name, s)
		}
	}
	fetches := from.destination <= movestate.FinishingCopy
	for key := range 2 {
		for _, value := range [...]int8{0, from.index + 1} {
			offer(from.index < lastIndex, "the service writes or deletes a key", func() {
				s.index++
				s.history[s.index] = s.history[s.index-1]
				s.history[s.index][key] = value
			})
		}
	}
	for index := max(1, from.since); index <= from.index; index++ {
		offer(fetches, "a page lands", func() { r.takePage(s, index, from.page(from.next, from.since, index)) })
		offer(fetches && !from.spoiled && !r.passing, "a wrong page lands", func() { s.spoiled = true; r.takePage(s, index, lastIndex+1) })
	}
	for since := range from.index + 1 {
		for key := range int8(2) {
			offer(fetches && r.passing && from.kept.index == 0, "a peer fetches a page", func() { s.kept = keptPage{key, since, from.index} })
		}
	}
	if k := from.kept; k.index != 0 {
		fits := fetches && k.key == from.next && (k.since == from.since || r.without == sameRound && k.index >= from.since)
		offer(fits, "the peer passes its page on", func() { r.takePage(s, k.index, from.page(k.key, k.since, k.index)) })
		offer(true, "the peer loses its page, or its checksum fails", func() { s.kept = keptPage{} })
	}
	offer(fetches, "the copy is lost", func() { s.erase() })
	offer(!from.ordered, "the registry finishes the move", func() { s.ordered, s.orderAtSource, s.orderAtTarget = true, true, true })
	offer(from.orderAtSource, "the source hears that", func() {
		if s.orderAtSource = false; s.source.IsStaged() {
			s.source.Enter(movestate.Offering)
		}
	})
	offer(from.orderAtTarget, "the destination hears that", func() { s.orderAtTarget = false; s.destination.Enter(movestate.Fetching) })
	offer(from.source.IsStaged(), "the source's disks fill up", func() { s.source.Enter(movestate.Abandoned) })
	offer(from.stagedSent, "the source hears that the copy is staged", func() {
		if s.stagedSent = false; s.source == movestate.Staging {
			s.source.Enter(movestate.Staged)
		}
	})
	offer(from.destination == movestate.Fetching, "little is left", func() { s.nearSent = true; s.destination.Enter(movestate.AwaitingMirror) })
	offer(from.destination == movestate.KeepingFresh && r.without == withholding, "little is left", func() { s.nearSent = true })
	offer(from.nearSent && !from.stagedSent, "the source hears that little is left", func() {
		if s.nearSent = false; s.source == movestate.Offering || s.source.IsStaged() && r.without != earlyNear {
			s.source.Enter(movestate.Near)
		}
	})
	offer(from.source == movestate.Near, "the mirror starts", func() { s.mirrored = s.index; s.source.Enter(movestate.Mirroring) })
	offer(from.mirrored != 0 && from.destination == movestate.AwaitingMirror, "the destination hears of the mirror", func() {
		s.destination.Enter(movestate.FinishingCopy)
	})
	verifies := from.destination == movestate.Verifying
	offer(verifies && from.through < from.index, "an entry's writes arrive", func() {
		s.through++
		for key, value := range s.history[s.through] {
			if value != s.history[s.through-1][key] {
				r.put(s, int8(key), value)
			}
		}
	})
	offer(verifies && (from.through >= from.newest || r.without == pastNewest), "the copy is compared with the digest", func() {
		if s.compare(s.through) {
			s.destination.Enter(movestate.AwaitingSeal)
			s.source.Enter(movestate.Verified)
		} else {
			s.destination.Enter(movestate.Refused)
		}
	})
}

func (rounds) Key(s *copyState) uint64 { return maphash.Comparable(seed, *s) }

func (rounds) Finding(s *copyState) string {
	switch {
	case s.mirrored != 0 && !s.ordered:
		return "no mirror starts before the order"
	case s.destination == movestate.AwaitingMirror && !s.nearSent && s.source < movestate.Near:
		return "the two ends never wait for each other"
	}
	return s.broken
}
