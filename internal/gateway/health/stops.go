package health

import (
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A replica is ready if it hears its leader, which may be the one that is to stop. So a group can spare replicas only if
// a majority of it stays, is ready, and has just shown that each of them reaches the others.

const (
	// linkTime is how long replicas get to connect to each other, and answer.
	linkTime = 2 * time.Second
	linkPoll = 50 * time.Millisecond
)

// TryLinks observes a group until its ready replicas have all answered each other, or have had the time to.
// The question that observe asks must have TryLinks set.
func TryLinks(ctx context.Context, observe func() Observation) Observation {
	first := make([]*control.Health, grid.MaxReplicas)
	var until time.Time
	for {
		late := !until.IsZero() && time.Now().After(until)
		o, cut := observe(), false
		o.firstTries = first
		for i, h := range o.Replicas {
			if h.GetLinks() != nil && (first[i] == nil || first[i].Life != h.Life) {
				first[i] = h
			}
			cut = cut || len(o.unreachedBy(i)) > 0
		}
		if until.IsZero() {
			until = time.Now().Add(linkTime)
		}
		if !cut || late || !process.Sleep(ctx, linkPoll) {
			return o
		}
	}
}

// unreachedBy returns the ready peers that have answered none of a ready replica's pings since TryLinks began.
func (o Observation) unreachedBy(index int) (peers []uint32) {
	h := o.Replicas[index]
	if o.firstTries == nil || !h.GetReady() {
		return nil
	}
	for i, sentAt := range h.Links.GetAnswered() {
		if i != index && i < len(o.Replicas) && o.Replicas[i].GetReady() && sentAt < o.firstTries[index].Links.TriedAt {
			peers = append(peers, uint32(i))
		}
	}
	return peers
}

// CheckSpared says why a group can't do without the replicas that stop, or returns nil.
func (o Observation) CheckSpared(stops func(index uint32) bool) error {
	return CheckSpared(o.describe(), func(r *apiv1.ReplicaStatus) bool { return stops(r.Index) })
}

// CheckSpared is Observation.CheckSpared for a group's status.
func CheckSpared(g *apiv1.GroupStatus, stops func(*apiv1.ReplicaStatus) bool) error {
	left := slices.DeleteFunc(slices.Clone(g.Replicas), func(r *apiv1.ReplicaStatus) bool { return stops(r) || !r.Ready })
	needed := grid.Majority(len(g.Replicas))
	if len(left) < needed {
		return fmt.Errorf("only %d other replicas of %s are ready, and %d must be: bring them back first", len(left), nameOf(g.Group), needed)
	} else if haveLinked(left, needed) {
		return nil
	}
	var cuts []string
	for i, a := range left {
		for _, b := range left[i+1:] {
			if !linked(a, b) {
				cuts = append(cuts, fmt.Sprintf("%d-%d", a.Index, b.Index))
			}
		}
	}
	return fmt.Errorf("no %d other replicas of %s all reach each other: mend the links %v first", needed, nameOf(g.Group), cuts)
}

func linked(a, b *apiv1.ReplicaStatus) bool {
	return !slices.Contains(a.Unreached, b.Index) && !slices.Contains(b.Unreached, a.Index)
}

// haveLinked reports whether so many of the replicas all reach each other. It is not enough that one reaches the rest,
// since they won't elect it if its log is shorter than theirs.
func haveLinked(replicas []*apiv1.ReplicaStatus, needed int) bool {
	for i, a := range replicas {
		peers := slices.DeleteFunc(slices.Clone(replicas[i+1:]), func(b *apiv1.ReplicaStatus) bool { return !linked(a, b) })
		if needed == 1 || haveLinked(peers, needed-1) {
			return true
		}
	}
	return false
}

// Halted names the groups that have some of the replicas that stop, and can't spare those.
func Halted(groups []*apiv1.GroupStatus, stops func(*apiv1.GroupStatus, *apiv1.ReplicaStatus) bool) (halted []string) {
	for _, g := range groups {
		own := func(r *apiv1.ReplicaStatus) bool { return stops(g, r) }
		if slices.ContainsFunc(g.Replicas, own) && CheckSpared(g, own) != nil {
			halted = append(halted, g.Name)
		}
	}
	return halted
}
