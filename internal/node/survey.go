package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/upgrade"
)

const (
	surveyTimeout = time.Second
	surveyResend  = 200 * time.Millisecond
	maxQuestions  = 8 // that wait for an answer; more are dropped, and come again
)

// A surveyor carries a rollout's questions from a gateway to every node, and the answers back, in frames that pass between
// all formats. In a gateway it is the admin.Upgrader.
type surveyor struct {
	node      *node
	questions chan question
	open      sync.Map // a questionID → the chan *apiv1.NodeRollout that waits for its answer
}

type questionID struct {
	peer   grid.NodeID
	number uint64
}

type question struct {
	questionID
	stage *apiv1.SignedStaging
}

func newSurveyor(n *node) *surveyor {
	return &surveyor{node: n, questions: make(chan question, maxQuestions)}
}

func (s *surveyor) send(id questionID, m *apiv1.NodeRolloutMessage) {
	s.node.transport.Send(id.peer, grid.Urgent, control.Append(grid.AppendExchange(nil, grid.FrameRollout, id.number, nil), m))
}

func (s *surveyor) receive(from grid.NodeID, frame []byte) {
	number, body, err := grid.DecodeExchange(frame[1:])
	id, m := questionID{from, number}, new(apiv1.NodeRolloutMessage)
	switch {
	case err != nil || proto.Unmarshal(body, m) != nil:
	case m.Answer != nil:
		if answer, awaited := s.open.LoadAndDelete(id); awaited {
			answer.(chan *apiv1.NodeRollout) <- m.Answer
		}
	case from.Group == grid.Gateways:
		select {
		case s.questions <- question{id, m.Stage}:
		default:
		}
	}
}

// run answers questions until ctx ends.
func (s *surveyor) run(ctx context.Context) {
	for stager := (&stager{node: s.node}); ; {
		select {
		case q := <-s.questions:
			s.send(q.questionID, &apiv1.NodeRolloutMessage{Answer: stager.answer(ctx, q.stage)})
		case <-ctx.Done():
			return
		}
	}
}

// Survey implements admin.Upgrader.
func (s *surveyor) Survey(ctx context.Context, stage *apiv1.SignedStaging) []*apiv1.NodeRollout {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	members := s.node.members()
	answers := make([]*apiv1.NodeRollout, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			answers[i] = s.ask(ctx, question{questionID{m.ID(), rand.Uint64()}, stage})
			answers[i].Node, answers[i].Address = m.ID().String(), m.Address
		})
	}
	asking.Wait()
	return answers
}

func (s *surveyor) ask(ctx context.Context, q question) *apiv1.NodeRollout {
	answer := make(chan *apiv1.NodeRollout, 1)
	s.open.Store(q.questionID, answer)
	defer s.open.Delete(q.questionID)
	for {
		s.send(q.questionID, &apiv1.NodeRolloutMessage{Stage: q.stage})
		select {
		case a := <-answer:
			return a
		case <-time.After(surveyResend):
		case <-ctx.Done():
			return new(apiv1.NodeRollout)
		}
	}
}

// Verify implements admin.Upgrader.
func (s *surveyor) Verify(order *upgrade.Order) error { return s.node.upgrader.verify(order) }

// Agent implements admin.Upgrader.
func (s *surveyor) Agent() *upgrade.Agent { return s.node.upgrader.agent.Load() }

// Members implements admin.Upgrader.
func (s *surveyor) Members() []grid.NodeID { return s.node.memberIDs() }

// members returns all the nodes that this one knows of, in order, but for those of retired groups, and removed gateways.
func (n *node) members() []topology.Member {
	all := slices.SortedFunc(maps.Values(*n.directory.members.Load()), func(a, b topology.Member) int { return topology.Compare(a.ID(), b.ID()) })
	return slices.DeleteFunc(all, func(m topology.Member) bool { return n.retirees.has(m.Node.Group) || m.Removed() })
}

func (n *node) memberIDs() (ids []grid.NodeID) {
	for _, m := range n.members() {
		ids = append(ids, m.ID())
	}
	return ids
}
