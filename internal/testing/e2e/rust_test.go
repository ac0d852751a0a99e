package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// buildRustExample uses the first rustc on the path that has the WebAssembly target.
func buildRustExample(t *testing.T) string {
	out := t.TempDir()
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		rustc := func(args ...string) ([]byte, error) {
			common := []string{"--target=wasm32-unknown-unknown", "--edition=2021", "-O", "-Dwarnings", "--out-dir", out, "-L", out}
			return exec.Command(filepath.Join(dir, "rustc"), append(common, args...)...).CombinedOutput()
		}
		if _, err := rustc("--crate-type=cdylib", "-"); err != nil {
			continue
		}
		for _, args := range []string{
			"--crate-type=rlib --crate-name=meridian ../../../sdk/rust/src/lib.rs",
			"--crate-type=cdylib --crate-name=reminders --extern meridian -Cstrip=debuginfo ../../../examples/rust-reminders/src/lib.rs",
		} {
			if output, err := rustc(strings.Fields(args)...); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		}
		return filepath.Join(out, "reminders.wasm")
	}
	t.Skip("no rustc can build for wasm32-unknown-unknown")
	return ""
}

func TestTheRustExampleRuns(t *testing.T) {
	module := buildRustExample(t)
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy %s --address home --group 0", module)
	u.run("deploy %s --address work --group 1", module)
	for _, call := range []string{"note milk", "note bread", "note tea", "forget tea"} {
		u.run("call home %s", call)
	}
	response, _ := u.post("/v1/call/home/remind", "10 eggs")
	u.contains(response.Status, "200")
	u.shows("call work list-of home", "bread,eggs,milk")
	u.mentions("call home author milk", "operator")
	u.fails("call home author tea", "panic", "there is no such note")
	u.fails("call work list-of nowhere", "unknown address")
	u.fails("call home due forged", "unknown method")
	u.fails("upgrade "+module+" --address home --migrate note", "nothing was changed", "unknown method")
	u.run("upgrade %s --address home --migrate welcome", module)
	u.prints("call home author welcome", "an upgrade")
	u.mentions("logs home", "there is no such note", "call author:   in ", "reminders")
}
