// Package registry is the state machine that decides where each service runs. It keeps the versioned
// table and its history, streams every change of it to all groups, and drives each move from its order to
// its end. Nobody asks it on the path of a call.
//
// Its invariants:
//
//   - Each version of the table names exactly one owner for each service. Only the commit of a move gives a
//     service another; but a deleted one also gets another if its owner is retired while dead (retire.go).
//   - A service is in at most one move, and is neither upgraded nor deleted meanwhile. A staged move is aborted to make way.
//   - A move is committed or aborted, never both, and each end that has heard of it hears which.
//   - A group has compiled a service's module before it owns the service or is sent its state, and keeps it for as long as
//     it does. A deleted service needs none.
//   - A command takes effect once, however often it is in the log, and through however many gateways (keys.go).
//   - A command doesn't undo one that was asked for after it (overtaking.go).
//   - No tenant can use up what all share: it is refused first (shares.go), or its records are forgotten first (record.Ring).
//
// Timeouts only ever abort a move or give up on an answer, so none of these depends on a clock.
//
// Whatever grows is written to the store as it changes; the table, the tokens, the moves under way and the pending
// commands are mirrored in memory. A checkpoint adds only a record.State, so its cost doesn't grow.
//
// To follow a move, read order.go, and then package moves.
package registry

import (
	"fmt"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/placement"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/storage/store"
)

const stateFormat = 8

// Formats has the version of what this package writes, for package formats.
var Formats = []int{stateFormat}

// A Registry is a machine.Logic.
type Registry struct {
	env     *machine.Env
	limits  *limits.Registry
	records record.Store
	state   *record.State

	authority grid.SignatureCheck // or nil

	services  []*record.Service // by id, less one
	addresses btree.Map[string, *record.Service]
	moves     *moves.Coordinator
	pending   []*record.Pending
	use       *placement.ModuleUse
	tokens    btree.Map[string, *apiv1.Token] // by id

	tenants    btree.Map[string, *record.Tenant]
	announcing btree.Map[string, *record.Tenant] // those that have an AnnounceAt

	// These are empty between entries.
	unsent   []change // rows that this entry has changed
	untidied []uint32 // groups that may have modules which they no longer need
}

// Load is a machine.Loader.
func Load(env *machine.Env, saved []byte) (machine.Logic, error) {
	r := &Registry{env: env, limits: &env.Limits.Registry}
	return r, r.load(saved)
}

func (r *Registry) load(saved []byte) error {
	env := r.env
	r.state = &record.State{Format: stateFormat, Autopilot: newAutopilot()}
	r.records = record.NewStore(env, &r.state.Written)
	if len(saved) > 0 {
		if err := proto.Unmarshal(saved, r.state); err != nil {
			return fmt.Errorf("%w: the registry's checkpoint: %w", store.ErrDamaged, err)
		}
	}
	if r.state.Format != stateFormat {
		return machine.ErrFormat
	}
	for s := range record.Each[record.Service](r.records, record.Key(record.ServiceKeys), nil) {
		r.services = append(r.services, s)
		r.addresses.Set(s.Address, s)
	}
	r.use = placement.LoadModuleUse(r.records, r.services)
	r.moves = moves.Load(env, r.records, r.state, gridOfMoves{r})
	for p := range record.Each[record.Pending](r.records, record.Key(record.PendingKeys), nil) {
		r.pending = append(r.pending, p)
	}
	for t := range record.Each[record.Tenant](r.records, record.Key(record.TenantKeys), nil) {
		if r.tenants.Set(t.View.Name, t); t.AnnounceAt != 0 {
			r.announcing.Set(t.View.Name, t)
		}
	}
	for t := range record.Each[apiv1.Token](r.records, record.Key(record.TokenKeys), nil) {
		r.tokens.Set(t.Id, t)
	}
	return nil
}

// Save implements machine.Logic.
func (r *Registry) Save() [][]byte { return [][]byte{control.Append(nil, r.state)} }

// Deliver implements machine.Logic. The registry runs no services.
func (r *Registry) Deliver([]byte) {}

// Control implements machine.Logic.
func (r *Registry) Control(from grid.GroupID, m *control.Message) {
	r.tick()
	group := uint32(from)
	switch kind := m.Kind.(type) {
	case *control.Message_ModuleReady:
		r.moduleReady(group, kind.ModuleReady.Hash)
	case *control.Message_ModuleGone:
		r.moduleGone(group, kind.ModuleGone)
	case *control.Message_Migrated:
		r.onMigrated(group, kind.Migrated)
	case *control.Message_LookUp:
		if g, err := r.member(group); err == nil {
			r.sendMissedRows(g)
			r.tell(group, m)
		}
	case *control.Message_Flush:
		r.flush(group)
	case *control.Message_QuotaUse:
		r.noteQuotaUse(group, kind.QuotaUse)
	default:
		r.moves.Hear(group, m)
	}
}

// Advance implements machine.Logic. Rows go out before any move is admitted, so that no group hears of a
// move of a service that it doesn't know.
func (r *Registry) Advance(observations *control.Observations) grid.Time {
	r.tick()
	r.noteCredit(observations.GetDisk())
	r.noteAcks()
	r.renewDeedKey(observations.GetSecret())
	r.repeatLosses()
	r.sendRows()
	r.advancePending()
	wake, timed := r.moves.Advance()
	r.dropUnusedModules()
	wake = min(wake, r.deliverModules(), r.announceQuotas())
	if r.noteOwing() || len(r.pending) > 0 || timed {
		return min(wake, r.env.Now.Add(r.limits.TickEvery.Use()))
	}
	return wake
}

// tick moves the registry's own clock on. It believes little of any one step between stamps, so that an
// outage of the registry itself doesn't make all moves look stuck at once.
func (r *Registry) tick() {
	r.state.Clock += int64(r.limits.MaxTick.Clamp(r.env.Now.Sub(grid.Time(r.state.Stamp))))
	r.state.Stamp = int64(r.env.Now)
}

// since returns how much time has surely passed since a reading of the registry's clock.
func (r *Registry) since(clock int64) time.Duration { return time.Duration(r.state.Clock - clock) }

func (r *Registry) now() *timestamppb.Timestamp { return moves.Timestamp(r.env) }

func (r *Registry) tell(group uint32, m *control.Message) { r.env.Tell(grid.GroupID(group), m) }
