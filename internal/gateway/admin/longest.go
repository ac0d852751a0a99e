package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/tracing/stall"
	"meridian/internal/tracing/timeline"
)

// Busy nodes remember their timelines for a minute or less. So each gateway follows the moves, explains the longest wait
// of each while that can be done, and gives the explanation to the registry, which keeps it with the move.
//
// Every gateway does this, since only it knows its own clients' calls, and so none has to be elected. The registry keeps
// the longest that it is given, and a gateway doesn't explain a call if the registry has one as long already.

const (
	recordEvery = 2 * time.Second
	// explainAfter is the age at which a call is explained though its move goes on. By then it may have been outdone.
	explainAfter = 10 * time.Second
	// forgetAfter is the age beyond which a call is not worth asking about.
	forgetAfter = 2 * time.Minute
	// giveUpAfter is the age at which a wait is recorded unexplained, if the budget has had no room for it.
	giveUpAfter = 45 * time.Second
	// At most maxExplained calls are explained in each recordEvery. They are spread over explainOver, since together they would delay calls.
	maxExplained = 100
	explainOver  = time.Second
	// spansPerSecond take about a hundredth of a core to read and explain. A recorder may get ahead of that by spanCredit.
	spansPerSecond = 25_000
	spanCredit     = 10 * time.Second
	// keptShares is how many of an explanation's shares are kept with their nodes and details.
	keptShares = 8
)

// A watchedMove has started, and may yet get a longer wait than the registry has for it.
type watchedMove struct {
	view     *apiv1.Move
	service  stall.Service // with ID 0 until it has been looked up
	searched grid.Time     // the nodes have been asked for its slow calls up to this time

	longest timeline.Span
	pending bool               // the registry may not have a wait as long as that
	call    *apiv1.Explanation // of that, once it has been explained
}

func (m *watchedMove) overdue(now grid.Time) bool { return now.Sub(m.longest.End) >= giveUpAfter }

// A waitRecorder is one gateway's part in recording the moves' longest waits.
type waitRecorder struct {
	sequence *uint64 // of the last change to a move that it has seen
	moves    map[uint64]*watchedMove
	budget   spanBudget
}

func (s *Server) recordLongestWaits(ctx context.Context) {
	w := &waitRecorder{moves: map[uint64]*watchedMove{}}
	for ok := true; ok; ok = process.Sleep(ctx, recordEvery) {
		x := &explainer{Server: s, ctx: ctx}
		if w.follow(x); len(w.moves) > 0 {
			w.search(x)
			w.explain(x)
			w.submit(x)
			w.forget(x)
		}
	}
}

// follow learns of the moves that have started or ended. Like the other steps, it leaves what fails to the next round.
func (w *waitRecorder) follow(x *explainer) {
	for more := true; more; {
		list, err := x.ListMoves(x.ctx, connect.NewRequest(&apiv1.ListMovesRequest{Active: w.sequence == nil, ChangedSince: w.sequence}))
		if err != nil {
			return
		}
		w.sequence, more = &list.Msg.Sequence, list.Msg.More
		for _, view := range list.Msg.Moves {
			if m := w.moves[view.Id]; m != nil {
				m.view = view
			} else if started(view) {
				w.moves[view.Id] = &watchedMove{view: view}
			}
		}
	}
}

// search asks every node once for the latest slow calls of all the moves' services.
func (w *waitRecorder) search(x *explainer) {
	w.lookUp(x)
	now := x.cfg.Timeline.Now()
	q := timeline.Query{From: now, To: now, SlowCalls: true}
	var open []*watchedMove
	for _, m := range w.moves {
		if from, to := x.periodOf(m.view); m.service.ID != 0 && m.searched < to {
			// Searches overlap, since a wait may be recorded a little after its end.
			q.From = min(q.From, max(from, m.searched.Add(-recordEvery), now.Add(-forgetAfter)))
			q.Services, open = append(q.Services, m.service.ID), append(open, m)
		}
	}
	if len(open) == 0 {
		return
	}
	all, _ := x.slowCalls(q)
	byService := map[grid.ServiceID][]timeline.Span{}
	for _, call := range all {
		for _, id := range []grid.ServiceID{call.Service, grid.ServiceID(call.Number)} {
			byService[id] = append(byService[id], call)
		}
	}
	for _, m := range open {
		from, to := x.periodOf(m.view)
		m.searched = now
		for _, call := range byService[m.service.ID] {
			if call.End >= from && call.Start <= to && call.Length() > m.longest.Length() {
				m.longest, m.pending, m.call = call, true, nil
			}
		}
	}
}

// lookUp finds the services of new moves, and drops the moves of those that have been deleted.
func (w *waitRecorder) lookUp(x *explainer) {
	var addresses []string
	for _, m := range w.moves {
		if m.service.ID == 0 {
			addresses = append(addresses, m.view.Address)
		}
	}
	if len(addresses) == 0 {
		return
	}
	services, err := x.lookUp(addresses)
	for id, m := range w.moves {
		if m.service.ID == 0 && err == nil {
			if m.service = services[m.view.Address]; m.service.ID == 0 {
				delete(w.moves, id)
			}
		}
	}
}

// explain takes the calls that are due, the longest first, as far as the budget allows.
func (w *waitRecorder) explain(x *explainer) {
	var ids []uint64
	now := x.cfg.Timeline.Now()
	for id, m := range w.moves {
		_, to := x.periodOf(m.view)
		age := m.searched.Sub(m.longest.End)
		if m.pending && m.call == nil && (m.searched >= to || age >= explainAfter) && (w.budget.allows(now) || m.overdue(now)) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return
	}
	slices.SortFunc(ids, func(a, b uint64) int { return cmp.Compare(w.moves[b].longest.Length(), w.moves[a].longest.Length()) })
	hurried, cancel := context.WithTimeout(x.ctx, glanceTimeout)
	defer cancel()
	if list, err := x.ListMoves(hurried, connect.NewRequest(&apiv1.ListMovesRequest{Ids: ids[:min(len(ids), 4*maxExplained)]})); err == nil {
		for _, view := range list.Msg.Moves {
			if m := w.moves[view.Id]; m != nil && view.LongestWait.GetWait().AsDuration() >= m.longest.Length() {
				m.pending = false
			}
		}
	}
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return !w.moves[id].pending })
	ids = ids[:min(len(ids), maxExplained)]
	for _, id := range ids {
		m, now := w.moves[id], x.cfg.Timeline.Now()
		switch group := grid.GroupID(m.view.Destination); {
		case w.budget.allows(now):
			m.call = abridge(x.explainWait(m.longest, group))
		case m.overdue(now):
			m.call = x.partiesTo(m.longest, group).name(m.longest, x.unexplained(m.longest, "there were too many slow calls to explain them all"))
		default:
			continue
		}
		if w.budget.spend(now, x.spansRead.Swap(0)); !process.Sleep(x.ctx, explainOver/maxExplained) {
			return
		}
	}
}

// A spanBudget bounds the work of explaining. That grows with the spans that are read, and so with a wait's length and the
// load of the groups on its path: it is greatest just when the grid can least afford it.
type spanBudget struct {
	paidAt grid.Time // when all that has been read is paid for
}

func (b *spanBudget) allows(now grid.Time) bool { return b.paidAt.Sub(now) < spanCredit }

func (b *spanBudget) spend(now grid.Time, spans int64) {
	b.paidAt = max(b.paidAt, now).Add(time.Duration(spans) * time.Second / spansPerSecond)
}

// abridge adds up the smaller shares of each stage, so that the registry keeps under 1 KiB for a move.
func abridge(e *apiv1.Explanation) *apiv1.Explanation {
	if len(e.Shares) <= keptShares {
		return e
	}
	rest := map[string]time.Duration{}
	for _, s := range e.Shares[keptShares:] {
		rest[s.Stage] += s.Time.AsDuration()
	}
	e.Shares = e.Shares[:keptShares]
	for _, stage := range slices.Sorted(maps.Keys(rest)) {
		e.Shares = append(e.Shares, &apiv1.WaitShare{Stage: stage, Detail: "in smaller parts", Time: durationpb.New(rest[stage])})
	}
	slices.SortStableFunc(e.Shares, func(a, b *apiv1.WaitShare) int { return cmp.Compare(b.Time.AsDuration(), a.Time.AsDuration()) })
	return e
}

func (w *waitRecorder) submit(x *explainer) {
	waits := new(request.LongestWaits)
	for id, m := range w.moves {
		if m.call != nil && len(waits.Waits) < 2*maxExplained {
			waits.Waits = append(waits.Waits, &request.LongestWait{Move: id, Call: m.call})
		}
	}
	c := &request.Command{Kind: &request.Command_LongestWaits{LongestWaits: waits}}
	if len(waits.Waits) == 0 || x.submit(x.ctx, c, nil, recordEvery) != nil {
		return
	}
	for _, wait := range waits.Waits {
		m := w.moves[wait.Move]
		m.pending, m.call = false, nil
	}
}

// forget drops the moves that need nothing more, and those that have waited too long for their turn to be explained.
func (w *waitRecorder) forget(x *explainer) {
	now := x.cfg.Timeline.Now()
	maps.DeleteFunc(w.moves, func(_ uint64, m *watchedMove) bool {
		_, to := x.periodOf(m.view)
		return m.searched >= to && !m.pending || m.call == nil && to < now.Add(-forgetAfter)
	})
}
