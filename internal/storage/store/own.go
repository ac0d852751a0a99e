package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/wire"
)

// The spaces below ownSpacesEnd are a group's own, and no service's: its table, its modules, all of the registry. Replicas that have
// run the same entries have the same pairs in them. The two digests here let replicas compare that. All are in the first part.
const ownSpacesEnd SpaceID = 1 << 48

func (s *Store) noteWrite(sp SpaceID, key, value []byte, present bool) {
	if sp < ownSpacesEnd {
		digest := xxh3.HashSeed(key, uint64(sp))
		if present {
			digest = xxh3.HashSeed(value, digest)
		}
		s.ownWrites += digest
	}
}

// TakeOwnWrites returns a digest of the writes to the group's own spaces since its last call, or 0. It is for the machine lane.
func (s *Store) TakeOwnWrites() (digest uint64) {
	digest, s.ownWrites = s.ownWrites, 0
	return digest
}

// OwnDigest returns a digest of the group's own spaces in the last checkpoint. It reads them only if that has no totals of them.
func (s *Store) OwnDigest() (uint64, error) {
	snapshot, err := s.pin(totalsRange, false)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	var all []byte
	add := func(sp SpaceID, sum Sum) {
		if sp < ownSpacesEnd && sum != (Sum{}) {
			all = append(wire.Uint(all, sp), encodeSum(sum)...)
		}
	}
	err = snapshot.read(func(it *pebble.Iterator) {
		if eachTotal(it, func(sp SpaceID, total keptTotal) { add(sp, total.Sum) }) || it.Error() != nil {
			return
		}
		all = nil
		for sp, more := firstSpace(it, savedRange.End); more && sp < ownSpacesEnd; sp, more = firstSpace(it, spaceRange(sp).End) {
			if add(sp, addUp(it, sp, nil)); it.Error() != nil {
				return
			}
		}
	})
	return xxh3.Hash(all), err
}
