package backup

import (
	"context"
	"errors"

	"meridian/internal/backup/place"
)

// Verify reads every object that some entries of List need, once, and sets the Damage of each by what it finds. It marks
// the objects that are damaged, if it may write, so that List knows of them.
func Verify(ctx context.Context, p place.Place, entries []Entry) error {
	stored, err := takeStock(ctx, p)
	v := newVerifier(p, stored)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = v.verify(ctx, &entries[i])
	}
	return err
}

// A verifier reads no object twice.
type verifier struct {
	place  place.Place
	stored stock
	found  map[object]error
}

func newVerifier(p place.Place, stored stock) *verifier {
	return &verifier{p, stored, map[object]error{}}
}

// verify goes on after any failure to read, since each file may have a fault of its own.
func (v *verifier) verify(ctx context.Context, e *Entry) error {
	if e.Manifest == nil {
		return nil
	}
	var objects []object
	fault := eachObject(ctx, v.place, e.Manifest, func(o object) error {
		objects = append(objects, o)
		return nil
	})
	results := make([]error, len(objects))
	if err := each(ctx, 2*defaultWorkers, len(objects), func(ctx context.Context, i int) error {
		var known bool
		if results[i], known = v.found[objects[i]]; !known {
			results[i] = v.verifyObject(ctx, objects[i])
		}
		return nil
	}); err != nil {
		return err
	}
	for i, o := range objects {
		v.found[o], fault = results[i], worse(fault, results[i])
	}
	if e.setFault(fault); fault != nil && gone(ctx, v.place, manifestName(manifestFolder, e.ID)) {
		e.Damage = "it was pruned while it was being read"
	}
	return nil
}

func (v *verifier) verifyObject(ctx context.Context, o object) error {
	_, err := o.read(ctx, v.place)
	if _, marked := v.stored[o.Name+damagedSuffix]; err == nil && marked { // it has been put back
		_ = v.place.Delete(ctx, o.Name+damagedSuffix)
	}
	markDamage(ctx, v.place, err)
	return err
}

// markDamage leaves a mark if an error shows that an object is damaged. No backup's soundness depends on one.
func markDamage(ctx context.Context, p place.Place, err error) {
	if d, is := errors.AsType[damage](err); is {
		_ = p.Put(ctx, d.name+damagedSuffix, nil)
	}
}

// worse prefers damage, which is certain, to a failure to read.
func worse(a, b error) error {
	if a == nil || !errors.Is(a, ErrDamaged) && errors.Is(b, ErrDamaged) {
		return b
	}
	return a
}
