package instances

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// An upgrade can't wait for a million migrations. So it only adds its own to the partition's list, and each instance runs those that it
// has missed before its next message, in the same transaction. The present code must therefore have all of them.
//
// The upgrade itself runs them for one instance, so that a migration which is missing or broken refuses it, as for a plain service.
//
// A partition that goes back to the module which its last migration has left takes that migration back, for those that have not run it.
// That module can't have it, and their data is still in its form.

// A Module is the hash of some code.
type Module [sha256.Size]byte

// MaxMigrations is how many a class may ever have.
const MaxMigrations = 1024

var migrationsKey = []byte{0}

// A list has one record of a fixed size for each migration: the module that it has left, or zeros if it kept that, and its name with
// the length before it. One that has been taken back has no name.
type list []byte

const (
	nameAt      = sha256.Size
	recordBytes = nameAt + 1 + grid.MaxMethodBytes
)

func (l list) len() int { return len(l) / recordBytes }

func (l list) name(i int) []byte {
	record := l[i*recordBytes:][:recordBytes]
	return record[nameAt+1:][:min(record[nameAt], grid.MaxMethodBytes)]
}

// lastLeft reports whether the last migration came with an upgrade from a module.
func (l list) lastLeft(m Module) bool { return l.len() > 0 && Module(l[(l.len()-1)*recordBytes:]) == m }

func (s *Scope) list() list {
	value, _ := s.Host.Get(migrationsKey)
	return value
}

func (s *Scope) addMigration(from Module, name []byte) error {
	l := slices.Clone(s.list())
	if l.len() >= MaxMigrations {
		return fmt.Errorf("a class may have %d migrations", MaxMigrations)
	}
	if l.lastLeft(from) {
		l[(l.len()-1)*recordBytes+nameAt] = 0
	}
	var record [recordBytes]byte
	if from != s.Module {
		copy(record[:], from[:])
	}
	record[nameAt] = byte(copy(record[nameAt+1:], name))
	return s.write(migrationsKey, append(l, record[:]...))
}

// migrate runs those that the instance has missed. They share one message's fuel.
func (s *Scope) migrate(before *sandbox.Message, fuel int64) (used int64, err error) {
	l := s.list()
	if s.migrations = l.len(); s.head.Keys == 0 {
		s.head.migrated = s.migrations
	}
	due := s.migrations
	if l.lastLeft(s.Module) {
		due--
	}
	if s.head.migrated >= due {
		return 0, nil
	}
	for l = slices.Clone(l); s.head.migrated < due; {
		name := l.name(s.head.migrated)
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
