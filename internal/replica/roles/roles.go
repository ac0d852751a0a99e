// Package roles says which replicas of a busy group run its entries. The others, the keepers, hold the log and take deltas.
//
// It is an experiment that only shows what is to be gained, and has neither a model nor a simulation. See journal/runners-and-keepers.md.
package roles

import (
	"os"
	"strconv"
	"time"
)

func number(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return otherwise
}

// The experiment's settings.
var (
	Runners   = number("XK", 0)                                     // of a busy group; 0 for all
	Witnesses = number("XQ", 0)                                     // equal hashes that verify an entry; 0 for a majority
	Arrivals  = number("XWAKE", 5)                                  // runners of a group that services are moving to
	Interval  = time.Duration(number("XD", 500)) * time.Millisecond // between the donor's checkpoints; with 0, keepers hold only the log
	Tables    = number("XTABLES", 0) != 0                           // keepers take the donor's tables unchecked, and deltas only to get in step
	Ordering  = number("XORDER", 0) != 0                            // the leader runs nothing
)

// A Role is what a leader tells a follower.
type Role struct {
	Keeps      bool
	Upstream   int  // from which a keeper takes its deltas
	Downstream int  // to which it passes tables on, plus one
	Head       bool // that is a runner
	Voice      bool // a runner sends the leader its output
}

// Deal gives roles to the followers in touch, which are listed as they would campaign. The first run, and the others form a
// chain behind the last of those. So the next to be promoted is the one with the newest state.
func Deal(followers []int, running int) []Role {
	dealt := make([]Role, len(followers))
	for rank := running; rank < len(followers); rank++ {
		dealt[rank] = Role{Keeps: true, Upstream: followers[rank-1], Head: rank == running}
		dealt[rank-1].Downstream = followers[rank] + 1
	}
	return dealt
}
