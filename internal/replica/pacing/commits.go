package pacing

import "time"

// commits are the latest whose times were taken.
type commits struct {
	latest [8]struct{ at, took time.Duration }
	next   int

	fullBytes float64 // the mean size of the entries that had no room for the next input
	fullAt    time.Duration
}

const (
	// commitsTellFor is how long a commit says anything about its group. An idle one would otherwise keep the name that one slow spell gave it.
	commitsTellFor = 30 * time.Second
	// fewestCommits are needed, since any one may have met a hiccup.
	fewestCommits = 4
)

func (c *commits) add(now, took time.Duration) {
	c.latest[c.next].at, c.latest[c.next].took = now, took
	c.next = (c.next + 1) % len(c.latest)
}

// Filled notes the size of an entry that had no room for the next input. With large calls that may be half of the limit.
func (p *Pacer) Filled(now time.Duration, bytes int) {
	c := &p.commits
	c.fullBytes, c.fullAt = p.fullEntry(now)+(float64(bytes)-p.fullEntry(now))/float64(len(c.latest)), now
}

func (p *Pacer) fullEntry(now time.Duration) float64 {
	if c := &p.commits; c.fullAt != 0 && now-c.fullAt <= commitsTellFor {
		return c.fullBytes
	}
	return float64(p.limits.EntryBytes.Get())
}

// Log returns the time of the quickest of the latest commits, and how many bytes a second the log could take at their mean. Only so many
// entries may wait for their commit, beside those on the wire. Full ones take longer, so that capacity is exact only when it is all used.
// Both are 0 if there have been too few.
func (p *Pacer) Log(now time.Duration) (quickest time.Duration, bytesPerSecond int64) {
	var sum, n time.Duration
	for _, c := range p.commits.latest {
		if c.at == 0 || now-c.at > commitsTellFor {
			continue
		}
		if sum, n = sum+c.took, n+1; n == 1 || c.took < quickest {
			quickest = c.took
		}
	}
	if n < fewestCommits {
		return 0, 0
	}
	entries := float64(p.limits.MaxUncommitted.Get()) + float64(p.roundTrip/p.leastGap())
	return quickest, int64(entries * p.fullEntry(now) / max(sum/n, p.leastGap()).Seconds())
}
