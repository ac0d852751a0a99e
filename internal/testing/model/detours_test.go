package model_test

import (
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of when a callee may reject a missing call without a flush (passedNoCall, in host/doubts.go). The model of
// inquiries needs that no live group has the call by then. Here one call is followed by one inquiry, while the ends move up to three
// times in all. Any group without an end may be retired, and still runs. Groups hear of each move and retirement at any time.

func TestAnInquiryThatNeedsNoFlushHasPassedNoCall(t *testing.T) {
	for _, without := range []rule{"", callersPastIsRetired, calleesPastIsRetired, noEndHasReturned, inquirerIsKnown} {
		found := false
		for callee := range uint8(2) {
			r := model.Search(detours{without}, detourGrid{owners: [2][3]uint8{calleeEnd: {callee}}})
			t.Logf("without %q: %v", without, r)
			found = found || r.Finding != ""
		}
		if found != (without != "") {
			t.Errorf("without %q: a finding: %v", without, found)
		}
	}
}

const (
	callersPastIsRetired rule = "the caller's former groups are retired"
	calleesPastIsRetired rule = "the callee's former groups are retired"
	noEndHasReturned     rule = "an end's present group counts if it is also a former one"
	inquirerIsKnown      rule = "an inquiry waits for its caller's row"
)

const (
	callerEnd, calleeEnd = 0, 1
	theCall, theInquiry  = 0, 1
	detourGroups         = 4
)

type detours struct{ without rule }

// Epochs count from 0 here.
type detourGrid struct {
	owners   [2][3]uint8 // by end and epoch
	epochs   [2]uint8
	tables   [detourGroups][2]uint8 // the epochs that each group knows
	retired  [detourGroups]bool
	messages [2]detourMessage
	sent     uint8
	passed   bool
}

type detourMessage struct {
	onStream               bool
	from, to               uint8
	epoch, callersEpoch    uint8
	behindTheOtherOnStream bool
}

func (x *detourGrid) route(message, from uint8) {
	m, other := &x.messages[message], x.messages[1-message]
	m.onStream, m.from, m.epoch = true, from, x.tables[from][calleeEnd]
	m.to = x.owners[calleeEnd][m.epoch]
	m.behindTheOtherOnStream = other.onStream && other.from == m.from && other.to == m.to
}

func (m detours) Next(s *detourGrid, yield func(action, *detourGrid)) {
	step := func(possible bool, name string, group uint8, change func(*detourGrid)) {
		if possible {
			x := *s
			change(&x)
			yield(action(fmt.Sprintf(name, group)), &x)
		}
	}
	for g := range uint8(detourGroups) {
		hasAnEnd := false
		for end, name := range [...]string{"the caller", "the callee"} {
			owner := s.owners[end][s.epochs[end]]
			hasAnEnd = hasAnEnd || owner == g
			step(s.epochs[callerEnd]+s.epochs[calleeEnd] < 3 && s.epochs[end] < 2 && s.tables[owner][end] == s.epochs[end] && owner != g && !s.retired[g], name+" moves to %d", g, func(x *detourGrid) {
				x.epochs[end]++
				x.owners[end][x.epochs[end]] = g
			})
			step(s.tables[g][end] < s.epochs[end] && s.hasHadAnEnd(g), "%d hears of "+name, g, func(x *detourGrid) { x.tables[g][end]++ })
		}
		step(!hasAnEnd && !s.retired[g] && s.hasHadAnEnd(g), "%d is retired", g, func(x *detourGrid) { x.retired[g] = true })
		known := s.tables[g][callerEnd]
		// A frozen caller inquires too, but only about calls that it has made.
		maySend := s.sent == theCall && known == s.epochs[callerEnd] || s.sent == theInquiry && s.messages[theCall].onStream && known >= s.messages[theCall].callersEpoch
		step(maySend && s.owners[callerEnd][known] == g, "%d sends", g, func(x *detourGrid) {
			x.messages[x.sent].callersEpoch = known
			x.route(x.sent, g)
			x.sent++
		})
	}
	for i, name := range [...]string{"the call reaches %d", "the inquiry reaches %d"} {
		message := s.messages[i]
		table := s.tables[message.to]
		here := s.owners[calleeEnd][table[calleeEnd]] == message.to
		waits := table[calleeEnd] < message.epoch || here && (table[calleeEnd] < s.epochs[calleeEnd] || i == theInquiry && table[callerEnd] < message.callersEpoch && m.without != inquirerIsKnown)
		step(message.onStream && !message.behindTheOtherOnStream && !waits, name, message.to, func(x *detourGrid) {
			if x.messages[1-i].behindTheOtherOnStream = false; !here {
				x.route(uint8(i), message.to)
				return
			}
			call := x.messages[theCall]
			passed := i == theInquiry && !x.retired[call.from] && !x.retired[call.to] && m.needsNoFlush(x, message)
			*x = detourGrid{passed: passed, sent: 2, retired: [detourGroups]bool{true, true, true, true}} // nothing more can happen
		})
	}
}

func (x *detourGrid) hasHadAnEnd(group uint8) bool {
	return slices.Contains(x.owners[callerEnd][:x.epochs[callerEnd]+1], group) || slices.Contains(x.owners[calleeEnd][:x.epochs[calleeEnd]+1], group)
}

func (m detours) needsNoFlush(x *detourGrid, inquiry detourMessage) bool {
	table := x.tables[inquiry.to]
	for end, needed := range [...]rule{callersPastIsRetired, calleesPastIsRetired} {
		for _, former := range x.owners[end][:table[end]] {
			if !x.retired[former] && m.without != needed && (m.without != noEndHasReturned || former != x.owners[end][table[end]]) {
				return false
			}
		}
	}
	return true
}

func (detours) Key(x *detourGrid) uint64 { return maphash.Comparable(seed, *x) }

func (detours) Finding(x *detourGrid) string {
	if x.passed {
		return "a call is rejected while it is on its way between live groups"
	}
	return ""
}
