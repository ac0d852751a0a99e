package timers

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Passing has the names, as hashes, of the timers that were set for past times since the timers of a service or an instance last moved on.
//
// Such a timer takes its place by its time, and so passes those that are due already. If nothing bounded that, a timer that keeps
// being set for the time 0 would starve them for ever. So each name passes once, and only limits.Host.MaxPassingTimers names do.
// A timer that may not pass counts as set for the present: see Timer.Queue.
type Passing []uint64

// Has reports whether a timer with this name has passed.
func (p Passing) Has(name Name) bool { return slices.Contains(p, name.hash()) }

// Add notes a name, unless the list has the most that it may.
func (p *Passing) Add(name Name, most int) {
	if len(*p) < most && !p.Has(name) {
		*p = append(*p, name.hash())
	}
}

func (n Name) hash() uint64 { return xxh3.HashStringSeed(n.Text, uint64(n.Ticket)) }
