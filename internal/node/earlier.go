package node

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// AskEarlierBuild implements admin.Upgrader.
func (s *surveyor) AskEarlierBuild(ctx context.Context, node grid.NodeID, q *control.Question) *control.Report {
	n := s.node
	if !q.GetHealth() && q.GetTrustDisks() == nil || node.Group == grid.Gateways || !n.transport.HasOtherFormats(node) {
		return nil
	}
	var earlier []versions.Set
	for _, order := range s.Agent().Orders() {
		if from := versions.Of(order.From); slices.Compare(from, formats.Current) < 0 {
			earlier = append(earlier, from)
		}
	}
	if len(earlier) == 0 {
		return nil
	}
	response, err := n.transport.AskEarlierBuild(ctx, node, earlier, control.Append(nil, q))
	report := new(control.Report)
	if err != nil || proto.Unmarshal(response, report) != nil {
		return nil
	}
	if h := report.Health; h != nil { // it can serve none of this gateway's calls, and is about to restart
		waitingFor := "its switch to the grid's build"
		if h.WaitingFor != "" {
			waitingFor += ", and first for " + h.WaitingFor
		}
		report.Health = &control.Health{
			Role: "recovering", WaitingFor: waitingFor,
			Zone: h.Zone, Life: h.Life, Term: h.Term, Commit: h.Commit, Applied: h.Applied, Checkpoint: h.Checkpoint, LogBytes: h.LogBytes, FreeBytes: h.FreeBytes,
		}
	}
	return report
}
