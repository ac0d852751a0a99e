package stall

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// Which frames carried a client's call and its outcome is not recorded. They are taken to be the first that the gateway sent
// to the group after the call's start, and the last that it got from there before the call's end.

// wayIn returns the time that the call spent between the gateway and a group's leader, if both have a record of it.
func (r *replay) wayIn(g *group) spans {
	sent, ok := r.gateway.spans[timeline.CallsSent].from(r.call.Start.Add(-timeline.FrameGap)).first(func(s span) bool { return s.Peer == g.id })
	if !ok {
		return nil
	}
	for _, received := range slices.Backward(g.leader[timeline.CallsReceived]) {
		if notLater := int32(received.Number-sent.Number) <= 0; notLater && received.Entry == r.gateway.index { // attempts wrap around
			return r.between(sent.End, received.End)
		}
	}
	return nil
}

// wayOut is wayIn for the outcome.
func (r *replay) wayOut(g *group) spans {
	for _, received := range slices.Backward(r.gateway.spans[timeline.AnswersReceived]) {
		if received.Peer != g.id || received.End > r.call.End {
			continue
		}
		sent, ok := g.leader[timeline.AnswersSent].first(func(s span) bool { return s.Entry == r.gateway.index && s.Number == received.Number })
		if !ok {
			break
		}
		return r.between(sent.End, received.End)
	}
	return nil
}

func (r *replay) between(from, to grid.Time) spans {
	if from >= to {
		return nil
	}
	return spans{{timeline.Span{Start: from, End: to}, r.gateway}}
}

// heldBack returns the times in which the gateway kept the call in its service's backlog. Calls leave that in order, so
// they are the holds of the calls that came before it, and of the next one on record if that came soon after.
func (r *replay) heldBack() spans {
	return slices.DeleteFunc(r.gateway.spans[timeline.HeldBack].of(r.call.Service.ID).from(r.call.Start), func(s span) bool {
		came := s.Start.Add(-time.Duration(s.Number))
		return came.Sub(r.call.Start) > s.End.Sub(came)/timeline.HeldBackGrain
	})
}
