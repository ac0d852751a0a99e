package registry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/store"
)

var defaults = limits.Default()

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

func must[T any](value T, err error) func(fataler) T {
	return func(t fataler) T {
		t.Helper()
		if err != nil {
			t.Fatalf("%v", err)
		}
		return value
	}
}

// A replica is a registry on a real store.
type replica struct {
	store *store.Store
	*machine.Machine
}

func newReplica(t fataler) *replica {
	s := must(store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 32 << 20, BlockCacheBytes: 1 << 20}))(t)
	t.Cleanup(func() { s.Close() })
	return &replica{s, must(machine.Open(grid.Registry, s, &defaults.Shared, Load))(t)}
}

// restart leaves the replica only what it has saved.
func (r *replica) restart(t fataler) {
	checkpoint := r.Cut()
	must(0, checkpoint.Write())(t)
	r.store.Finish(checkpoint)
	r.Machine = must(machine.Open(grid.Registry, r.store, &defaults.Shared, Load))(t)
}

// A told is a message that the registry has sent to a group.
type told struct {
	to uint32
	*control.Message
}

// A harness plays the registry's log, and its ends of the streams.
type harness struct {
	t            fataler
	leader       *replica
	twin         *replica // if set, it applies the same entries, and must stay the same though it restarts
	reloaded     *replica // likewise, and it restarts after every entry
	now          grid.Time
	wake         grid.Time
	observations *control.Observations // of every entry

	sent, taken, acked [64]uint64 // slices, by group
	down               [64]bool   // it acknowledges nothing
	told               []told
	responses          map[uint64][][]byte
	lastID             uint64
}

func newHarness(t fataler, withTwin bool) *harness {
	h := &harness{t: t, leader: newReplica(t), now: grid.Time(time.Hour), responses: make(map[uint64][][]byte)}
	h.leader.Lead(true)
	if withTwin {
		h.twin, h.reloaded = newReplica(t), newReplica(t)
	}
	return h
}

// exposeLeader opens a new harness's leader again, and returns its registry.
func (h *harness) exposeLeader() (r *Registry) {
	h.leader.Machine = must(machine.Open(grid.Registry, h.leader.store, &defaults.Shared, func(env *machine.Env, saved []byte) (machine.Logic, error) {
		logic, err := Load(env, saved)
		r = logic.(*Registry)
		return logic, err
	}))(h.t)
	h.leader.Lead(true)
	return r
}

// apply applies one entry.
func (h *harness) apply(inputs machine.Inputs) {
	entry := machine.Entry(h.now, h.observations, inputs)
	out := must(h.leader.Apply(must(machine.OpenEntry(entry))(h.t)))(h.t)
	if h.twin != nil {
		for _, r := range []*replica{h.twin, h.reloaded} {
			own := must(r.Apply(must(machine.OpenEntry(entry))(h.t)))(h.t)
			if r.StateHash() != h.leader.StateHash() || own.Wake != out.Wake {
				h.t.Fatalf("the replicas differ after entry %d", h.leader.Index())
			}
		}
		h.reloaded.restart(h.t)
	}
	h.wake = out.Wake
	for _, u := range out.Streams {
		for _, slice := range u.Slices {
			h.taken[u.Peer]++
			for r := wire.Read(slice.Data); r.More(); {
				h.told = append(h.told, told{uint32(u.Peer), must(control.Decode(r.Bytes()))(h.t)})
			}
		}
	}
	for _, frame := range out.Frames {
		id, body, _ := grid.DecodeExchange(frame.Data[1:])
		h.responses[id] = append(h.responses[id], body)
	}
}

// acknowledge has the groups that are up take all that they have been sent.
func (h *harness) acknowledge() {
	for {
		var acks machine.Inputs
		for g, taken := range h.taken {
			if !h.down[g] && h.acked[g] < taken {
				acks, h.acked[g] = acks.Ack(grid.GroupID(g), taken), taken
			}
		}
		if acks == nil {
			return
		}
		h.apply(acks)
	}
}

// slice adds messages from a group to an entry.
func (h *harness) slice(in machine.Inputs, from uint32, messages ...*control.Message) machine.Inputs {
	var data []byte
	for _, m := range messages {
		data = wire.Bytes(data, m.Encode())
	}
	h.sent[from]++
	return in.Slice(grid.GroupID(from), h.sent[from], data)
}

// request returns a command as it is in the log.
func (h *harness) request(c *request.Command) machine.Request {
	h.lastID++
	if c.Subject == "" {
		c.Subject, c.Operator = "ann", true
	}
	return machine.Request{ID: h.lastID, Body: c.Encode()}
}

// do carries a command out, with groups that compile at once.
func (h *harness) do(c *request.Command, body proto.Message) error {
	before := len(h.told)
	r := h.request(c)
	h.apply(machine.Inputs(nil).Request(r))
	for size := len(cmp.Or(c.GetDeploy().GetModule(), c.GetUpgrade().GetModule()).GetCode()); size > control.ModulePartBytes; size -= control.ModulePartBytes {
		h.pass(control.ModulePartBytes * timePerModuleByte)
	}
	h.compile(before)
	h.acknowledge()
	if len(h.responses[r.ID]) != 1 {
		h.t.Fatalf("%d responses to %v", len(h.responses[r.ID]), c)
	}
	_, err := request.Decode(h.responses[r.ID][0], body)
	delete(h.responses, r.ID)
	return err
}

// compile answers the modules that groups which are up have been sent, from a message on, and those that are taken back.
func (h *harness) compile(from int) {
	var in machine.Inputs
	for _, m := range slices.Clone(h.told[from:]) {
		if module := m.GetModule(); module != nil && !module.More && !h.down[m.to] {
			in = h.slice(in, m.to, moduleReady(module.Hash))
		} else if drop := m.GetDropModule(); drop != nil && !h.down[m.to] {
			in = h.slice(in, m.to, moduleGone(drop.Hash, false))
		}
	}
	if from = len(h.told); in != nil {
		h.apply(in)
		h.compile(from)
	}
}

// pass lets time go by, with only the entries that the registry asks for.
func (h *harness) pass(d time.Duration) {
	until := h.now.Add(d)
	for h.wake <= until {
		h.now = max(h.now, h.wake)
		h.apply(nil)
		h.acknowledge()
	}
	h.now = until
}

func (h *harness) query(q *request.Query, body proto.Message) error {
	_, err := request.Decode(h.leader.Answer(q.Question()).Registry, body)
	return err
}

func (h *harness) listMoves(q *apiv1.ListMovesRequest) *apiv1.ListMovesResponse {
	list := new(apiv1.ListMovesResponse)
	return must(list, h.query(&request.Query{Kind: &request.Query_Moves{Moves: q}}, list))(h.t)
}

func addGroup(g uint32) *request.Command {
	return &request.Command{Kind: &request.Command_AddGroup{AddGroup: &apiv1.AddGroupRequest{Group: g}}}
}

func orderOf(o *request.Order) *request.Command {
	return &request.Command{Kind: &request.Command_Order{Order: o}}
}

// address names the service with an id in a grid that found has filled.
func address(id uint32) string { return fmt.Sprint("s", id) }

// found adds groups, and deals services out to them in turn: the one with id 1 goes to group 0.
func (h *harness) found(groups, services uint32) {
	for g := range groups {
		must(0, h.do(addGroup(g), nil))(h.t)
	}
	d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}}
	for i := range services {
		d.Services = append(d.Services, &apiv1.NewService{Address: address(i + 1)})
	}
	must(0, h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: d}}, nil))(h.t)
}

func moduleReady(hash []byte) *control.Message {
	return &control.Message{Kind: &control.Message_ModuleReady{ModuleReady: &control.ModuleReady{Hash: hash}}}
}

func moduleGone(hash []byte, refused bool) *control.Message {
	return &control.Message{Kind: &control.Message_ModuleGone{ModuleGone: &control.ModuleGone{Hash: hash, Refused: refused}}}
}

// The messages of a move that goes well.

func begun(move uint64, bytes int64) *control.Message {
	return &control.Message{Kind: &control.Message_Begun{Begun: &control.Begun{Move: move, Bytes: bytes}}}
}

func progress(move uint64, stage control.Progress_Stage) *control.Message {
	return &control.Message{Kind: &control.Message_Progress{Progress: &control.Progress{Move: move, Stage: stage}}}
}

func prepared(move uint64) *control.Message {
	return &control.Message{Kind: &control.Message_Prepared{Prepared: &control.Prepared{Move: move}}}
}

func left(move uint64) *control.Message {
	return &control.Message{Kind: &control.Message_Left{Left: &control.Left{Move: move}}}
}

func settled(move uint64) *control.Message {
	return &control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: move}}}
}
