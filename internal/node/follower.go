package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

const (
	// The registry is asked this often if nothing is amiss: rarely, but before the connection is closed.
	directoryInterval = time.Minute
	// While some peer can't be reached it is asked more often: quickly at first, in case the peer is new.
	minDirectoryGap  = 100 * time.Millisecond
	maxDirectoryGap  = 2 * time.Second
	directoryTimeout = time.Second
	// maxNews is how many gateways' notices may wait. The registry tells of any others.
	maxNews = 64
	// maxNewsBytes spares larger questions from being decoded twice.
	maxNewsBytes = 2 << 10
)

// A follower keeps a directory up with the registry's. Nothing waits for it: it matters only for a group
// that has been added or retired, and for a replacement that hasn't introduced itself.
type follower struct {
	directory *directory
	network   process.Network
	replicas  int    // of the registry
	id        uint64 // of all its questions; an answer that comes late is as good as any
	answers   chan []byte
	news      chan []topology.Member // from gateways
	retired   func([]*apiv1.Group)   // told of the groups whose retirement is said to have begun
}

func newFollower(d *directory, network process.Network, replicas int) *follower {
	return &follower{directory: d, network: network, replicas: replicas, id: rand.Uint64(), answers: make(chan []byte, 1), news: make(chan []topology.Member, maxNews)}
}

// take reports whether a frame was for the follower.
func (f *follower) take(from grid.NodeID, frame []byte) bool {
	if from.Group == grid.Gateways && grid.FrameKind(frame[0]) == grid.FrameAsk && len(frame) <= maxNewsBytes {
		f.overhear(frame)
	}
	if from.Group != grid.Registry || grid.FrameKind(frame[0]) != grid.FrameResponse {
		return false
	}
	id, body, err := grid.DecodeExchange(frame[1:])
	if err != nil || id != f.id {
		return false
	}
	select {
	case f.answers <- body:
	default:
	}
	return true
}

// overhear takes the replacement that a gateway's question may bring.
func (f *follower) overhear(frame []byte) {
	var q control.Question
	var listed apiv1.DirectoryResponse
	_, body, err := grid.DecodeExchange(frame[1:])
	if err != nil || proto.Unmarshal(body, &q) != nil || len(q.Replaced) == 0 || proto.Unmarshal(q.Replaced, &listed) != nil {
		return
	}
	select {
	case f.news <- possibleMembers(&listed):
	default:
	}
}

func (f *follower) hear(members []topology.Member) {
	if err := f.directory.Hear(members...); err != nil {
		f.directory.log.Error("can't take all of the registry's directory", "error", err)
	}
}

func (f *follower) run(ctx context.Context) {
	source, gap := rand.IntN(f.replicas), minDirectoryGap
	f.directory.doubt() // ask at once: the group may have been retired while this node was down
	for last := time.Now(); ; last = time.Now() {
		doubted := false
		select {
		case <-f.directory.doubts:
			doubted = true
		case members := <-f.news:
			f.hear(members)
		case <-time.After(directoryInterval/2 + rand.N(directoryInterval)):
		case <-ctx.Done():
			return
		}
		if time.Since(last) > maxDirectoryGap {
			gap = minDirectoryGap
		}
		// A replica that answers may still be behind, so lasting doubt takes us to the next, now and then.
		if !f.ask(ctx, uint16(source)) || doubted && gap == maxDirectoryGap && rand.IntN(4) == 0 {
			source = (source + 1) % f.replicas
		}
		process.Sleep(ctx, gap)
		gap = min(2*gap, maxDirectoryGap)
	}
}

// ask reports whether the replica has answered.
func (f *follower) ask(ctx context.Context, replica uint16) bool {
	query := &request.Query{Kind: &request.Query_Directory{Directory: &apiv1.DirectoryRequest{}}}
	question := control.Append(nil, query.Question())
	f.network.Send(grid.NodeID{Group: grid.Registry, Index: replica}, grid.Urgent, grid.AppendExchange(nil, grid.FrameAsk, f.id, question))
	select {
	case answer := <-f.answers:
		members, retired, ok := decodeDirectory(answer)
		f.retired(retired)
		f.hear(members)
		return ok
	case <-time.After(directoryTimeout):
	case <-ctx.Done():
	}
	return false
}

// decodeDirectory leaves out any member that could not be saved, or reached.
func decodeDirectory(answer []byte) (members []topology.Member, retired []*apiv1.Group, ok bool) {
	report, listed := new(control.Report), new(apiv1.DirectoryResponse)
	if proto.Unmarshal(answer, report) != nil || report.Error != "" {
		return nil, nil, false
	}
	if _, err := request.Decode(report.Registry, listed); err != nil {
		return nil, nil, false
	}
	for _, g := range listed.Groups {
		again := func(other *apiv1.Group) bool { return other.Group == g.Group }
		if g.Signature != nil && g.Group < grid.MaxGroups && !slices.ContainsFunc(retired, again) {
			retired = append(retired, g)
		}
	}
	return possibleMembers(listed), retired, true
}

func possibleMembers(listed *apiv1.DirectoryResponse) []topology.Member {
	return slices.DeleteFunc(provision.Listed(listed), func(m topology.Member) bool { return !m.Possible() })
}
