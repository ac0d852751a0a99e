package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

const (
	// waitLimit is how long a healed grid may take over anything.
	waitLimit = time.Minute
	// freedWithin is how long a copy may outlast its move.
	freedWithin = time.Minute
	// measuredWithin is how long a group may refuse calls for full disks that have space again.
	measuredWithin = 2 * time.Second
)

// conclude heals the grid, sees it come to rest, and checks the promises.
func (s *simulation) conclude() {
	s.heal()
	s.checkClockRecovery()
	s.attend()
	s.settle()
	s.await(freedWithin, s.unfinishedBusiness)
	s.await(waitLimit, s.unreadyReplicas)
	s.await(waitLimit, s.laggingReplicas)
	s.await(waitLimit, s.miscountedUsage)

	s.checkMoves()
	s.checkUndone()
	a := audit{excusable: s.excusable, deadGroupRetired: s.deadGroupRetired(), handled: s.handled}
	if s.clients.metFaults {
		a.sessionTTL = s.shared.Client.SessionTTL.Get()
	}
	if s.setup.wide != nil {
		a.metDeadGroup = s.metDestroyedGroup
		a.metFullDisks = func(c *service) bool { return s.met(c, func(g *group) bool { return g.diskShort }) }
	}
	if err := a.check(s.services, s.clients.outcomes); err != nil {
		s.fail("%w", err)
	}
	s.checkNoStaleReplies(a.outcomes)
	s.reached["calls checked"] += len(a.outcomes)
}

// settle waits for all replicas that are not lost to be ready, and for all commands, moves and calls to end.
func (s *simulation) settle() {
	s.await(2*waitLimit, s.unfinishedRollout)
	s.await(waitLimit, s.unreadyReplicas)
	s.finishWork()
}

func (s *simulation) finishWork() {
	s.readyAt = s.Now()
	s.finishMoves()
	s.awaitOutcomes(s.clients.pending)
	s.readDiaries()
}

func (s *simulation) finishMoves() {
	s.await(waitLimit, s.operator.pending)
	s.resumeMoves()
	s.awaitMoves(waitLimit)
}

// attend starts the help that a grid gets once the faults have ended.
func (s *simulation) attend() {
	if s.operator.attending {
		return
	}
	s.operator.attending = true
	s.expireRecords()
	for _, g := range s.groups {
		s.settleDisputes(g, 0)
	}
}

// settleDisputes plays the operator of a healed group: once that has reported a dispute for ten seconds on
// end, the replica that was made to diverge is wiped. Nothing is done for a group that doesn't say so.
func (s *simulation) settleDisputes(g *group, seconds int) {
	if !slices.ContainsFunc(g.members, func(m *member) bool { return !m.agrees() }) {
		return
	}
	if seconds++; !slices.ContainsFunc(g.members, (*member).disputed) {
		seconds = 0
	}
	if i := slices.IndexFunc(g.members, func(m *member) bool { return !m.agrees() }); i >= 0 && seconds > 10 {
		sound := 0
		for _, m := range g.members {
			if m.running() && m.agrees() && m.replica.Health().Ready {
				sound++
			}
		}
		if sound >= grid.Majority(len(g.members)) {
			s.fail("group %v reports a dispute that its majority could settle", g.id)
		}
		if restart := s.wipe(g.members[i]); restart != nil {
			s.count("dispute settled by the operator")
			restart()
			seconds = 0
		}
	}
	s.After(time.Second, func() { s.settleDisputes(g, seconds) })
}

func (m *member) disputed() bool {
	return m.running() && strings.HasPrefix(m.replica.Health().WaitingFor, control.Disputed)
}

// awaitOutcomes allows for a client's patience with a deferred reply, but only if one will never be given.
func (s *simulation) awaitOutcomes(pending func() string) {
	if s.clients.forgot {
		s.await(waitLimit+grid.OverdueReply, pending)
	} else {
		s.await(waitLimit, pending)
	}
}

// expireRecords helps a service that is at its limit of sessions or saved outcomes, which refuses calls until its
// records expire. In a run that has come to that, their lifetime passes whenever a call has waited for seconds.
// That ends all leases too, so it waits for the catch-ups.
func (s *simulation) expireRecords() {
	if !s.operator.expiring {
		s.operator.expiring = true
		s.leapForWaitingCalls()
	}
}

func (s *simulation) leapForWaitingCalls() {
	wait := min(3*time.Second, s.shared.Client.OutcomeTTL.Get()/2) // or the call would expire first
	// No leap helps a call whose reply will never be given.
	waiting := func(c *session) bool {
		return slices.ContainsFunc(c.pending, func(p *call) bool {
			return s.Now()-p.sentAt >= wait && !(p.forgotten && s.handled[callID{c.name, p.number}])
		})
	}
	if s.ranInto("Host.RecordBytes", "Host.MaxSavedBytes") && (s.operator.impaired || s.unreadyReplicas() == "") && slices.ContainsFunc(s.clients.sessions, waiting) {
		s.Leap(s.shared.Client.OutcomeTTL.Get() + s.shared.Client.SessionTTL.Get())
	}
	s.After(wait, s.leapForWaitingCalls)
}

// excusable reports whether the run has given the platform its reason to reject a call. A reject for a deadline
// has been judged when it came, by checkMissed.
func (s *simulation) excusable(o *outcome) bool {
	reason := string(o.body)
	retired := s.deadGroupRetired() && strings.Contains(reason, "retired")
	stumbled := s.setup.wide != nil && strings.Contains(reason, errStumble.Error())
	return retired || stumbled || reason == grid.ReasonDeadline || s.diskFull(reason) || s.quotas.excuses(o) || s.overHostLimit(reason)
}

func (s *simulation) deadGroupRetired() bool { return s.reached["event: dead group retired"] > 0 }

func (s *simulation) diskFull(reason string) bool {
	return s.diskShort && strings.Contains(reason, "disk")
}

func (s *simulation) unreadyReplicas() string {
	for _, m := range s.remaining() {
		if !m.running() || !m.replica.Health().Ready {
			return m.String()
		}
		if !m.agrees() {
			return fmt.Sprintf("replica %v has diverged, and is not rebuilt", m.id)
		}
	}
	return ""
}

func (s *simulation) laggingReplicas() string {
	for _, m := range s.remaining() {
		leader := m.group.leader()
		if leader == nil || !m.running() || m.replica.Health().Applied < leader.replica.Health().Commit {
			return fmt.Sprintf("replica %v is behind", m.id)
		}
	}
	return ""
}

func (s *simulation) listMoves(filter *apiv1.ListMovesRequest) []*apiv1.Move {
	filter.Limit = 50_000
	list := new(apiv1.ListMovesResponse)
	s.query(&request.Query{Kind: &request.Query_Moves{Moves: filter}}, list)
	return list.Moves
}

// allMoves reads the registry's ledger, page by page, while no move is under way.
func (s *simulation) allMoves() (moves []*apiv1.Move) {
	for page := (&apiv1.ListMovesResponse{More: true}); page.More; moves = append(moves, page.Moves...) {
		filter := &apiv1.ListMovesRequest{ChangedSince: new(page.Sequence)}
		page = new(apiv1.ListMovesResponse)
		s.query(&request.Query{Kind: &request.Query_Moves{Moves: filter}}, page)
	}
	slices.SortFunc(moves, func(a, b *apiv1.Move) int { return cmp.Compare(a.Id, b.Id) })
	return moves
}

// resumeMoves undoes a pause that, being resent, has overtaken the command to resume.
func (s *simulation) resumeMoves() {
	for _, m := range s.listMoves(&apiv1.ListMovesRequest{Active: true}) {
		if m.Paused {
			steer := &apiv1.SteerRequest{Ids: []uint64{m.Id}, Paused: new(false)}
			s.command(&request.Command{Kind: &request.Command_Steer{Steer: steer}}, nil, func(error) {})
		}
	}
}

// awaitMoves finishes each staged move, once that has become ready by itself.
func (s *simulation) awaitMoves(limit time.Duration) {
	s.await(limit, func() string {
		if pending := s.operator.pending(); pending != "" {
			return pending
		}
		active := s.listMoves(&apiv1.ListMovesRequest{Active: true})
		if len(active) == 0 {
			return ""
		}
		for _, m := range active {
			if m.Ready {
				s.finishStaged(m)
			}
		}
		m := active[0]
		return fmt.Sprintf("%d moves have not ended; move %d, of %s from %d to %d, is %v and waits for %q",
			len(active), m.Id, m.Address, m.Source, m.Destination, m.Phase, m.WaitingFor)
	})
}

// readDiaries reads until every service waits for nothing, and none has written since it was last read.
func (s *simulation) readDiaries() {
	s.awaitOutcomes(func() (pending string) {
		for _, c := range s.services {
			if c.doomed {
				continue
			}
			s.readPage(c, func(fresh, open int) {
				if fresh < 0 {
					pending = "the diary of " + c.address + " has not been read"
				} else if open > 0 {
					pending = fmt.Sprintf("%s waits for %d outcomes and timers", c.address, open)
				} else if fresh > 0 && pending == "" {
					pending = c.address + " is still being called"
				}
			})
		}
		s.await(waitLimit, s.clients.pending)
		if pending != "" {
			s.pass(100 * time.Millisecond)
		}
		return pending
	})
}

// readPage reads the next lines of a diary. It gives done -1 lines if the answer expired before it came, or if the
// group has yet to learn that its disks have space again.
func (s *simulation) readPage(c *service, done func(fresh, open int)) {
	var after testservice.Mark
	if len(c.diary) > 0 {
		after = c.diary[len(c.diary)-1].Mark
	} else {
		c.diary = []testservice.Line{}
	}
	if c.reader == nil || c.reader.over || s.mayBeForgotten(c.reader) {
		c.reader = s.newSession(c)
	}
	s.call(c.reader, testservice.MethodRead, testservice.ReadRequest(after), func(o *outcome) {
		if o.status > grid.NoReply && o.mayExpire || s.stillCountsAsFull(c, o) {
			done(-1, 0)
			return
		}
		page, err := testservice.DecodePage(after, o.body)
		if o.status != grid.Replied || err != nil {
			s.fail("the diary of %s can't be read: status %d: %s", c.address, o.status, o.body)
			return
		}
		if c.diary, c.route = append(c.diary, page.Lines...), o.route; len(page.Lines) > 0 {
			after = page.Lines[len(page.Lines)-1].Mark
		}
		if after.Line >= page.Head.Line && after != page.Head {
			s.fail("promise 3: the diary of %s doesn't add up to its head", c.address)
		}
		if c.edition != unsureEdition && page.Edition != c.edition {
			s.fail("%s runs edition %d of its code, not %d", c.address, page.Edition, c.edition)
		}
		done(len(page.Lines), page.Open)
	})
}

// stillCountsAsFull reports whether a read was rejected for full disks, within measuredWithin both of the first such read
// and of when the healed grid was ready.
func (s *simulation) stillCountsAsFull(c *service, o *outcome) bool {
	if o.status != grid.Rejected || !s.diskFull(string(o.body)) {
		return false
	}
	c.firstRefused = cmp.Or(c.firstRefused, s.Now())
	return s.Now()-min(c.firstRefused, cmp.Or(s.readyAt, c.firstRefused)) < measuredWithin
}

func (s *simulation) undrainedStreams() string {
	for _, g := range s.allGroups() {
		leader := g.leader()
		if leader == nil {
			return fmt.Sprintf("group %v has no leader", g.id)
		}
		if h := leader.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth(); h == nil || len(h.Streams) > 0 {
			return fmt.Sprintf("the streams of group %v have not drained: %v", g.id, h.GetStreams())
		}
	}
	return ""
}

// unfinishedBusiness names something that a group still holds, though no call or move is under way.
func (s *simulation) unfinishedBusiness() string {
	if what := s.undrainedStreams(); what != "" {
		return what
	}
	for _, g := range s.groups {
		if l := s.loadOf(g); l == nil || l.Waiting > 0 || l.Leaving > 0 || l.Arriving > 0 || l.OldCopies > 0 {
			return fmt.Sprintf("group %v still holds messages or copies: %v", g.id, l)
		}
		if leader := g.leader(); leader == nil || leader.replica.Holdings().Host == nil || leader.replica.Holdings().Host.Arrivals().ExpectsCopies() {
			return fmt.Sprintf("group %v still expects copies of held messages", g.id)
		}
	}
	return ""
}

func (s *simulation) loadOf(g *group) *control.Load {
	leader := g.leader()
	if leader == nil {
		return nil
	}
	return leader.ask(&control.Question{Kind: &control.Question_Load{Load: &control.LoadQuestion{}}}).GetLoad()
}

// checkMoves holds the registry's account of the moves against what the operator and the clients were told.
func (s *simulation) checkMoves() {
	// Once the registry has forgotten its oldest moves, a service's history may begin anywhere.
	whole := !s.forgetsMoves()
	final, routes := map[uint64]*apiv1.Move{}, map[string]grid.Route{}
	for _, m := range s.allMoves() {
		final[m.Id] = m
		if m.Phase != apiv1.Phase_PHASE_DONE {
			s.count("move aborted")
			s.say("move %d was aborted: %s", m.Id, m.AbortReason)
			continue
		}
		s.count("move done")
		route, moved := routes[m.Address]
		if n := s.inheritances(m, route, moved); n > 0 {
			route, moved = grid.Route{Owner: grid.GroupID(m.Source), Epoch: max(route.Epoch, 1) + n}, true
		}
		if moved && route.Owner != grid.GroupID(m.Source) || (moved || whole) && m.Receipt.GetEpoch() != uint32(max(route.Epoch, 1)+1) {
			s.fail("promise 3: move %d of %s doesn't continue from its last", m.Id, m.Address)
		}
		if s.operator.aborted[m.Id] {
			s.fail("promise 5: move %d was done, though it was cancelled", m.Id)
		}
		routes[m.Address] = grid.Route{Owner: grid.GroupID(m.Destination), Epoch: grid.Epoch(m.Receipt.GetEpoch())}
	}
	for _, m := range s.operator.accepted {
		forgotten := !whole && final[m.Id] == nil && uint64(len(final)) >= s.shared.Registry.MaxEndedMoves.Get()
		if final[m.Id].GetAddress() != m.Address && !forgotten {
			s.fail("promise 4: the registry has lost move %d", m.Id)
		}
	}
	for _, c := range s.services {
		if route, moved := routes[c.address]; !c.doomed && (moved && c.route != route || !moved && whole && c.route.Epoch != 1) {
			s.fail("promise 3: %s runs at %v, and its moves say %v", c.address, c.route, route)
		}
	}
}
