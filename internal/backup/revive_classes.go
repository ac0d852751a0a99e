package backup

import (
	"context"
	"maps"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/host/keyspace"
)

// DropOtherClasses is for a backup that may be of another history. It takes a grid's classes by their names, and forgets the partitions
// of any that only has the name of one of them. Each deploy draws its own secret, so that one's instances are in other partitions.
func (c Catalog) DropOtherClasses(ctx context.Context, own map[string]*apiv1.Class) error {
	backedUp := map[string]*apiv1.Class{}
	for name, s := range c {
		class, isPartition := grid.ClassOf(name.address)
		if !isPartition || own[class] == nil || backedUp[class] != nil {
			continue
		}
		if err := s.reader.eachPair(ctx, s.table, keyspace.Table, func(key, value []byte) error {
			found, class, err := host.ClassInTable(key, value)
			if class != nil {
				backedUp[found] = class
			}
			return err
		}); err != nil {
			return err
		}
	}
	maps.DeleteFunc(c, func(name serviceName, _ Service) bool {
		class, isPartition := grid.ClassOf(name.address)
		return isPartition && own[class] != nil && !proto.Equal(own[class], backedUp[class])
	})
	return nil
}
