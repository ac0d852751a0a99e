// Package migrations has the one rule by which a class's migrations come into force and leave it.
//
// Each module that a class has run has a [Plan]: the migrations that are in force with it. A new module inherits the present plan, going
// back to a module brings back its plan, and an upgrade's own migration is added to that. An instance records what it has run or was born
// with, and runs the rest of the plan when it wakes. Nothing is concluded from comparing modules or lists.
//
// The registry keeps a class's [History], and sends each partition its plan with its module. A partition records that among its data, so
// backups and exports have it. journal/migrations-by-recorded-facts.md has the reasons.
package migrations

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

// A history forgets its oldest modules beyond these. They then count as new.
const (
	maxModules = 256
	maxInForce = 16 * grid.MaxClassMigrations // in all of its plans together
)

// A Plan is some migrations, in the order in which an instance runs them. Its methods leave it as it is.
type Plan []*apiv1.ClassMigration

// Has reports whether the plan has exactly this run.
func (p Plan) Has(run uint64) bool {
	return slices.ContainsFunc(p, func(m *apiv1.ClassMigration) bool { return m.Run == run })
}

func (p Plan) placesByRun() map[uint64]int {
	places := make(map[uint64]int, len(p))
	for i, m := range slices.Backward(p) {
		places[m.Run] = i
	}
	return places
}

// Repeated returns the run that an upgrade's would repeat, or 0. See grid.RepeatsMigration.
func (p Plan) Repeated(run uint64) uint64 {
	for _, m := range p {
		if m.Run != 0 && grid.RepeatsMigration([]uint64{m.Run}, run) {
			return m.Run
		}
	}
	return 0
}

// Plus appends those that the plan lacks, and takes the names that it lacks.
func (p Plan) Plus(more ...*apiv1.ClassMigration) Plan {
	p, places := slices.Clone(p), p.placesByRun()
	for _, m := range more {
		if i, has := places[m.Run]; !has {
			places[m.Run], p = len(p), append(p, m)
		} else if p[i].Name == "" {
			p[i] = m
		}
	}
	return p
}

// Equal goes by the runs and their order.
func (p Plan) Equal(other Plan) bool {
	return slices.EqualFunc(p, other, func(a, b *apiv1.ClassMigration) bool { return a.Run == b.Run })
}

func (p Plan) String() string {
	if len(p) == 0 {
		return "no migration"
	}
	names := make([]string, len(p))
	for i, m := range p {
		names[i] = fmt.Sprintf("%q", m.Name)
	}
	return strings.Join(names, ", ")
}

// StoredBytes is about the most that a partition's record of these takes: each one's name, its run, and its place in 16 modules' plans.
func (p Plan) StoredBytes() (n int64) {
	for _, m := range p {
		n += int64(len(m.Name)) + 48
	}
	return n
}

// Nameless returns a plan of runs whose names are not known, or don't matter.
func Nameless(runs []uint64) (p Plan) {
	for _, run := range runs {
		p = append(p, &apiv1.ClassMigration{Run: run})
	}
	return p
}

// Runs is the reverse of Nameless.
func (p Plan) Runs() (runs []uint64) {
	for _, m := range p {
		runs = append(runs, m.Run)
	}
	return runs
}

// A History is a class's, or as much of it as one partition has seen.
type History struct{ *apiv1.MigrationHistory }

// New returns an empty history.
func New() History { return History{new(apiv1.MigrationHistory)} }

var errMalformed = errors.New("the history of the class's migrations is malformed")

// MaxListed is more than a class may have, since a partition also keeps those that it had in a backup of another history.
const MaxListed = 4 * grid.MaxClassMigrations

// Check is for a history that has come from outside.
func (h History) Check() error {
	inForce := 0
	for _, m := range h.Modules {
		outside := func(place uint32) bool { return int(place) >= len(h.Migrations) || h.Migrations[place].Run == 0 }
		if inForce += len(m.InForce); len(m.Hash) != sha256.Size || slices.ContainsFunc(m.InForce, outside) {
			return errMalformed
		}
	}
	longName := func(m *apiv1.ClassMigration) bool { return len(m.Name) > grid.MaxMethodBytes }
	if len(h.Modules) > maxModules || inForce > maxInForce || len(h.Migrations) > MaxListed || slices.ContainsFunc(h.Migrations, longName) {
		return errMalformed
	}
	return nil
}

// Knows reports whether the class has run a module.
func (h History) Knows(module []byte) bool {
	return slices.ContainsFunc(h.Modules, func(m *apiv1.MigrationHistory_Module) bool { return bytes.Equal(m.Hash, module) })
}

// Of returns a module's plan, and whether the class has run that module.
func (h History) Of(module []byte) (p Plan, known bool) {
	for _, m := range h.Modules {
		if bytes.Equal(m.Hash, module) {
			return h.At(m.InForce), true
		}
	}
	return nil, false
}

// At returns the migrations at some places.
func (h History) At(places []uint32) (p Plan) {
	for _, place := range places {
		p = append(p, h.Migrations[place])
	}
	return p
}

// Next is the rule. It returns the plan after an upgrade to a module, from code that has the present plan. The name may be empty.
func (h History) Next(present Plan, module []byte, name string, run uint64) Plan {
	p, known := h.Of(module)
	if !known {
		p = present
	}
	return h.With(p, name, run)
}

// With adds an upgrade's migration to a plan. One that the class has had is the same migration, so no instance runs it twice.
func (h History) With(p Plan, name string, run uint64) Plan {
	if name == "" {
		return p
	}
	if earlier := slices.Concat(p, Plan(h.Migrations)).Repeated(run); earlier != 0 {
		run = earlier
	}
	return p.Plus(&apiv1.ClassMigration{Name: name, Run: run})
}

// Fits says why a plan can't be recorded, if it can't.
func (h History) Fits(p Plan) error {
	if n := len(Plan(h.Migrations).Plus(p...)); n > max(len(h.Migrations), grid.MaxClassMigrations) {
		return fmt.Errorf("a class may have %d migrations", grid.MaxClassMigrations)
	}
	return nil
}

// Record gives a module a plan, and returns the places of that. No migration ever changes its place.
func (h History) Record(module []byte, p Plan) (places []uint32) {
	h.list(p)
	byRun := Plan(h.Migrations).placesByRun()
	for _, m := range p {
		places = append(places, uint32(byRun[m.Run]))
	}
	h.Modules = slices.DeleteFunc(h.Modules, func(m *apiv1.MigrationHistory_Module) bool { return bytes.Equal(m.Hash, module) })
	h.Modules = append(h.Modules, &apiv1.MigrationHistory_Module{Hash: slices.Clone(module), InForce: places})
	inForce := 0
	for i, m := range slices.Backward(h.Modules) {
		if inForce += len(m.InForce); inForce > maxInForce || len(h.Modules)-i > maxModules {
			h.Modules = h.Modules[i+1:]
			break
		}
	}
	return places
}

func (h History) list(p Plan) {
	bare := make(Plan, len(p))
	for i, m := range p {
		bare[i] = &apiv1.ClassMigration{Name: m.Name, Run: m.Run}
	}
	h.Migrations = Plan(h.Migrations).Plus(bare...)
}

// Extend adds to a module's plan.
func (h History) Extend(module []byte, more Plan) Plan {
	p, _ := h.Of(module)
	if len(p) < len(more) { // the longer has the order
		p, more = more, p
	}
	return h.At(h.Record(module, p.Plus(more...)))
}

// Merge adds all that another history has. A module's plan only grows, so it has whatever any partition has seen in force with it.
// An outdated record counts only if there is no other.
func (h History) Merge(other History) {
	h.list(other.Migrations)
	for _, m := range other.Modules {
		i := slices.IndexFunc(h.Modules, func(had *apiv1.MigrationHistory_Module) bool { return bytes.Equal(had.Hash, m.Hash) })
		switch {
		case m.Outdated && i < 0:
			h.RecordOutdated(m.Hash, other.At(m.InForce), m.LeftLast)
		case m.Outdated:
		case i >= 0 && h.Modules[i].Outdated:
			h.Record(m.Hash, other.At(m.InForce))
		default:
			h.Extend(m.Hash, other.At(m.InForce))
		}
	}
}

// RecordOutdated is Record for a plan that need not be the module's last.
func (h History) RecordOutdated(module []byte, p Plan, leftLast bool) {
	h.Record(module, p)
	m := h.Modules[len(h.Modules)-1]
	m.Outdated, m.LeftLast = true, leftLast
}

// Join merges the histories of partitions that were never revived, and of those that were. Beside the former, the latter are outdated.
func Join(intact, revived []History) History {
	h := New()
	if len(intact) == 0 {
		intact, revived = revived, nil
	}
	for _, other := range intact {
		h.Merge(other)
	}
	for _, other := range revived {
		h.list(other.Migrations)
		for _, m := range other.Modules {
			if !h.Knows(m.Hash) {
				h.RecordOutdated(m.Hash, other.At(m.InForce), false)
			}
		}
	}
	return h
}

// HasForgotten reports whether format 27 has erased the name of a migration, which some instances may have run.
func (h History) HasForgotten() bool { return Plan(h.Migrations).Has(0) }

// SeenWith returns all that any record has in force with a module, even an outdated one.
func SeenWith(module []byte, records []History) (seen Plan) {
	for _, h := range records {
		p, _ := h.Of(module)
		seen = seen.Plus(p...)
	}
	return seen
}
