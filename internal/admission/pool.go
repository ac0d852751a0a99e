// Package admission holds the rules by which a group, and a gateway, decide whose work to take when there is too much.
//
// A [Pool] divides something that is limited among its holders, so that the largest is refused first. A [Queue]
// estimates how long new work would wait, so that it can be held or refused where it comes from. A gateway's [Window]
// keeps a backlog out of the group, and its [Ceiling] keeps that backlog from growing for ever. All are pure
// arithmetic on integers, because the state machine's decisions must be the same on all replicas.
//
// docs/overload.md says what is charged to whom, and journal/overload.md what else was tried.
package admission

// A Pool is an amount, such as bytes of memory, that many holders share.
//
// Each holder has a small reserve, whatever the others do. Beyond that it may grow while it holds less than a quarter
// of what is free. One holder alone thus stops at a fifth of the pool, and n greedy ones that keep giving back and taking
// at 1/(n+4) each. Holders that come in turn and keep what they take can leave the others only their reserves. Ethernet
// switches share their buffers by this rule (Choudhury and Hahne, "Dynamic queue length thresholds", 1998). It needs no
// list of the holders.
type Pool struct {
	Size    int
	Reserve int // of each holder
	Used    int // by all of them
}

// freeShare is the part of the free amount that one holder may have: one in this many.
const freeShare = 4

// Share returns how much a holder may have before it is refused.
func (p Pool) Share() int { return max(0, p.Size-p.Used+freeShare-1) / freeShare }

// Admits reports whether a holder may take some more. The amount counts only against the reserve, so that one piece
// which is larger than a share is not refused for ever.
func (p Pool) Admits(held, more int) bool { return held+more <= p.Reserve || held < p.Share() }

// Lends reports whether a holder may go beyond its share, for something that it is too late to refuse without loss. That
// ends while enough is still free for the others to have a useful share.
func (p Pool) Lends() bool { return p.Used < p.Size-p.Size/freeShare }
