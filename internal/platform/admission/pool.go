// Package admission holds the rules by which a group, and a gateway, decide whose work to take when there is too much.
//
// A [Pool] divides something that is limited among its holders, so that the largest is refused first. A [Queue]
// estimates how long new work would wait, so that it can be held or refused where it comes from. A gateway's [Window]
// keeps a backlog out of the group, and its [Controller] says when a backlog is an overload. All are pure
// arithmetic on integers, because the state machine's decisions must be the same on all replicas.
//
// docs/overload.md says what is charged to whom, and journal/overload.md what else was tried.
package admission

// A Pool is an amount, such as bytes of memory, that many holders share.
//
// A holder may grow while it holds less than a quarter of what is free. One holder alone thus stops at a fifth of the
// pool, and n greedy ones that keep giving back and taking at 1/(n+4) each. Ethernet switches share their buffers by this
// rule (Choudhury and Hahne, "Dynamic queue length thresholds", 1998). It needs no list of the holders.
//
// But holders that come in turn and keep what they take can use all of it up. So each may also have an equal part of
// Size, whatever the others hold. The total for a fixed set of holders is therefore bounded by twice Size, and the small reserves.
type Pool struct {
	Size    int
	Reserve int // that each holder may always have, however many there are
	Holders int // those that hold nothing included; 0 if they have no equal parts
	Used    int // by all of them
	Tenants int // that have those holders, or 0: see For
}

// For returns the pool for one of a tenant's so many holders. Its equal part is no less than if the tenants had equal parts, so no
// tenant can shrink another's by adding holders. All such parts together are less than twice Size.
func (p Pool) For(holders int) Pool {
	if parts := p.Tenants * holders; parts > 0 {
		p.Holders = min(p.Holders, parts)
	}
	return p
}

const (
	// freeShare is the part of the free amount that one holder may have: one in this many.
	freeShare = 4
	// leastParts is how many equal parts there are if the holders are fewer.
	leastParts = 64
)

// Share returns how much a holder may have before it is refused, apart from its equal part and its reserve.
func (p Pool) Share() int { return max(0, p.Size-p.Used+freeShare-1) / freeShare }

// EqualPart returns how much a holder may have whatever the others hold. The parts end only when the pool holds three
// times its size. That takes holders which are added one by one, each after the others have taken their larger parts.
func (p Pool) EqualPart() int {
	if p.Holders == 0 || p.Used >= 3*p.Size {
		return 0
	}
	return p.Size / max(p.Holders, leastParts)
}

// Admits reports whether a holder may take some more. The amount doesn't count against the share, so that one piece
// which is larger than that is not refused for ever.
func (p Pool) Admits(held, more int) bool {
	return held+more <= p.Reserve || held < p.Share() || held+more <= p.EqualPart()
}

// Shrunk returns the pool with a smaller size, in which the reserves and the equal parts fit too.
func (p Pool) Shrunk(size int) Pool {
	p.Size, p.Reserve, p.Tenants = size, min(p.Reserve, size/max(p.Holders, leastParts)), 0
	return p
}

// Adopts reports whether a new holder may join with what it has taken from another pool. All the holders of one pool fit
// in an empty one, and those that are here keep their equal parts.
func (p Pool) Adopts(held int) bool {
	return p.Used+held <= 2*p.Size || held <= max(p.Reserve, p.EqualPart())
}

// Lends reports whether a holder may go beyond its share, for something that it is too late to refuse without loss. That
// ends while enough is still free for the others to have a useful share.
func (p Pool) Lends() bool { return p.Used < p.Size-p.Size/freeShare }
