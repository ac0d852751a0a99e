package migrations

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	apiv1 "meridian/api/v1"
)

// A revived partition has its backup's records, and an import can't tell that it was revived. So each upgrade tells it which
// records the registry shares, and it marks the others.

// Fingerprints has a number for each module with its plan.
func (h History) Fingerprints() (all []uint64) {
	for _, m := range h.Modules {
		all = append(all, h.fingerprint(m))
	}
	return all
}

func (h History) fingerprint(m *apiv1.MigrationHistory_Module) uint64 {
	b := slices.Clone(m.Hash)
	for _, place := range m.InForce {
		b = binary.BigEndian.AppendUint64(b, h.Migrations[place].Run)
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// DoubtAllBut marks as outdated the records that some fingerprints don't confirm. With no fingerprints, it marks none.
func (h History) DoubtAllBut(confirmed []uint64) {
	for _, m := range h.Modules {
		if len(confirmed) > 0 && !slices.Contains(confirmed, h.fingerprint(m)) {
			m.Outdated = true
		}
	}
}
