package health

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// An Observation is what one group has answered.
type Observation struct {
	Group    *apiv1.Group      // as the registry lists it
	Replicas []*control.Health // by index; nil for one that has not answered
	Load     *control.Load     // nil if the leader has not answered
	At       time.Time         // when they were asked, by the clock of whoever wants the status
	// Relayed is the leader's answer by way of another node, if the gateway can't reach the leader itself.
	Relayed *control.Health
	// AtGateway is what the gateway itself has refused of the calls to the group's services.
	AtGateway []*control.Refused

	firstTries []*control.Health // by index, the first answers with links: see TryLinks
}

// Whole adds a nil to the answers of a group's replicas for each that the asker has never met. Only the replicas are sure
// to know the size of their group.
func Whole(answers []*control.Health, relayed *control.Health) []*control.Health {
	size := relayed.GetReplicas()
	for _, h := range answers {
		size = max(size, h.GetReplicas())
	}
	return append(answers, make([]*control.Health, max(0, int(min(size, grid.MaxReplicas))-len(answers)))...)
}

// HasQuorum reports whether a majority of the replicas follow a leader: by their own word or, if the gateway has
// only a relay to the group, by the leader's.
func (o Observation) HasQuorum() bool {
	majority := grid.Majority(len(o.Replicas))
	return o.ready() >= majority || o.Relayed.GetReady() && len(o.Relayed.Live) >= majority && o.answering() < majority
}

// NeedsRelay reports whether a leader has answered, though none of the replicas that were asked directly leads.
func (o Observation) NeedsRelay() bool {
	leader, _ := o.directLeader()
	return leader == nil && o.Load != nil
}

// MayBeElecting reports whether the group has no quorum, though enough replicas answer to make one.
func (o Observation) MayBeElecting() bool {
	return !o.HasQuorum() && o.answering() >= grid.Majority(len(o.Replicas))
}

// Answers reports whether any replica has been heard.
func (o Observation) Answers() bool { return o.answering() > 0 || o.Relayed != nil }

func (o Observation) ready() int { return o.count((*control.Health).GetReady) }

func (o Observation) answering() int {
	return o.count(func(h *control.Health) bool { return h != nil })
}

func (o Observation) count(counts func(*control.Health) bool) (n int) {
	for _, h := range o.Replicas {
		if counts(h) {
			n++
		}
	}
	return n
}

// leader returns nil if no leader has answered.
func (o Observation) leader() *control.Health {
	leader, _ := o.directLeader()
	return cmp.Or(leader, o.Relayed)
}

// directLeader returns nil if no replica that was asked directly leads. One that has been cut off may not know yet
// that there is another, so the highest term wins.
func (o Observation) directLeader() (leader *control.Health, index uint32) {
	for i, h := range o.Replicas {
		if h.GetRole() == "leader" && h.Term >= leader.GetTerm() {
			leader, index = h, uint32(i)
		}
	}
	return leader, index
}

// describe returns the figures of a group's status, without a judgement.
func (o Observation) describe() *apiv1.GroupStatus {
	status := &apiv1.GroupStatus{
		Name: grid.GroupID(o.Group.Group).String(), Group: o.Group.Group, Draining: o.Group.Draining, Load: describeLoad(o.Load),
	}
	for i, h := range o.Replicas {
		status.Replicas = append(status.Replicas, describeReplica(uint32(i), h))
		status.Replicas[i].Unreached = o.unreachedBy(i)
	}
	if leader, index := o.directLeader(); leader != nil {
		status.Leader = &index
	}
	for _, b := range o.leader().GetStreams() {
		status.Backlog = append(status.Backlog, &apiv1.Backlog{
			To: grid.GroupID(b.Group).String(), Bytes: b.Bytes, Age: durationpb.New(time.Duration(b.AgeNanos)),
		})
	}
	return status
}

func describeReplica(index uint32, h *control.Health) *apiv1.ReplicaStatus {
	if h == nil {
		return &apiv1.ReplicaStatus{Index: index, Role: "unreachable"}
	}
	return &apiv1.ReplicaStatus{
		Index: index, Role: h.Role, Ready: h.Ready, WaitingFor: h.WaitingFor,
		Term: h.Term, Commit: h.Commit, Applied: h.Applied, Checkpoint: h.Checkpoint,
		LogBytes: h.LogBytes, FreeBytes: h.FreeBytes, LastRepair: h.LastRepair, Zone: h.Zone, LeaderZone: h.LeaderZone,
		QueriesPerSecond: h.QueriesPerSecond,
	}
}

func describeLoad(l *control.Load) *apiv1.GroupLoad {
	if l == nil {
		return nil
	}
	return &apiv1.GroupLoad{
		Busy: l.Busy, CallsPerSecond: l.CallsPerSecond, Services: l.Services, Bytes: l.Bytes, Waiting: l.Waiting,
		Leaving: l.Leaving, Arriving: l.Arriving, OldCopies: l.OldCopies, Version: l.Version,
		Calls: l.Calls, Rejects: l.Rejects, Forwarded: l.Forwarded,
		WaitingMemory: describePool(l.WaitingMemory), RecordMemory: describePool(l.RecordMemory), UnansweredCalls: describePool(l.UnansweredCalls),
		Modules: uint32(len(l.Modules.GetIds())), LoadedModules: l.Modules.GetLoaded(), ModuleMemory: &apiv1.Usage{Held: l.Modules.GetBytes(), Limit: l.Modules.GetBudget()},
		LongestWait:    durationpb.New(time.Duration(l.LongestWaitNanos)),
		OverdueReplies: l.OverdueReplies.GetReplies(), OverdueServices: describeOverdue(l.OverdueReplies),
	}
}

func describeOverdue(overdue *control.OverdueReplies) (services []*apiv1.OverdueService) {
	for _, s := range overdue.GetNamed() {
		services = append(services, &apiv1.OverdueService{Address: s.Address, Replies: s.Replies, Oldest: durationpb.New(time.Duration(s.OldestNanos))})
	}
	return services
}

func describePool(p *control.Pool) *apiv1.Usage {
	return &apiv1.Usage{Held: p.GetUsed(), Limit: p.GetSize()}
}
