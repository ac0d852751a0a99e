package meridian_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// floors lists the packages from the top down. A package may import those on lower floors, and its own
// subpackages. docs/architecture.md describes them.
var floors = []string{
	"cmd tools deploy e2e examples",
	"cli",
	"bench promises sim rollout",
	"node localgrid history",
	"gateway console provision archive witness workload client",
	"admin transport replica",
	"stall router balance health token pki pipeline consensus transfer guestbuild program",
	"process",
	"formats",
	"host registry topology outcome",
	"machine",
	"stream upgrade",
	"sandbox store wal world",
	"timeline",
	"grid limits diskspace connlimit",
	"wire api sdk model admission knownbug",
}

// pure packages run inside the simulation, so they may not reach for the real world.
var pure = strings.Fields("admission host registry machine stream consensus transfer replica router balance health timeline stall upgrade")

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
		for _, path := range paths[1:] {
			if to, toFloor := locate(path); strings.HasPrefix(path, "meridian/") && to != from && toFloor <= fromFloor {
				t.Errorf("%s imports %s, which is not below it", paths[0], path)
			}
			if slices.Contains(pure, from) && slices.Contains(impure, path) {
				t.Errorf("%s imports %s, so a simulation of it would not replay", paths[0], path)
			}
		}
	}
}

// locate returns the first folder of a package's path, and its floor.
func locate(path string) (string, int) {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, "meridian/"), "internal/"), "/")
	return name, slices.IndexFunc(floors, func(floor string) bool { return slices.Contains(strings.Fields(floor), name) })
}
