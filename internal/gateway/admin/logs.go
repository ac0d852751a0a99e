package admin

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Logs reads one epoch's lines, from the group that owned the service then. A former owner had frozen the service before
// the move was committed, so a confirmed read there has all of that epoch's lines.
func (s *Server) Logs(ctx context.Context, r *connect.Request[apiv1.LogsRequest]) (*connect.Response[apiv1.LogsResponse], error) {
	q := &control.LogQuestion{Epoch: 1}
	if after := r.Msg.After; after != "" {
		if _, err := fmt.Sscanf(after, "%d.%d", &q.Epoch, &q.After); err != nil || q.Epoch == 0 || logCursor(q.Epoch, q.After) != after {
			return nil, invalid("%.40q is not a place in a log: give the next of an earlier response", after)
		}
	}
	owners, err := s.locate(watching(ctx), r.Msg.Address, q.Epoch)
	if err != nil {
		return nil, err
	}
	group, former := grid.GroupID(owners.Groups[0]), len(owners.Groups) > 1
	lines := logLines{address: r.Msg.Address, group: uint32(group), names: map[string][]string{}}
	switch q.Service = owners.Service; {
	case owners.FirstEpoch < q.Epoch: // the registry's answer is a little old
		return connect.NewResponse(&apiv1.LogsResponse{Next: r.Msg.After}), nil
	case owners.FirstEpoch > q.Epoch:
		lines.missing("any lines from before the service's last %d moves are left out", len(owners.Groups)-1)
		q.Epoch, q.After = owners.FirstEpoch, 0
	}
	page := new(control.LogPage)
	if owners.FirstRetired {
		lines.missing("group %d ran the service before, and has been retired: any lines from there are gone", group)
	} else if read, err := s.readLog(ctx, group, q, former); err == nil {
		page = read
	} else if former && ctx.Err() == nil {
		lines.missing("group %d ran the service before, and doesn't answer: any lines from there are left out", group)
	} else {
		return nil, err
	}
	if page.Dropped {
		lines.missing("older lines have been dropped to make room")
	} else if page.OpenedAt != 0 {
		lines.missing("group %d has restarted: any lines from before that are gone", group)
	}
	for _, record := range page.Records {
		lines.addRecord(record, func(module []byte) []string { return s.namesOf(ctx, module) })
	}
	response := &apiv1.LogsResponse{Lines: lines.all, Next: logCursor(q.Epoch, page.Through), More: former}
	if former {
		response.Next = logCursor(q.Epoch+1, 0)
	}
	return connect.NewResponse(response), nil
}

func logCursor(epoch uint32, index uint64) string { return fmt.Sprintf("%d.%d", epoch, index) }

// readLog asks the leader. If that has restarted since, it begins with the page of the replica that has run longest.
func (s *Server) readLog(ctx context.Context, group grid.GroupID, q *control.LogQuestion, former bool) (*control.LogPage, error) {
	askLeader := func(after uint64) (*control.LogPage, error) {
		from := &control.LogQuestion{Service: q.Service, Epoch: q.Epoch, After: after}
		report, err := s.ask(ctx, group, &control.Question{Confirmed: former, Kind: &control.Question_Log{Log: from}}, queryTimeout)
		return report.GetLog(), err
	}
	leaders, err := askLeader(q.After)
	if err != nil || leaders.OpenedAt == 0 || leaders.Dropped {
		return leaders, err
	}
	longest := leaders
	for _, page := range inParallel(s.replicasOf(group), func(node grid.NodeID) *control.LogPage {
		report, _ := s.askNode(ctx, node, &control.Question{Kind: &control.Question_Log{Log: q}}, glanceTimeout)
		return report.GetLog()
	}) {
		if page != nil && page.OpenedAt < longest.OpenedAt && page.Through >= leaders.OpenedAt {
			longest = page
		}
	}
	rest, err := askLeader(longest.Through) // a follower is a little behind
	if err != nil || rest.OpenedAt != 0 || rest.Dropped {
		return leaders, nil
	}
	longest.Records, longest.Through = append(longest.Records, rest.Records...), rest.Through
	return longest, nil
}
