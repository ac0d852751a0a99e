//go:build slow

package blackbox

import (
	"slices"
	"testing"

	"meridian/internal/node/localgrid"
)

func TestCallsGoOnAfterEachScenario(t *testing.T) {
	o := Options{Rounds: 1, Faults: []string{"ask-all-gateways", "cut-one-way", "cut-gateway-link", "cut-gateway-group", "restart-arriving", "restart-loaded", "clocks-ahead", "clock-behind"}}
	if localgrid.CanBoundDisks() {
		o.DiskBytes, o.Faults = 1<<30, append(o.Faults, "full-disk", "shrink-disk")
	} else {
		t.Log("disks can't be bounded here, so none is filled")
	}
	report := shortRun(t, o)
	if got := len(report.Record.Faults); got != len(o.Faults) {
		t.Errorf("%d of the scenarios %v were run", got, o.Faults)
	}
	if report.Backlog < fullBacklog {
		t.Errorf("at most %d bytes waited for the group that was down, which fills no stream", report.Backlog)
	}
}

func TestAGroupHealsFromDamagedCopiesAndAFullMinority(t *testing.T) {
	o := Options{Rounds: 1, Faults: []string{"flip-late"}}
	if localgrid.CanBoundDisks() {
		o.DiskBytes, o.Faults = 1<<30, append(o.Faults, "full-minority")
	}
	if got := len(shortRun(t, o).Record.Faults); got != len(o.Faults) {
		t.Errorf("%d of the scenarios %v were run", got, o.Faults)
	}
}

// The other drills wait out limits of 30 s and more, need more cores, or time something to a second.
func TestTheDrillsHold(t *testing.T) {
	o := Options{Rounds: 1, Faults: []string{"old-disks", "deposed-export", "large-replies", "exit-codes", "import", "tokens", "staged"}}
	report := shortRun(t, o)
	for _, name := range o.Faults {
		if !slices.ContainsFunc(report.Record.Faults, func(f Fault) bool { return f.Name == name }) {
			t.Errorf("%s was not run", name)
		}
	}
}
