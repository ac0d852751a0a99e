package simworld

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Weather is what the network does to frames. Chances are for each frame.
type Weather struct {
	Delay  time.Duration // at most; the least is a quarter of it
	Loss   float64
	Repeat float64
	Stray  float64 // of being held up, so that later frames pass

	PeersByte time.Duration // that a byte takes within a group, if those links are slow
	BulkByte  time.Duration // the same for the copies, on any link
}

// Calm is a healthy network in one building.
var Calm = Weather{Delay: 600 * time.Microsecond}

const (
	nanosPerByte = 4 // 250 MB/s on each link
	longestStray = 3 * time.Second
)

type link struct {
	from, to grid.NodeID
	channel  grid.Channel
}

// A Cut silently loses the frames on some links, in one direction or both.
type Cut struct {
	Only  grid.FrameKind // or 0 for frames of all kinds
	loses func(from, to grid.NodeID) bool
}

// Cut loses every frame for which loses is true, until Mend.
func (u *Universe) Cut(loses func(from, to grid.NodeID) bool) *Cut {
	cut := &Cut{loses: loses}
	u.cuts = append(u.cuts, cut)
	return cut
}

// Mend ends a cut.
func (u *Universe) Mend(cut *Cut) {
	u.cuts = slices.DeleteFunc(u.cuts, func(c *Cut) bool { return c == cut })
}

// MendAll ends every cut.
func (u *Universe) MendAll() { u.cuts = nil }

func (u *Universe) isCut(from, to grid.NodeID, kind grid.FrameKind) bool {
	return slices.ContainsFunc(u.cuts, func(c *Cut) bool { return (c.Only == 0 || c.Only == kind) && c.loses(from, to) })
}

// detoursCut reports whether a frame asks a peer for the pages of a replica from which its sender is cut off. Such cuts are
// there to keep a move's copy from a replica, so they stop that too.
func (u *Universe) detoursCut(from grid.NodeID, frame []byte) bool {
	if grid.FrameKind(frame[0]) != grid.FramePass {
		return false
	}
	r := wire.Read(frame[1:])
	origin := grid.NodeID{Group: grid.GroupID(r.Uint()), Index: uint16(r.Uint())}
	return u.isCut(from, origin, grid.FrameFetch) || u.isCut(origin, from, grid.FramePage)
}

func (u *Universe) send(sender *Life, l link, frame []byte) {
	formats, latency := sender.Formats, sender.hardware.Latency
	if u.Forge != nil {
		if frame = u.Forge(l.from, l.to, frame); frame == nil {
			return
		}
	}
	digest := xxh3.Hash(frame)
	u.mix(digest)
	if u.Tap != nil {
		u.Tap(l.from, l.to, frame)
	}
	if u.isCut(l.from, l.to, grid.FrameKind(frame[0])) || u.detoursCut(l.from, frame) || u.Chance(u.Weather.Loss) {
		return
	}
	if len(frame) > grid.MaxFrameBytes {
		panic("a frame from " + l.from.String() + " is too large for a real network")
	}
	arrive := func() {
		if xxh3.Hash(frame) != digest {
			panic("a frame from " + l.from.String() + " was written to after it was sent")
		}
		switch life := u.lives[l.to]; {
		case life == nil:
		case life.Formats == formats || grid.FrameKind(frame[0]) == grid.FrameUpgrade:
			life.inbox.Do(func() { life.node.Receive(l.from, frame) })
		case life.MeetStranger != nil:
			life.MeetStranger(l.from)
		}
	}
	delay := latency + u.Weather.Delay/4 + time.Duration(u.Rand.Int64N(int64(u.Weather.Delay*3/4)+1))
	if u.Chance(u.Weather.Repeat) {
		u.After(delay+u.Between(time.Microsecond, longestStray), arrive)
	}
	if u.Chance(u.Weather.Stray) {
		u.After(delay+u.Between(time.Millisecond, longestStray), arrive)
		return
	}
	perByte := time.Duration(nanosPerByte)
	if l.from.Group == l.to.Group {
		perByte = max(perByte, u.Weather.PeersByte)
	}
	if l.channel == grid.Bulk {
		perByte = max(perByte, u.Weather.BulkByte)
	}
	if u.ByteTime != nil {
		perByte = max(perByte, u.ByteTime(l.from, l.to))
	}
	at := max(u.now+delay, u.links[l]) + time.Duration(len(frame))*perByte
	u.links[l] = at
	u.After(at-u.now, arrive)
}

// RoundTrip implements world.World. It is the least that send allows, once the peer has sent anything to this node.
func (l *Life) RoundTrip(peer grid.NodeID) time.Duration {
	u := l.u
	if u.links[link{peer, l.id, grid.Urgent}] == 0 && u.links[link{peer, l.id, grid.Bulk}] == 0 {
		return 0
	}
	least := l.hardware.Latency + u.Weather.Delay/2
	if other := u.lives[peer]; other != nil {
		least += other.hardware.Latency
	}
	return max(least, 1)
}

// Hangup tells a node that its connection to a peer has broken, whether or not that is so.
func (u *Universe) Hangup(node, peer grid.NodeID) {
	u.After(u.Between(100*time.Microsecond, 5*time.Millisecond), func() {
		if life := u.lives[node]; life != nil && !u.isCut(peer, node, 0) {
			life.inbox.Do(func() { life.node.Lost(peer) })
		}
	})
}
