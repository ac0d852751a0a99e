package model_test

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"meridian/internal/testing/model"
	"meridian/internal/testing/slow"
)

// This is a model of who holds the copy of a moving service, from its first page to its release. The destination's
// replicas lag, restart, truncate their logs, are rebased, fetch states and copies, and are wiped or damaged. The
// source's replicas lag, are rebased and are wiped. It checks two things in every state:
//
//   - The destination's committed state could be rebuilt after losing any minority at each end.
//   - If such minorities are lost for good and all other replicas restart, the rules lead them to the end of the move.
//     They do so without the source too, if one of them has the copy and isn't behind the log.
//
// Raft is reduced to what it provides: an index always has the same entry, and any replica that holds all committed
// entries may lead. A cut link is a step that isn't taken. A part of a copy is worth no more than none.

func TestAMoveNeverCostsAGroupItsState(t *testing.T) {
	searches := slow.Also([]holders{
		{replicas: 3, lose: 1, failures: true, badCopies: true, sourceFaults: true},
		{replicas: 3, lose: 1, failures: true, rot: true},
	},
		holders{replicas: 3, lose: 1, restarts: true, failures: true, badCopies: true},
		holders{replicas: 3, lose: 1, restarts: true, failures: true, sourceDown: true},
	)
	if *large {
		searches = append(searches,
			holders{replicas: 3, lose: 1, seal: true, restarts: true, failures: true, badCopies: true},
			holders{replicas: 5, lose: 2, failures: true, badCopies: true},
			holders{replicas: 5, lose: 2, sourceDown: true},
		)
	}
	for _, m := range searches {
		r := model.Search(m, m.start())
		if t.Logf("%+v: %v", m, r); r.Finding != "" {
			t.Fail()
		}
	}
}

func TestEachRuleForHoldersIsNeeded(t *testing.T) {
	expectFindings(t, map[string]holders{
		"truncating beyond the stable index":     {replicas: 3, lose: 1, without: truncatesAtStable},
		"rebasing at the commit":                 {replicas: 5, lose: 2, without: rebasesAtStable},
		"giving up a state at the takeover":      {replicas: 3, lose: 1, seal: true, without: waitsAtTakeover},
		"releasing the copy early":               {replicas: 3, lose: 1, without: releasesAtStable},
		"counting entries that aren't flushed":   {replicas: 3, lose: 1, restarts: true, without: countsFlushed},
		"pairing reports of different times":     {replicas: 3, lose: 1, restarts: true, without: reportsBoth},
		"forgetting the stable index":            {replicas: 3, lose: 1, restarts: true, without: savesStable},
		"never fetching a copy again":            {replicas: 3, lose: 1, without: fetchesAgain},
		"giving up a state with a damaged copy":  {replicas: 3, lose: 1, badCopies: true, without: erasesOnlyCopy},
		"trusting a copy that is not read again": {replicas: 3, lose: 1, rot: true, without: readsAfterTakeover},
		"keeping no copy for peers":              {replicas: 3, lose: 1, sourceDown: true, without: keepsForPeers},
	})
}

func TestTheFirstDesignLosesAGroupsState(t *testing.T) {
	expectFindings(t, map[string]holders{
		"one replica lost":   {replicas: 3, lose: 1, without: firstDesign},
		"only links cut":     {replicas: 3, seal: true, without: firstDesign},
		"every copy damaged": {replicas: 3, allVerified: true, badCopies: true, without: firstDesign},
	})
}

func expectFindings(t *testing.T, searches map[string]holders) {
	for name, m := range searches {
		t.Run(name, func(t *testing.T) {
			r := model.Search(m, m.start())
			if t.Log(r); r.Finding == "" {
				t.Fail()
			}
		})
	}
}

// holders bounds a search.
type holders struct {
	replicas int
	lose     int  // how many replicas of each group may have failed or be lost
	seal     bool // the log has one more entry before the takeover
	// restarts lets a checkpoint and the log's flush fall behind what a replica has applied, which a restart then undoes.
	restarts     bool
	failures     bool // the destination's replicas are wiped, or their states are damaged
	badCopies    bool // any number of copies are damaged before they are taken over
	rot          bool // and such damage is found only later
	sourceFaults bool // the source's replicas lag, are rebased and are wiped
	sourceDown   bool // when replicas are lost, all of the source goes down too
	allVerified  bool // the search starts when every replica has a copy, and knows that the group has verified them
	without      holdingRules
}

// holdingRules is a set of rules that a search can leave out. The stable index is the highest that a majority has
// applied and flushed.
type holdingRules uint16

const (
	truncatesAtStable  holdingRules = 1 << iota // no log is truncated beyond the stable index
	rebasesAtStable                             // a replica behind the leader's log is rebased there, not at the commit
	waitsAtTakeover                             // one that lacks the copy keeps its state until the takeover is stable, or a majority of others has one as new
	releasesAtStable                            // the source keeps its copy until then
	countsFlushed                               // an entry that is applied counts only once it is flushed too
	reportsBoth                                 // and a leader never pairs an old report of what was applied with a newer one of what is flushed
	savesStable                                 // a replica whose log has the Settled fact knows after a restart that the takeover is stable
	fetchesAgain                                // a copy can be fetched after the group has said that it is verified
	erasesOnlyCopy                              // a damaged copy costs no state
	readsAfterTakeover                          // a takeover is neither counted nor in a checkpoint until the copy has been read once more
	keepsForPeers                               // a checkpoint that passes the takeover leaves a duplicate of the copy, or the word on disk that it is stable

	// firstDesign is how moves worked before there was a stable index.
	firstDesign = truncatesAtStable | rebasesAtStable | waitsAtTakeover | countsFlushed | fetchesAgain | erasesOnlyCopy | keepsForPeers
)

func (m holders) has(r holdingRules) bool { return m.without&r == 0 }
func (m holders) majority() int           { return m.replicas/2 + 1 }

// The destination's log has these entries, and perhaps the seal. At index 0 it expects the service.
const verifiedAt = 1

func (m holders) takeoverAt() int8 {
	if m.seal {
		return 3
	}
	return 2
}

func (m holders) settledAt() int8 { return m.takeoverAt() + 1 }

func (m holders) entry(index int8) string {
	name := map[int8]string{2: "the seal", 0: "Expect", verifiedAt: "Verified"}
	name[m.takeoverAt()], name[m.settledAt()] = "the takeover", "Settled"
	return name[index]
}

const (
	maxReplicas = 5
	noState     = -1
)

// A holder is a replica of the destination.
type holder struct {
	checkpoint, applied int8 // or noState
	base, last          int8 // its disk has the entries after base, up to last
	// reported is the highest index that it has ever counted for in the stable index. A leader may still have that report.
	reported    int8
	everApplied int8 // only without the rule reportsBoth
	copied      bool // its disk has a good copy, or a checkpoint with the service in it
	kept, sure  bool // beside such a checkpoint it has a duplicate of the copy, or the word that the takeover is stable
	rotten      bool // it takes a damaged copy for a good one
	failed      bool // it was wiped or damaged, and hasn't caught up since
	lost        bool
}

func (h *holder) hasState() bool     { return h.applied != noState }
func (h *holder) holds(at int8) bool { return h.base < at && at <= h.last }
func (h *holder) eraseState() {
	h.checkpoint, h.applied, h.copied, h.rotten = noState, noState, false, false
	h.kept, h.sure = false, false
}
func (h *holder) waitsAt(t int8) bool { return h.applied == t-1 && !h.copied }

// vouched returns the index up to which a replica may report, and write a checkpoint. The reading of a good copy is no
// step of its own: a slow one is like a replica that applies the takeover late.
func (m holders) vouched(h *holder) int8 {
	if h.rotten && m.has(readsAfterTakeover) {
		return min(h.applied, m.takeoverAt()-1)
	}
	return h.applied
}

func (m holders) writeCheckpoint(w *holdings, h *holder) {
	index, takeover := m.vouched(h), m.takeoverAt()
	if h.checkpoint < takeover && takeover <= index && m.has(keepsForPeers) {
		h.sure = m.stable(w) >= takeover
		h.kept = !h.sure
	}
	h.checkpoint = index
}

// lends reports whether a replica can give its peers the copy.
func (m holders) lends(h *holder) bool {
	return m.has(keepsForPeers) && m.vouched(h) >= m.takeoverAt() && h.applied < m.settledAt() && (h.kept || h.checkpoint < m.takeoverAt())
}

// A sourceReplica is how a replica of the source stands toward the copy, until that is released.
type sourceReplica int8

const (
	serving sourceReplica = iota
	lagging               // it has yet to apply the entries that make the copy
	rebased               // it has given up its state, and is fetching a peer's
	wiped
)

type holdings struct {
	at       [maxReplicas]holder
	source   [maxReplicas]sourceReplica
	commit   int8
	released bool

	// Once replicas have been lost, commit is what the others know of it, and the search only checks that they recover.
	recovering  bool
	leader      int8
	knownStable int8
}

func (m holders) start() (w holdings) {
	for i := m.majority(); m.sourceFaults && i < m.replicas; i++ {
		w.source[i] = lagging
	}
	for i := 0; m.allVerified && i < m.replicas; i++ {
		w.at[i], w.commit = holder{checkpoint: verifiedAt, applied: verifiedAt, last: verifiedAt, copied: true}, verifiedAt
	}
	return w
}

// stable returns the most that any replica may know of the stable index. Each may also act on less.
func (m holders) stable(w *holdings) int8 {
	var reports [maxReplicas]int8
	known := w.knownStable
	for i, h := range w.at[:m.replicas] {
		// A state that has applied Settled shows that the takeover is stable, whatever else has been forgotten.
		if reports[i] = h.reported; w.recovering && h.applied >= m.settledAt() {
			known = max(known, m.takeoverAt())
		}
	}
	slices.Sort(reports[:m.replicas])
	return max(known, reports[m.replicas-m.majority()])
}

func (m holders) count(w *holdings, is func(*holder) bool) (n int) {
	for i := range m.replicas {
		if is(&w.at[i]) {
			n++
		}
	}
	return n
}

func (m holders) countSources(w *holdings, kind sourceReplica) (n int) {
	for _, s := range w.source[:m.replicas] {
		if s == kind {
			n++
		}
	}
	return n
}

// A holdingStep is told by a format, in which $r is the replica, $e the entry at the index, $p the peer, and $l those that are lost.
type holdingStep struct {
	format        string
	replica, peer int
	index         int8
	lost          uint // as bits
	optional      bool // recovery may not rely on it
	model         *holders
}

func (s holdingStep) String() string {
	lost := []int{}
	for rest := s.lost; rest != 0; rest &= rest - 1 {
		lost = append(lost, bits.TrailingZeros(rest))
	}
	return strings.NewReplacer("$r", fmt.Sprint("replica ", s.replica), "$e", s.model.entry(s.index),
		"$p", fmt.Sprint("replica ", s.peer), "$l", fmt.Sprint("replicas ", lost)).Replace(s.format)
}

// A holdingOffer is given each step that is possible. The step changes a copy of the state, and in that the replica that it names.
type holdingOffer func(s holdingStep, take func(*holdings, *holder))

// logSteps are those of consensus.
func (m holders) logSteps(w *holdings, offer holdingOffer) {
	next, stable := w.commit+1, m.stable(w)
	counted := func(h *holder) bool {
		// A replica that has restarted counts only once it has applied what was committed.
		return !h.failed && h.last >= next && h.hasState() && (!w.recovering || h.applied >= w.commit)
	}
	leadsWithoutState := !w.recovering && m.count(w, func(h *holder) bool { return !h.failed && h.last >= next && !h.hasState() }) > 0
	if n := m.count(w, counted); n >= m.majority() || leadsWithoutState && n+1 >= m.majority() {
		offer(holdingStep{format: "$e is committed", index: next}, func(w *holdings, _ *holder) { w.commit = next })
	}
	for l := range m.replicas {
		leader := &w.at[l]
		if leader.failed || leader.last < w.commit {
			continue
		}
		if leader.last == w.commit && leader.applied == w.commit && m.isDue(w, next, stable) {
			offer(holdingStep{format: "$r leads, and logs $e", replica: l, index: next}, func(w *holdings, h *holder) {
				h.last, w.leader = next, int8(l)
			})
		}
		if w.recovering && int(w.leader) != l {
			continue
		}
		lowest, highest := leader.base, max(leader.base, min(stable, w.commit))
		if !m.has(rebasesAtStable) {
			lowest, highest = w.commit, w.commit
		}
		for i, h := range w.at[:m.replicas] {
			if !h.lost && leader.holds(h.last+1) {
				offer(holdingStep{format: "$r flushes $e", replica: i, index: h.last + 1}, func(_ *holdings, h *holder) { h.last++ })
			}
			for base := highest; !h.lost && h.last < leader.base && base >= lowest; base-- {
				offer(holdingStep{format: "$p leads, and rebases $r at $e", replica: i, index: base, peer: l}, func(_ *holdings, h *holder) {
					if h.base, h.last = base, base; h.checkpoint < base {
						h.eraseState()
					}
				})
			}
		}
	}
}

// isDue reports whether a leader that has applied all before an entry may log it.
func (m holders) isDue(w *holdings, index, stable int8) bool {
	switch index {
	case verifiedAt:
		return m.count(w, func(h *holder) bool { return h.copied }) >= m.majority()
	case m.settledAt():
		return stable >= m.takeoverAt() || !m.has(releasesAtStable)
	}
	return index < m.settledAt()
}

// stateSteps are those by which a replica gets on with its state, or gives it up.
func (m holders) stateSteps(w *holdings, i int, offer holdingOffer) {
	h, takeover, stable := &w.at[i], m.takeoverAt(), m.stable(w)
	if !h.hasState() {
		for p, peer := range w.at[:m.replicas] {
			// The first design gave away a state that lacked the copy only before the seal.
			fit := m.has(fetchesAgain) || peer.copied || peer.applied <= verifiedAt
			if peer.applied >= h.base && fit && !peer.rotten && (!w.recovering || peer.applied >= w.commit) {
				offer(holdingStep{format: "$r fetches the state of $p, as of $e", replica: i, index: peer.applied, peer: p}, func(_ *holdings, h *holder) {
					h.checkpoint, h.applied, h.copied = peer.applied, peer.applied, peer.copied
					image := peer
					m.writeCheckpoint(w, &image)
					h.kept, h.sure = image.kept, image.sure
				})
			}
		}
		return
	}
	next := h.applied + 1
	if next <= w.commit && !h.waitsAt(takeover) && (next <= h.last || m.restarts && !w.recovering) {
		offer(holdingStep{format: "$r applies $e", replica: i, index: next}, func(w *holdings, h *holder) {
			if h.applied = next; !m.restarts {
				m.writeCheckpoint(w, h)
			}
			w.released = w.released || next == m.settledAt()
		})
	}
	if h.rotten && h.checkpoint < takeover {
		offer(holdingStep{format: "$r finds the damage, and erases its copy", replica: i}, func(_ *holdings, h *holder) {
			h.applied, h.copied, h.rotten = h.checkpoint, false, false
		})
	}
	if !h.copied && !w.released && !(m.sourceDown && w.recovering) && m.countSources(w, serving) > 0 && (m.has(fetchesAgain) || h.applied < verifiedAt) {
		offer(holdingStep{format: "$r fetches and verifies the copy", replica: i}, func(_ *holdings, h *holder) { h.copied = true })
	}
	if h.waitsAt(takeover) && min(w.commit, h.last) >= takeover && m.count(w, m.lends) > 0 {
		offer(holdingStep{format: "$r fetches the copy from a peer, and verifies it", replica: i}, func(_ *holdings, h *holder) { h.copied = true })
	}
	// A source that is out of touch can't be told from one that has freed its copy, so this step doesn't ask.
	newer := m.count(w, func(peer *holder) bool { return m.vouched(peer) >= takeover })
	outdated := newer > 0 && stable >= takeover
	if h.waitsAt(takeover) && min(w.commit, h.last) >= takeover && (outdated || !m.has(waitsAtTakeover)) {
		offer(holdingStep{format: "$r lacks the copy, and gives up its state", replica: i}, func(_ *holdings, h *holder) { h.eraseState() })
	}
	if h.checkpoint < h.applied {
		offer(holdingStep{format: "$r writes a checkpoint", replica: i, optional: true}, m.writeCheckpoint)
		offer(holdingStep{format: "$r restarts", replica: i, optional: true}, func(_ *holdings, h *holder) { h.applied = h.checkpoint })
	}
	if base := h.base + 1; base <= min(h.checkpoint, h.last) && (base <= stable || !m.has(truncatesAtStable)) {
		offer(holdingStep{format: "$r truncates $e", replica: i, index: base, optional: true}, func(_ *holdings, h *holder) { h.base = base })
	}
}

// faultSteps harm a replica's disk. A replica that has failed is one of the minority until it has caught up.
func (m holders) faultSteps(w *holdings, i int, offer holdingOffer) {
	h := &w.at[i]
	mayFail := m.failures && (h.failed || m.count(w, func(h *holder) bool { return h.failed }) < m.lose)
	if mayFail {
		offer(holdingStep{format: "$r is wiped", replica: i}, func(_ *holdings, h *holder) {
			h.eraseState()
			h.base, h.last, h.failed = 0, 0, true
		})
		offer(holdingStep{format: "the state of $r is damaged", replica: i}, func(_ *holdings, h *holder) {
			h.eraseState()
			h.failed = true
		})
	}
	if m.rot && h.copied && h.applied < m.takeoverAt() && h.reported < m.takeoverAt() {
		offer(holdingStep{format: "the copy on $r rots", replica: i}, func(_ *holdings, h *holder) { h.rotten = true })
	}
	// The loss of a copy is a failure of the replica only if the replica has said that it had taken the service over.
	if fails := h.reported >= m.takeoverAt(); m.badCopies && h.copied && h.checkpoint < m.takeoverAt() && (mayFail || !fails) {
		offer(holdingStep{format: "the copy on $r is damaged", replica: i}, func(_ *holdings, h *holder) {
			if h.applied, h.copied, h.failed = h.checkpoint, false, h.failed || fails; !m.has(erasesOnlyCopy) {
				h.eraseState()
			}
		})
	}
	if h.failed && h.applied >= h.reported && h.last >= w.commit {
		offer(holdingStep{format: "$r has caught up, and counts again", replica: i}, func(_ *holdings, h *holder) { h.failed = false })
	}
}

// sourceSteps are those of one replica of the source. Its group keeps the same rules, so a majority has reached the copy
// before any replica is rebased past it.
func (m holders) sourceSteps(w *holdings, i int, offer holdingOffer) {
	become := func(format string, next sourceReplica, optional bool) {
		offer(holdingStep{format: format, replica: i, optional: optional}, func(w *holdings, _ *holder) { w.source[i] = next })
	}
	if w.source[i] == lagging {
		become("$r of the source is rebased", rebased, true)
	}
	if w.source[i] == lagging || w.source[i] != serving && m.countSources(w, serving) > 0 {
		become("$r of the source catches up", serving, false)
	}
	if m.countSources(w, wiped) < m.lose {
		become("$r of the source is wiped", wiped, true)
	}
}

func (m holders) steps(w *holdings, offer holdingOffer) {
	m.logSteps(w, offer)
	for i := range m.replicas {
		if !w.at[i].lost {
			m.stateSteps(w, i, offer)
		}
		if !w.recovering {
			m.faultSteps(w, i, offer)
		}
		if m.sourceFaults && !w.released {
			m.sourceSteps(w, i, offer)
		}
	}
}

// take takes a step, after which the replica reports how far it is.
func (m holders) take(w *holdings, s holdingStep, change func(*holdings, *holder)) {
	h := &w.at[s.replica]
	change(w, h)
	switch {
	case !m.has(countsFlushed):
		h.reported = max(h.reported, h.applied)
	case !m.has(reportsBoth):
		h.everApplied = max(h.everApplied, h.applied)
		h.reported = max(h.reported, min(h.everApplied, h.last))
	default:
		h.reported = max(h.reported, min(m.vouched(h), h.last))
	}
	if !w.recovering {
		w.leader = 0
	}
	if w.released {
		w.source = [maxReplicas]sourceReplica{}
	}
}

// minorities yields each largest set of the destination's replicas that may be lost, as bits.
func (m holders) minorities(w *holdings, yield func(lost uint)) {
	failed := uint(0)
	for i, h := range w.at {
		if h.failed {
			failed |= 1 << i
		}
	}
	for lost := range uint(1) << m.replicas {
		if lost&failed == failed && bits.OnesCount(lost) == m.lose {
			yield(lost)
		}
	}
}

// afterLoss returns what is left when some replicas are lost for good and the others restart. The source loses the replicas
// that are of most use.
func (m holders) afterLoss(w *holdings, lost uint) holdings {
	left := holdings{recovering: true, released: w.released, source: w.source}
	for i, h := range w.at[:m.replicas] {
		if lost>>i&1 == 1 {
			left.at[i] = holder{checkpoint: noState, applied: noState, last: noState, failed: true, lost: true}
			continue
		}
		h.applied, h.reported = h.checkpoint, max(0, min(h.checkpoint, h.last))
		left.at[i], left.commit, left.knownStable = h, max(left.commit, h.checkpoint, h.base), max(left.knownStable, h.base)
		if m.has(savesStable) && (h.last >= m.settledAt() || h.sure) {
			left.knownStable = max(left.knownStable, m.takeoverAt())
		}
	}
	if m.sourceFaults && !w.released {
		slices.Sort(left.source[:m.replicas])
		for i := range m.lose - m.countSources(w, wiped) {
			left.source[i] = wiped
		}
	}
	return left
}

// rebuildable reports whether what is left has all that it takes to reach an index, whatever the rules would do with it.
func (m holders) rebuildable(left *holdings, index int8) bool {
	kept := !left.released && m.countSources(left, serving)+m.countSources(left, lagging) > 0
	return m.count(left, func(from *holder) bool {
		for next := from.checkpoint + 1; next <= index; next++ {
			if m.count(left, func(h *holder) bool { return h.holds(next) }) == 0 || next == m.takeoverAt() && (!from.copied || from.rotten) && !kept {
				return false
			}
		}
		return from.hasState() && !(from.rotten && from.checkpoint >= m.takeoverAt())
	}) > 0
}

func (m holders) Next(w *holdings, yield func(holdingStep, *holdings)) {
	if w.recovering {
		return
	}
	next := new(holdings)
	m.steps(w, func(s holdingStep, change func(*holdings, *holder)) {
		*next, s.model = *w, &m
		m.take(next, s, change)
		yield(s, next)
	})
	// The others may remember any commit index from their checkpoints' to the true one, and elect any of the longest logs.
	m.minorities(w, func(lost uint) {
		*next = m.afterLoss(w, lost)
		for ; next.commit <= w.commit; next.commit++ {
			for l, leader := range next.at[:m.replicas] {
				votes := m.count(next, func(h *holder) bool { return !h.lost && h.last <= leader.last })
				if next.leader = int8(l); votes >= m.majority() {
					const format = "without $l, the group knows that $e is committed, and elects $r"
					yield(holdingStep{format: format, replica: l, index: next.commit, lost: lost, model: &m}, next)
				}
			}
		}
	})
}

// Key ignores which replica is which.
func (m holders) Key(w *holdings) uint64 {
	type packed struct {
		at [maxReplicas]uint64
		holdings
	}
	p := packed{holdings: *w}
	for i, h := range w.at[:m.replicas] {
		for _, n := range [...]int8{h.checkpoint, h.applied, h.base, h.last, h.reported, h.everApplied} {
			p.at[i] = p.at[i]<<8 | uint64(uint8(n))
		}
		for _, is := range [...]bool{h.copied, h.kept, h.sure, h.rotten, h.failed, h.lost, w.recovering && int(w.leader) == i} {
			if p.at[i] <<= 1; is {
				p.at[i]++
			}
		}
	}
	slices.Sort(p.at[:])
	slices.Sort(p.source[:m.replicas])
	p.holdings.at, p.leader = [maxReplicas]holder{}, 0
	return maphash.Comparable(seed, p)
}

func (m holders) Finding(w *holdings) (finding string) {
	if w.recovering {
		return m.deadEnd(*w)
	}
	m.minorities(w, func(lost uint) {
		if left := m.afterLoss(w, lost); !m.rebuildable(&left, w.commit) {
			finding = holdingStep{format: "without $l, the state after $e could not be rebuilt", index: w.commit, lost: lost, model: &m}.String()
		}
	})
	return finding
}

// maxRecoverySteps is several times what any recovery takes.
const maxRecoverySteps = 200

// deadEnd takes the first step that isn't optional until there is none, and says if the move has not ended by then.
func (m holders) deadEnd(w holdings) string {
	// Without the source, a move that isn't verified yet is aborted, and a copy that no survivor has can only be waited for.
	// Nor is one of use that lacks writes which the log of a later leader may no longer have.
	base := slices.MaxFunc(w.at[:], func(a, b holder) int { return int(a.base - b.base) }).base
	if m.sourceDown && (w.at[w.leader].last < verifiedAt || m.count(&w, func(h *holder) bool { return h.copied && h.last >= base }) == 0) {
		return ""
	}
	for range maxRecoverySteps {
		before, taken := w, false
		m.steps(&before, func(s holdingStep, change func(*holdings, *holder)) {
			if !taken && !s.optional {
				m.take(&w, s, change)
				taken = true
			}
		})
		if !taken {
			break
		}
	}
	if m.count(&w, func(h *holder) bool { return !h.lost && h.applied < m.settledAt() }) == 0 {
		return ""
	}
	return fmt.Sprintf("the group waits for ever, with %s committed: %+v", m.entry(w.commit), w.at[:m.replicas])
}
