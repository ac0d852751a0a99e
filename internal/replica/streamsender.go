package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/carriers"
	"meridian/internal/replica/pacing"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/stream"
	"meridian/internal/tracing/timeline"
)

// A stream sender carries the group's streams while this replica leads. All that it knows is a hint or a copy:
// the machines at both ends decide, in their logs, what has been delivered.
//
// Slices are sent again only when they are known to be lost: when the peer has a new leader, or says that
// some are missing. It can tell from any later frame, since each carries the number of the next slice. If the
// last frames or their acknowledgement are lost, no later frame would come, so a sender whose acknowledgement
// is overdue polls at every tick. A poll carries no slices, so it needs neither room in the window nor a back-off. But if many
// peers are late at once they take turns, or the polls and probes of a large grid would keep it too busy to acknowledge.
type streamSender struct {
	l     *leader
	r     *Replica
	begun bool
	cut   uint64 // the last that it has heard of. Every frame and every entry carries it: see machine/cuts.go
	links [grid.Registry + 1]*link
	all   []*link

	dirty     []*link // with slices to send
	rounds    pacing.Rounds
	sendTimer bool
	ackTimer  bool
	unlogged  []*link       // with an acknowledgement that isn't in the log yet
	acksDue   time.Duration // when the log must have those
	missing   bool          // some link may have missed slices
	chased    int           // in all, where the next tick begins

	carriage
}

// A link is the two streams shared with one group.
type link struct {
	group      grid.GroupID
	leader     grid.Leadership
	heardAt    time.Duration // from that leader
	hintedAt   time.Duration // when any replica last said who leads
	pingedAt   time.Duration
	owedSince  time.Duration // the first ping that has had no answer
	answerTook time.Duration // of the last such ping that has had one
	probed     int           // the replica last asked who leads
	doubt      doubt

	path       carriers.Link
	sentAt     time.Duration // its last frame
	restsUntil time.Duration // see sendRound

	slices   []stream.Slice // numbered from acked+1
	waiting  int            // bytes that the machine holds back behind those
	acked    uint64
	ackedAt  time.Duration // when that last rose, or 0
	sent     uint64
	flying   int           // bytes sent and not acknowledged
	waitedAt time.Duration // since when we have waited for the next acknowledgement
	freed    int           // bytes whose acknowledgement isn't in the log yet
	pass     uint64        // counts the times that we have gone back to send slices again
	start    pacing.SlowStart

	queued   uint64 // the peer's slices that are in our log, or about to be
	received uint64 // and applied
	told     uint64 // what we last acknowledged
	untold   int    // bytes that have been queued since we last acknowledged all that was
	peerPass uint64 // of its last frame
	missed   bool   // some of its slices were lost or had no room, and we have yet to ask for them

	refusal
	ahead

	dirty, unlogged, urgent bool
}

// peer is the replica that is taken to lead the group.
func (k *link) peer() grid.NodeID { return grid.NodeID{Group: k.group, Index: k.leader.Index} }

func (c *streamSender) link(group grid.GroupID) *link {
	if c.links[group] == nil {
		// The replica with our own index is asked first. It is in our zone, so it has not been lost with another.
		c.links[group] = &link{group: group, probed: int(c.r.cfg.Self.Index) - 1, heardAt: -time.Hour}
		c.all = append(c.all, c.links[group])
		c.probe(c.links[group])
	}
	return c.links[group]
}

func (c *streamSender) begin(streams []stream.Update) {
	c.begun, c.links, c.all, c.dirty, c.unlogged = true, [grid.Registry + 1]*link{}, nil, nil, nil
	for _, u := range streams {
		c.hearOfCut(u.Cut)
		if u.Closed {
			continue
		}
		k := c.link(u.Peer)
		k.slices, k.acked, k.sent, k.queued, k.received = u.Slices, u.Acked, u.Acked, u.Received, u.Received
		k.waiting = u.Waiting
	}
}

// update takes what an entry did to the streams.
func (c *streamSender) update(index uint64, updates []stream.Update) {
	for _, u := range updates {
		c.hearOfCut(u.Cut)
		if u.Closed {
			c.forget(u.Peer)
			continue
		}
		k := c.link(u.Peer)
		k.slices, k.waiting = append(k.slices, u.Slices...), u.Waiting
		c.recordProduced(index, k, len(u.Slices))
		c.drop(k, u.Acked)
		k.received, k.queued = u.Received, max(k.queued, u.Received)
		if u.Urgent || c.opensWindow(k.untold) {
			k.urgent = k.urgent || u.Urgent
			c.send(k)
		} else if len(u.Slices) > 0 && !k.dirty {
			k.dirty, c.dirty = true, append(c.dirty, k)
		}
		if k.received > k.told && !c.ackTimer {
			c.ackTimer = true
			c.r.control.After(c.ackDelay(), c.sendAcks)
		}
	}
	c.sendDirty()
}

// forget drops the link to a group that has left the grid, with all that waited for it.
func (c *streamSender) forget(group grid.GroupID) {
	gone := func(k *link) bool { return k.group == group }
	c.links[group], c.all = nil, slices.DeleteFunc(c.all, gone)
	c.dirty, c.unlogged = slices.DeleteFunc(c.dirty, gone), slices.DeleteFunc(c.unlogged, gone)
}

// ackDelay is how long an acknowledgement waits for something to travel with. The more peers there are, the
// less each link carries.
func (c *streamSender) ackDelay() time.Duration {
	return c.r.limits.AckDelay.Use() + time.Duration(len(c.all))*time.Millisecond
}

// opensWindow reports whether an acknowledgement of so many bytes should be sent and logged without that delay. A move
// that has filled its window has nothing more for it to travel with, and would send only one window for every two delays.
func (c *streamSender) opensWindow(bytes int) bool {
	return bytes >= c.r.cfg.Limits.Move.WindowBytes.Get()/2
}

// sendAcks sends the acknowledgements that no slice has carried or is about to.
func (c *streamSender) sendAcks() {
	c.ackTimer = false
	if c.r.leader != c.l {
		return
	}
	for _, k := range c.all {
		if k.received > k.told && !k.dirty {
			c.send(k)
		}
	}
	c.r.settle()
}

// drop forgets the slices that the peer has taken.
func (c *streamSender) drop(k *link, acked uint64) {
	for ; k.acked < acked && len(k.slices) > 0; k.acked++ {
		if k.sent > k.acked {
			k.flying -= len(k.slices[0].Data)
			k.start.Acked(c.r.world.Elapsed(), len(k.slices[0].Data))
		}
		k.slices[0], k.ackedAt = stream.Slice{}, c.r.world.Elapsed()
		k.slices, k.waitedAt = k.slices[1:], c.r.world.Elapsed()
	}
	k.sent = max(k.sent, k.acked)
}

// rewind makes the slices from a number on unsent again.
func (c *streamSender) rewind(k *link, from uint64) {
	for ; k.sent > k.acked && k.sent >= from; k.sent-- {
		k.flying -= len(k.slices[k.sent-k.acked-1].Data)
	}
	k.pass++
	senders := max(1, len(c.all)-1) // the peer is taken to have as many as we do, and the registry sends little
	k.start.Begin(c.r.world.Elapsed(), c.window(k)/senders, c.r.limits.ProbeAfter.Get()+c.ackTime(k))
}

// window returns how many bytes may be on their way to a peer.
func (c *streamSender) window(k *link) int {
	return pacing.Window(c.r.limits.FlightBytes.Get(), c.r.world.RoundTrip(k.peer()))
}

// ackTime returns how long a peer may hold an acknowledgement back, with its way here.
func (c *streamSender) ackTime(k *link) time.Duration {
	return pacing.AckTime(c.ackDelay(), c.r.world.RoundTrip(k.peer()))
}

// unsent returns the slices that may go now.
func (c *streamSender) unsent(k *link) []stream.Slice {
	if c.r.limits.FlightBytes.Reached(k.flying) && k.flying >= c.window(k) || !k.start.Allows(k.flying) {
		return nil
	}
	return k.slices[k.sent-k.acked:]
}

// send sends the slices that may go, and any acknowledgement that is owed.
func (c *streamSender) send(k *link) {
	for k.leader.Known && (k.received > k.told || len(c.unsent(k)) > 0) {
		c.sendFrame(k, stream.Header{})
	}
}

// sendWith is send, with a first frame that goes even if it is empty.
func (c *streamSender) sendWith(k *link, h stream.Header) {
	if k.leader.Known {
		c.sendFrame(k, h)
		c.send(k)
	}
}

func (c *streamSender) sendFrame(k *link, h stream.Header) {
	slices, size := c.unsent(k), 0
	for i, slice := range slices {
		size += len(slice.Data) + 4
		if c.r.limits.FrameBytes.Reached(size) || !k.start.Allows(k.flying+size) {
			slices = slices[:i+1]
			break
		}
	}
	h.Term, h.Acked, h.Pass, h.First, h.Urgent = c.r.known.Term, k.received, k.pass, k.sent+1, k.urgent
	h.Cut = c.cut
	frame := h.Append(append(make([]byte, 0, 64+size), byte(grid.FrameSlices)))
	if k.sent == k.acked {
		k.waitedAt = c.r.world.Elapsed()
	}
	for _, slice := range slices {
		frame = wire.Bytes(frame, slice.Data)
		k.sent, k.flying = k.sent+1, k.flying+len(slice.Data)
	}
	if len(slices) > 0 {
		c.recordSlices(timeline.Sent, k, k.sent)
	}
	if k.sent == k.acked+uint64(len(k.slices)) && k.waiting == 0 {
		k.start.End()
	}
	if k.told, k.urgent = k.received, false; k.told == k.queued {
		k.untold = 0
	}
	c.transmit(k, frame, h.Urgent)
}

func (c *streamSender) onSlices(from grid.NodeID, content []byte) {
	r := wire.Read(content)
	h := stream.ReadHeader(&r)
	if r.Err() != nil || !c.begun {
		return // the sender will poll
	}
	c.hearOfCut(h.Cut)
	k := c.link(from.Group)
	newLeader := c.learn(k, from, grid.Leadership{Term: h.Term, Index: from.Index, Known: true})
	c.takeAck(k, h.Acked)
	// Each frame that follows a loss makes the peer ask. Only its first request is for the present pass.
	if h.Want > k.acked && h.WantPass == k.pass {
		c.r.cfg.Event("slice resent")
		c.rewind(k, h.Want)
	}
	k.peerPass = h.Pass
	if h.First > k.queued+1 && (h.Poll || r.More()) {
		k.missed, c.missing = true, true
	}
	repeated := h.First <= k.received && r.More() // the sender lacks our acknowledgement
	c.takeSlices(k, h, &r)
	c.takeAhead(k, h.Ahead)
	// A poll is answered with a request if there is any room, so that busier links can't starve this one.
	switch full := c.r.limits.MaxQueuedBytes.Reached(c.l.queue.bytes); {
	case k.missed && c.mayTake(k) && c.l.caughtUp() && (c.l.hasSpareRoom() || h.Poll && !full):
		c.askAgain(k)
	case h.Poll || repeated || newLeader:
		c.sendWith(k, stream.Header{})
	case !k.dirty && len(c.unsent(k)) > 0:
		c.send(k)
	}
}

func (c *streamSender) takeAck(k *link, acked uint64) {
	if acked <= k.acked {
		return
	}
	flying, now := k.flying, c.r.world.Elapsed()
	c.drop(k, acked)
	c.answered(k)
	if !k.unlogged {
		k.unlogged, k.freed, c.unlogged = true, 0, append(c.unlogged, k)
		if len(c.unlogged) == 1 {
			c.acksDue = now + c.ackDelay()
		}
	}
	if k.freed += flying - k.flying; c.opensWindow(k.freed) {
		c.acksDue = min(c.acksDue, now)
	}
}

// takeSlices queues for the log those of a frame's slices that come next.
func (c *streamSender) takeSlices(k *link, h stream.Header, r *wire.Reader) {
	for number := h.First; r.More() && number <= k.queued+1; number++ {
		data := r.Bytes()
		if r.Err() != nil || number <= k.queued {
			continue
		}
		switch data, fits := c.fit(k, data); {
		case !fits:
			c.r.cfg.Event("no disk space for a slice")
		case c.l.add(len(data), func(in machine.Inputs) machine.Inputs { return in.Slice(k.group, number, data) }):
			k.queued, k.missed, k.untold = number, false, k.untold+len(data)
			c.r.disk.taken[0] += int64(len(data))
			c.recordSlices(timeline.Received, k, number)
			c.l.proposer.urgent = c.l.proposer.urgent || h.Urgent
		default:
			c.r.cfg.Event("no room for a slice")
			k.missed, c.missing = true, true
		}
	}
}

// askForMissed asks for the slices that were missed, as soon as they can be taken.
func (c *streamSender) askForMissed() {
	if !c.missing || !c.l.caughtUp() || !c.l.hasSpareRoom() {
		return
	}
	c.missing = false
	for _, k := range c.all {
		if k.missed && c.mayTake(k) {
			c.askAgain(k)
		}
	}
}

func (c *streamSender) askAgain(k *link) {
	k.missed = false
	c.sendWith(k, stream.Header{Want: k.queued + 1, WantPass: k.peerPass})
}

func (c *streamSender) onHint(from grid.NodeID, content []byte) {
	hint, err := grid.DecodeLeadership(content)
	k := c.links[from.Group]
	if err != nil || k == nil || hint.Index >= grid.MaxReplicas {
		return
	}
	if k.hintedAt = c.r.world.Elapsed(); c.learn(k, from, hint) {
		c.sendWith(k, stream.Header{})
	} else if hint == k.leader && from.Index == hint.Index {
		c.answered(k)
	}
	if from.Group == grid.Registry {
		c.l.reviewFreezes()
	}
}

// learn takes a hint, and reports whether it names a new leader, to whom all is then to be sent again.
func (c *streamSender) learn(k *link, from grid.NodeID, hint grid.Leadership) bool {
	news := k.leader.Learn(hint)
	if news {
		k.path = carriers.NewLink(c.r.cfg.Self, k.peer(), c.r.world.Elapsed())
		c.rewind(k, 0)
		c.endDoubt(k)
	}
	if hint == k.leader && from.Index == hint.Index {
		if k.pingedAt > max(k.heardAt, 0) {
			k.answerTook = c.r.world.Elapsed() - k.owedSince
		}
		k.heardAt = c.r.world.Elapsed()
	}
	return news
}

func (c *streamSender) onLost(peer grid.NodeID) {
	if k := c.links[peer.Group]; k != nil && k.leader.Index == peer.Index {
		k.heardAt, k.waitedAt = -time.Hour, -time.Hour
	}
}

// probe asks the group's next replica who leads.
func (c *streamSender) probe(k *link) {
	k.probed = (k.probed + 1) % c.r.cfg.sizeOf(k.group)
	c.r.probe(k.group, uint16(k.probed))
}

func (c *streamSender) tick() {
	now := c.r.world.Elapsed()
	c.reviewCarriers(now)
	first, chases := c.chased, 0
	for i := range c.all {
		at := (first + i) % len(c.all)
		k := c.all[at]
		waiting, waitLimit := k.sent > k.acked, &c.r.limits.ProbeAfter
		ackTime := c.ackTime(k)
		silent := waitLimit.Exceeded(now - k.heardAt - ackTime)
		overdue := waiting && waitLimit.Exceeded(now-k.waitedAt-ackTime)
		lost := !k.leader.Known || silent && overdue || now < k.doubt.until
		if lost || overdue {
			if chases++; c.r.limits.PeersPerTick.Exceeded(chases) {
				lost, overdue = false, false
			} else {
				c.chased = at + 1
			}
		}
		if lost {
			c.probe(k)
			c.doubtSelf(k)
		}
		if overdue {
			c.sendWith(k, stream.Header{Poll: true, Ahead: k.gatherAhead()})
		} else if !k.dirty && len(c.unsent(k)) > 0 {
			c.send(k) // an acknowledgement that an earlier leader logged has made room for them
		}
	}
}

// reachable returns those of the groups whose leaders have lately answered, and asks the others. A late answer doesn't count: the
// next may be as late, and a frozen service would wait for it.
func (c *streamSender) reachable(groups []grid.GroupID) (heard []uint32) {
	if !c.begun {
		return nil
	}
	now, lately := c.r.world.Elapsed(), &c.r.limits.HeardLately
	gap := max(lately.Get()/4, c.r.tickInterval()*time.Duration(len(groups)/c.r.limits.PeersPerTick.Get()))
	for _, group := range groups {
		k := c.link(group)
		late := k.answerTook > c.r.cfg.Limits.Registry.MaxFrozen.Get()+lately.Get()
		if !lately.Reached(now-k.heardAt) && !late {
			heard = append(heard, uint32(group))
		}
		if (late || now-k.heardAt > lately.Get()/4) && now-k.pingedAt > gap {
			unanswered := k.pingedAt > k.heardAt
			k.notePing(now)
			c.r.probe(group, k.leader.Index)
			if unanswered && lately.Exceeded(now-k.heardAt) {
				c.probe(k)
			}
		}
	}
	return heard
}

func (k *link) notePing(now time.Duration) {
	if k.pingedAt <= max(k.heardAt, 0) {
		k.owedSince = now
	}
	k.pingedAt = now
}

// heardSince reports whether a group's leader has spoken after some time, and otherwise asks it to.
func (c *streamSender) heardSince(group grid.GroupID, since time.Duration) bool {
	if !c.begun {
		return false
	}
	k := c.link(group)
	if k.heardAt > since {
		return true
	}
	if k.pingedAt < since {
		k.notePing(c.r.world.Elapsed())
		c.r.world.Send(grid.NodeID{Group: group, Index: k.leader.Index}, grid.Urgent, []byte{byte(grid.FrameProbe)})
	}
	c.reachable([]grid.GroupID{group}) // which asks again if that is lost
	return false
}

// acks returns the acknowledgements for the next entry.
func (c *streamSender) acks() (in machine.Inputs) {
	for _, k := range c.unlogged {
		in = in.Ack(k.group, k.acked)
	}
	return in
}

func (c *streamSender) acksProposed() {
	for _, k := range c.unlogged {
		k.unlogged = false
	}
	c.unlogged = c.unlogged[:0]
}
