package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// Directory lists the groups, and the replicas that the topology may not know.
func (s *Server) Directory(ctx context.Context, r *connect.Request[apiv1.DirectoryRequest]) (*connect.Response[apiv1.DirectoryResponse], error) {
	return query[apiv1.DirectoryResponse](ctx, s, &request.Query{Kind: &request.Query_Directory{Directory: r.Msg}})
}

// AddGroup makes a group part of the grid.
func (s *Server) AddGroup(ctx context.Context, r *connect.Request[apiv1.AddGroupRequest]) (*connect.Response[apiv1.AddGroupResponse], error) {
	c := &request.Command{Kind: &request.Command_AddGroup{AddGroup: r.Msg}}
	if r.Msg.Reserve {
		return command[apiv1.AddGroupResponse](ctx, s, c)
	}
	response, err := checked[apiv1.AddGroupResponse](ctx, s, c, s.checkRunning(ctx, r.Msg.Group))
	if err == nil && response.Msg.Added && len(r.Msg.Addresses) > 0 {
		s.spreadGroup(ctx, r.Msg.Group)
	}
	return response, err
}

// spreadGroup tells all nodes of a new group's members, and so of its size, before a move needs them. One that misses this asks the registry then.
func (s *Server) spreadGroup(ctx context.Context, id uint32) {
	listed := new(apiv1.DirectoryResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, glanceTimeout); err == nil {
		_ = s.spread(ctx, listed, slices.DeleteFunc(slices.Clone(listed.Replicas), func(r *apiv1.Replica) bool { return r.Group != fmt.Sprint(id) })...)
	}
}

// joinTimeout allows for a group that has just been started.
const joinTimeout = 10 * time.Second

// checkRunning refuses a reserved group that doesn't serve: once it has joined, services are placed on it. The
// registry has no address of any other new group, so that is for whoever adds it to check.
func (s *Server) checkRunning(ctx context.Context, id uint32) error {
	listed := new(apiv1.DirectoryResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, queryTimeout); err != nil {
		return err
	}
	joined := slices.ContainsFunc(listed.Groups, func(g *apiv1.Group) bool { return g.Group == id })
	if joined || !slices.ContainsFunc(listed.Replicas, func(r *apiv1.Replica) bool { return r.Group == fmt.Sprint(id) }) {
		return nil
	}
	if err := s.learn(listed); err != nil {
		return err
	}
	for began := time.Now(); !s.observe(ctx, &apiv1.Group{Group: id}).HasQuorum(); {
		if time.Since(began) > joinTimeout || !process.Sleep(ctx, electionPoll) {
			return errorf(connect.CodeFailedPrecondition, "group %d has not joined, since it doesn't serve: start all of its nodes first", id)
		}
	}
	return nil
}

func (s *Server) learn(listed *apiv1.DirectoryResponse) error {
	if s.cfg.Learn == nil {
		return nil
	}
	if err := s.cfg.Learn(listed); err != nil {
		return unavailable("the gateway can't save the registry's directory: %v", err)
	}
	return nil
}

// learnMembers comes before any count of replicas: a machine that has been replaced says that it is ready until it hears of that.
// Without the registry, the members are those that this gateway last knew.
func (s *Server) learnMembers(ctx context.Context) {
	listed := new(apiv1.DirectoryResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, glanceTimeout); err == nil {
		_ = s.learn(listed) // what can't be saved is kept in memory
	}
}

// SetReplica records a replica's new machine, which ends the old one. It refuses if the group can't spare that.
func (s *Server) SetReplica(ctx context.Context, r *connect.Request[apiv1.SetReplicaRequest]) (*connect.Response[apiv1.SetReplicaResponse], error) {
	if group, err := grid.ParseGroup(r.Msg.Replica.GetGroup()); err == nil && group != grid.Gateways && !s.hasReplica(ctx, group, r.Msg.Replica.Index) {
		return nil, invalid("the replicas of %s are numbered from 0 to %d", nameOf(group), s.cfg.Sizes(group)-1)
	}
	listed := new(apiv1.DirectoryResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, queryTimeout); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(listed.Replicas, func(known *apiv1.Replica) bool { return proto.Equal(known, r.Msg.Replica) }) {
		return respond(new(apiv1.SetReplicaResponse), s.spread(ctx, listed, r.Msg.Replica))
	}
	if met := s.generationMet(r.Msg.Replica); !r.Msg.Issued && met > 1 && met >= r.Msg.Replica.GetGeneration() {
		return nil, errorf(connect.CodeAlreadyExists, "that node has had a machine of generation %d already", met)
	}
	// Two replacements must not each count on the replica that the other ends.
	r.Msg.DirectoryVersion = cmp.Or(r.Msg.DirectoryVersion, listed.Version)
	if r.Msg.DirectoryVersion > listed.Version {
		return nil, unavailable("the registry has answered with an older directory than that")
	}
	c := &request.Command{Kind: &request.Command_SetReplica{SetReplica: r.Msg}}
	response, err := checked[apiv1.SetReplicaResponse](ctx, s, c, s.checkSpared(ctx, r.Msg.Replica, listed))
	if err != nil {
		return nil, err
	}
	return respond(response.Msg, s.spread(ctx, listed, r.Msg.Replica))
}

// spread ends a node's old machine without waiting for each node to ask the registry. Its key may have been stolen, so all nodes
// must know. A gateway tells them of gateways ahead of any frame, and of a replica in its question. So one that answers has been told.
func (s *Server) spread(ctx context.Context, listed *apiv1.DirectoryResponse, news ...*apiv1.Replica) error {
	// The directory has the addresses of the groups that were added.
	err := s.learn(&apiv1.DirectoryResponse{Replicas: slices.Concat(listed.Replicas, news)})
	if err != nil {
		return err
	}
	nodes := s.replicasOf(grid.Registry)
	for _, g := range listed.Groups {
		if !g.Retired {
			nodes = append(nodes, s.replicasOf(grid.GroupID(g.Group))...)
		}
	}
	nodes = append(nodes, s.cfg.Router.Peers()...) // one that has not heard would relay for it
	nodes = slices.DeleteFunc(nodes, func(n grid.NodeID) bool {
		return slices.ContainsFunc(news, func(r *apiv1.Replica) bool { return n.Group.String() == r.Group && uint32(n.Index) == r.Index })
	})
	replaced := control.Append(nil, &apiv1.DirectoryResponse{Replicas: news})
	inParallel(nodes, func(node grid.NodeID) error {
		question := &control.Question{Kind: healthQuestion.Kind, Replaced: replaced}
		if node.Group == grid.Gateways {
			question.Kind = retiredQuestion.Kind // which gateways answer
		}
		_, err := s.askNode(ctx, node, question, glanceTimeout)
		return err
	})
	return nil
}

// generationMet returns the newest generation of a node that this gateway knows of, or 0.
func (s *Server) generationMet(replica *apiv1.Replica) uint32 {
	group, err := grid.ParseGroup(replica.GetGroup())
	if err != nil || s.cfg.Generation == nil {
		return 0
	}
	return s.cfg.Generation(grid.NodeID{Group: group, Index: uint16(replica.Index)})
}

// checkSpared refuses unless the other replicas of a group are a majority of it, are ready, and reach each other.
func (s *Server) checkSpared(ctx context.Context, replica *apiv1.Replica, listed *apiv1.DirectoryResponse) error {
	group, err := grid.ParseGroup(replica.GetGroup())
	live := slices.ContainsFunc(listed.Groups, func(g *apiv1.Group) bool { return g.Group == uint32(group) && !g.Retired })
	if err == nil && group == grid.Gateways && replica.Address == grid.NoMachine {
		return s.checkOtherGateways(ctx, replica.Index, listed)
	} else if err != nil || !live && group != grid.Registry {
		return nil // a gateway keeps nothing, and of the rest the registry says why
	}
	if slices.ContainsFunc(listed.Replicas, func(known *apiv1.Replica) bool {
		return known.Group == replica.Group && known.Index == replica.Index && known.Generation == replica.Generation && known.Address == replica.Address
	}) {
		return nil // only its signature is new, so no machine ends
	}
	// A machine that has been replaced says that it is ready until it hears of that.
	if err := s.learn(listed); err != nil {
		return err
	}
	// A new machine that has taken its place already, without the registry, is not the one that ends.
	ends := func(index uint32) bool {
		return index == replica.Index && s.generationMet(replica) != replica.Generation
	}
	observe := func() health.Observation {
		return health.Observation{Group: &apiv1.Group{Group: uint32(group)}, Replicas: health.Whole(inParallel(s.replicasOf(group), func(node grid.NodeID) *control.Health {
			if ends(uint32(node.Index)) {
				return nil
			}
			report, _ := s.askNode(ctx, node, provenHealthQuestion, 2*glanceTimeout)
			return report.GetHealth()
		}), nil)}
	}
	for began := time.Now(); ; {
		err := health.TryLinks(ctx, observe).CheckSpared(ends)
		if err == nil {
			return nil
		} else if time.Since(began) > spareTimeout || !process.Sleep(ctx, electionPoll) {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
}

// checkOtherGateways refuses to remove a gateway unless another answers.
func (s *Server) checkOtherGateways(ctx context.Context, index uint32, listed *apiv1.DirectoryResponse) error {
	if err := s.learn(listed); err != nil {
		return err
	}
	self := uint32(s.cfg.Router.Self().Index)
	removed := func(r *apiv1.Replica) bool {
		return r.Group == grid.Gateways.String() && r.Index == self && r.Address == grid.NoMachine
	}
	if self != index && !slices.ContainsFunc(listed.Replicas, removed) {
		return nil
	}
	if slices.Contains(inParallel(s.cfg.Router.Peers(), func(node grid.NodeID) bool {
		_, err := s.askNode(ctx, node, retiredQuestion, queryTimeout)
		return err == nil && uint32(node.Index) != index
	}), true) {
		return nil
	}
	return errorf(connect.CodeFailedPrecondition, "no other gateway answers, and a grid needs one: start or add another first")
}

// provenHealthQuestion isn't answered by a replica whose disk has begun to hang, however lately.
var provenHealthQuestion = &control.Question{Kind: &control.Question_Health{Health: true}, ProveDisks: true, TryLinks: true}

// spareTimeout allows for an election: the machine that has just died may have been the leader.
const spareTimeout = 3 * time.Second

// TrustDisks goes straight to the replicas, since the group that needs it has no leader, and may be the registry.
func (s *Server) TrustDisks(ctx context.Context, r *connect.Request[apiv1.TrustDisksRequest]) (*connect.Response[apiv1.TrustDisksResponse], error) {
	group, err := grid.ParseGroup(r.Msg.Group)
	if err != nil || group == grid.Gateways {
		return nil, invalid("%.64q is not a group: give its number, or registry", r.Msg.Group)
	}
	if len(r.Msg.Lives) == 0 {
		return respond(s.livesOf(ctx, group))
	}
	if !s.hasReplica(ctx, group, uint32(len(r.Msg.Lives)-1)) {
		return nil, invalid("%s has only %d replicas to vouch for", nameOf(group), s.cfg.Sizes(group))
	}
	trust := &control.Question{Kind: &control.Question_TrustDisks{TrustDisks: &control.Lives{Lives: r.Msg.Lives}}}
	response := &apiv1.TrustDisksResponse{Group: group.String()}
	for i, heard := range inParallel(s.replicasOf(group), func(node grid.NodeID) bool {
		report, err := s.askNode(ctx, node, trust, 2*glanceTimeout)
		return err == nil && report.Error == ""
	}) {
		if heard {
			response.Replicas = append(response.Replicas, uint32(i))
		}
	}
	if len(response.Replicas) == 0 {
		return nil, unavailable("no replica of %s has taken the word: they are out of touch, or have started again since it was given", nameOf(group))
	}
	s.note(ctx, "trust-disks", fmt.Sprintf("%s, replicas %v", nameOf(group), response.Replicas))
	return connect.NewResponse(response), nil
}

// livesOf returns the lives of those of a group's replicas that answer.
func (s *Server) livesOf(ctx context.Context, group grid.GroupID) (*apiv1.TrustDisksResponse, error) {
	lives := inParallel(s.replicasOf(group), func(node grid.NodeID) uint64 {
		report, _ := s.askNode(ctx, node, &control.Question{Kind: &control.Question_Health{Health: true}}, 2*glanceTimeout)
		return report.GetHealth().GetLife()
	})
	if lives = slices.DeleteFunc(lives, func(life uint64) bool { return life == 0 }); len(lives) == 0 {
		return nil, unavailable("no replica of %s has answered", nameOf(group))
	}
	return &apiv1.TrustDisksResponse{Lives: lives}, nil
}

// Drain closes a group, and says what is left to do.
func (s *Server) Drain(ctx context.Context, r *connect.Request[apiv1.DrainRequest]) (*connect.Response[apiv1.DrainResponse], error) {
	response := new(apiv1.DrainResponse)
	err := s.submit(ctx, &request.Command{Kind: &request.Command_Drain{Drain: r.Msg}}, response, commandTimeout)
	if err != nil || r.Msg.Undo {
		return respond(response, err)
	}
	if response.Plan, err = s.planDrain(ctx, r.Msg.Group); err != nil {
		return nil, err
	}
	survey, err := s.survey(ctx, true, queryTimeout)
	if err != nil {
		return nil, err
	}
	response.Services, response.WaitingFor = s.keepsGroup(ctx, survey, r.Msg.Group)
	if len(response.WaitingFor) == 0 {
		after, err := s.survey(ctx, true, queryTimeout) // the groups may have taken seconds to answer
		if err != nil {
			return nil, err
		}
		if !isDrained(survey, r.Msg.Group) || !isDrained(after, r.Msg.Group) { // it has a deleted service, or has been opened since
			response.WaitingFor = []string{"it to be drained again"}
		}
	}
	response.Safe = len(response.WaitingFor) == 0
	return connect.NewResponse(response), nil
}

// isDrained reports whether a group is closed, has no service, and is part of no move.
func isDrained(survey *request.Survey, id uint32) bool {
	return slices.Contains(survey.Drained, id) &&
		slices.ContainsFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == id && len(registryNeeds(survey, g)) == 0 })
}

// RetireGroup refuses unless Drain would call it safe or, for a dead group, unless that is down.
func (s *Server) RetireGroup(ctx context.Context, r *connect.Request[apiv1.RetireGroupRequest]) (*connect.Response[apiv1.RetireGroupResponse], error) {
	if r.Msg.Dead {
		return respond(new(apiv1.RetireGroupResponse), s.retireDead(ctx, r.Msg))
	}
	version, verdict := s.checkDrained(ctx, r.Msg.Group)
	c := &request.Command{CheckedVersion: &version, Kind: &request.Command_RetireGroup{RetireGroup: r.Msg}}
	response, err := checked[apiv1.RetireGroupResponse](ctx, s, c, verdict)
	if err == nil {
		s.shun(r.Msg.Group, r.Msg.Signature)
	}
	return response, err
}

// retireDead returns once nobody will take a group's word, should it come back. It is condemned first, which the other groups
// tell any gateway that asks. The gateways that don't ask stop: see router/lease.go. Only then is it retired, so that nobody
// is told that a service is gone while the group could still answer for it. At that the other groups close their streams to it.
func (s *Server) retireDead(ctx context.Context, q *apiv1.RetireGroupRequest) error {
	id := q.Group
	unfit, avoid := s.unfitGroups(ctx)
	acked := new(wrapperspb.UInt64Value)
	if err := s.submit(WithKey(ctx, ""), &request.Command{Kind: &request.Command_ProbeGroup{ProbeGroup: id}}, acked, commandTimeout); err != nil {
		return err
	}
	condemn := &request.Command{Acked: &acked.Value, Down: unfit, Avoid: avoid, RevivalBackup: q.Backup, RetirementSignature: q.Signature, Kind: &request.Command_CondemnGroup{CondemnGroup: id}}
	if _, err := checked[apiv1.RetireGroupResponse](ctx, s, condemn, s.checkDead(ctx, q)); err != nil {
		return err
	}
	s.shun(id, q.Signature)
	ctx, cancel := context.WithTimeout(WithKey(ctx, ""), deployTimeout) // the key is the first step's, and the second may be repeated
	defer cancel()
	informed, err := s.awaitHeard(ctx, id, func(r *control.Report) bool {
		return slices.Contains(r.GetCondemned(), id) || slices.Contains(r.GetRetired(), id)
	})
	if err == nil {
		err = s.awaitGateways(ctx, q, informed)
	}
	if lease := s.cfg.Router.Lease(); err == nil && !process.Sleep(ctx, lease+lease/10) { // clocks don't run at quite the same rate
		err = errors.New("a gateway that is cut off may not have stopped yet")
	}
	if err == nil {
		err = s.submit(ctx, &request.Command{Acked: &acked.Value, Down: unfit, Avoid: avoid, Kind: &request.Command_RetireGroup{RetireGroup: q}}, nil, commandTimeout)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return unavailable("%v", errors.Unwrap(err)) // since the first step has changed something
		}
	}
	if err == nil {
		_, err = s.awaitHeard(ctx, id, func(r *control.Report) bool { return slices.Contains(r.GetRetired(), id) })
	}
	if err != nil {
		return unavailable("the retirement has begun, and is not over (%v): keep the machines of group %d off, and run this again", err, id)
	}
	return nil
}

// isAwaited reports whether another group's retirement must wait for this one if it is silent. One that is condemned, and so has
// a signature, will never run its services again. Two lost groups would otherwise wait for each other.
func isAwaited(g *apiv1.Group) bool { return g.Services > 0 && len(g.Signature) == 0 }

// isCondemned asks afresh, since the group's own retirement may have begun meanwhile.
func (s *Server) isCondemned(ctx context.Context, id uint32) bool {
	survey, err := s.survey(ctx, false, queryTimeout)
	return err == nil && slices.ContainsFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == id && len(g.Signature) > 0 })
}

var retiredQuestion = &control.Question{Kind: &control.Question_Retired{Retired: true}, Confirmed: true}

// awaitHeard asks the other groups which are retired, until all have the news, and returns those. Like checkDead, it
// passes over a group that is silent and owns no service.
func (s *Server) awaitHeard(ctx context.Context, id uint32, hasNews func(*control.Report) bool) (informed []uint32, err error) {
	survey, err := s.survey(ctx, false, queryTimeout)
	if err != nil {
		return nil, errors.New("the registry no longer answers")
	}
	var mu sync.Mutex
	heard := inParallel(survey.Groups, func(g *apiv1.Group) bool {
		for g.Group != id {
			report, err := s.ask(ctx, grid.GroupID(g.Group), retiredQuestion, queryTimeout)
			if hasNews(report) {
				mu.Lock()
				informed = append(informed, g.Group)
				mu.Unlock()
				break
			} else if err != nil && (!isAwaited(g) || s.isCondemned(ctx, g.Group)) {
				break
			} else if !process.Sleep(ctx, electionPoll) {
				return false
			}
		}
		return true
	})
	if i := slices.Index(heard, false); i >= 0 {
		return nil, fmt.Errorf("group %d has not heard of it", survey.Groups[i].Group)
	}
	return informed, nil
}

// checkWarned refuses a retirement of which some gateway might never hear, if only the informed groups know of it. One that
// starts asks all of the first groups, so one of those is enough. One that never stops believes most of them. If that could mislead it,
// it is told by awaitGateways, unless it is an old machine that nobody speaks to.
func (s *Server) checkWarned(q *apiv1.RetireGroupRequest, listed *apiv1.DirectoryResponse, gateways int, informed []uint32) error {
	first, ignorant := 0, 0
	for _, g := range listed.Groups {
		if knows := slices.Contains(informed, g.Group); knows && slices.Contains(s.cfg.Groups, grid.GroupID(g.Group)) {
			first++
		} else if !knows {
			ignorant++ // also a retired one: if it was drained, it may still run, and nobody made sure that gateways heard of that
		}
	}
	replaced := slices.ContainsFunc(listed.Replicas, func(r *apiv1.Replica) bool { return r.Group == grid.Gateways.String() && r.Generation > 1 })
	for index := range gateways { // the registry is not told at once of an unchecked replacement
		replaced = replaced || s.generationMet(&apiv1.Replica{Group: grid.Gateways.String(), Index: uint32(index)}) > 1
	}
	if q.Erased || first > 0 && (first >= ignorant || !replaced) {
		return nil
	}
	return errorf(connect.CodeFailedPrecondition, "too few of the grid's first groups are left to warn every gateway off group %d: "+
		"bring groups back, or erase the machines of all that are gone and of all replaced gateways, and add --erased", q.Group)
}

// awaitGateways waits for every gateway to save that a group is condemned, if the groups that may never know could give one
// a lease by themselves. A gateway knows of the first groups at least.
func (s *Server) awaitGateways(ctx context.Context, q *apiv1.RetireGroupRequest, informed []uint32) error {
	id, listed := q.Group, new(apiv1.DirectoryResponse)
	check := func() error {
		if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, queryTimeout); err != nil {
			return errors.New("the registry no longer answers")
		}
		return errors.Unwrap(s.checkWarned(q, listed, s.cfg.Sizes(grid.Gateways), informed))
	}
	if err := check(); err != nil {
		return err
	}
	if 2*(len(listed.Groups)-len(informed)) <= len(s.cfg.Groups) {
		return nil
	}
	if err := s.learn(listed); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	for _, node := range s.cfg.Router.Peers() {
		for {
			if report, _ := s.askNode(waiting, node, retiredQuestion, glanceTimeout); slices.Contains(report.GetRetired(), id) {
				break
			} else if !process.Sleep(waiting, electionPoll) {
				return fmt.Errorf("so many groups are gone that every gateway must know, and %v doesn't: bring it back, or erase it and then replace or remove it", node)
			}
		}
	}
	return check() // a new machine may have answered in an old one's place
}

// gatewayTimeout ends well before a command's default timeout, so that the operator is told which gateway it is.
const gatewayTimeout = 20 * time.Second

// shun has this gateway ignore a retired group, now and after a restart.
func (s *Server) shun(id uint32, signature []byte) {
	if s.cfg.Retire != nil {
		s.cfg.Retire([]*apiv1.Group{{Group: id, Signature: signature}})
	}
	s.cfg.Router.Retire(grid.GroupID(id))
}

// checkDrained returns the version of the table for which its verdict holds.
func (s *Server) checkDrained(ctx context.Context, id uint32) (version uint64, verdict error) {
	survey, err := s.survey(ctx, true, queryTimeout)
	if err != nil {
		return 0, err
	}
	_, reasons := s.keepsGroup(ctx, survey, id)
	if len(reasons) == 0 {
		return survey.Version, nil
	}
	return 0, errorf(connect.CodeFailedPrecondition, "group %d is still needed: it waits for %s; run meridian drain %[1]d", id, strings.Join(reasons, ", and for "))
}

// checkDead refuses a group that could be drained instead, which loses nothing. It also wants each live group
// to have the table in which this one owns no service. Should this one come back at the last moment, it could
// otherwise acknowledge an outcome that was sent by a stale route, and be unable to pass it on. A group that doesn't
// answer is passed over only if it owns no service: it makes no outcomes, and may be the next to be retired.
func (s *Server) checkDead(ctx context.Context, q *apiv1.RetireGroupRequest) error {
	id := q.Group
	survey, err := s.survey(ctx, false, queryTimeout)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == id })
	switch {
	case i < 0:
		return nil // the registry says why
	case survey.Groups[i].Services > 0 && q.Backup == "":
		return errorf(connect.CodeFailedPrecondition, "group %d still owns %d services: bring it back, revive them from a backup, or delete them", id, survey.Groups[i].Services)
	case !s.staysDown(ctx, survey.Groups[i]):
		return errorf(connect.CodeFailedPrecondition, "group %d is not down: run meridian drain %[1]d, and retire it without --dead", id)
	}
	behind := inParallel(survey.Groups, func(g *apiv1.Group) bool {
		if g.Group == id || !slices.Contains(survey.Behind, g.Group) {
			return false
		}
		load := s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout)
		if load == nil { // a revival waits for it later, since it may be lost too, and then waits to be condemned itself
			return isAwaited(g) && q.Backup == ""
		}
		return load.Version < survey.Version
	})
	if i := slices.Index(behind, true); i >= 0 {
		return errorf(connect.CodeFailedPrecondition, "group %d has yet to hear of the latest table: try again, or see meridian status", survey.Groups[i].Group)
	}
	var live []uint32 // one that owns services is waited for, and so will know
	for i, up := range inParallel(survey.Groups, func(g *apiv1.Group) bool { return g.Group != id && (isAwaited(g) || s.answers(ctx, g.Group)) }) {
		if up {
			live = append(live, survey.Groups[i].Group)
		}
	}
	listed := new(apiv1.DirectoryResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, queryTimeout); err != nil {
		return err
	}
	return s.checkWarned(q, listed, s.cfg.Sizes(grid.Gateways), live)
}

func (s *Server) answers(ctx context.Context, id uint32) bool {
	_, err := s.ask(ctx, grid.GroupID(id), retiredQuestion, queryTimeout)
	return err == nil
}

// deadAfter is how long a group is watched before it may be retired as dead. One look is not enough: a gateway
// may need 2 s to learn the addresses of a group that has just been added.
const deadAfter = 5 * time.Second

func (s *Server) staysDown(ctx context.Context, g *apiv1.Group) bool {
	for began := time.Now(); time.Since(began) < deadAfter; {
		if s.observe(ctx, g).HasQuorum() || !process.Sleep(ctx, electionPoll) {
			return false
		}
	}
	return true
}

// keepsGroup returns what has to happen before a group can go without taking a call with it.
//
// The three looks follow a call's path, so that none slips between two of them. Once every group has the
// table in which this one owns nothing, none sends it anything new. Once their streams to it are then seen
// empty, it has all that they ever sent. And once its own are then seen empty, it has passed all that on.
func (s *Server) keepsGroup(ctx context.Context, survey *request.Survey, id uint32) (services uint32, reasons []string) {
	i := slices.IndexFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == id })
	if i < 0 {
		return 0, nil // the registry says why
	}
	group := survey.Groups[i]
	if group.Services == 0 && !s.observe(ctx, group).HasQuorum() {
		return 0, []string{fmt.Sprintf("it to answer (if it is gone for good: meridian retire %d --dead)", id)}
	}
	if reasons = registryNeeds(survey, group); len(reasons) > 0 {
		return group.Services, reasons
	}
	if behind := awaitTable(ctx, survey, func() (*request.Survey, error) { return s.survey(ctx, false, queryTimeout) }); len(behind) > 0 {
		return 0, []string{fmt.Sprintf("groups %v to hear of the latest table", behind)}
	}
	others := slices.Delete(slices.Clone(survey.Groups), i, i+1)
	for _, other := range inParallel(others, func(g *apiv1.Group) *apiv1.GroupStatus { return s.groupStatus(ctx, g) }) {
		if other.Condition == apiv1.Condition_CONDITION_DOWN || other.Leader == nil {
			reasons = append(reasons, fmt.Sprintf("group %s to come back, which may hold calls for it", other.Name))
		} else if slices.ContainsFunc(other.Backlog, func(b *apiv1.Backlog) bool { return b.To == fmt.Sprint(id) }) {
			reasons = append(reasons, fmt.Sprintf("the calls that group %s has sent it", other.Name))
		}
	}
	return 0, append(reasons, stillHolds(s.groupStatus(ctx, group))...)
}

func registryNeeds(survey *request.Survey, group *apiv1.Group) (reasons []string) {
	if group.Services > 0 {
		reasons = append(reasons, fmt.Sprintf("%d services to move", group.Services))
	}
	if slices.ContainsFunc(survey.Moving, func(m *request.Moving) bool { return m.Source == group.Group || m.Destination == group.Group }) {
		reasons = append(reasons, "its moves to end")
	}
	return reasons
}

// tableTimeout is how long groups are given to acknowledge what the registry has told them.
const tableTimeout = 3 * time.Second

// awaitTable waits for the groups to have the table of a survey, and returns those that don't. While services move,
// there may be no moment at which all have the latest.
func awaitTable(ctx context.Context, survey *request.Survey, again func() (*request.Survey, error)) []uint32 {
	behind := slices.Clone(survey.Behind)
	for began := time.Now(); len(behind) > 0 && time.Since(began) < tableTimeout && process.Sleep(ctx, electionPoll); {
		if now, err := again(); err == nil {
			behind = slices.DeleteFunc(behind, func(g uint32) bool { return !slices.Contains(now.Behind, g) || now.Acked[g] >= max(1, survey.Owed[g]) })
		}
	}
	return behind
}

func stillHolds(status *apiv1.GroupStatus) (reasons []string) {
	if status.Condition == apiv1.Condition_CONDITION_DOWN || status.Leader == nil || status.Load == nil {
		return []string{"it to answer"}
	}
	if status.Load.Waiting > 0 || len(status.Backlog) > 0 {
		reasons = append(reasons, "the calls that it holds to be passed on")
	}
	if status.Load.OldCopies > 0 {
		reasons = append(reasons, fmt.Sprintf("%d old copies to be freed, which slow replicas may still read", status.Load.OldCopies))
	}
	return reasons
}
