package backup

import (
	"cmp"
	"context"
	"path"

	"meridian/internal/backup/place"
	"meridian/internal/storage/store"
)

// A chunk is a page of a restore: all pairs from a key up to the next chunk's.
//
// Its object has the pairs as some backup found them, and each patch what a later one found changed. A new patch takes in those
// before it that are not over twice its size, and likewise the object. So a chunk has few patches, and a changed pair is stored
// only a few times. See journal/patches-in-backups.md.
type chunk struct {
	From    []byte   `json:"from"`
	Object  object   `json:"object"`
	Patches []object `json:"patches,omitempty"` // oldest first
	Patched string   `json:"patched,omitempty"` // the hash of the pairs, if there are patches
	Bytes   int      `json:"bytes"`
	Version []byte   `json:"version"` // see store.Snapshot.Version
	// See store.SumPage.
	Sums   []total `json:"sums,omitempty"`
	Claims []total `json:"claims,omitempty"`
}

// leastPatchShare is the part of a chunk, as a divisor, below which a patch is cheaper to store again than to fetch by itself.
const leastPatchShare = 128

func (c chunk) hash() string { return cmp.Or(c.Patched, path.Base(c.Object.Name)) }

func (c chunk) objects() []object { return append([]object{c.Object}, c.Patches...) }

// A layer is what one of a chunk's objects adds up to with those before it.
type layer struct {
	pairs       []byte
	objectBytes int // before it was compressed
}

func (c chunk) layers(ctx context.Context, p place.Place) (layers []layer, err error) {
	var pairs []byte
	for i, o := range c.objects() {
		data, err := o.read(ctx, p)
		if err != nil {
			return nil, err
		} else if i == 0 {
			pairs = data
		} else if pairs, err = store.PatchPage(pairs, data); err != nil || i == len(c.Patches) && hashOf(pairs) != c.Patched {
			return nil, o.damage("doesn't fit the data that it changes")
		}
		layers = append(layers, layer{pairs, len(data)})
	}
	return layers, nil
}

func (c chunk) read(ctx context.Context, p place.Place) ([]byte, error) {
	layers, err := c.layers(ctx, p)
	if err != nil {
		return nil, err
	}
	return layers[len(layers)-1].pairs, nil
}

// update stores the pairs that have taken the place of c's, for the backup with an ID. The chunk that it returns names only their objects.
func (c chunk) update(ctx context.Context, p place.Place, id string, pairs []byte) (next chunk, addedBytes int64, err error) {
	var layers []layer
	if c.Object.Name != "" {
		layers, _ = c.layers(ctx, p) // what is damaged, or can't be read just now, is stored again
	}
	if len(layers) > 0 && layers[0].objectBytes > 2*len(pairs) { // a deletion is small, and would keep much that is dead
		layers = nil
	}
	for kept := len(layers) - 1; kept >= 0; kept-- {
		changes, err := store.DiffPages(layers[kept].pairs, pairs)
		if err != nil {
			return next, 0, err
		} else if layers[kept].objectBytes <= 2*len(changes)+len(pairs)/leastPatchShare {
			continue
		}
		next = chunk{Object: c.Object, Patches: c.Patches[:kept:kept]}
		var patch object
		if len(changes) > 0 {
			patch, err = writeObject(ctx, p, id, changes)
			next.Patches = append(next.Patches, patch)
		}
		if len(next.Patches) > 0 {
			next.Patched = hashOf(pairs)
		}
		return next, patch.Bytes, err
	}
	next.Object, err = writeObject(ctx, p, id, pairs)
	return next, next.Object.Bytes, err
}
