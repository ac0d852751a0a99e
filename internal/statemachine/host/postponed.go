package host

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
)

// Large replies must not pile up toward a service that can't take them, and no call may be rejected for that. So a call whose
// handler gives such a reply is undone, and postponed until there is room. It heads a line, which all joins that must stay behind
// its caller's calls. The callee's other callers, its timers and its outcomes go on, and the line takes nothing from their share of memory.
// A client's call is turned back instead, since its client can send it again.
//
// No circle can form, because room never waits for a call to run: it comes when a stream is acknowledged, when outcomes leave a
// mailbox, which they do whatever their handlers make of them, or when a notice lapses. A line is bounded as a mailbox is, by
// its caller's records, and what has no room in memory is spilled.

// A capacity is what a reply needs: so many bytes toward a service. The zero value needs none.
type capacity struct {
	toward grid.ServiceID
	bytes  int
}

// A callLine is one caller's messages. It is never empty.
type callLine struct {
	queue[[]byte]
	from  grid.ServiceID
	needs capacity // before its first is tried again
	seed  uint64   // for that: see trials.go

	// Its first so many messages have all waited since then. When they have gone, those that it then has are marked. So a long wait
	// shows though the line moves, and a short one doesn't though the line never ends.
	marked   int
	markedAt grid.Time
}

// postponedCalls are a service's lines. Like its mailboxes, they are in the group's custody.
type postponedCalls struct {
	lines    queue[*callLine] // in the order of their next turns
	byCaller map[grid.ServiceID]*callLine
	bytes    int       // their part of mailBytes
	lookAt   grid.Time // in the service's clock: none is to be tried before
}

// hasRoomFor keeps large replies from piling up toward a group that is down, or in a mailbox. Toward a group that answers, a
// service that has little waiting is not held up for what others have sent.
func (s *service) hasRoomFor(r capacity) bool {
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
	for l := range s.postponed.lines.all {
		if s.shard.ledger.Charge(budgets.ReviewWork, 0); !s.hasRoomFor(l.needs) {
			return true
		}
	}
	return false
}

// waitsLongForRoom reports whether some call has been in a line for longer than ReplyGap, or a timer
// or an outcome is to be tried again for want of room.
func (h *Host) waitsLongForRoom() bool {
	if !slices.ContainsFunc(h.shards[:], func(w *shard) bool { return w.lines+w.ledger.LackedRoom > 0 }) {
		return false
	}
	for s := range h.services {
		if s.account.LacksRoom() {
			return true
		}
		for l := range s.postponed.lines.all {
			if h.env.Now.Sub(l.markedAt) > h.limits.ReplyGap.Get() {
				return true
			}
		}
	}
	return false
}

// activeBytes is mailBytes without the lines, which may stand for as long as a group is down.
func (s *service) activeBytes() int { return s.mailBytes - s.postponed.bytes }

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

func (s *service) countPostponed(message []byte, sign int) {
	s.countMail(message, sign)
	s.postponed.bytes += sign * chargeFor(message)
}

func (s *service) addLine(l *callLine) {
	if s.postponed.byCaller == nil {
		s.postponed.byCaller = map[grid.ServiceID]*callLine{}
	}
	s.postponed.byCaller[l.from] = l
	s.shard.lines++
	s.postponed.lines.push(l)
}

// postpone begins a line with the call whose handler has just found no room.
func (w *shard) postpone(s *service, message []byte) {
	l := &callLine{from: w.handler.asker.Service, needs: w.handler.needs, seed: s.drawn[fromMail], marked: 1, markedAt: w.env.Now}
	s.drawn[fromMail] = 0
	s.addLine(l)
	s.joinLine(l, message)
}

func (s *service) joinLine(l *callLine, message []byte) {
	s.shard.ledger.Charge(0, len(message)*budgets.ReadByteWork)
	l.push(slices.Clone(message))
	s.countPostponed(message, +1)
}

// lineFor returns the line that a message must join, or nil. Beside calls, that goes for whatever would give them up as lost.
func (s *service) lineFor(message []byte) *callLine {
	var m grid.Message
	if s.postponed.lines.len() > 0 && m.Decode(message) == nil &&
		(m.Kind == grid.KindCall || m.Kind == grid.KindInquiry && m.Number != 0 || m.Kind == grid.KindLost && m.Number == 0) {
		return s.postponed.byCaller[m.From]
	}
	return nil
}

// nextLook returns when the service's lines are next to be looked at.
func (s *service) nextLook() grid.Time {
	if s.postponed.lines.len() == 0 {
		return grid.Never
	}
	return s.postponed.lookAt
}

// findLine brings a line that has room to the front, and reports whether there is one.
func (w *shard) findLine(s *service, clock grid.Time) bool {
	if s.nextLook() > clock {
		return false
	}
	lines := &s.postponed.lines
	for range lines.len() {
		if s.hasRoomFor((*lines.slot(0)).needs) {
			return true
		}
		w.ledger.Charge(budgets.ReviewWork, 0)
		lines.push(lines.pop())
	}
	s.postponed.lookAt = clock.Add(w.limits.RoomInterval.Use())
	return false
}

// takeFromLine is takeMessage for the line that has been found.
func (w *shard) takeFromLine(s *service) int64 {
	l, unspilled := *s.postponed.lines.slot(0), len(w.unspilled)
	message := l.pop()
	s.countPostponed(message, -1)
	l.needs, l.seed, s.drawn[fromMail] = capacity{}, s.drawn[fromMail], l.seed
	used := budgets.StepWork + w.onMessage(s, message)
	l.seed, s.drawn[fromMail] = s.drawn[fromMail], l.seed
	if w.verdict.Undone() {
		w.unspilled = w.unspilled[:unspilled]
		l.pushFront(message)
		s.countPostponed(message, +1)
	} else if l.marked--; l.marked == 0 {
		l.marked, l.markedAt = l.len(), w.env.Now
	}
	if w.verdict == executor.CutShort {
		return used
	} else if w.verdict == executor.NoRoom {
		l.needs = w.handler.needs
	}
	if s.postponed.lines.pop(); l.len() > 0 {
		s.postponed.lines.push(l)
	} else {
		delete(s.postponed.byCaller, l.from)
		w.lines--
	}
	return used
}

// endLines is for a freeze. What they have goes back to the front of the mailbox, and wherever that goes.
func (s *service) endLines() {
	for l := range s.postponed.lines.all {
		for i := l.len() - 1; i >= 0; i-- {
			s.mail.pushFront(*l.slot(i))
		}
	}
	s.shard.lines -= s.postponed.lines.len()
	s.postponed = postponedCalls{}
}

func (s *service) appendPostponed(b []byte) []byte {
	b = wire.Uint(wire.Uint(b, s.postponed.lookAt), s.postponed.lines.len())
	for l := range s.postponed.lines.all {
		b = wire.Uint(l.needs.append(wire.Uint(b, l.from)), l.seed)
		b = wire.Uint(wire.Uint(wire.Uint(b, l.marked), l.markedAt), l.len())
		for message := range l.all {
			b = s.shard.host.appendMessage(b, message)
		}
	}
	return b
}

func (s *service) readPostponed(r *wire.Reader) {
	s.postponed.lookAt = grid.Time(r.Uint())
	for range r.Count() {
		l := &callLine{from: grid.ServiceID(r.Uint()), needs: s.shard.host.readCapacity(r), seed: r.Uint(), marked: int(r.Uint()), markedAt: grid.Time(r.Uint())}
		for _, message := range readMessages(r) {
			l.push(message)
			s.countPostponed(message, +1)
		}
		if s.addLine(l); l.len() == 0 {
			r.Fail()
		}
	}
}

func (r capacity) append(b []byte) []byte { return wire.Uint(wire.Uint(b, r.toward), r.bytes) }

func (h *Host) readCapacity(r *wire.Reader) capacity {
	needs := capacity{grid.ServiceID(r.Uint()), int(r.Uint())}
	if needs.toward != 0 && !h.mustKnow(needs.toward, r) {
		return capacity{}
	}
	return needs
}
