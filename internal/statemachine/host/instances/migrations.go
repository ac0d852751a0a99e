package instances

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
)

// An upgrade can't wait for a million migrations. So it only adds its own to the partition's list, and each instance runs those that it
// has missed before its next message, in the same transaction. The present code must therefore have all of them.
//
// The upgrade itself runs them for one instance, so that a migration which is missing or broken refuses it, as for a plain service.
// A class is then left with some partitions that list the migration and some that don't, and the mended code must bring it to only the
// latter. So a partition lists each run once, whatever module brings it, and does so even if it has no instance yet.
//
// A partition that goes back to the module which its last migration has left takes that migration back, for those that have not run it.
// That module can't have it, and their data is still in its form. It counts again if it is given again, or if the going back is undone.
//
// A revival takes some partitions back to shorter lists. An upgrade of the class then gives each what it has missed, together with the
// code that needs that: see cli/classmigrations.go.

// A Module is the hash of some code.
type Module [sha256.Size]byte

// MigrationsKey is that of a partition's list.
var MigrationsKey = []byte{0}

// A list has one record of a fixed size for each migration.
type list []byte

// A listed is one of those records. It is all zeros if the migration was taken back, and another has followed it.
// It has no name if the partition's instances are spared it.
type listed []byte

const (
	leftAt      = 0                        // the module that it has left, or zeros if it kept that
	backFromAt  = leftAt + sha256.Size     // the module from which the partition has gone back to that, or zeros
	runAt       = backFromAt + sha256.Size // see grid.MigrationRun
	nameAt      = runAt + 8                // with its length before it
	recordBytes = nameAt + 1 + grid.MaxMethodBytes
)

func (r listed) left() Module     { return Module(r[leftAt:]) }
func (r listed) backFrom() Module { return Module(r[backFromAt:]) }
func (r listed) run() uint64      { return binary.BigEndian.Uint64(r[runAt:]) }
func (r listed) takenBack() bool  { return r.backFrom() != Module{} }
func (r listed) reinstate()       { clear(r[backFromAt:runAt]) }
func (r listed) name() []byte     { return r[nameAt+1:][:min(r[nameAt], grid.MaxMethodBytes)] }

func (r listed) repeatedBy(run uint64) bool {
	return r.run() != 0 && grid.RepeatsMigration([]uint64{r.run()}, run)
}

func (l list) len() int        { return len(l) / recordBytes }
func (l list) at(i int) listed { return listed(l[i*recordBytes:][:recordBytes]) }

// due counts those that every instance must have run. Only the last can have been taken back.
func (l list) due() int {
	if n := l.len(); n > 0 && l.at(n-1).takenBack() {
		return n - 1
	}
	return l.len()
}

// Switched returns a partition's list as it is after a change of module. It keeps its length.
func Switched(before []byte, from, to Module) []byte {
	l := list(slices.Clone(before))
	if l.len() == 0 || from == to {
		return l
	}
	switch last := l.at(l.len() - 1); {
	case last.backFrom() == to:
		last.reinstate()
	case last.left() == to && !last.takenBack():
		copy(last[backFromAt:], from[:])
	}
	return l
}

// An Upgrade is a change of module with a migration. As a program, it only lists that.
type Upgrade struct {
	From, To Module
	RunID    uint64 // see grid.MigrationRun
	Missed   []byte // the class's migrations that the partition lacks: see AppendMissed
	Repeated bool   // it has found all listed already
}

// Run implements sandbox.Program, for a partition with no instances.
func (u *Upgrade) Run(h sandbox.Host, m *sandbox.Message, _ int64) (int64, error) {
	return 0, u.list(h, m.Method, h.Put)
}

func (u *Upgrade) list(h sandbox.Host, name []byte, put func(key, value []byte) error) error {
	before, _ := h.Get(MigrationsKey)
	l, wanted := list(Switched(before, u.From, u.To)), list(u.Missed)
	if left := u.From[:]; len(name) > 0 {
		if u.From == u.To {
			left = nil
		}
		wanted = slices.Concat(wanted, list(newListed(name, u.RunID, left)))
	}
	for i := range wanted.len() {
		l = l.with(wanted.at(i))
	}
	if l.len() > grid.MaxClassMigrations {
		return fmt.Errorf("a class may have %d migrations", grid.MaxClassMigrations)
	}
	u.Repeated = l.len() == list(before).len()
	return put(MigrationsKey, l)
}

// with changes a list so that a migration's run is due, and is in it once.
func (l list) with(r listed) list {
	for i := range l.len() {
		if l.at(i).repeatedBy(r.run()) {
			l.at(i).reinstate()
			return l
		}
	}
	clear(l[l.due()*recordBytes:])
	return append(l, r...)
}

func newListed(name []byte, run uint64, left []byte) listed {
	r := make(listed, recordBytes)
	copy(r[leftAt:backFromAt], left)
	binary.BigEndian.PutUint64(r[runAt:], run)
	r[nameAt] = byte(copy(r[nameAt+1:], name))
	return r
}

// AppendMissed encodes Upgrade.Missed.
func AppendMissed(b []byte, missed []*apiv1.ClassMigration) []byte {
	for _, m := range missed {
		b = append(b, newListed([]byte(m.Name), m.Run, m.Left)...)
	}
	return b
}

// Describe takes the value under MigrationsKey.
func Describe(value []byte) (all []*apiv1.ClassMigration) {
	for i := range list(value).len() {
		r := list(value).at(i)
		m := &apiv1.ClassMigration{Name: strings.ToValidUTF8(string(r.name()), "?"), Run: r.run(), TakenBack: r.takenBack()}
		if left := r.left(); left != (Module{}) {
			m.Left = left[:]
		}
		all = append(all, m)
	}
	return all
}

// migrate runs those that the instance has missed. They share one message's fuel.
func (s *Scope) migrate(before *sandbox.Message, fuel int64) (used int64, err error) {
	value, _ := s.Host.Get(MigrationsKey)
	if s.migrations = list(value).due(); s.head.Keys == 0 {
		s.head.migrated = s.migrations
	}
	if s.head.migrated >= s.migrations {
		return 0, nil
	}
	for l := list(slices.Clone(value)); s.head.migrated < s.migrations; {
		name := l.at(s.head.migrated).name()
		if s.head.migrated++; len(name) == 0 {
			continue
		}
		m := sandbox.Message{
			Kind: sandbox.KindMigration, Method: name, Self: before.Self, Now: before.Now, Secret: before.Secret, Uncached: before.Uncached,
			Seed: before.Seed*0x9e3779b97f4a7c15 + uint64(s.head.migrated),
		}
		more, err := s.runCode(&m, fuel-used)
		if used += more; err != nil {
			return used, migrationError(&m, err, fuel < sandbox.MaxFuel)
		}
	}
	return used, nil
}

// overtaken reports whether the migrations have ended the timer, timeout or outcome that has come for the instance.
// Had they run at the upgrade, as a plain service's do, it would never have come.
func (s *Scope) overtaken(m *sandbox.Message) bool {
	switch {
	case m.Kind == sandbox.KindCall:
		return false
	case s.Destroyed:
		return true
	case m.Kind == sandbox.KindTimeout:
		return slices.ContainsFunc(s.Effects.Replies, func(r executor.Reply) bool { return r.Ticket == s.Timer.Ticket })
	}
	return m.Kind == sandbox.KindTimer && slices.ContainsFunc(s.Effects.Timers, func(t executor.Timer) bool { return t.Name == s.Timer })
}

// migrationError is no sandbox.Reject, which would end the timer or the outcome that has come for the instance.
func migrationError(m *sandbox.Message, err error, onTrial bool) error {
	var reject sandbox.Reject
	switch {
	case onTrial && err == sandbox.ErrOutOfFuel, err == sandbox.ErrTooDeep: // the executor compares these
		return err
	case errors.As(err, &reject):
		err = errors.New(string(reject))
	}
	return fmt.Errorf("the migration %q of %s failed: %w", m.Method, m.Self, err)
}
