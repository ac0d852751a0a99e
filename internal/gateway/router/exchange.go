package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// An exchange is a request that waits for its response.
type exchange struct {
	id       uint64
	frame    []byte
	leaderOf *group      // it goes to this group's leader or, if that is nil,
	node     grid.NodeID // to this replica
	direct   bool        // it takes no relay
	deadline time.Duration
	resendAt time.Duration
	backoff  time.Duration
	done     func(response []byte, err error) // nil once it has been called
}

// Submit has a group's leader put body in the log, and gives done the state machine's response, or
// ErrTimeout. The body may be put there more than once, always with the same id.
func (r *Router) Submit(to grid.GroupID, body []byte, timeout time.Duration, done func(response []byte, err error)) {
	r.do(func() {
		r.begin(&exchange{leaderOf: r.group(to), backoff: r.limits.FirstResend.Get(), done: done}, grid.FrameSubmit, body, timeout)
	})
}

// Ask puts a question to a group's leader. A report whose Error is set is passed on like any other.
func (r *Router) Ask(of grid.GroupID, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	r.do(func() { r.ask(&exchange{leaderOf: r.group(of)}, q, timeout, done) })
}

// AskNode puts a question to one replica. One about its health takes no relay, so that a cut link shows in the status.
func (r *Router) AskNode(node grid.NodeID, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	r.do(func() { r.ask(&exchange{node: node, direct: q.GetHealth()}, q, timeout, done) })
}

// Leader tells done who seems to lead a group.
func (r *Router) Leader(of grid.GroupID, done func(grid.Leadership)) {
	r.do(func() {
		g := r.group(of)
		done(grid.Leadership{Term: g.leader.Term, Index: g.leader.Index, Known: g.usable()})
	})
}

func (r *Router) ask(e *exchange, q *control.Question, timeout time.Duration, done func(*control.Report, error)) {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(q)
	if err != nil {
		done(nil, err)
		return
	}
	e.backoff = r.limits.FirstAskAgain.Use()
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
	r.begin(e, grid.FrameAsk, body, timeout)
}

func (r *Router) begin(e *exchange, kind grid.FrameKind, body []byte, timeout time.Duration) {
	e.id, e.deadline = r.world.Random(), r.now+timeout
	e.frame = grid.AppendExchange(nil, kind, e.id, body)
	r.exchanges[e.id] = e
	r.waiting = append(r.waiting, e)
	r.sendExchange(e)
}

func (r *Router) sendExchange(e *exchange) {
	if g := e.leaderOf; g != nil {
		if !g.usable() {
			return
		}
		e.node = g.leaderNode()
	}
	e.resendAt = r.now + e.backoff
	var by grid.Path
	if g := r.groups[e.node.Group]; g != nil && !e.direct {
		by = g.path.Path
	}
	r.sendBy(by, e.node, e.frame)
}

func (r *Router) takeResponse(from grid.GroupID, content []byte) {
	id, body, err := grid.DecodeExchange(content)
	if e := r.exchanges[id]; err == nil && e != nil && e.node.Group == from {
		r.end(e, body, nil)
	}
}

func (r *Router) end(e *exchange, response []byte, err error) {
	done := e.done
	e.done, e.frame = nil, nil
	delete(r.exchanges, e.id)
	done(response, err)
}

func (r *Router) tendExchanges() {
	// Ending one exchange may begin another, which lengthens the list behind the part that is walked.
	for _, e := range r.waiting {
		switch {
		case e.done == nil:
			continue
		case e.deadline <= r.now:
			r.end(e, nil, ErrTimeout)
		case e.resendAt <= r.now && (e.leaderOf == nil || e.leaderOf.usable()):
			e.backoff = r.backOff(e.backoff)
			r.sendExchange(e)
		}
		if e.leaderOf != nil {
			e.leaderOf.wanted = true
		}
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(e *exchange) bool { return e.done == nil })
}
