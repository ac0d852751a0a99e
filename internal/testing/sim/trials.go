package sim

import (
	"math"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// A trial is a trouble that lasts, or that takes too many steps in order for single faults to meet by chance. It begins
// on a grid whose replicas are all ready, so it knows what is promised, and demands that before the trouble ends. Who is
// struck, when, how and for how long is still the seed's choice, and clients and the operator are busy meanwhile.
type trial struct {
	name  string
	shape func(*simulation) // if set, changes the setup to suit
	run   func(*simulation)
}

func allTrials() []trial {
	return []trial{
		{"long outage", func(*simulation) {}, (*simulation).longOutage},
		{"links stay cut", (*simulation).enlargeGroups, (*simulation).linksStayCut},
		{"disks stay full", (*simulation).shrinkReserves, (*simulation).disksStayFull},
		{"starved replicas", (*simulation).lengthenReplays, (*simulation).starveReplicas},
		{"long pause", (*simulation).copyBriskly, (*simulation).longPause},
		{"old disks", (*simulation).enlargeGroups, (*simulation).oldDisksReturn},
		{"retirement", (*simulation).addGroup, (*simulation).retirement},
		{"presumed dead", (*simulation).addGroupToFew, (*simulation).presumeDead},
		{"divergences", (*simulation).useLargeGroups, (*simulation).divergences},
		{"lone holder", (*simulation).keepRoomForRecords, (*simulation).loneHolder},
		{"clocks were ahead", (*simulation).forgetSoon, (*simulation).clocksWereAhead},
		{"holders behind the log", (*simulation).keepLogsShort, (*simulation).holdersBehindTheLog},
		{"revival", (*simulation).prepareForRevival, (*simulation).revival},
	}
}

func (s *simulation) enlargeGroups() {
	s.setup.groups, s.setup.replicas = min(s.setup.groups, 3), pick(s.Rand, 3, 5, 5, 7)
}

// keepRoomForRecords is for a trial in which a group is long without a majority, so that expireRecords would never help.
func (s *simulation) keepRoomForRecords() {
	s.enlargeGroups()
	delete(s.setup.drawn.values, "Host.RecordBytes")
	delete(s.setup.drawn.values, "Host.MaxSavedBytes")
}

func (s *simulation) shrinkReserves() {
	s.setup.drawn.values["Replica.ReserveBytes"], s.setup.drawn.varied = 1<<20, false
}

// copyBriskly is for a service of megabytes, which would take minutes in the smallest pages and batches.
func (s *simulation) copyBriskly() {
	s.shrinkReserves()
	draw := s.setup.tuning
	s.setup.tuning = func() replica.Tuning {
		t := draw()
		t.PageBytes, t.CopyBytesPerSecond = max(t.PageBytes, 4<<10), max(t.CopyBytesPerSecond, 4<<20)
		return t
	}
	delete(s.setup.drawn.values, "Move.WindowBytes")
	delete(s.setup.drawn.values, "Move.BatchBytes")
}

func (s *simulation) lengthenReplays() {
	draw := s.setup.tuning
	s.setup.tuning = func() replica.Tuning {
		t, usual := draw(), replica.DefaultTuning()
		t.SegmentBytes, t.CheckpointBytes, t.CheckpointAge = 256<<10, usual.CheckpointBytes, usual.CheckpointAge
		return t
	}
	s.setup.groups = 2
	s.setup.drawn.values["Replica.EarlyReplayBytes"] = pick[int64](s.Rand, 1, 1, 16<<10)
	s.setup.drawn.values["Replica.FeedBytes"], s.setup.drawn.varied = pick[int64](s.Rand, 256, 4<<10), false
	if s.Chance(0.7) {
		delete(s.setup.drawn.values, "Replica.ReserveBytes")
	}
}

func (s *simulation) useLargeGroups() {
	s.setup.groups, s.setup.replicas = min(s.setup.groups, 3), pick(s.Rand, 5, 5, 7)
}

// addGroup adds one that may be retired. If there are few services, it begins with none.
func (s *simulation) addGroup() {
	s.setup.groups, s.setup.replicas = max(s.setup.groups, 3)+1, 3
	s.setup.services = pick(s.Rand, s.setup.services, s.setup.groups-1)
}

// undergoTrials returns when the last trouble has just ended, so the other faults meet a grid that has yet to recover.
func (s *simulation) undergoTrials() {
	s.fillSome()
	s.expireRecords()
	for _, t := range s.setup.wide.trials {
		s.await(waitLimit, s.unreadyReplicas)
		s.say("TRIAL %s", t.name)
		s.count("trial: " + t.name)
		t.run(s)
		s.watch.ambushes = nil
		for _, r := range s.repairs {
			r.make()
		}
		for _, m := range s.members() {
			m.start()
		}
		for _, c := range s.services {
			c.diary = nil // it may yet be deleted
		}
	}
}

// bustle has clients call and export, and the operator meddle, until stop is called. They are slower than usual by a factor.
func (s *simulation) bustle(slower time.Duration) (stop func()) {
	on := true
	going := func() bool { return on }
	s.chatter(slower*max(s.setup.callGap, 30*time.Millisecond), going)
	s.often(slower*s.setup.orderGap, func() bool {
		if on && s.Chance(0.3) {
			s.export(pick(s.Rand, s.services...))
		} else if on && s.operator.open < 8 && s.operator.amend == nil && s.Chance(0.3) {
			s.meddle()
		} else if on && s.operator.open < 8 {
			s.operator.meddling = true
			o := s.drawOrder()
			if s.operator.amend != nil {
				s.operator.amend(o)
			}
			if len(o.Moves)+len(o.Swaps) > 0 {
				s.order(o, s.secondThoughts)
			}
		}
		return on
	})
	return func() { on = false }
}

// jostle strikes with brief faults, until stop is called.
func (s *simulation) jostle(mean time.Duration, faults ...fault) (stop func()) {
	on := true
	s.often(mean, func() bool {
		if on {
			s.strike(pick(s.Rand, faults...), pick(s.Rand, s.allGroups()...), s.Between(50*time.Millisecond, 4*time.Second))
		}
		return on
	})
	return func() { on = false }
}

func named(names ...string) []fault {
	return slices.DeleteFunc(allFaults(), func(f fault) bool { return !slices.Contains(names, f.name) })
}

// untilOver has a fault undone when the trial ends.
func (s *simulation) untilOver(undo func()) { s.repairAfter(24*time.Hour, undo) }

// someOf returns n members, in any order.
func (s *simulation) someOf(members []*member, n int) []*member {
	members = slices.Clone(members)
	s.Rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:n]
}

func among(members []*member, id grid.NodeID) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return m.id == id })
}

// atPhase calls f once: as a move reaches a phase, or with nil if none has within d. It returns after that. If a group is
// given, the move must be from or to that.
func (s *simulation) atPhase(phase string, g *group, d time.Duration, f func(*sighting)) {
	done := false
	once := func(m *sighting) bool {
		if !done && (m == nil || g == nil || m.source == g.id || m.destination == g.id) {
			done = true
			f(m)
		}
		return done
	}
	s.watch.ambushes = append(s.watch.ambushes, &ambush{phase, once})
	for deadline := s.Now() + d; !done && s.Now() < deadline; {
		s.pass(time.Millisecond)
	}
	once(nil)
}

// longOutage takes a group away for longer than a reply may be put off, or a move may stand still.
func (s *simulation) longOutage() {
	stop := s.bustle(1)
	s.pass(s.Between(200*time.Millisecond, 2*time.Second))
	s.atPhase(pick(s.Rand, phases...), nil, time.Second, func(move *sighting) {
		g := pick(s.Rand, s.allGroups()...)
		if move != nil {
			g = s.group(pick(s.Rand, move.source, move.destination, grid.Registry))
		}
		s.say("FAULT group %v is out", g.id)
		switch m := g.members[0]; s.Rand.IntN(6) {
		case 0:
			s.untilOver(s.cutPower(g.members))
		case 1:
			s.untilOver(s.killMajority(m))
		case 2:
			for _, m := range g.members {
				s.untilOver(s.pause(m))
			}
		case 3:
			s.untilOver(s.sever(func(from, to grid.NodeID) bool { return from.Group == g.id && to.Group == g.id }))
		case 4:
			s.untilOver(s.cutGroupOff(m))
		default:
			s.untilOver(s.cutBetweenGroups(m))
		}
	})
	s.pass(s.Between(10*time.Millisecond, time.Second))
	stop()
	defer s.bustle(20)()
	if s.Chance(0.6) { // a divergence could leave a dispute, which nobody would settle before the next trial
		defer s.jostle(s.Between(500*time.Millisecond, 8*time.Second), aimedFaults()...)()
	}
	wait := s.Between(8*time.Second, 30*time.Second)
	if s.Chance(0.2) { // a long one is dear
		wait = grid.OverdueReply
	}
	s.pass(s.Between(wait, wait*3/2))
}

// linksStayCut leaves a minority of most groups with only some of its links, and perhaps dead, restarted or without space
// too. The others have stayed up and reach each other, so all work must get done.
func (s *simulation) linksStayCut() {
	s.operator.impaired = true
	defer func() { s.operator.impaired = false }()
	stop := s.bustle(1)
	for _, g := range s.allGroups() {
		if s.Chance(0.25) {
			continue
		}
		s.untilOver(s.watchCommits(g))
		victims := s.someOf(g.members, grid.Minority(len(g.members)))
		if leader := g.leader(); leader != nil && !slices.Contains(victims, leader) && s.Chance(0.8) {
			victims[0] = leader
		}
		s.After(s.Between(100*time.Millisecond, time.Second), func() { s.tangle(victims[0], except(g.members, victims...)) })
		for _, m := range victims[1:] {
			s.After(s.Between(500*time.Millisecond, 2*time.Second), func() {
				s.say("FAULT %v is impaired", m.id)
				s.untilOver(pick(s.Rand, s.killOne, s.reboot, s.reboot, s.wipeAndStart, s.cutOneWay, s.takeAllSpace, s.cutFromOtherGroups, s.cutFromOtherGroups, func(m *member) func() {
					s.tangle(m, g.members)
					return nil
				})(m))
			})
		}
	}
	s.pass(s.Between(2*time.Second, 4*time.Second))
	stop()
	s.finishWork()
	s.startNewWork()
	for _, g := range s.groups {
		s.moveSurely(s.services[0], g.id)
	}
	s.finishWork()
	s.await(waitLimit, s.undrainedStreams)
}

// watchCommits fails if a leader stays in office for longer than is promised without committing its entries. The wait for the
// calls doesn't show that: after half a minute such a leader needs a checkpoint, rolls back, and hands over for that reason.
func (s *simulation) watchCommits(g *group) (stop func()) {
	const promised, slack = 20 * time.Second, 5 * time.Second
	var term, commit uint64
	on, since := true, s.Now()
	var look func()
	look = func() {
		if !on {
			return
		}
		if s.After(500*time.Millisecond, look); g.leader() == nil {
			since = s.Now()
			return
		}
		m := g.leader()
		if h := m.replica.Health(); h.Term != term || h.Commit != commit || m.held.flushed <= h.Commit {
			term, commit, since = h.Term, h.Commit, s.Now()
		} else if s.Now()-since > promised+slack {
			s.fail("no progress: replica %v has led for %v without committing entry %d\n%s", m.id, s.Now()-since, commit+1, s.describe())
		}
	}
	look()
	return func() { on = false }
}

// tangle cuts a replica's links to some of its peers, and at times to other nodes, until the trial is over.
func (s *simulation) tangle(m *member, peers []*member) {
	far := s.someOf(peers, min(len(peers), pick(s.Rand, 1, len(m.group.members)/2, len(m.group.members)/2, len(peers))))
	if s.Chance(0.3) {
		g := pick(s.Rand, s.allGroups()...)
		far = append(far, s.someOf(g.members, 1+s.Rand.IntN(len(g.members)))...)
	}
	mute, deaf := true, true
	if s.Chance(0.5) {
		mute = s.Chance(0.5)
		deaf = !mute
	}
	for _, peer := range far {
		s.say("FAULT the link of %v and %v is cut: from it %t, to it %t", m.id, peer.id, mute, deaf)
	}
	s.untilOver(s.sever(func(from, to grid.NodeID) bool {
		return mute && from == m.id && among(far, to) || deaf && to == m.id && among(far, from)
	}))
	if s.Chance(0.2) {
		s.untilOver(s.cutGateway(pick(s.Rand, s.gateways...), 1+s.Rand.IntN(3), m))
	}
}

func (s *simulation) cutFromOtherGroups(m *member) func() {
	return s.sever(func(from, to grid.NodeID) bool { return from == m.id && to.Group != m.id.Group })
}

func (s *simulation) reboot(m *member) func() { return atOnce(s.killOne(m)) }

func (s *simulation) wipeAndStart(m *member) func() { return atOnce(s.wipe(m)) }

func atOnce(undo func()) func() {
	if undo != nil {
		undo()
	}
	return undo
}

func (s *simulation) takeAllSpace(m *member) func() { return s.leaveSpace([]*member{m}, 0, 1) }

// leaveSpace is member.fill for several.
func (s *simulation) leaveSpace(victims []*member, free uint64, thirtySeconds int64) (undo func()) {
	for _, m := range victims {
		s.say("FAULT %v has %d bytes free, and %d/32 of its reserve", m.id, free, thirtySeconds)
		m.fill(free, thirtySeconds)
	}
	return func() {
		for _, m := range victims {
			m.disk.SetFree(simdisk.Capacity)
		}
	}
}

// servicesOn asks the registry what a group owns.
func (s *simulation) servicesOn(g *group) []*service {
	rows := s.listServices(&apiv1.ListServicesRequest{Group: new(uint32(g.id))})
	return slices.DeleteFunc(slices.Clone(s.services), func(c *service) bool {
		return !slices.ContainsFunc(rows, func(row *apiv1.Service) bool { return row.Address == c.address && !row.Deleted })
	})
}

// listServices reads every page.
func (s *simulation) listServices(filter *apiv1.ListServicesRequest) (rows []*apiv1.Service) {
	for {
		page := new(apiv1.ListServicesResponse)
		s.query(&request.Query{Kind: &request.Query_Services{Services: filter}}, page)
		if rows, filter.After = append(rows, page.Services...), page.Next; page.Next == "" {
			return rows
		}
	}
}

// disksStayFull has another program take a group's free space, and keep it. Every move must still end, and the group must
// be able to give a service away, and to delete one.
func (s *simulation) disksStayFull() {
	stop, g := s.bustle(1), pick(s.Rand, s.groups...)
	s.pass(s.Between(100*time.Millisecond, time.Second))
	s.atPhase(pick(s.Rand, phases...), nil, time.Second, func(move *sighting) {
		if move != nil {
			g = s.group(pick(s.Rand, move.source, move.destination))
		}
		victims := s.someOf(g.members, pick(s.Rand, len(g.members), len(g.members), grid.Majority(len(g.members))))
		s.untilOver(s.leaveSpace(victims, pick[uint64](s.Rand, 0, 0, 64<<10, 512<<10, 2<<20), 32))
	})
	calm := s.jostle(s.Between(time.Second, 8*time.Second), named("kill", "power cut", "pause", "cut off", "group power cut", "cut between groups")...)
	s.pass(s.Between(2*time.Second, 10*time.Second))
	calm()
	stop()
	s.finishMoves()
	for _, c := range s.servicesOn(g) {
		if c.doomed {
			continue
		} else if c != s.services[0] && s.Chance(0.3) {
			s.delete(c)
		} else if s.Chance(0.5) {
			s.moveSurely(c, (g.id+1)%grid.GroupID(len(s.groups)))
		}
	}
	s.await(waitLimit, s.operator.pending)
	s.expectReads(g, nil)
}

// starveReplicas leaves some or all of a group's disks too full for a checkpoint, for long enough that their replicas
// would erase their states. They restart meanwhile, and replay slowly. Only the check of the holders judges that.
func (s *simulation) starveReplicas() {
	stop, g := s.bustle(1), pick(s.Rand, s.groups...)
	if residents := s.servicesOn(g); len(residents) > 0 {
		until := s.Now() + s.Between(500*time.Millisecond, 2*time.Second)
		s.stream(residents[0], 5*time.Millisecond, func() bool { return s.Now() < until }, func() testservice.Task { return testservice.Task{Keys: 64, Writes: 1} })
		s.pass(until - s.Now())
	}
	victims := s.someOf(g.members, pick(s.Rand, 1+s.Rand.IntN(len(g.members)), len(g.members)))
	s.untilOver(s.leaveSpace(victims, 0, 3))
	s.pass(s.Between(100*time.Millisecond, 3*time.Second))
	s.leaveSpace(victims, 0, pick[int64](s.Rand, 4, 16, 16))
	stop()
	defer s.bustle(10)()
	for range 1 + s.Rand.IntN(2) {
		s.pass(s.Between(500*time.Millisecond, 4*time.Second))
		down := s.someOf(g.members, pick(s.Rand, 1+s.Rand.IntN(len(g.members)), len(g.members)))
		if start := s.cutPower(down); start != nil {
			s.say("FAULT %d replicas of group %v restart", len(down), g.id)
			drag := s.Between(50*time.Millisecond, time.Second)
			for _, m := range down {
				m.hardware.Drag[world.Compute] = pick(s.Rand, 0, drag, drag, drag)
				s.untilOver(func() { m.hardware.Drag[world.Compute] = 0 })
			}
			start()
		}
		s.strike(pick(s.Rand, named("cut off", "pause", "split group", "operator vouches", "wiped disk")...), g, s.Between(time.Second, 10*time.Second))
		s.pass(s.Between(6*time.Second, 12*time.Second))
	}
}

// longPause keeps a move paused while its service grows, perhaps to more than one end has room for. The move must still
// end, and the destination's own services must still answer reads.
func (s *simulation) longPause() {
	s.finishMoves()
	mover, g := s.services[len(s.services)-1], pick(s.Rand, s.groups...)
	if mover.doomed || mover == s.services[0] {
		return
	}
	s.operator.amend = func(o *apiv1.OrderRequest) { o.BytesPerSecond = 0 }
	if slices.Contains(s.servicesOn(g), mover) {
		g = s.groups[(int(g.id)+1)%len(s.groups)]
	}
	s.fill(mover, 1000<<s.Rand.IntN(8))
	if s.Chance(0.85) {
		s.untilOver(s.leaveSpace(g.members, pick[uint64](s.Rand, 3<<19, 2<<20), 32))
	}
	s.pass(s.Between(100*time.Millisecond, time.Second))
	var order uint64
	steer := func(paused bool) {
		s.command(&request.Command{Kind: &request.Command_Steer{Steer: &apiv1.SteerRequest{Order: order, Paused: &paused}}}, nil, func(error) {})
	}
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, g.id)}}, func(r *apiv1.OrderResponse) { order = r.Order })
	phase := pick(s.Rand, phaseExpect, phaseCopying, phaseMirroring, phaseCopied, phaseCopied, phaseFollowing, phaseFollowing, phaseChecked)
	s.atPhase(phase, g, 3*time.Second, func(move *sighting) {
		if steer(true); move != nil && s.Chance(0.8) { // so that the pause comes before the next phase
			s.repairAfter(100*time.Millisecond, s.sever(func(from, to grid.NodeID) bool { return from.Group == move.destination && to.Group == move.source }))
		}
	})
	stop := s.bustle(20)
	writes, from := pick(s.Rand, 20, 150, 150), s.newSession(mover)
	task := testservice.Task{Keys: pick(s.Rand, 4, 1<<30, 1<<30, 1<<30), Writes: 8, ValueBytes: 4 << 10}
	for deadline := s.Now() + 20*time.Second; writes > 0 && s.Now() < deadline && !from.over; s.pass(30 * time.Millisecond) {
		if len(from.pending) < window {
			s.perform(from, task)
			writes--
		}
	}
	s.pass(s.Between(5*time.Second, 70*time.Second))
	stop()
	if s.Chance(0.5) {
		s.cancel(order)
	}
	s.finishMoves()
	s.await(waitLimit, s.undrainedStreams)
	for _, c := range s.servicesOn(g) {
		read := c.doomed || c == mover
		if !read {
			s.readPage(c, func(int, int) { read = true })
		}
		s.await(waitLimit, func() string { return unless(read, c.address+" answers no read") }) // other calls may wait for space
	}
	s.expectReads(g, mover)
	s.operator.amend = nil
	s.delete(mover) // it is too large for the rest of the run
}

// expectReads wants a reply to a read from each of a group's services but one, though its disks be full.
func (s *simulation) expectReads(g *group, but *service) {
	for _, c := range s.servicesOn(g) {
		var got *outcome
		asked := false
		s.await(waitLimit, func() string {
			switch {
			case c.doomed || c == but || got != nil && got.status == grid.Replied:
				return ""
			case got != nil && !got.mayExpire:
				s.fail("promise 5: a read of %s has ended with status %d: %s", c.address, got.status, got.body)
			case !asked || got != nil:
				asked, got = true, nil
				s.call(s.newSession(c), testservice.MethodRead, testservice.ReadRequest(testservice.Mark{Line: math.MaxUint32}), func(o *outcome) { got = o })
			}
			return c.address + " answers no read"
		})
	}
}

// oldDisksReturn has a bare majority commit something, and most of it come back with old disks before the rest does. The
// operator vouches, truly, again and again, and copies of those requests arrive late.
func (s *simulation) oldDisksReturn() {
	defer s.bustle(2)()
	g := pick(s.Rand, s.allGroups()...)
	word := s.vouch(g.members[0])
	vouching := s.Chance(0.5)
	s.untilOver(func() { vouching = false })
	s.often(500*time.Millisecond, func() bool {
		if vouching {
			word()
		}
		return vouching
	})
	s.pass(s.Between(100*time.Millisecond, time.Second))
	leader := g.leader()
	if leader == nil {
		return
	}
	others := s.someOf(except(g.members, leader), len(g.members)-1)
	laggards, old := others[:len(others)/2], others[len(others)/2:][:1+s.Rand.IntN(len(others)/2)]
	late := except(except(g.members, laggards...), old...)
	for _, m := range old {
		m.backup = m.disk.Image()
	}
	mend := s.sever(func(from, to grid.NodeID) bool { return among(laggards, from) || among(laggards, to) })
	s.pass(s.Between(300*time.Millisecond, 2*time.Second))

	s.say("FAULT group %v: %d disks are old, and %d replicas late", g.id, len(old), len(late))
	away := s.Between(time.Second, 8*time.Second)
	if s.Chance(0.6) && s.cutPower(g.members) != nil {
		s.restart(except(g.members, late...))
		s.repairAfter(away, func() { s.restart(late) })
	} else {
		s.repairAfter(away, s.sever(func(from, to grid.NodeID) bool { return among(late, from) || among(late, to) }))
	}
	for _, m := range old {
		s.repairAfter(s.Between(time.Millisecond, time.Second), s.rewind(m))
	}
	mend()
	s.pass(away + 4*time.Second)

	// A power cut that some machines don't survive takes an operator, and no more than that.
	s.await(waitLimit, s.unreadyReplicas)
	if s.Chance(0.5) || s.cutPower(g.members) == nil {
		return
	}
	survivors := s.someOf(g.members, len(g.members)-1-s.Rand.IntN(grid.Minority(len(g.members))))
	s.restart(survivors)
	s.pass(s.Between(4*time.Second, 8*time.Second))
	s.vouch(survivors[0])
	s.count("group needed trust-disks")
	s.await(waitLimit, func() string {
		return unless(!slices.ContainsFunc(survivors, func(m *member) bool { return !m.replica.Health().Ready }), "trust-disks has not helped")
	})
}

// divergences has one replica after another go wrong, while some followers get their entries late.
func (s *simulation) divergences() {
	defer s.bustle(2)()
	s.attend()
	for range 3 {
		g := pick(s.Rand, s.groups...)
		residents := s.servicesOn(g)
		if len(residents) == 0 {
			continue
		}
		calling := true
		s.stream(residents[0], 30*time.Millisecond, func() bool { return calling }, func() testservice.Task { return testservice.Task{Keys: 8, Writes: 1} })
		s.pass(s.Between(200*time.Millisecond, 1500*time.Millisecond))
		if leader := g.leader(); leader != nil {
			victim := pick(s.Rand, g.members...)
			late := s.someOf(except(g.members, leader, victim), min(len(g.members)-2, 1+s.Rand.IntN(2)))
			s.say("FAULT %v is to diverge, and %v gets entries late", victim.id, late[0].id)
			s.repairAfter(s.Between(30*time.Millisecond, 300*time.Millisecond), s.sever(func(from, to grid.NodeID) bool { return from == leader.id && among(late, to) }))
			s.repairAfter(time.Second, s.diverge(victim))
		}
		s.pass(time.Second)
		s.await(waitLimit, s.unreadyReplicas)
		calling = false
	}
}

// loneHolder keeps a move's copy from a minority of the destination, and kills another at the commit. The one replica that is
// left with the copy is then out of touch for a while. When it is back, the group must serve without the dead or the source.
func (s *simulation) loneHolder() {
	s.finishMoves()
	source, g := s.groups[0], s.groups[len(s.groups)-1]
	movers, holder := slices.DeleteFunc(s.servicesOn(source), func(c *service) bool { return c.doomed }), g.leader()
	if g == source || len(movers) == 0 || holder == nil {
		return
	}
	mover, followers := pick(s.Rand, movers...), s.someOf(except(g.members, holder), len(g.members)-1)
	minority := grid.Minority(len(g.members))
	lacking, lost := followers[:minority], followers[minority:2*minority] // a group of an even size keeps one more holder
	s.fill(mover, 100<<10)
	going := true
	defer func() { going = false }()
	s.chatter(s.Between(100*time.Millisecond, time.Second), func() bool { return going })
	s.pass(s.Between(200*time.Millisecond, time.Second))
	s.untilOver(s.sever(func(from, to grid.NodeID) bool { return among(lacking, from) && to.Group == source.id }))
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, g.id)}}, func(*apiv1.OrderResponse) {})
	s.atPhase(pick(s.Rand, phasePrepared, phaseCommitted), g, 20*time.Second, func(*sighting) {
		s.say("FAULT only %v is left with the copy", holder.id)
		for _, m := range lost {
			s.untilOver(pick(s.Rand, s.killOne, s.cutPowerOfOne, s.cutOff)(m))
		}
	})
	waited := s.reached["event: waited for a copy"]
	for deadline := s.Now() + 2*time.Second; s.reached["event: waited for a copy"] == waited && s.Now() < deadline; {
		s.pass(time.Millisecond)
	}
	s.pass(s.Between(time.Millisecond, time.Second))
	if s.Chance(0.5) {
		s.untilOver(s.cutPower(source.members))
	}
	back := &repair{pick(s.Rand, s.cutOff, s.pause, s.cutOneWay)(holder)}
	s.pass(s.Between(time.Second, 40*time.Second))
	back.make()
	s.expectReads(g, nil)
}
