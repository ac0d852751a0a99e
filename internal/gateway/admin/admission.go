package admin

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/outcome"
	"meridian/internal/statemachine/registry/request"
)

// Every request of the API takes the time of the registry or of the groups, and no service is charged for it. So each account has
// only a few under way at a gateway, and its others wait here. journal/sharing-among-tenants.md lists all that they can reach from there.
const (
	turnsPerAccount = 16
	// A request that lasts longer than this waits for something, such as a group that is down or a slow reader. It goes on without its turn.
	longestTurn = time.Second
	// turnWait is how long a request waits for one before it is refused.
	turnWait = 10 * time.Second
)

// accountOf returns whose share a request takes: see request.Account.
func accountOf(ctx context.Context) string {
	caller := Caller(ctx)
	return request.Account(scopeOf(ctx) == nil, caller.Tenant, caller.Subject)
}

// onBehalf returns a question that says who waits for it, and for how long.
func onBehalf(ctx context.Context, q *control.Question, timeout time.Duration) *control.Question {
	q = proto.CloneOf(q)
	q.Asker = &control.Asker{Account: accountOf(ctx), Id: rand.Uint64(), PatienceNanos: int64(within(ctx, timeout))}
	return q
}

// Admit waits for a request's turn. That ends when done has been called and the router has let go of all that the request
// has given it, so a client gains nothing by hanging up.
func (s *Server) Admit(ctx context.Context, procedure string) (_ context.Context, done func(), _ error) {
	if RunsHandler(procedure) || accountOf(ctx) == "" { // calls have the router's own admission
		return ctx, func() {}, nil
	}
	patient, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	endTurn, err := s.admitted.take(patient)
	if ctx.Err() != nil && err != nil {
		return nil, nil, err
	} else if err != nil {
		refusal := errorf(connect.CodeResourceExhausted, "this request has waited %v behind others of its tenant or subject: send fewer at once", turnWait).(*connect.Error)
		refusal.Meta().Set("Meridian-Code", outcome.RateLimited.String())
		return nil, nil, refusal
	}
	overdue := time.AfterFunc(longestTurn, endTurn)
	var holders atomic.Int64
	holders.Store(1)
	done = func() {
		if holders.Add(-1) == 0 {
			overdue.Stop()
			endTurn()
		}
	}
	outer := holdOf(ctx)
	return WithHold(ctx, func() func() {
		holders.Add(1)
		letGo := outer()
		return func() { letGo(); done() }
	}), done, nil
}
