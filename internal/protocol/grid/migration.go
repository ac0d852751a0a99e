package grid

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// MigrationRun names one run of a migration. Its upper half stands for the name, and its lower half for the label, or is 0 for none.
func MigrationRun(name, label string) uint64 {
	half := func(text string) uint64 {
		if text == "" {
			return 0
		}
		sum := sha256.Sum256([]byte(text))
		return uint64(max(1, binary.BigEndian.Uint32(sum[:])))
	}
	return half(name)<<32 | half(label)
}

// RepeatsMigration reports whether a run is among some that are done. One with no label repeats any run of its migration.
func RepeatsMigration(done []uint64, run uint64) bool {
	return slices.ContainsFunc(done, func(d uint64) bool { return d == run || d&^math.MaxUint32 == run })
}

// MigratedAlready refuses an upgrade that would give a service other code with a migration that it has run. That may be a repeat
// whose module was built again, or a name that is used for something new.
func MigratedAlready(name string) string {
	return fmt.Sprintf("the service has run the migration %q already. To change only its code, leave out --migrate. To run it once more, add --again with a new label", name)
}
