package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// An asker sends commands and questions, and resends them until they have a response or their time is up.
type asker struct {
	*env
	links     *links
	exchanges map[uint64]*exchange
	waiting   []*exchange // the same in order, and until the next tick some that are done
}

// An exchange is a request that waits for its response.
type exchange struct {
	id        uint64
	frame     []byte
	leaderOf  *group      // it goes to this group's leader or, if that is nil,
	impatient bool        // it ends if that leader is missing, since others can answer
	node      grid.NodeID // to this replica
	direct    bool        // it takes no relay
	deadline  time.Duration
	resendAt  time.Duration
	backoff   time.Duration
	done      func(response []byte, err error) // nil once it has been called
}

// Submit has a group's leader put body in the log, and gives done the state machine's response, or
// ErrTimeout. The body may be put there more than once, always with the same id.
func (r *Router) Submit(to grid.GroupID, body []byte, timeout time.Duration, done func(response []byte, err error)) {
	r.do(func() {
		r.asker.begin(&exchange{leaderOf: r.links.group(to), backoff: r.limits.FirstResend.Get(), done: done}, grid.FrameSubmit, body, timeout)
	})
}

// Ask puts a question to a group's leader. A report whose Error is set is passed on like any other.
func (r *Router) Ask(of grid.GroupID, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	r.do(func() { r.asker.ask(&exchange{leaderOf: r.links.group(of)}, q, timeout, done) })
}

// AskNode puts a question to one replica. One about its health takes no relay, so that a cut link shows in the status.
func (r *Router) AskNode(node grid.NodeID, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	r.do(func() { r.asker.ask(&exchange{node: node, direct: q.GetHealth()}, q, timeout, done) })
}

// Leader tells done who seems to lead a group.
func (r *Router) Leader(of grid.GroupID, done func(grid.Leadership)) {
	r.do(func() {
		g := r.links.group(of)
		done(grid.Leadership{Term: g.leader.Term, Index: g.leader.Index, Known: g.usable()})
	})
}

func (a *asker) ask(e *exchange, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(q)
	if err != nil {
		done(nil, err)
		return
	}
	e.backoff = a.limits.FirstAskAgain.Use()
	e.done = func(response []byte, err error) {
		report := new(control.Report)
		if err == nil {
			err = proto.Unmarshal(response, report)
		}
		if err != nil {
			report = nil
		}
		done(report, err)
	}
	a.begin(e, grid.FrameAsk, body, timeout)
}

func (a *asker) begin(e *exchange, kind grid.FrameKind, body []byte, timeout time.Duration) {
	e.id, e.deadline = a.world.Random(), a.now+timeout
	e.frame = grid.AppendExchange(nil, kind, e.id, body)
	a.exchanges[e.id] = e
	a.waiting = append(a.waiting, e)
	a.send(e)
}

func (a *asker) send(e *exchange) {
	if g := e.leaderOf; g != nil {
		if !g.usable() {
			return
		}
		e.node = g.leaderNode()
	}
	e.resendAt = a.now + e.backoff
	var by grid.Path
	if g := a.links.groups[e.node.Group]; g != nil {
		if e.resendAt += g.roundTrip; !e.direct {
			by = g.path.Path
		}
	}
	a.links.sendBy(by, e.node, e.frame)
}

func (a *asker) takeResponse(from grid.GroupID, content []byte) {
	id, body, err := grid.DecodeExchange(content)
	if e := a.exchanges[id]; err == nil && e != nil && e.node.Group == from {
		a.end(e, body, nil)
	}
}

func (a *asker) end(e *exchange, response []byte, err error) {
	done := e.done
	e.done, e.frame = nil, nil
	delete(a.exchanges, e.id)
	done(response, err)
}

func (a *asker) tend() {
	// Ending one exchange may begin another, which lengthens the list behind the part that is walked.
	for _, e := range a.waiting {
		switch {
		case e.done == nil:
			continue
		case e.deadline <= a.now, e.impatient && a.links.missing(e.leaderOf):
			a.end(e, nil, ErrTimeout)
		case e.resendAt <= a.now && (e.leaderOf == nil || e.leaderOf.usable()):
			e.backoff = a.backOff(e.backoff)
			a.send(e)
		}
		if e.leaderOf != nil {
			e.leaderOf.wanted = true
		}
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(e *exchange) bool { return e.done == nil })
}

// resend sends again all that wait for a group's leader.
func (a *asker) resend(g *group) {
	for _, e := range a.waiting {
		if e.done != nil && e.leaderOf == g {
			a.send(e)
		}
	}
}
