package store

import "github.com/cockroachdb/pebble/v2"

// A large service's first calls at its destination each miss the cache in another table, and the entry that takes it over has
// all the calls that were held. So its tables are opened beforehand, off the machine lane. See journal/a-large-moves-two-stalls.md.
const (
	// openAboveBytes is the size of a copy from which that is done. A smaller one has a table or two.
	openAboveBytes = 64 << 20
	// maxFilteredKeys is for how many keys the filters are read too. Those of more would take over a fourth of the block cache.
	maxFilteredKeys = 12 << 20
)

// OpenTables has Pebble open the tables of a copy that has this sum, in a snapshot of its space.
func (p *Snapshot) OpenTables(sum Sum) error {
	if sum.Bytes < openAboveBytes {
		return nil
	}
	turns := p.store.newTurns()
	for _, r := range p.runs {
		err := p.read(func(it *pebble.Iterator) {
			if sum.Keys <= maxFilteredKeys {
				it.SeekPrefixGE(r.keys.Start)
			} else {
				it.SeekGE(r.keys.Start)
			}
		})
		if err != nil {
			return err
		}
		turns.yield()
	}
	return nil
}
