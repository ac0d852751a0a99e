package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/platform/process"
)

// A follower keeps up with the registry's list of moves.
type follower struct {
	api apiv1connect.GridClient

	mu       sync.Mutex
	moves    map[uint64]*apiv1.Move
	sequence uint64
	changed  chan struct{} // closed at the next change
}

func newFollower(api apiv1connect.GridClient) *follower {
	return &follower{api: api, moves: map[uint64]*apiv1.Move{}, changed: make(chan struct{})}
}

// follow polls until ctx ends. A gap between polls spares the registry, and makes the news that much older.
func (f *follower) follow(ctx context.Context, gap time.Duration) {
	for process.Sleep(ctx, gap) {
		if err := f.poll(ctx, time.Second); err != nil {
			process.Sleep(ctx, retryGap)
		}
	}
}

// poll learns of all changes, waiting up to the given time if there are none.
func (f *follower) poll(ctx context.Context, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait+attemptTime)
	defer cancel()
	for {
		f.mu.Lock()
		request := &apiv1.ListMovesRequest{ChangedSince: new(f.sequence), Wait: durationpb.New(wait)}
		f.mu.Unlock()
		response, err := f.api.ListMoves(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		if f.learn(response.Msg.Moves, response.Msg.Sequence); !response.Msg.More {
			return nil
		}
	}
}

func (f *follower) learn(moves []*apiv1.Move, sequence uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sequence = max(f.sequence, sequence)
	for _, m := range moves {
		if m.Sequence >= f.moves[m.Id].GetSequence() {
			f.moves[m.Id] = m
		}
	}
	if len(moves) > 0 {
		close(f.changed)
		f.changed = make(chan struct{})
	}
}

// list returns the moves by id, without those that are only staged, and a channel that is closed when they next change.
func (f *follower) list() (moves []*apiv1.Move, changed <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.moves)) {
		if m := f.moves[id]; !m.Staged {
			moves = append(moves, m)
		}
	}
	return moves, f.changed
}

// staged returns the moves that list leaves out.
func (f *follower) staged() []*apiv1.Move {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(f.moves)), func(m *apiv1.Move) bool { return !m.Staged })
}

// await calls done with the moves, now and after each change, until it is satisfied or ctx ends.
func (f *follower) await(ctx context.Context, done func([]*apiv1.Move) bool) bool {
	for {
		moves, changed := f.list()
		if done(moves) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// finish waits for all moves to end or be staged, as long as any of them gets on.
func (f *follower) finish(ctx context.Context) {
	// The registry itself aborts a move that makes no progress, which this must leave it time to do.
	const limit = 3 * time.Minute
	_, changed := f.list()
	for since, wait := time.Now(), time.Duration(0); time.Since(since) < limit && ctx.Err() == nil; wait = time.Second {
		select {
		case <-changed:
			since = time.Now()
		default:
		}
		_, changed = f.list()
		if err := f.poll(ctx, wait); err != nil {
			process.Sleep(ctx, retryGap)
		} else if moves, _ := f.list(); !slices.ContainsFunc(append(moves, f.staged()...), underWay) {
			return
		}
	}
}

func underWay(m *apiv1.Move) bool { return !m.AtRest() }

func committed(m *apiv1.Move) bool {
	return m.Phase == apiv1.Phase_PHASE_COMMITTED || m.Phase == apiv1.Phase_PHASE_DONE
}

// reached returns when a move got to a phase or past it, if it has done so other than by an abort.
func reached(m *apiv1.Move, phase apiv1.Phase) (time.Time, bool) {
	for _, step := range m.Timeline {
		if step.Phase >= phase && step.Phase != apiv1.Phase_PHASE_ABORTED {
			return step.At.AsTime(), true
		}
	}
	return time.Time{}, false
}

// ended returns when a move was done or aborted.
func ended(m *apiv1.Move) (time.Time, bool) {
	if !m.Phase.Ended() || len(m.Timeline) == 0 {
		return time.Time{}, false
	}
	return m.Timeline[len(m.Timeline)-1].At.AsTime(), true
}

const (
	attemptTime = 3 * time.Second
	retryGap    = 50 * time.Millisecond
)

// insist sends a request that is safe to repeat until the grid gives a definite answer, or ctx ends.
func insist[Q, A any](ctx context.Context, attempt time.Duration, call func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), request *Q) (*A, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, attempt)
		response, err := call(attemptCtx, connect.NewRequest(request))
		cancel()
		if err == nil {
			return response.Msg, nil
		}
		if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded || !process.Sleep(ctx, retryGap) {
			return nil, err
		}
	}
}
