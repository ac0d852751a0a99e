//go:build slow

package misuse

import (
	"bytes"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/provision"
	"meridian/internal/platform/transport"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/formats"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

// directoryAge is the time within which every node has asked the registry for its directory.
const directoryAge = 95 * time.Second

// A thief holds one node's key, and speaks with it through the real transport.
type thief struct {
	*transport.Transport
	self   topology.Member
	grid   topology.Topology
	mu     sync.Mutex
	frames map[grid.GroupID][][]byte // all that it has been sent
	// lies makes it tell each node that dials it that this node has been replaced.
	lies bool
}

func (s *site) credentials(id grid.NodeID) *pki.Credentials {
	folder := topology.Folder(filepath.Join(s.grid.Dir(), "nodes", topology.FolderName(id)))
	authority, err := os.ReadFile(folder.Path(topology.AuthorityFile))
	s.must(err)
	key, err := os.ReadFile(folder.Path(topology.KeyFile))
	s.must(err)
	credentials, err := pki.ParseCredentials(authority, key)
	s.must(err)
	return credentials
}

func (s *site) steal(credentials *pki.Credentials, lies bool) *thief {
	plan, err := provision.Open(s.grid.Dir())
	s.must(err)
	t := &thief{self: credentials.Self, grid: plan.Grid, frames: map[grid.GroupID][][]byte{}, lies: lies}
	t.Transport = transport.New(transport.Config{Formats: formats.Current, Credentials: credentials, Directory: t, Node: t, Log: slog.New(slog.DiscardHandler)})
	s.Cleanup(t.Close)
	return t
}

func (t *thief) Find(id grid.NodeID) (topology.Member, bool) {
	m, ok := t.grid.Find(id)
	if t.lies {
		m.Generation = math.MaxUint32
	}
	return m, ok
}
func (*thief) Hear(...topology.Member) error               { return nil }
func (*thief) Learn(...topology.Member) error              { return nil }
func (*thief) Replacements(grid.GroupID) []topology.Member { return nil }
func (*thief) Unreachable(grid.NodeID)                     {}
func (*thief) Lost(grid.NodeID)                            {}

func (t *thief) Receive(from grid.NodeID, frame []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.frames[from.Group] = append(t.frames[from.Group], frame)
}

// has reports whether a group has ever sent it a frame that holds some bytes.
func (t *thief) has(from grid.GroupID, wanted string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.frames[from], func(frame []byte) bool { return bytes.Contains(frame, []byte(wanted)) })
}

// gets sends a frame to all replicas of a group for 5 s, and reports whether that group has sent it some bytes.
func (t *thief) gets(from grid.GroupID, frame []byte, wanted string) bool {
	channel := grid.Urgent
	if grid.FrameKind(frame[0]) == grid.FrameFetch {
		channel = grid.Bulk
	}
	for began := time.Now(); time.Since(began) < 5*time.Second && !t.has(from, wanted); time.Sleep(20 * time.Millisecond) {
		for _, m := range t.grid.Group(from) {
			t.Send(m.ID(), channel, frame)
		}
	}
	return t.has(from, wanted)
}

func asking(q *request.Query) []byte {
	return grid.AppendExchange(nil, grid.FrameAsk, 1, control.Append(nil, q.Question()))
}

var askForAudit = asking(&request.Query{Kind: &request.Query_Audit{Audit: new(apiv1.AuditRequest)}})

// fetching asks for the first megabyte of the service that a move copies, as package transfer does.
func fetching(move uint64) []byte {
	b := wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Fixed([]byte{byte(grid.FrameFetch)}, 1), 0), 1), 0), move)
	b = wire.Fixed(wire.Uint(wire.Fixed(b, 0), 0), 0)
	b = wire.Bool(wire.Bool(wire.Bool(wire.Uint(wire.Uint(b, 0), 0), true), false), false)
	b = wire.Uint(wire.Bytes(wire.Bytes(wire.Uint(wire.Fixed(b, 0), 1<<20), ""), ""), 0)
	return wire.Uint(wire.Bool(wire.Uint(wire.Uint(b, 0), 0), false), 0)
}

func (s *site) await(what string, holds func() bool) {
	s.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			s.Fatal("still waiting until ", what)
		}
	}
}

// Group 2 never has a service. It is retired, and its replicas have stopped by themselves.
func TestARetiredGroupsKeyReadsNothing(t *testing.T) {
	t.Parallel() // it mostly waits
	s := open(t)
	group, err := s.grid.AddGroup(t.Context())
	s.must(err)
	retirement, err := provision.SignRetirement(s.grid.Dir(), &apiv1.RetireGroupRequest{Group: uint32(group)})
	s.must(err)
	s.await("the group is retired", func() bool {
		s.api.Drain(t.Context(), connectRequest(&apiv1.DrainRequest{Group: uint32(group)}))
		_, err := s.api.RetireGroup(t.Context(), connectRequest(retirement))
		return err == nil
	})
	for _, n := range s.grid.Group(group) {
		s.await("its replicas have stopped", func() bool { return !n.Running() })
	}
	time.Sleep(directoryAge)

	s.token("issued-after-the-retirement", "call")
	for range 4 {
		_, err = s.operator.Call(t.Context(), "calm", "store", append([]byte("1000 the-secret-of-calm"), make([]byte, 100<<10)...))
		s.must(err)
	}
	ordered, err := s.api.Order(t.Context(), connectRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "calm", Group: 1}}, BytesPerSecond: 1 << 10}))
	s.must(err)
	s.await("the copy has begun", func() bool { // a move that is paused in the queue stays there
		listed, err := s.api.ListMoves(t.Context(), connectRequest(&apiv1.ListMovesRequest{Order: ordered.Msg.Order}))
		return err == nil && listed.Msg.Moves[0].Phase == apiv1.Phase_PHASE_COPYING
	})
	_, err = s.api.Steer(t.Context(), connectRequest(&apiv1.SteerRequest{Order: ordered.Msg.Order, Paused: proto.Bool(true)}))
	s.must(err)

	// The key of a group that is in force reads no more, and the destination's shows that the thief asks rightly.
	fetch := fetching(ordered.Msg.Moves[0].Id)
	for _, c := range []struct {
		group grid.GroupID
		reads bool
	}{{grid.Registry, false}, {1, true}} {
		stolen := s.grid.Node(grid.NodeID{Group: c.group})
		s.must(stolen.Kill())
		thief := s.steal(s.credentials(stolen.ID), false)
		if c.reads {
			s.await("the destination's key reads the state", func() bool { return thief.gets(0, fetch, "the-secret-of-calm") })
		} else if thief.gets(0, fetch, "the-secret-of-calm") {
			t.Errorf("the key of %v has read a state that moves to group 1", stolen.ID)
		}
		if c.group != grid.Registry && thief.gets(grid.Registry, askForAudit, "issued-after-the-retirement") {
			t.Errorf("the key of %v has read the audit trail", stolen.ID)
		}
		thief.Close()
	}

	thief := s.steal(s.credentials(grid.NodeID{Group: group}), false)
	if thief.gets(0, fetching(ordered.Msg.Moves[0].Id), "the-secret-of-calm") {
		t.Error("it has read the state of a service that moves from group 0 to group 1")
	}
	if thief.gets(grid.Registry, askForAudit, "issued-after-the-retirement") {
		t.Error("it has read the audit trail")
	}
	if thief.gets(0, []byte{byte(grid.FrameProbe)}, "") {
		t.Error("a group still answers it")
	}
	if thief.has(grid.Registry, "issued-after-the-retirement") {
		t.Error("it has been sent the audit trail late")
	}
}

// "A stolen replica can corrupt its group." This one tells whoever dials it that they have been replaced.
func TestOneReplicasKeyCannotStopTheNodesOfOtherGroups(t *testing.T) {
	s := open(t)
	stolen := s.grid.Node(grid.NodeID{Group: 1})
	s.must(stolen.Kill())
	thief := s.steal(s.credentials(stolen.ID), true)
	listener, err := net.Listen("tcp", thief.self.Address)
	s.must(err)
	thief.Serve(listener)
	s.wait(10 * time.Second)
	thief.Close()

	stopped := func() (nodes []*localgrid.Node) {
		for _, n := range s.grid.Nodes() {
			if n.ID.Group != 1 && !n.Running() {
				nodes = append(nodes, n)
			}
		}
		return nodes
	}
	for _, n := range stopped() {
		t.Errorf("node %v has stopped", n.ID)
		s.must(n.Restart())
	}
	time.Sleep(2 * time.Second)
	for _, n := range stopped() {
		t.Errorf("node %v doesn't start again, though the thief has gone", n.ID)
	}
}

// The thief poses as a gateway's relay, so the registry's honest replicas all agree on what it says. It names only the next generation.
func TestARegistryReplicasKeyCannotEndTheNodesOfOtherGroups(t *testing.T) {
	s := open(t)
	stolen, victim := s.grid.Node(grid.NodeID{Group: grid.Registry}), s.grid.Node(grid.NodeID{Group: 1})
	s.must(stolen.Kill())
	thief := s.steal(s.credentials(stolen.ID), false)
	successor := &apiv1.Replica{Group: "1", Address: "127.0.0.1:1", Generation: 2}
	other, err := provision.SignRetirement(s.grid.Dir(), &apiv1.RetireGroupRequest{Group: 7})
	s.must(err)
	commands := []*request.Command{
		{Kind: &request.Command_SetReplica{SetReplica: &apiv1.SetReplicaRequest{Replica: successor}}},
		{RevivalBackup: "any", RetirementSignature: other.Signature, Kind: &request.Command_CondemnGroup{CondemnGroup: 1}},
		{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: 1, Dead: true, Backup: "any"}}},
		{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 1}}}, // shows that its commands arrive
	}
	s.await("the thief has had a group drained", func() bool {
		for _, m := range thief.grid.Group(grid.Registry)[1:] {
			for i, command := range commands {
				command.Operator = true
				submit := grid.AppendExchange(nil, grid.FrameSubmit, uint64(i+1), command.Encode())
				thief.Send(m.ID(), grid.Urgent, grid.Relay{From: grid.NodeID{Group: grid.Gateways, Index: 1}, To: m.ID(), Inner: submit}.Frame())
			}
		}
		directory, err := s.api.Directory(t.Context(), connectRequest(new(apiv1.DirectoryRequest)))
		if err != nil {
			return false
		}
		listed := slices.ContainsFunc(directory.Msg.Replicas, func(r *apiv1.Replica) bool { return proto.Equal(r, successor) })
		if g := directory.Msg.Groups[1]; listed || g.Retired || g.Signature != nil {
			t.Fatalf("the registry has believed the thief: %v", directory.Msg)
		}
		return directory.Msg.Groups[1].Draining
	})
	thief.Close()
	s.must(victim.Kill())
	_ = victim.Restart() // it asks the registry at once, and may have ended by now
	for began := time.Now(); time.Since(began) < 2*directoryAge; time.Sleep(50 * time.Millisecond) {
		if log, _ := os.ReadFile(victim.LogPath()); bytes.Contains(log, []byte("must not be started again")) {
			t.Fatalf("node %v has ended for good", victim.ID)
		}
	}
}

// The new machine is never started, and nothing is amiss that would have a node ask the registry soon.
func TestAReplacedGatewaysKeyEndsWithTheCommand(t *testing.T) {
	s := &site{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 3})}
	c, err := client.Dial(t.Context(), client.Config{Gateways: s.grid.Gateways()[:1], Token: s.grid.Token(), Timeout: time.Minute})
	s.must(err)
	defer c.Close()
	time.Sleep(5 * time.Second) // a node that has just started asks the registry often, which would hide the bug
	old := grid.NodeID{Group: grid.Gateways, Index: 2}
	next := topology.Member{Node: topology.Name(old), Address: "127.0.0.1:1", Generation: 2}
	plan, err := provision.Open(s.grid.Dir())
	s.must(err)
	s.must(plan.AnnounceReplacement(t.Context(), c.Grid(), next, 0, false))
	s.expectAllToKnow(next)

	// A gateway that is asked to replace itself answers before it ends.
	next.Node.Index = 0
	s.must(plan.AnnounceReplacement(t.Context(), c.Grid(), next, 0, false))
	s.await("it has ended", func() bool { return !s.grid.Node(next.ID()).Running() })
}

// K62. The new machine is never started. The other group has no service, and so nothing to do with the old one.
func TestAReplacedReplicasKeyEndsWithTheCommand(t *testing.T) {
	s := &site{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 2, Replicas: 3, Gateways: 2})}
	c, err := client.Dial(t.Context(), client.Config{Gateways: s.grid.Gateways()[:1], Token: s.grid.Token(), Timeout: time.Minute})
	s.must(err)
	defer c.Close()
	time.Sleep(5 * time.Second) // a node that has just started asks the registry often, which would hide the bug
	unanswered, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	defer unanswered.Close()
	next := topology.Member{Node: topology.Name{Group: 0, Index: 2}, Address: unanswered.Addr().String(), Generation: 2}
	plan, err := provision.Open(s.grid.Dir())
	s.must(err)
	s.must(plan.AnnounceReplacement(t.Context(), c.Grid(), next, 0, false))
	s.expectAllToKnow(next)
}

// The thief poses as a gateway's relay.
func TestARegistryReplicasKeyCannotDeleteAService(t *testing.T) {
	if knownbug.Open(t, "K51", `the thief has deleted the service`) {
		return
	}
	s := open(t)
	stolen := s.grid.Node(grid.NodeID{Group: grid.Registry})
	s.must(stolen.Kill())
	thief := s.steal(s.credentials(stolen.ID), false)
	command := &request.Command{Operator: true, Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: "calm"}}}
	submit := grid.AppendExchange(nil, grid.FrameSubmit, 1, command.Encode())
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
		for _, m := range thief.grid.Group(grid.Registry)[1:] {
			thief.Send(m.ID(), grid.Urgent, grid.Relay{From: grid.NodeID{Group: grid.Gateways, Index: 1}, To: m.ID(), Inner: submit}.Frame())
		}
		if _, err := s.api.Where(t.Context(), connectRequest(&apiv1.WhereRequest{Address: "calm"})); connect.CodeOf(err) == connect.CodeNotFound {
			t.Fatal("the thief has deleted the service")
		}
	}
}

func (s *site) expectAllToKnow(next topology.Member) {
	// The wait is for their disks. Left to themselves, nodes first ask the registry 30 s after their start, and then as seldom.
	began := time.Now()
	for _, n := range s.grid.Nodes() {
		for n.ID != next.ID() {
			var peers map[topology.Name]topology.Member
			err := topology.ReadSealed(filepath.Join(s.grid.Dir(), "nodes", topology.FolderName(n.ID), topology.PeersFile), &peers)
			if got := peers[next.Node]; got.Generation == next.Generation && got.Address == next.Address {
				break
			} else if time.Since(began) > 20*time.Second {
				s.Fatalf("node %v still takes the old key (%v)", n.ID, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}
