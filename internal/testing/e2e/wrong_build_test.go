//go:build slow

package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/program"
	"meridian/internal/replica"
)

// buildEdited builds meridian with a pattern replaced in one file of its source, and returns its path in the user's home.
func (u user) buildEdited(name, file, pattern, replacement string) string {
	u.Helper()
	file, err := filepath.Abs(file)
	u.must(err)
	source, err := os.ReadFile(file)
	u.must(err)
	edited := regexp.MustCompile(pattern).ReplaceAll(source, []byte(replacement))
	if bytes.Equal(edited, source) {
		u.Fatalf("nothing in %s matches %s", file, pattern)
	}
	path := filepath.Join(u.home, name)
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: path + ".go"}})
	u.must(os.WriteFile(path+".go", edited, 0o600))
	u.must(os.WriteFile(path+".json", overlay, 0o600))
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", path+".json", "-o", path, "meridian/cmd/meridian")
	if output, err := build.CombinedOutput(); err != nil {
		u.Fatalf("%v\n%s", err, output)
	}
	return path
}

// The wrong build has the same formats, but too little fuel for the calls that the log holds.
func TestAGroupOnAWrongBuildSaysSoAndRecoversOnTheRightOne(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	wrong := u.buildEdited("wrong", "../../sandbox/limits.go", `\bMaxFuel = .*`, "MaxFuel = FuelPerMicrosecond")
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	replicas := u.openGrid().Group(0)
	restartWith := func(binary string) {
		u.toEach(replicas, (*localgrid.Node).Kill)
		u.must(program.Link(binary, filepath.Join(u.gridDir(), "meridian")))
		u.toEach(replicas, (*localgrid.Node).Restart)
	}
	restartWith(gridtest.Binary(t)) // so that no checkpoint is due for a while
	for range 3 {
		u.run("call visits add 1")
	}

	restartWith(wrong)
	u.shows("status", "replicas [0 1 2] wait for "+replica.WrongBuild, "Nothing has been erased")
	for _, n := range replicas {
		u.must(n.Kill())
		log, err := os.ReadFile(n.LogPath())
		u.must(err)
		if u.contains(string(log), "this build may compute differently"); strings.Contains(string(log), "rebuilding the state") {
			u.Errorf("replica %v has begun to replace its state:\n%s", n.ID, log)
		}
		u.must(os.Truncate(n.LogPath(), 0)) // any later alarm fails the test
	}

	restartWith(gridtest.Binary(t))
	u.prints("call visits add 1", "4")
	u.must(u.openGrid().WaitReady(t.Context()))
}
