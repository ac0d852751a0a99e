package instances

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
)

// A list27 is a partition's migrations as format 27 stored them, with one record of a fixed size for each. It is only read. The
// partition's next upgrade replaces it with a Roster, in which each migration has the same place, so no instance's head changes.
type list27 []byte

// A record is all zeros if its migration was taken back, and another has followed it. It has no name if the instances are spared it.
const (
	leftAt      = 0                        // the module that it has left, or zeros if it kept that
	backFromAt  = leftAt + sha256.Size     // the module from which the partition has gone back to that, or zeros
	runAt       = backFromAt + sha256.Size // see grid.MigrationRun
	nameAt      = runAt + 8                // with its length before it
	recordBytes = nameAt + 1 + grid.MaxMethodBytes
)

func (l list27) len() int         { return min(len(l)/recordBytes, grid.MaxClassMigrations) }
func (l list27) run(i int) uint64 { return binary.BigEndian.Uint64(l[i*recordBytes+runAt:]) }

func (l list27) name(i int) []byte {
	field := l[i*recordBytes+nameAt:]
	return field[1:][:min(field[0], grid.MaxMethodBytes)]
}

// module returns nil for zeros.
func (l list27) module(i, at int) []byte {
	if hash := l[i*recordBytes+at:][:sha256.Size]; [sha256.Size]byte(hash) != [sha256.Size]byte{} {
		return hash
	}
	return nil
}

func (l list27) summary() summary {
	s := summary{places: l.len()}
	for i := range l.len() {
		if l.run(i) != 0 && l.module(i, backFromAt) == nil {
			s.inForce = binary.BigEndian.AppendUint16(s.inForce, uint16(i))
		}
	}
	s.spared = placesBelow(l.len(), func(i int) bool { return l.run(i) != 0 && len(l.name(i)) == 0 })
	return s
}

func (l list27) migrations() (all migrations.Plan) {
	for i := range l.len() {
		all = append(all, &apiv1.ClassMigration{Name: strings.ToValidUTF8(string(l.name(i)), ""), Run: l.run(i)})
	}
	return all
}

// recordModules takes a history with the list's migrations. It adds the modules that the last of them name.
func (l list27) recordModules(h migrations.History) {
	var before migrations.Plan
	for i, m := range h.Migrations {
		if m.Run == 0 {
			continue
		}
		isRecent, left, backFrom := l.len()-i <= keptModules, l.module(i, leftAt), l.module(i, backFromAt)
		if isRecent && left != nil {
			h.RecordOutdated(left, before, i == l.len()-1)
		}
		if backFrom == nil {
			before = append(before, m)
		} else if isRecent {
			h.Record(backFrom, before.Plus(m))
		}
	}
}

// ReadMissed27 decodes the migrations in an order of format 27, which are records of such a list.
func ReadMissed27(records []byte) migrations.Plan { return list27(records).migrations() }
