// Package stream keeps a group's ends of its streams: one to and one from every other group.
//
// All that one log entry sends to one group is a slice, and slices are numbered from 1. Streams are
// derived state: every replica computes the same slices from the same entries, so whoever leads can send
// them. The receiver takes only the next number, inside its log, and the sender drops a slice only when
// that has been acknowledged, inside its own. So a message is in the custody of exactly one group at a
// time, however often frames are lost or repeated.
//
// Services share a stream fairly, so that one which sends much doesn't delay the others (fair.go).
package stream

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A Slice is a run of messages, each behind its length. Its Data never changes.
type Slice struct {
	Data []byte
	At   grid.Time // when it was made
	id   uint64    // see save.go
}

// An Update is what one entry did to the two streams shared with one group.
type Update struct {
	Peer     grid.GroupID
	Slices   []Slice // new ones
	Waiting  int     // bytes that have yet to get their place in a slice
	Acked    uint64  // the peer has taken this many of ours
	Received uint64  // we have taken this many of the peer's
	Urgent   bool    // the slices should not wait for more to share their frame
	Closed   bool    // the peer has left the grid, and both streams have ended
	Cut      uint64  // see Set
}

type ends struct {
	peer     grid.GroupID
	open     []byte  // what this entry has sent so far
	unacked  []Slice // numbered from acked+1
	fresh    int     // how many of those this entry made
	bytes    int     // in open and unacked
	senders  senders
	acked    uint64
	ackedAt  grid.Time // when that last rose
	received uint64
	closed   bool
	touched  bool
	urgent   bool
	lastID   uint64 // of its slices and runs
	disk     onDisk
}

func (e *ends) backlog() int { return e.bytes + e.senders.bytes }

// A Set is all the streams of one group.
type Set struct {
	// Cut is the last cut that the group has passed, which its frames must carry: see machine/cuts.go.
	Cut uint64

	limits  *limits.Machine
	peers   [grid.Registry + 1]*ends
	all     []*ends // those that exist, in the order of their groups
	touched []*ends
	long    []*ends // those for which messages wait
	now     grid.Time
	alone   []byte // this entry's last large message, as a slice
}

// NewSet returns a set with no streams yet.
func NewSet(l *limits.Machine) Set { return Set{limits: l} }

func (s *Set) add(e *ends) {
	i, _ := slices.BinarySearchFunc(s.all, e, func(a, b *ends) int { return cmp.Compare(a.peer, b.peer) })
	s.peers[e.peer], s.all = e, slices.Insert(s.all, i, e)
}

func (s *Set) touch(peer grid.GroupID) *ends {
	e := s.peers[peer]
	if e == nil {
		e = &ends{peer: peer}
		s.add(e)
	}
	if !e.touched {
		e.touched = true
		s.touched = append(s.touched, e)
	}
	return e
}

// Begin starts an entry.
func (s *Set) Begin(now grid.Time) { s.now = now }

// Send copies message onto the stream to a group. It never refuses: room is checked where a call begins.
func (s *Set) Send(to grid.GroupID, message []byte) {
	e := s.touch(to)
	if e.closed {
		return
	}
	if s.limits.SliceBytes.Reached(len(e.open)) || s.limits.SliceBytes.Reached(len(message)) {
		s.closeSlice(e)
	}
	if s.limits.SliceBytes.Reached(len(message)) {
		s.sendAlone(e, message)
		return
	}
	before := len(e.open)
	e.open = wire.Bytes(e.open, message)
	e.bytes += len(e.open) - before
}

// sendAlone gives a large message a slice of its own. A module goes to every group at once, and they share it.
func (s *Set) sendAlone(e *ends, message []byte) {
	if last := wire.Read(s.alone); !bytes.Equal(last.Bytes(), message) {
		s.alone = wire.Bytes(make([]byte, 0, 8+len(message)), message)
	}
	s.addSlice(e, e.newID(), s.alone)
	e.bytes += len(s.alone)
}

func (s *Set) addSlice(e *ends, id uint64, data []byte) {
	e.unacked = append(e.unacked, Slice{Data: data, At: s.now, id: id})
	e.fresh++
}

// Hurry marks what this entry sends to a group as urgent.
func (s *Set) Hurry(to grid.GroupID) { s.touch(to).urgent = true }

func (s *Set) closeSlice(e *ends) {
	if len(e.open) == 0 {
		return
	}
	s.addSlice(e, e.newID(), slices.Clone(e.open))
	if e.open = e.open[:0]; cap(e.open) > 2*s.limits.SliceBytes.Get() {
		e.open = nil
	}
}

// Take reports whether the slice with this number is the next from a group, and if so counts it as taken.
func (s *Set) Take(from grid.GroupID, number uint64) bool {
	e := s.touch(from)
	if e.closed || number != e.received+1 {
		return false
	}
	e.received++
	return true
}

// Taken returns the number of the last slice that has come from a group.
func (s *Set) Taken(from grid.GroupID) uint64 {
	if s.peers[from] == nil {
		return 0
	}
	return s.peers[from].received
}

// Ack drops the slices up to number, which the group has taken.
func (s *Set) Ack(from grid.GroupID, number uint64) {
	e := s.touch(from)
	for e.acked < number && len(e.unacked) > e.fresh {
		e.bytes -= len(e.unacked[0].Data)
		e.disk.release(e.unacked[0].id)
		e.unacked[0] = Slice{}
		e.unacked = e.unacked[1:]
		e.acked, e.ackedAt = e.acked+1, s.now
	}
	s.refill(e)
}

// Close ends both streams shared with a group, for good, and returns the slices that it has not acknowledged.
// They then count as acknowledged, so that nobody waits for them. Nothing more is sent to the group, or taken.
func (s *Set) Close(peer grid.GroupID) []Slice {
	e := s.touch(peer)
	for e.senders.bytes > 0 {
		s.serveNext(e)
	}
	s.closeSlice(e)
	unacked := e.unacked
	e.disk.releaseAll()
	*e = ends{peer: peer, acked: e.acked + uint64(len(unacked)), received: e.received, closed: true, touched: true, disk: e.disk}
	return unacked
}

// Closed reports whether Close has ended the streams shared with a group.
func (s *Set) Closed(peer grid.GroupID) bool { return s.peers[peer] != nil && s.peers[peer].closed }

// Flush gives every message that waits its place on its stream, and returns the Mark of each group that has something to acknowledge.
func (s *Set) Flush() (marks map[grid.GroupID]uint64) {
	marks = map[grid.GroupID]uint64{}
	for _, e := range s.all {
		if s.Backlog(e.peer) == 0 {
			continue
		}
		for s.touch(e.peer); e.senders.bytes > 0; {
			s.serveNext(e)
		}
		marks[e.peer] = s.Mark(e.peer)
	}
	return marks
}

// End finishes an entry, and returns what it did.
func (s *Set) End() []Update {
	updates := make([]Update, len(s.touched))
	for i, e := range s.touched {
		s.closeSlice(e)
		updates[i] = e.update(e.fresh, s.Cut)
		e.fresh, e.touched, e.urgent = 0, false, false
	}
	s.touched, s.alone = s.touched[:0], nil
	return updates
}

func (e *ends) update(newest int, cut uint64) Update {
	return Update{
		Peer: e.peer, Slices: slices.Clone(e.unacked[len(e.unacked)-newest:]), Waiting: e.senders.bytes,
		Acked: e.acked, Received: e.received, Urgent: e.urgent, Closed: e.closed, Cut: cut,
	}
}

// All describes every stream, between entries, with every slice that has not been acknowledged.
func (s *Set) All() []Update {
	var all []Update
	for _, e := range s.all {
		all = append(all, e.update(len(e.unacked), s.Cut))
	}
	return all
}

// Backlog returns the bytes that a group has yet to acknowledge, with those that wait for their place.
func (s *Set) Backlog(to grid.GroupID) int {
	if e := s.peers[to]; e != nil {
		return e.backlog()
	}
	return 0
}

// Bytes returns the backlogs toward all groups.
func (s *Set) Bytes() (bytes int) {
	for _, e := range s.all {
		bytes += e.backlog()
	}
	return bytes
}

// Waited returns for how long a group has acknowledged nothing, though it had something to acknowledge.
func (s *Set) Waited(to grid.GroupID) time.Duration {
	if e := s.peers[to]; e != nil && len(e.unacked) > 0 {
		return s.now.Sub(max(e.unacked[0].At, e.ackedAt))
	}
	return 0
}

// Lag returns for how long the oldest slice that a group has yet to acknowledge has waited.
func (s *Set) Lag(to grid.GroupID) time.Duration {
	if e := s.peers[to]; e != nil && len(e.unacked) > 0 {
		return s.now.Sub(e.unacked[0].At)
	}
	return 0
}

// LongestLag returns that of any group.
func (s *Set) LongestLag() (longest time.Duration) {
	for _, e := range s.all {
		longest = max(longest, s.Lag(e.peer))
	}
	return longest
}

// SinceAck returns the time since a group last acknowledged a slice, or the longest duration if it never has.
func (s *Set) SinceAck(by grid.GroupID) time.Duration {
	if e := s.peers[by]; e != nil && e.ackedAt != 0 {
		return s.now.Sub(e.ackedAt)
	}
	return math.MaxInt64
}

// Mark returns a number that Acked reaches once the group has applied all that has a place on its stream so far.
func (s *Set) Mark(to grid.GroupID) uint64 {
	e := s.peers[to]
	if e == nil {
		return 0
	}
	return e.acked + uint64(len(e.unacked)+min(1, len(e.open)))
}

// Acked returns how many slices a group has acknowledged.
func (s *Set) Acked(by grid.GroupID) uint64 {
	if e := s.peers[by]; e != nil {
		return e.acked
	}
	return 0
}
