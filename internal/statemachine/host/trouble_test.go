package host

import (
	"errors"
	"testing"

	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

var errNoMemory = errors.New("the machine has no memory")

// A starved program has been refused memory, and hides that from all but sandbox.TroubleOf.
type starved struct{}

func (starved) Run(sandbox.Host, *sandbox.Message, int64) (int64, error) { return 1, sandbox.ErrTrap }
func (starved) Trouble() error                                           { return errNoMemory }

// Another replica would have run the call (S4102).
func TestAMachinesTroubleFailsTheEntryAndIsNoCallsOutcome(t *testing.T) {
	g := newBench(t)
	g.compile = func([]byte) (sandbox.Program, error) { return starved{}, nil }
	entry, _ := machine.OpenEntry(machine.Entry(g.now, nil, machine.Inputs{}.Slice(1, 1, wire.Bytes(nil, call(a, 1, 0, "set")))))
	if _, err := g.machine.Apply(entry); !errors.Is(err, errNoMemory) {
		t.Errorf("the entry gave %v", err)
	}
}
