package registry

import (
	"maps"
	"slices"

	"meridian/internal/statemachine/registry/record"
)

// A group that is retired as dead may still own services, if they are to be revived from a backup. Each then gets another owner, with
// a higher epoch, which starts it empty. host/revival.go has the rest.

// A revival is a service, and the group that is to have it.
type revival struct {
	service *record.Service
	heir    uint32
}

// planRevivals finds room for a dead group's services, and sends their heirs the modules. It changes no row.
func (r *Registry) planRevivals(g *record.Group, backup string) (revivals []revival, err error) {
	if len(backup) > maxNameBytes {
		return nil, invalid("the name of a backup has at most %d bytes", maxNameBytes)
	} else if g.Services > 0 && backup == "" {
		return nil, conflict("group %d still owns %d services: bring it back, revive them from a backup, or delete them", g.Id, g.Services)
	}
	byModule := map[string][]*record.Service{}
	for _, s := range r.services {
		if s.Owner == g.Id && !s.Deleted {
			byModule[string(s.Module)] = append(byModule[string(s.Module)], s)
		}
	}
	room, heirs := r.room(), slices.DeleteFunc(r.openGroups(), func(heir *record.Group) bool { return heir == g })
	for _, module := range slices.Sorted(maps.Keys(byModule)) {
		places, err := room.Place(make([]*record.Group, len(byModule[module])), heirs, []byte(module))
		if err != nil {
			return nil, err
		}
		for i, s := range byModule[module] {
			revivals = append(revivals, revival{s, places[i]})
		}
	}
	for _, v := range revivals {
		r.sendModule(v.heir, v.service.Module)
	}
	return revivals, nil
}

// readyRevivals is planRevivals for a retirement, which must wait until each heir has compiled its modules.
func (r *Registry) readyRevivals(g *record.Group, backup string) ([]revival, error) {
	revivals, err := r.planRevivals(g, backup)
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
	}
	for _, v := range revivals {
		s := v.service
		s.Owner, s.Epoch, s.Revivals, s.RevivedFrom = v.heir, s.Epoch+1, s.Revivals+1, g.Id
		s.Migrated = nil // its data goes back to the backup
		g.Services--
		r.group(v.heir).Services++
		r.publish(s, g.Id)
	}
}

// Revivals returns how many there have been, of all services together.
func (r *Registry) Revivals() (n uint64) {
	for _, s := range r.services {
		n += uint64(s.Revivals)
	}
	return n
}
