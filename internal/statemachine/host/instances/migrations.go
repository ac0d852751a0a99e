package instances

import (
	"errors"
	"fmt"
	"slices"

	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
)

// An upgrade can't wait for a million migrations. So it only changes the partition's Roster, and an instance that lacks some of what is
// in force turns its next message back with ErrUnmigrated. The host then has it run one migration, as a handler of its own, and brings
// the message again. The present code must therefore have all that are in force. Package migrations says which those are.

// A Trial is the run by which an upgrade finds out whether its migration is missing or broken.
type Trial struct {
	Roster Roster // as it will be if the upgrade succeeds
	// OnlyName is for a partition with no instance that needs the migration. It is run on no data and undone, and only its absence counts.
	OnlyName bool
}

// ErrNameExists ends a trial with OnlyName that has passed.
var ErrNameExists = errors.New("the code has the migration")

// migrate runs the instance's next migration. A trial goes on to its own, unless the earlier ones have had a handler's fuel.
// It can't take several steps, since the old code must find the old data if it fails.
func (s *Scope) migrate(m *sandbox.Message, fuel int64) (used int64, err error) {
	if s.Trial != nil && s.Trial.OnlyName {
		s.head.Keys = 0
		if used, err = s.runCode(m, fuel); sandbox.LacksMethod(m, err) || isForExecutor(err, fuel) {
			return used, migrationError(m, err, fuel)
		}
		return used, ErrNameExists
	}
	roster := slices.Clone(s.roster())
	records, summary, err := roster.read()
	if err != nil {
		return 0, err
	}
	used = int64(len(roster)) * budgets.ReadByteWork
	for place := summary.next(s.head.migrated); place >= 0; place = summary.next(s.head.migrated) {
		s.head.migrated, s.Effects.Bytes = summary.after(s.head.migrated, place), 0
		if m.Method, m.Seed = []byte(records.Migrations[place].Name), m.Seed*0x9e3779b97f4a7c15+1; len(m.Method) == 0 {
			continue
		}
		more, err := s.runCode(m, fuel)
		if used += more; err != nil {
			return used, migrationError(m, err, fuel)
		}
		if s.Trial == nil || used >= sandbox.MaxFuel || s.head.Keys == 0 {
			break
		}
	}
	return used, nil
}

// isForExecutor reports whether an error only cuts a run short. The executor compares these.
func isForExecutor(err error, fuel int64) bool {
	return fuel < sandbox.MaxFuel && (err == sandbox.ErrOutOfFuel || err == sandbox.ErrTooDeep)
}

// migrationError is no sandbox.Reject, which would end the timer or the outcome that has come for the instance.
func migrationError(m *sandbox.Message, err error, fuel int64) error {
	var reject sandbox.Reject
	switch {
	case isForExecutor(err, fuel), err == sandbox.ErrTooDeep:
		return err
	case errors.As(err, &reject):
		err = errors.New(string(reject))
	}
	return fmt.Errorf("the migration %q of %s failed: %w", m.Method, m.Self, err)
}
