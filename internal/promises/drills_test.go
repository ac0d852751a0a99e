//go:build slow

package promises

import (
	"slices"
	"testing"
)

// The other drills wait out limits of 30 s and more, need more cores, or time something to a second.
func TestTheDrillsHold(t *testing.T) {
	o := Options{Rounds: 1, Faults: []string{"old-disks", "deposed-export", "large-replies", "exit-codes", "import", "tokens"}}
	report := shortRun(t, o)
	for _, name := range o.Faults {
		if !slices.ContainsFunc(report.Record.Faults, func(f Fault) bool { return f.Name == name }) {
			t.Errorf("%s was not run", name)
		}
	}
}
