package registry

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
)

// gridOfMoves is the registry as a moves.Grid.
type gridOfMoves struct{ r *Registry }

func (g gridOfMoves) Service(id uint32) *record.Service         { return g.r.services[id-1] }
func (g gridOfMoves) Silence(group uint32) time.Duration        { return g.r.silence(group) }
func (g gridOfMoves) Compiled(group uint32, module []byte) bool { return g.r.compiled(group, module) }
func (g gridOfMoves) SinceCompiled(group uint32) time.Duration  { return g.r.sinceCompiled(group) }
func (g gridOfMoves) SendModule(group uint32, module []byte)    { g.r.sendModule(group, module) }
func (g gridOfMoves) SendRows()                                 { g.r.sendRows() }
func (g gridOfMoves) MoveEnded(v *apiv1.Move) {
	g.r.autopilotMoveEnded(v)
	g.r.noteFailedHeir(v)
}

func (g gridOfMoves) Reassign(s *record.Service, v *apiv1.Move) {
	r := g.r
	if r.backedUp(v.Destination) { // the service's records may name any other, so its owner must know them all
		r.sendMissedRows(r.group(v.Destination))
	}
	r.state.Version++
	s.Owner, s.MovedAt = v.Destination, int64(r.env.Now)
	s.TrialPrice = r.moves.Of(s.Id).GetPrice()
	s.Epoch++
	if !s.Deleted {
		r.group(v.Source).Services--
		r.group(v.Destination).Services++
	}
	r.publish(s, v.Source).Move = v.Id
}
