package router

import (
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// Gateways returns how many there are.
func (r *Router) Gateways() int { return len(r.cfg.Gateways()) }

// Peers returns the other gateways.
func (r *Router) Peers() (peers []grid.NodeID) {
	for _, index := range r.cfg.Gateways() {
		if index != r.cfg.Gateway {
			peers = append(peers, grid.NodeID{Group: grid.Gateways, Index: index})
		}
	}
	return peers
}

// CutOff tells done whether this gateway seems to be cut off from the grid: there are other gateways, and neither most of them nor
// the registry's leader answer in time. A silent gateway alone shows nothing, since it may be dead.
func (r *Router) CutOff(timeout time.Duration, done func(bool)) {
	r.do(func() {
		peers := r.Peers()
		if len(peers) == 0 {
			done(false)
			return
		}
		witnesses := []*exchange{{leaderOf: r.links.group(grid.Registry)}}
		for _, peer := range peers {
			witnesses = append(witnesses, &exchange{node: peer})
		}
		left, heardPeers, heardRegistry := len(witnesses), 0, false
		for _, e := range witnesses {
			r.asker.ask(e, &control.Question{Kind: &control.Question_Retired{Retired: true}}, timeout, func(_ *control.Report, err error) {
				if e.leaderOf != nil {
					heardRegistry = err == nil
				} else if err == nil {
					heardPeers++
				}
				if left--; left == 0 {
					done(!heardRegistry && 2*heardPeers <= len(peers))
				}
			})
		}
	})
}

// FixedGateways is Config.Gateways for a grid that keeps the n that it began with.
func FixedGateways(n int) func() []uint16 {
	all := make([]uint16, n)
	for i := range all {
		all[i] = uint16(i)
	}
	return func() []uint16 { return all }
}

// StandIn has a function answer the questions for the registry that other gateways put to this one. It is called on the lane, and must not block.
func (r *Router) StandIn(answer func(*control.Question) *control.Report) {
	r.do(func() { r.standIn = answer })
}

// takeFromGateway serves the questions that gateways put to each other, and takes the responses to this one's.
func (r *Router) takeFromGateway(from grid.NodeID, frame []byte) {
	switch id, body, err := grid.DecodeExchange(frame[1:]); {
	case err != nil:
	case grid.FrameKind(frame[0]) == grid.FrameResponse:
		if e := r.asker.exchanges[id]; e != nil && e.node == from {
			r.asker.takeResponse(from.Group, frame[1:])
		}
	case grid.FrameKind(frame[0]) == grid.FrameAsk:
		if report := r.answerGateway(body); report != nil {
			r.world.Send(from, grid.Urgent, grid.AppendExchange(nil, grid.FrameResponse, id, control.Append(nil, report)))
		}
	}
}

// answerGateway leaves the registry's questions to the stand-in. The other question is which groups this gateway has given up, also after
// a restart. That is for when so many are retired that they could give it a lease by themselves.
func (r *Router) answerGateway(question []byte) *control.Report {
	if q := new(control.Question); proto.Unmarshal(question, q) == nil && q.GetRegistry() != nil && r.standIn != nil {
		return r.standIn(q)
	}
	if r.cfg.Keep == nil {
		return nil
	}
	var groups []grid.GroupID
	report := new(control.Report)
	for _, g := range r.links.ordered {
		if g.retired {
			groups = append(groups, g.id)
		}
	}
	for _, kept := range r.cfg.Keep(groups) {
		report.Retired = append(report.Retired, uint32(kept))
	}
	return report
}
