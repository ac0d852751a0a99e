package replica

import (
	"slices"
	"time"

	"meridian/internal/grid"
	"meridian/internal/machine"
	"meridian/internal/stream"
	"meridian/internal/wire"
)

// Every replica derives the same slices, so a busy leader has followers send them, each for a share of the
// peers. An entry says who carries its slices, and to which replica. A carrier sends them once, with our
// acknowledgement, and forgets them. All else stays with the leader: what comes in, what is sent again,
// what is urgent, and the registry's stream. So a carrier that fails costs only a resend.
//
// Calls wait for a carrier, so it hears of each commit at once, and never waits for a transcript.
const maxCarriers = grid.MaxReplicas

// A carriage is Facts.Carriers.
type carriage []byte

func (c carriage) of(peer grid.GroupID) (carrier, leader uint16, ok bool) {
	for ; len(c) >= 4; c = c[4:] {
		if grid.GroupID(c[0])<<8|grid.GroupID(c[1]) == peer {
			return uint16(c[2]), uint16(c[3]), true
		}
	}
	return 0, 0, false
}

// carriers is a leader's choice of them.
type carriers struct {
	indices []int
	from    uint64 // this leader's first entry
}

// appointCarriers begins with the scribe, who runs the handlers anyway. A quiet group has neither.
func (l *leader) appointCarriers() {
	var chosen []int
	for i, n := 0, l.r.cfg.Replicas; l.scribes.appointed && i < n && len(chosen) < maxCarriers; i++ {
		if index := (l.scribes.index + i) % n; l.able(index) {
			chosen = append(chosen, index)
		}
	}
	slices.Sort(chosen)
	var prompt uint64
	for _, index := range slices.Concat(chosen, l.carriers.indices) { // the last ones have entries to finish
		prompt |= 1 << index
	}
	l.carriers.indices = chosen
	l.r.node.SetPrompt(prompt)
}

// carriage deals out the peers for the next entry.
func (l *leader) carriage() (routes carriage) {
	indices, dealt := l.carriers.indices, 0
	for _, k := range l.courier.all {
		if len(indices) == 0 || k.group == grid.Registry {
			continue
		}
		if k.leader.Known && k.resends == 0 && k.flying < flightBytes {
			routes = append(routes, byte(k.group>>8), byte(k.group), byte(indices[dealt%len(indices)]), byte(k.leader.Index))
		}
		dealt++
	}
	return routes
}

// carries reports whether an entry names this replica as a carrier.
func (a *applier) carries(entry machine.Opened) bool {
	for c := entry.Facts.GetCarriers(); len(c) >= 4; c = c[4:] {
		if uint16(c[2]) == a.r.cfg.Self.Index {
			return true
		}
	}
	return false
}

// A carrier is a follower's part. It belongs to the control lane, and paces its rounds as a courier does.
type carrier struct {
	r       *Replica
	parcels []parcel
	sendAt  time.Duration
	timer   bool
}

// A parcel is consecutive slices for one peer.
type parcel struct {
	to       grid.NodeID
	first    uint64
	received uint64
	slices   []stream.Slice
	bytes    int
}

func (c *carrier) take(updates []stream.Update, routes carriage) {
	if !c.r.node.Trusted() {
		return
	}
	for _, u := range updates {
		carrier, leader, ok := routes.of(u.Peer)
		if !ok || carrier != c.r.cfg.Self.Index || u.Urgent {
			continue
		}
		for i, slice := range u.Slices {
			p := c.parcel(grid.NodeID{Group: u.Peer, Index: leader}, u.First+uint64(i))
			p.slices, p.bytes, p.received = append(p.slices, slice), p.bytes+len(slice.Data)+4, u.Received
		}
	}
	c.send()
}

// parcel returns one that the slice with this number may join.
func (c *carrier) parcel(to grid.NodeID, number uint64) *parcel {
	for i := range c.parcels {
		if p := &c.parcels[i]; p.to == to && p.first+uint64(len(p.slices)) == number && p.bytes < frameBytes {
			return p
		}
	}
	c.parcels = append(c.parcels, parcel{to: to, first: number})
	return &c.parcels[len(c.parcels)-1]
}

func (c *carrier) send() {
	now := c.r.world.Elapsed()
	if len(c.parcels) == 0 || c.timer {
		return
	}
	if pause := c.sendAt - now; pause >= minPause {
		c.timer = true
		c.r.control.After(pause, func() {
			c.timer, c.sendAt = false, 0
			c.send()
		})
		return
	}
	c.sendAt = now + time.Duration(len(c.parcels))*frameCost
	c.r.cfg.Event("a follower carried slices")
	for _, p := range c.parcels {
		frame := wire.Uint(append(make([]byte, 0, 48+p.bytes), byte(grid.FrameSlices)), 0)
		frame = wire.Uint(wire.Bool(wire.Uint(wire.Uint(frame, p.received), 0), false), p.first)
		for _, slice := range p.slices {
			frame = wire.Bytes(frame, slice.Data)
		}
		c.r.world.Send(p.to, grid.Urgent, frame)
	}
	clear(c.parcels)
	c.parcels = c.parcels[:0]
}
