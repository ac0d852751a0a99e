package consensus

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// How long a leader may be silent follows how punctual it has been. A leader with steady work promises each follower a word
// every few milliseconds. Its entries mostly keep that promise, and empty envelopes fill the gaps. A follower measures how late
// the words come, and its own ticks, and waits several times as long as the worst of those before it campaigns.
//
// So a punctual leader is missed after LeastElectionTimeout, and one on a crowded machine only after more than ElectionTimeout.
// An idle leader promises nothing, since heartbeats are most of what an idle group costs. But the registry works in short
// bursts, while frozen services wait for it. Such a vital group's leader makes the promise with any entry, and is believed at once.
// journal/a-silent-leader.md has the figures.

const (
	// lateFactor is how many times as late as the worst so far a word may be.
	lateFactor = 4
	// rememberedSeconds is for how long a late word counts. A new leader, or one that was idle, must be punctual for as long.
	rememberedSeconds = 8
	// alarmSeconds is for how long a false alarm counts: a silence that outlasted LeastElectionTimeout, and yet ended.
	alarmSeconds = 600
	// steadyTicks is in how many ticks in a row the log must grow for its leader to make the promise.
	steadyTicks = 5
	// vitalTimeouts is for how many times ElectionTimeout an entry of a vital group prolongs it.
	vitalTimeouts = 2
)

// promisedGap is the longest time between the words of a leader that has made the promise.
func promisedGap(l *limits.Consensus) time.Duration { return l.LeastElectionTimeout.Use() / 3 }

// punctuality is a follower's record of the timeouts that recent delays call for.
type punctuality struct {
	needed [rememberedSeconds]time.Duration // the longest in each second, the present one first
	second time.Duration
	idle   bool // the last word promised no other

	alarm, alarmAt time.Duration // the timeout that the false alarms call for, and when the last was
	trustedTerm    uint64        // of the last word that promised another, if the timeout was short by then
	trustedAt      time.Duration
}

func (p *punctuality) need(now, timeout time.Duration) {
	if passed := min(int(now/time.Second-p.second), len(p.needed)); passed > 0 {
		copy(p.needed[passed:], p.needed[:])
		clear(p.needed[:passed])
	}
	p.second, p.needed[0] = now/time.Second, max(p.needed[0], timeout)
}

// noteGap takes the time between two events that were to be no more than expected apart. One that no timeout would have
// outlasted is an outage, and no reason to wait longer than usual for the next.
func (p *punctuality) noteGap(now, gap, expected time.Duration, l *limits.Consensus) {
	if gap > longestTimeout(l) {
		p.need(now, l.ElectionTimeout.Get())
		return
	}
	p.need(now, timeoutAfter(gap, expected))
}

func timeoutAfter(gap, expected time.Duration) time.Duration {
	return expected + lateFactor*max(0, gap-expected)
}

// noteWord looks for false alarms. It also takes the words of a leader that has been replaced meanwhile.
func (p *punctuality) noteWord(now time.Duration, term uint64, promised bool, l *limits.Consensus) {
	if now-p.alarmAt > alarmSeconds*time.Second {
		p.alarm = 0
	}
	if gap := now - p.trustedAt; term == p.trustedTerm && gap >= l.LeastElectionTimeout.Get() && gap < longestTimeout(l) {
		p.alarm, p.alarmAt = max(p.alarm, timeoutAfter(gap, promisedGap(l))), now
	}
	if promised && p.timeout(l) < l.ElectionTimeout.Get() {
		p.trustedTerm, p.trustedAt = term, now
	} else if term == p.trustedTerm {
		p.trustedTerm = 0
	}
}

func longestTimeout(l *limits.Consensus) time.Duration { return l.ElectionTimeout.Get() * 3 / 2 }

func (p *punctuality) timeout(l *limits.Consensus) time.Duration {
	least := l.LeastElectionTimeout.Get()
	if p.idle {
		least = l.ElectionTimeout.Get()
	}
	return min(max(slices.Max(p.needed[:]), p.alarm, least), longestTimeout(l))
}

// timeLeader measures the silence that a leader's word has just ended.
func (n *Node) timeLeader(term uint64, promised bool) {
	v, now := &n.vote, n.World.Elapsed()
	sameLeader, expected := term == v.ledTerm, 2*n.Limits.TickInterval.Get()
	if !v.punctuality.idle {
		expected = promisedGap(n.Limits)
	}
	if sameLeader {
		v.punctuality.noteGap(now, now-v.ledAt, expected, n.Limits)
	}
	if !sameLeader || !promised && !n.Vital {
		v.punctuality.need(now, n.Limits.ElectionTimeout.Get())
	}
	v.ledTerm, v.punctuality.idle = term, !promised
}

// timeSelf counts a tick that is overdue like a late word: what has held this replica up may have held up its leader too,
// or the words that are on their way.
func (n *Node) timeSelf() {
	v, now, gap := &n.vote, n.World.Elapsed(), promisedGap(n.Limits)
	if late := now - v.tickedAt - n.Limits.TickInterval.Get(); late > 0 && v.tickedAt != 0 {
		v.punctuality.noteGap(now, gap+late, gap, n.Limits)
	}
}

// A promise is a leader's record of its own.
type promise struct {
	last       uint64 // the log's last index, at the last tick
	grownTicks int
	until      time.Duration
	keeping    bool // the timer of keepPromise is set
}

func (n *Node) promises() bool { return n.Leading() && n.World.Elapsed() < n.promise.until }

// reviewPromise is called at each of a leader's ticks.
func (n *Node) reviewPromise() {
	p := &n.promise
	if n.Log.Last() == p.last {
		p.grownTicks = 0
		return
	}
	p.last = n.Log.Last()
	if p.grownTicks++; p.grownTicks >= steadyTicks || n.promises() {
		n.makePromise(n.Limits.ElectionTimeout.Get())
	}
}

func (n *Node) makePromise(lasts time.Duration) {
	p := &n.promise
	if p.until = max(p.until, n.World.Elapsed()+lasts); !p.keeping && n.Replicas > 1 {
		n.keepPromise()
	}
}

// keepPromise runs twice in each gap. It goes on for a while after the promise has ended, so that the followers hear of the end.
func (n *Node) keepPromise() {
	now, half := n.World.Elapsed(), promisedGap(n.Limits)/2
	n.promise.keeping = n.Leading() && now < n.promise.until+n.Limits.LeastElectionTimeout.Get()
	if !n.promise.keeping {
		return
	}
	n.Lane.After(half, n.keepPromise)
	for i, p := range n.others {
		// An entry is a word only if it arrives: it may be queued behind others, or with a relay that has died.
		flowing := now-p.sentAt < half && now-p.answeredAt < half
		if p.beaten = !flowing && !p.beaten; p.beaten {
			e := n.envelop(i, nil)
			e.beat = n.term
			head, rest := e.parts()
			world.SendJoined(n.World, n.node(i), grid.Pulse, head, rest)
		}
	}
}
