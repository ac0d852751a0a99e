package guestbuild

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestANewModuleStandsAlone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "my first", "meridian")
	if err := New(dir); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"vet", "./..."}, {"test", "./..."}, {"mod", "tidy", "-diff"}} {
		cmd := exec.Command("go", args...)
		cmd.Dir, cmd.Env = dir, append(cmd.Environ(), "GOPROXY=off")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("go %s: %v\n%s", args[0], err, output)
		}
	}
	if _, err := Dir(t.Context(), dir); err != nil {
		t.Error(err)
	}
	if New(dir) == nil {
		t.Error("a module was written over another")
	}
}
