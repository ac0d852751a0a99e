package registry

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A group that is retired as dead may still own services, if they are to be revived from a backup. Each then gets another owner, with
// a higher epoch, which starts it empty. host/revival.go has the rest.
//
// A revival brings back only what the grid had, and all backups wait for it. So no quota or budget refuses any of its steps.

// A revival is a service, and the group that is to have it.
type revival struct {
	service *record.Service
	heir    uint32
	move    uint64 // by which it has left that group, if it is revived from the copy there
}

// unsettledMove returns the move that has brought a service to its owner, if the source still keeps its copy.
func (r *Registry) unsettledMove(s *record.Service) *apiv1.Move {
	m := r.moves.Of(s.Id)
	if m == nil || moves.Undecided(m) || m.Settled || r.group(m.View.Source).Condemned || r.group(m.View.Source).Retired {
		return nil
	}
	return m.View
}

func (r *Registry) describeLoss(group uint32, loss *apiv1.BackupResponse) {
	loss.Classes = map[string]*apiv1.Class{}
	for _, s := range r.services {
		lost := s.Owner == group || s.Revivals > 0 && s.RevivedFrom == group
		if lost && (s.Export != "" || s.UnnamedImport) {
			loss.Imported = append(loss.Imported, s.Id)
		}
		if class, isPartition := grid.ClassOf(s.Address); lost && isPartition {
			loss.Classes[class] = s.Class
		}
		if s.Owner == group && r.unsettledMove(s) != nil {
			loss.WithSource = append(loss.WithSource, s.Id)
		}
		if s.Owner == group && s.Upgraded != 0 {
			loss.Upgrades = append(loss.Upgrades, &apiv1.LastUpgrade{Service: s.Id, Version: s.Upgraded})
		}
	}
}

// planRevivals finds room for a dead group's services, notes their heirs, and sends those the modules. It changes no row.
func (r *Registry) planRevivals(c *request.Command, g *record.Group) (revivals []revival, err error) {
	backup := cmp.Or(c.RevivalBackup, c.GetRetireGroup().GetBackup())
	if len(backup) > maxNameBytes {
		return nil, invalid("the name of a backup has at most %d bytes", maxNameBytes)
	} else if g.Services > 0 && backup == "" {
		return nil, conflict("group %d still owns %d services: bring it back, revive them from a backup, or delete them", g.Id, g.Services)
	}
	byModule := map[string][]*record.Service{}
	for _, s := range r.services {
		if s.Owner != g.Id || s.Deleted {
			continue
		}
		if m := r.unsettledMove(s); m != nil && !slices.Contains(c.GetRetireGroup().GetBackedUpMoves(), m.Id) {
			revivals = append(revivals, revival{s, m.Source, m.Id})
		} else {
			byModule[string(s.Module)] = append(byModule[string(s.Module)], s)
		}
	}
	room, heirs := r.room(), slices.DeleteFunc(r.openGroups(min(r.size(g), r.largestSize(g))), func(heir *record.Group) bool { return heir == g })
	if fit := slices.DeleteFunc(slices.Clone(heirs), func(heir *record.Group) bool { return slices.Contains(c.Down, heir.Id) }); len(fit) > 0 {
		heirs = fit
	}
	room.Revival, room.Avoid = true, c.Avoid
	if !g.Condemned {
		g.Heirs = nil // of a try that was refused
	} else { // the heirs were sent their modules then. Were each deploy since to change them, they might never all be ready
		room.Preferred = func(heir *record.Group, module []byte) bool {
			i, sent := findDelivery(heir, module)
			return sent && !heir.Modules[i].Dropping && slices.Contains(g.Heirs, heir.Id)
		}
	}
	for _, module := range slices.Sorted(maps.Keys(byModule)) {
		places, err := room.Place(make([]*record.Group, len(byModule[module])), heirs, []byte(module))
		if err != nil {
			return nil, err
		}
		for i, s := range byModule[module] {
			revivals = append(revivals, revival{service: s, heir: places[i]})
		}
	}
	for _, v := range revivals {
		r.sendModule(v.heir, v.service.Module)
		if i, planned := slices.BinarySearch(g.Heirs, v.heir); !planned {
			g.Heirs = slices.Insert(g.Heirs, i, v.heir)
		}
	}
	return revivals, nil
}

// readyRevivals is planRevivals for a retirement, which must wait until each heir has compiled its modules.
func (r *Registry) readyRevivals(c *request.Command, g *record.Group) ([]revival, error) {
	revivals, err := r.planRevivals(c, g)
	for _, v := range revivals {
		if !r.compiled(v.heir, v.service.Module) {
			return nil, conflict("group %d has yet to compile the module of %q", v.heir, v.service.Address)
		}
	}
	return revivals, err
}

func (r *Registry) revive(g *record.Group, revivals []revival) {
	if len(revivals) > 0 {
		r.state.Version++
		r.noteRevivals(revivals)
	}
	for _, v := range revivals {
		s := v.service
		s.Owner, s.Epoch, s.Revivals, s.RevivedFrom = v.heir, s.Epoch+1, s.Revivals+1, g.Id
		if v.move == 0 {
			s.ModuleListed = false // its data goes back to the backup
		}
		g.Services--
		r.group(v.heir).Services++
		row := r.publish(s, g.Id)
		row.Move, row.InForce = v.move, r.bornWith(s)
	}
}

// Revivals returns how many there have been, of all services together.
func (r *Registry) Revivals() (n uint64) {
	for _, s := range r.services {
		n += uint64(s.Revivals)
	}
	return n
}
