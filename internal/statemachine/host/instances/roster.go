package instances

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/migrations"
	"meridian/internal/protocol/wire"
)

// MigrationsKey is that of a partition's Roster.
var MigrationsKey = []byte{0}

// A Roster is a partition's record of its migrations, or nil if it has never been upgraded. Instances' heads name migrations by their places in it.
// After rosterMark it has:
//
//	the number of places
//	the places that are in force, in order, in two bytes each
//	the set of places that instances are spared, if they are older than the place
//	a migrations.History
//
// Every message needs the first three, and only a migration or an upgrade the last. A roster without the mark is of format 27: see list27.go.
type Roster []byte

// rosterMark begins no list of format 27, whose first bytes are a module's hash or zeros.
var rosterMark = []byte("roster of format 28\n")

// keptModules is how many a roster remembers, for an export. Each counts toward its tenant's bytes in every partition.
const keptModules = 16

var errBadRoster = errors.New("the partition's record of migrations is malformed: it was not imported from an export")

// A placeSet has a bit for each place, and ends with no zero byte.
type placeSet string

func (s placeSet) has(place int) bool { return place/8 < len(s) && s[place/8]&(1<<(place%8)) != 0 }

// placesBelow returns those for which something is true.
func placesBelow(end int, wanted func(place int) bool) placeSet {
	var bits []byte
	for place := range end {
		if wanted(place) {
			bits = append(bits, make([]byte, place/8+1-len(bits))...)
			bits[place/8] |= 1 << (place % 8)
		}
	}
	return placeSet(bits)
}

// A summary is the part of a roster that every message needs.
type summary struct {
	places  int
	inForce []byte
	spared  placeSet
	history []byte
}

func (r Roster) summary() (s summary, err error) {
	if !r.isMarked() {
		return list27(r).summary(), nil
	}
	v := wire.Read(r[len(rosterMark):])
	s = summary{v.Count(), v.Bytes(), placeSet(v.Bytes()), v.Rest()}
	if v.Err() != nil || len(s.inForce)%2 != 0 || s.len() > s.places || s.places > migrations.MaxListed {
		return summary{}, errBadRoster
	}
	for i := range s.len() {
		if s.at(i) >= s.places {
			return summary{}, errBadRoster
		}
	}
	return s, nil
}

func (s *summary) len() int     { return len(s.inForce) / 2 }
func (s *summary) at(i int) int { return int(binary.BigEndian.Uint16(s.inForce[2*i:])) }

// A progress is the set of migrations that an instance has run, or was born with.
type progress struct {
	places int      // that the roster had when the instance was born, or last migrated
	except placeSet // it has all of those but these
}

func (s *summary) isBehind(p progress, place int) bool {
	return place < p.places && !p.except.has(place) || place >= p.places && s.spared.has(place)
}

// next returns the place of the migration that an instance is to run next, or -1.
func (s *summary) next(p progress) int {
	for i := range s.len() {
		if !s.isBehind(p, s.at(i)) {
			return s.at(i)
		}
	}
	return -1
}

func (s *summary) after(p progress, run int) progress {
	return progress{s.places, placesBelow(s.places, func(place int) bool { return place != run && !s.isBehind(p, place) })}
}

// atBirth has what is in force, since the present code writes data of the form that those lead to.
func (s *summary) atBirth() progress {
	if s.len() == s.places {
		return progress{places: s.places}
	}
	inForce := make([]bool, s.places)
	for i := range s.len() {
		inForce[s.at(i)] = true
	}
	return progress{s.places, placesBelow(s.places, func(place int) bool { return !inForce[place] })}
}

// Records are all that a Roster says.
type Records struct {
	migrations.History
	InForce migrations.Plan
	spared  placeSet
}

// Read takes the module that the partition has.
func (r Roster) Read(module []byte) (*Records, error) {
	h, s, err := r.read()
	if err != nil {
		return nil, err
	}
	if !r.isMarked() {
		list27(r).recordModules(h)
	}
	var inForce migrations.Plan
	for i := range s.len() {
		if m := h.Migrations[s.at(i)]; m.Run != 0 {
			inForce = append(inForce, m)
		}
	}
	return &Records{h, h.At(h.Record(module, migrations.Plan{}.Plus(inForce...))), s.spared}, nil
}

func (r Roster) isMarked() bool { return bytes.HasPrefix(r, rosterMark) }

func (r Roster) read() (migrations.History, summary, error) {
	h := migrations.New()
	s, err := r.summary()
	if !r.isMarked() {
		h.Migrations = list27(r).migrations()
	} else if err != nil || proto.Unmarshal(s.history, h.MigrationHistory) != nil || h.Check() != nil || len(h.Migrations) != s.places {
		return h, s, errBadRoster
	}
	return h, s, nil
}

// spare has the instances that exist count as having run some migrations, unless the partition knows of those already.
func (r *Records) spare(runs migrations.Plan) {
	before := len(r.Migrations)
	r.Migrations = migrations.Plan(r.Migrations).Plus(runs...)
	r.spared = placesBelow(len(r.Migrations), func(place int) bool { return place >= before || r.spared.has(place) })
}

// Roster returns the partition's, once it has a module and a plan. Its instances are spared the migrations in that which have no name.
func (r *Records) Roster(module []byte, plan migrations.Plan) Roster {
	r.spare(slices.DeleteFunc(slices.Clone(plan), func(m *apiv1.ClassMigration) bool { return m.Name != "" }))
	var inForce []byte
	for _, place := range r.Record(module, plan) {
		inForce = binary.BigEndian.AppendUint16(inForce, uint16(place))
	}
	for _, m := range r.Modules {
		m.LeftLast = false // the rule of format 27 ends here
	}
	if r.Modules = r.Modules[max(0, len(r.Modules)-keptModules):]; len(r.Migrations) == 0 && len(r.Modules) == 1 {
		return nil
	}
	b := wire.Bytes(wire.Bytes(wire.Uint(slices.Clone(rosterMark), len(r.Migrations)), inForce), r.spared)
	return control.Append(b, r.MigrationHistory)
}

// Awaits reports whether an instance has yet to run a migration that is in force. It takes the value under HeadKey.
func (r Roster) Awaits(head []byte, run uint64) bool {
	h, _ := ReadHead(head)
	records, s, err := r.read()
	if err != nil || h.Keys == 0 {
		return false
	}
	for i := range s.len() {
		if records.Migrations[s.at(i)].Run == run {
			return !s.isBehind(h.migrated, s.at(i))
		}
	}
	return false
}
