package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meridian/internal/backup/place"
	"meridian/internal/statemachine/host"
)

// ReadUsages returns what a backup has of the usage of some services, by their addresses. They may have been deleted before it.
func ReadUsages(ctx context.Context, p place.Place, m *Manifest, wanted func(address string) bool) (map[string]host.SavedUsage, error) {
	catalog, err := readCatalog(ctx, p, m, func(x *index) []serviceSpace { return slices.Concat(x.Spaces, x.Deleted) })
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(catalog, func(name serviceName, _ Service) bool { return !wanted(name.address) })
	usages := map[string]host.SavedUsage{}
	for _, name := range slices.SortedFunc(maps.Keys(catalog), func(a, b serviceName) int { return cmp.Compare(catalog[a].space, catalog[b].space) }) {
		if usages[name.address], err = catalog[name].usage(ctx); err != nil {
			return nil, err
		}
	}
	return usages, nil
}

// usage reads a service's chunks from the last, since its data comes before that record and may be large.
func (s Service) usage(ctx context.Context) (found host.SavedUsage, err error) {
	for i, reached := len(s.chunks)-1, false; i >= 0 && !reached && err == nil; i-- {
		err = s.reader.eachPair(ctx, s.chunks[i:i+1], s.space, func(key, value []byte) error {
			u, order := host.ReadUsage(key, value)
			if order == 0 {
				found = u
			}
			reached = reached || order <= 0
			return nil
		})
	}
	return found, err
}
