package backup

import (
	"cmp"
	"context"
	"errors"

	"meridian/internal/backup/place"
)

// Verify reads every object that some entries of List need, once, and sets the Damage of each by what it finds. It marks
// the objects that are damaged, if it may write, so that the next backup stores their pairs again.
func Verify(ctx context.Context, p place.Place, entries []Entry) error {
	stored, err := takeStock(ctx, p)
	if err != nil {
		return err
	}
	found := map[object]error{}
	for i, e := range entries {
		if e.Manifest == nil {
			continue
		}
		var objects []object
		damage := eachObject(ctx, p, e.Manifest, func(o object) error {
			objects = append(objects, o)
			return nil
		})
		if damage != nil && !errors.Is(damage, ErrDamaged) {
			return damage
		}
		results := make([]error, len(objects))
		if err := each(ctx, 2*defaultWorkers, len(objects), func(ctx context.Context, i int) (err error) {
			var known bool
			if results[i], known = found[objects[i]]; !known {
				results[i], err = verifyObject(ctx, p, objects[i], stored)
			}
			return err
		}); err != nil {
			return err
		}
		for i, o := range objects {
			found[o], damage = results[i], cmp.Or(damage, results[i])
		}
		if entries[i].Damage = ""; damage != nil && gone(ctx, p, manifestName(manifestFolder, e.ID)) {
			entries[i].Damage = "it was pruned while it was being read"
		} else if damage != nil {
			entries[i].Damage = damage.Error()
		}
	}
	return nil
}

func verifyObject(ctx context.Context, p place.Place, o object, stored stock) (damage, err error) {
	_, marked := stored[o.Name+damagedSuffix]
	switch _, err = o.read(ctx, p); {
	case errors.Is(err, ErrDamaged):
		_ = p.Put(ctx, o.Name+damagedSuffix, nil)
		return err, nil
	case err == nil && marked: // it has been put back
		_ = p.Delete(ctx, o.Name+damagedSuffix)
	}
	return nil, err
}
