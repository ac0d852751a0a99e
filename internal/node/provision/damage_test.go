package provision

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/identity/topology/fliptest"
	"meridian/internal/protocol/grid"
)

// A node tells its peers of the generations in its configuration, and a gateway tells the registry of the groups.
func TestADamagedConfigurationDescribesNoOtherGrid(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	check(t, err)
	folder := plan.Folder(grid.NodeID{})
	fliptest.EachBit(t, folder.Path(topology.ConfigFile), func() {
		if config, err := folder.Config(); err == nil && !reflect.DeepEqual(config.Grid, plan.Grid) {
			t.Fatalf("the node would run in %+v", config.Grid)
		}
	})
}

// What the plan says goes into every folder that is made later.
func TestADamagedPlanDescribesNoOtherGrid(t *testing.T) {
	dir := t.TempDir()
	plan, err := Create(dir, example())
	check(t, err)
	fliptest.EachBit(t, filepath.Join(dir, planFile), func() {
		if read, err := Open(dir); err == nil && !reflect.DeepEqual(read.Grid, plan.Grid) {
			t.Fatalf("new nodes would run in %+v", read.Grid)
		}
	})
}

func TestAConfigurationCanBeEditedByHand(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	check(t, err)
	folder := plan.Folder(grid.NodeID{})
	edit := func(pattern, with string) (*topology.Config, error) {
		text, err := os.ReadFile(folder.Path(topology.ConfigFile))
		check(t, err)
		check(t, os.WriteFile(folder.Path(topology.ConfigFile), regexp.MustCompile(pattern).ReplaceAll(text, []byte(with)), 0o600))
		return folder.Config()
	}
	if _, err := edit(`\n *`, ""); err != nil {
		t.Fatalf("all on one line: %v", err)
	}
	if config, err := edit(`"operator_digest": "\w+"`, `"operator_digest": "new"`); err != nil || config.OperatorDigest != "new" {
		t.Fatalf("with another digest: %+v, %v", config, err)
	}
	if _, err := edit(`"a:8100"`, `"z:8100"`); err == nil {
		t.Fatal("the grid has changed under its checksum")
	}
	if _, err := edit(`"checksum": "\w+",`, ""); err != nil {
		t.Fatalf("without a checksum: %v", err)
	}
}

// With another key a gateway would be ready, call every token false, and issue some that no other gateway takes.
func TestADamagedTokenKeyIsNoKey(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	check(t, err)
	path := plan.Folder(grid.NodeID{Group: grid.Gateways}).Path(topology.TokenKeyFile)
	fliptest.EachBit(t, path, func() {
		text, err := os.ReadFile(path)
		check(t, err)
		if key, err := token.ParseKey(text); err == nil && !bytes.Equal(key, plan.key) {
			t.Fatal("the gateway would run with another key")
		}
	})
	if _, err := token.ParseKey(append(bytes.Repeat([]byte("5a"), 32), '\n')); err != nil {
		t.Errorf("a key that was made by hand: %v", err)
	}
}
