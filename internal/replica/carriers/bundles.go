package carriers

import (
	"bytes"
	"slices"

	"meridian/internal/protocol/grid"
)

// keptBytes is the size up to which a bundle's buffer is used again.
const keptBytes = 128 << 10

// Bundles gathers parcels, in one frame for each node that is to get them.
type Bundles struct {
	open  []bundle
	Bytes int
}

type bundle struct {
	to    grid.NodeID
	frame []byte
}

// Add copies a parcel.
func (b *Bundles) Add(to grid.NodeID, p *Parcel) {
	i := slices.IndexFunc(b.open, func(o bundle) bool { return o.to == to })
	if i < 0 {
		i = len(b.open)
		b.open = slices.Grow(b.open, 1)[:i+1]
		b.open[i] = bundle{to, append(b.open[i].frame[:0], byte(grid.FrameParcels))}
	}
	before := len(b.open[i].frame)
	b.open[i].frame = p.append(b.open[i].frame)
	b.Bytes += len(b.open[i].frame) - before
}

// Drain yields the frames, which are the caller's, and empties b.
func (b *Bundles) Drain(yield func(to grid.NodeID, frame []byte) bool) {
	for i, o := range b.open {
		if cap(o.frame) > keptBytes {
			b.open[i].frame = nil
		} else {
			o.frame = bytes.Clone(o.frame)
		}
		if !yield(o.to, o.frame) {
			break
		}
	}
	b.open, b.Bytes = b.open[:0], 0
}
