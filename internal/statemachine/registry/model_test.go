package registry

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

const (
	modelGroups   = 3
	modelServices = 5
)

// A modelGroup keeps its side of control.proto, and fails the test if the registry doesn't keep the other.
type modelGroup struct {
	id       uint32
	inbox    []*control.Message
	outbox   []*control.Message
	rows     map[uint32]*control.Row
	modules  map[string]bool
	full     bool // it refuses modules
	leaving  map[uint64]*departure
	arriving map[uint64]bool // whether it is sealed
	old      map[uint64]bool // copies that have not been released
}

type departure struct {
	*control.Begin
	frozen, paused bool
}

// A model is a grid whose every stream is delayed at random.
type model struct {
	*harness
	groups   []*modelGroup
	requests []machine.Request
}

// TestAnyInterleaving holds the package's invariants against groups that are as slow as they like, commands
// that are repeated, a clock that jumps, and a replica that restarts.
func TestAnyInterleaving(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		group := func(t *rapid.T) *modelGroup { return m.groups[rapid.IntRange(0, modelGroups-1).Draw(t, "group")] }
		t.Repeat(map[string]func(*rapid.T){
			"command": func(t *rapid.T) { m.submit(m.request(drawCommand(t))) },
			"repeat": func(t *rapid.T) {
				if len(m.requests) > 0 {
					m.submit(rapid.SampledFrom(m.requests).Draw(t, "request"))
				}
			},
			"hear": func(t *rapid.T) { m.hear(group(t)) },
			"say":  func(t *rapid.T) { m.say(group(t)) },
			"step": func(t *rapid.T) {
				g := group(t)
				m.hear(g)
				m.freeze(g)
				m.say(g)
			},
			"pass": func(t *rapid.T) {
				m.pass(rapid.SampledFrom([]time.Duration{time.Millisecond, time.Second, 4 * time.Second}).Draw(t, "time"))
			},
			"fill": func(t *rapid.T) { group(t).full = rapid.Bool().Draw(t, "full") },
			"reload": func(t *rapid.T) { // a group says again that a module is ready whenever it has loaded it again
				g := group(t)
				for _, hash := range slices.Sorted(maps.Keys(g.modules)) {
					g.outbox = append(g.outbox, moduleReady([]byte(hash)))
				}
			},
			"jump":    func(*rapid.T) { m.now = m.now.Add(time.Hour) },
			"restart": func(t *rapid.T) { m.twin.restart(t) },
			"":        func(*rapid.T) { m.check() },
		})
		m.heal()
	})
}

func newModel(t *rapid.T) *model {
	m := &model{harness: newHarness(t, true)}
	m.found(modelGroups, modelServices)
	for id := range uint32(modelGroups) {
		m.groups = append(m.groups, &modelGroup{
			id: id, rows: map[uint32]*control.Row{}, modules: map[string]bool{},
			leaving: map[uint64]*departure{}, arriving: map[uint64]bool{}, old: map[uint64]bool{},
		})
	}
	return m
}

func drawCommand(t *rapid.T) *request.Command {
	service := rapid.Custom(func(t *rapid.T) string { return address(rapid.Uint32Range(1, modelServices).Draw(t, "id")) })
	switch kind := rapid.IntRange(0, 19).Draw(t, "kind"); {
	case kind < 10:
		return orderOf(&request.Order{Request: &apiv1.OrderRequest{Stage: kind < 4, Moves: []*apiv1.Placement{
			{Address: service.Draw(t, "service"), Group: rapid.Uint32Range(0, modelGroups-1).Draw(t, "to")},
		}}})
	case kind < 14:
		return orderOf(&request.Order{Request: &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: service.Draw(t, "a"), B: service.Draw(t, "b")}}}})
	case kind < 17:
		return &request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{rapid.Uint64Range(1, 8).Draw(t, "move")}}}}
	case kind < 19:
		module := &apiv1.Module{Code: fmt.Append(nil, rapid.IntRange(0, 2).Draw(t, "code"))}
		return &request.Command{Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: service.Draw(t, "service"), Module: module}}}
	}
	return &request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: service.Draw(t, "service")}}}
}

func (m *model) submit(r machine.Request) {
	m.requests = append(m.requests, r)
	m.apply(machine.Inputs(nil).Request(r))
}

func (m *model) require(ok bool, g *modelGroup, message *control.Message) {
	if !ok {
		m.t.Fatalf("group %d was not ready for %v", g.id, message)
	}
}

// hear has a group take all that the registry has told it.
func (m *model) hear(g *modelGroup) {
	for _, told := range m.told {
		m.groups[told.to].inbox = append(m.groups[told.to].inbox, told.Message)
	}
	m.told = nil
	for _, message := range g.inbox {
		m.take(g, message)
	}
	g.inbox = nil
}

func (m *model) take(g *modelGroup, message *control.Message) {
	switch kind := message.Kind.(type) {
	case *control.Message_Module:
		m.require(!g.modules[string(kind.Module.Hash)], g, message)
		if g.full && len(g.rows) > 0 { // found has answered for the first
			g.outbox = append(g.outbox, moduleGone(kind.Module.Hash, true))
			return
		}
		g.modules[string(kind.Module.Hash)] = true
		g.outbox = append(g.outbox, moduleReady(kind.Module.Hash))
	case *control.Message_DropModule:
		for _, row := range g.rows {
			m.require(row.Owner != g.id || row.Deleted || !slices.Equal(row.Module, kind.DropModule.Hash), g, message)
		}
		delete(g.modules, string(kind.DropModule.Hash))
		g.outbox = append(g.outbox, moduleGone(kind.DropModule.Hash, false))
	case *control.Message_Rows:
		for _, row := range kind.Rows.Rows {
			m.require(g.takeRow(row), g, message)
		}
	case *control.Message_Begin:
		m.require(g.owns(kind.Begin.Service) && g.departureOf(kind.Begin.Service) == nil, g, message)
		g.leaving[kind.Begin.Move] = &departure{Begin: kind.Begin}
		g.outbox = append(g.outbox, begun(kind.Begin.Move, int64(kind.Begin.Service)*100<<20))
	case *control.Message_Expect:
		if g.arriving[kind.Expect.Move] = false; kind.Expect.Staged {
			g.outbox = append(g.outbox, progress(kind.Expect.Move, control.Progress_STAGED))
		}
	case *control.Message_Pace:
		if d := g.leaving[kind.Pace.Move]; d != nil {
			m.require(d.Staged || !kind.Pace.Staged, g, message)
			d.Staged, d.paused = kind.Pace.Staged, kind.Pace.Paused
		}
	case *control.Message_Abort:
		_, arriving := g.arriving[kind.Abort.Move]
		m.require(arriving || g.leaving[kind.Abort.Move] != nil, g, message)
		delete(g.arriving, kind.Abort.Move)
		delete(g.leaving, kind.Abort.Move)
	case *control.Message_Release:
		m.require(g.old[kind.Release.Move], g, message)
		delete(g.old, kind.Release.Move)
	}
}

func (g *modelGroup) owns(service uint32) bool {
	return g.rows[service] != nil && g.rows[service].Owner == g.id
}

func (g *modelGroup) departureOf(service uint32) *departure {
	for _, d := range g.leaving {
		if d.Service == service {
			return d
		}
	}
	return nil
}

func (g *modelGroup) takeRow(row *control.Row) (ok bool) {
	was, d := g.rows[row.Service], g.departureOf(row.Service)
	ok = row.Epoch >= was.GetEpoch() && (row.Owner != g.id || g.modules[string(row.Module)])
	switch {
	case g.owns(row.Service) && row.Owner != g.id:
		ok = ok && d != nil && d.frozen && d.Move == row.Move
		delete(g.leaving, row.Move)
		g.old[row.Move], g.outbox = true, append(g.outbox, left(row.Move))
	case g.owns(row.Service):
		ok = ok && d == nil
	case row.Owner == g.id && row.Epoch > 1:
		ok = ok && g.arriving[row.Move]
		delete(g.arriving, row.Move)
		g.outbox = append(g.outbox, settled(row.Move))
	}
	g.rows[row.Service] = row
	return ok
}

// freeze seals each move from a group that its destination expects.
func (m *model) freeze(g *modelGroup) {
	for service := range uint32(modelServices) {
		d := g.departureOf(service + 1)
		if d == nil || d.frozen || d.Staged || d.paused {
			continue
		}
		to := m.groups[d.Destination]
		if _, expected := to.arriving[d.Move]; expected {
			d.frozen, to.arriving[d.Move] = true, true
			g.outbox, to.outbox = append(g.outbox, progress(d.Move, control.Progress_FROZEN)), append(to.outbox, prepared(d.Move))
		}
	}
}

func (m *model) say(g *modelGroup) {
	m.apply(m.slice(nil, g.id, g.outbox...))
	g.outbox = nil
	m.acknowledge()
}

func (m *model) check() {
	for service := uint32(1); service <= modelServices; service++ {
		running := 0
		for _, g := range m.groups {
			if d := g.departureOf(service); g.owns(service) && (d == nil || !d.frozen) {
				running++
			}
		}
		if running > 1 {
			m.t.Fatalf("%d groups run service %d", running, service)
		}
	}
	for id, responses := range m.responses {
		first, _ := request.Decode(responses[0], nil)
		last, _ := request.Decode(responses[len(responses)-1], nil)
		if first.Reason != last.Reason || !slices.Equal(first.Body, last.Body) {
			m.t.Fatalf("command %d was answered %v, and then %v", id, first, last)
		}
	}
}

// heal lets everything through, after which all has to have ended, and the registry has to be idle.
func (m *model) heal() {
	for range 10 * modelServices {
		for _, g := range m.groups {
			m.hear(g)
			m.freeze(g)
			m.say(g)
			m.check()
		}
		for _, v := range m.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves {
			if v.Ready {
				m.submit(m.request(orderOf(&request.Order{Request: &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: v.Address, Group: v.Destination}}}})))
			}
		}
	}
	if active := m.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves; len(active) > 0 || m.wake < m.now.Add(1000*time.Hour) {
		m.t.Fatalf("the registry isn't idle: %v", active)
	}
	for _, r := range m.requests {
		if m.responses[r.ID] == nil {
			m.t.Fatalf("command %d was never answered", r.ID)
		}
	}
	for _, g := range m.groups {
		if len(g.leaving)+len(g.arriving)+len(g.old) > 0 {
			m.t.Fatalf("group %d was left with %v, %v and %v", g.id, g.leaving, g.arriving, g.old)
		}
		for service, row := range g.rows {
			if other := m.groups[0].rows[service]; row.Owner != other.Owner || row.Epoch != other.Epoch || row.Deleted != other.Deleted {
				m.t.Fatalf("groups 0 and %d disagree: %v, %v", g.id, other, row)
			}
		}
	}
}
