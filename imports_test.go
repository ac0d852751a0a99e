package meridian_test

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

// floors lists the folders from the top down. A package may import those on lower floors, and those in its own
// folder. docs/architecture.md describes them.
var floors = []string{
	"cmd tools deploy examples",
	"cli",
	"testing",
	"node",
	"gateway client",
	"backup",
	"replica",
	"statemachine",
	"sandbox upgrade",
	"storage",
	"platform",
	"identity tracing",
	"protocol",
	"api sdk",
}

// pure packages run inside the simulation, so they may not reach for the real world. So are all in statemachine.
var pure = strings.Fields("admission budget carriers catchup clocks consensus cpus datadir handover pacing queries readindex transfer replica router egress fanout balance landscape autopilot health timeline stall upgrade")

var impure = strings.Fields("os net/http syscall math/rand math/rand/v2 crypto/rand")

func TestImportsPointDown(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		from, fromFloor := locate(paths[0])
		if fromFloor < 0 && paths[0] != "meridian" {
			t.Errorf("%s is on no floor", paths[0])
		}
		for _, imported := range paths[1:] {
			if to, toFloor := locate(imported); strings.HasPrefix(imported, "meridian/") && to != from && toFloor <= fromFloor {
				t.Errorf("%s imports %s, which is not below it", paths[0], imported)
			}
			if (from == "statemachine" || slices.Contains(pure, path.Base(paths[0]))) && slices.Contains(impure, imported) {
				t.Errorf("%s imports %s, so a simulation of it would not replay", paths[0], imported)
			}
		}
	}
}

// locate returns the first folder of a package's path, and its floor.
func locate(path string) (string, int) {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, "meridian/"), "internal/"), "/")
	return name, slices.IndexFunc(floors, func(floor string) bool { return slices.Contains(strings.Fields(floor), name) })
}
