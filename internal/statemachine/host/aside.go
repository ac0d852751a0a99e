package host

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Large replies must not pile up toward a service that can't take them, and no call may be rejected for that. So a call whose
// handler gives such a reply is undone, and set aside until there is room. It heads a line, which all joins that must stay behind
// its caller's calls. The callee's other callers, its timers and its outcomes go on, and the line takes nothing from their share of memory.
// A client's call is turned back instead, since its client can send it again.
//
// No circle can form, because room never waits for a call to run: it comes when a stream is acknowledged, when outcomes leave a
// mailbox, which they do whatever their handlers make of them, or when a notice lapses. A line is bounded as a mailbox is, by
// its caller's records, and what has no room in memory is spilled.

// A room is what a reply needs: so many bytes toward a service. The zero value needs none.
type room struct {
	toward grid.ServiceID
	bytes  int
}

// A callLine is one caller's messages. It is never empty.
type callLine struct {
	queue[[]byte]
	from  grid.ServiceID
	needs room   // before its first is tried again
	seed  uint64 // for that: see trials.go

	// Its first so many messages have all waited since then. When they have gone, those that it then has are marked. So a long wait
	// shows though the line moves, and a short one doesn't though the line never ends.
	marked   int
	markedAt grid.Time
}

// aside is a service's lines. Like its mailboxes, they are in the group's custody.
type aside struct {
	lines    queue[*callLine] // in the order of their next turns
	byCaller map[grid.ServiceID]*callLine
	bytes    int       // their part of mailBytes
	lookAt   grid.Time // in the service's clock: none is to be tried before
}

// hasRoomFor keeps large replies from piling up toward a group that is down, or in a mailbox. Toward a group that answers, a
// service that has little waiting is not held up for what others have sent.
func (s *service) hasRoomFor(r room) bool {
	if r.toward == 0 || s.deleted {
		return true
	}
	w := s.shard
	caller, streams := &w.host.rows[r.toward], &w.env.Streams
	if caller.notice != nil && w.env.Now < caller.notice.noRoomUntil || !w.streamFits(caller.Owner, 0, r.bytes) {
		return false
	}
	return !slices.Contains(w.host.round.full, caller.service) && (streams.Backlog(caller.Owner) < 2*w.limits.BacklogBytes.Get() ||
		!w.stalled(caller.Owner) && streams.Waiting(s.id, caller.Owner)+r.bytes <= w.host.round.waiting.EqualPart())
}

// lacksRoom reports whether a call is waiting for some.
func (s *service) lacksRoom() bool {
	for l := range s.aside.lines.all {
		if s.shard.charge(reviewWork, 0); !s.hasRoomFor(l.needs) {
			return true
		}
	}
	return false
}

// waitsLongForRoom reports whether some call has been in a line for longer than ReplyGap, or a timer
// or an outcome is to be tried again for want of room.
func (h *Host) waitsLongForRoom() bool {
	if !slices.ContainsFunc(h.shards[:], func(w *shard) bool { return w.lines+w.lackedRoom > 0 }) {
		return false
	}
	for s := range h.services {
		if s.lackedRoom > 0 {
			return true
		}
		for l := range s.aside.lines.all {
			if h.env.Now.Sub(l.markedAt) > h.limits.ReplyGap.Get() {
				return true
			}
		}
	}
	return false
}

// activeBytes is mailBytes without the lines, which may stand for as long as a group is down.
func (s *service) activeBytes() int { return s.mailBytes - s.aside.bytes }

// fit is Host.fit for the service's mailboxes. Lines count against every service's call, since that may be about to begin one. The
// replies that a line waits behind count against what joins it, for every checkpoint holds both.
func (s *service) fit(message []byte) []byte {
	h := s.shard.host
	held, pool := s.mailBytes, h.waitingPool()
	if isClientCall(message) {
		held = s.activeBytes()
	} else if l := s.lineFor(message); l != nil {
		pool.Used += h.env.Streams.Backlog(h.rows[l.from].Owner)
	}
	return h.fit(message, held, pool)
}

func (s *service) countAside(message []byte, sign int) {
	s.countMail(message, sign)
	s.aside.bytes += sign * chargeFor(message)
}

func (s *service) addLine(l *callLine) {
	if s.aside.byCaller == nil {
		s.aside.byCaller = map[grid.ServiceID]*callLine{}
	}
	s.aside.byCaller[l.from] = l
	s.shard.lines++
	s.aside.lines.push(l)
}

// setAside begins a line with the call whose handler has just found no room.
func (w *shard) setAside(s *service, message []byte) {
	l := &callLine{from: w.handler.caller.service, needs: w.handler.needs, seed: s.drawn[fromMail], marked: 1, markedAt: w.env.Now}
	s.drawn[fromMail] = 0
	s.addLine(l)
	s.joinLine(l, message)
}

func (s *service) joinLine(l *callLine, message []byte) {
	s.shard.charge(0, len(message)*readByteWork)
	l.push(slices.Clone(message))
	s.countAside(message, +1)
}

// lineFor returns the line that a message must join, or nil. Beside calls, that goes for whatever would give them up as lost.
func (s *service) lineFor(message []byte) *callLine {
	var m grid.Message
	if s.aside.lines.len() > 0 && m.Decode(message) == nil &&
		(m.Kind == grid.KindCall || m.Kind == grid.KindInquiry && m.Number != 0 || m.Kind == grid.KindLost && m.Number == 0) {
		return s.aside.byCaller[m.From]
	}
	return nil
}

// nextLook returns when the service's lines are next to be looked at.
func (s *service) nextLook() grid.Time {
	if s.aside.lines.len() == 0 {
		return grid.Never
	}
	return s.aside.lookAt
}

// findLine brings a line that has room to the front, and reports whether there is one.
func (w *shard) findLine(s *service, clock grid.Time) bool {
	if s.nextLook() > clock {
		return false
	}
	lines := &s.aside.lines
	for range lines.len() {
		if s.hasRoomFor((*lines.slot(0)).needs) {
			return true
		}
		w.charge(reviewWork, 0)
		lines.push(lines.pop())
	}
	s.aside.lookAt = clock.Add(w.limits.RoomInterval.Use())
	return false
}

// takeFromLine is takeMessage for the line that has been found.
func (w *shard) takeFromLine(s *service) int64 {
	l, unspilled := *s.aside.lines.slot(0), len(w.unspilled)
	message := l.pop()
	s.countAside(message, -1)
	l.needs, l.seed, s.drawn[fromMail] = room{}, s.drawn[fromMail], l.seed
	used := stepWork + w.onMessage(s, message)
	l.seed, s.drawn[fromMail] = s.drawn[fromMail], l.seed
	if w.undone() {
		w.unspilled = w.unspilled[:unspilled]
		l.pushFront(message)
		s.countAside(message, +1)
	} else if l.marked--; l.marked == 0 {
		l.marked, l.markedAt = l.len(), w.env.Now
	}
	if w.cutShort {
		return used
	} else if w.noRoom {
		l.needs = w.handler.needs
	}
	if s.aside.lines.pop(); l.len() > 0 {
		s.aside.lines.push(l)
	} else {
		delete(s.aside.byCaller, l.from)
		w.lines--
	}
	return used
}

// endLines is for a freeze. What they have goes back to the front of the mailbox, and wherever that goes.
func (s *service) endLines() {
	for l := range s.aside.lines.all {
		for i := l.len() - 1; i >= 0; i-- {
			s.mail.pushFront(*l.slot(i))
		}
	}
	s.shard.lines -= s.aside.lines.len()
	s.aside = aside{}
}

func (s *service) appendAside(b []byte) []byte {
	b = wire.Uint(wire.Uint(b, s.aside.lookAt), s.aside.lines.len())
	for l := range s.aside.lines.all {
		b = wire.Uint(l.needs.append(wire.Uint(b, l.from)), l.seed)
		b = wire.Uint(wire.Uint(wire.Uint(b, l.marked), l.markedAt), l.len())
		for message := range l.all {
			b = s.shard.host.appendMessage(b, message)
		}
	}
	return b
}

func (s *service) readAside(r *wire.Reader) {
	s.aside.lookAt = grid.Time(r.Uint())
	for range r.Count() {
		l := &callLine{from: grid.ServiceID(r.Uint()), needs: s.shard.host.readRoom(r), seed: r.Uint(), marked: int(r.Uint()), markedAt: grid.Time(r.Uint())}
		for _, message := range readMessages(r) {
			l.push(message)
			s.countAside(message, +1)
		}
		if s.addLine(l); l.len() == 0 {
			r.Fail()
		}
	}
}

func (r room) append(b []byte) []byte { return wire.Uint(wire.Uint(b, r.toward), r.bytes) }

func (h *Host) readRoom(r *wire.Reader) room {
	needs := room{grid.ServiceID(r.Uint()), int(r.Uint())}
	if needs.toward != 0 && !h.mustKnow(needs.toward, r) {
		return room{}
	}
	return needs
}
