// Package rustbuild builds services with the Rust SDK, for tests.
package rustbuild

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Service builds a crate of one file, and returns the module's path. It uses the first rustc on the path that has the
// WebAssembly target, and skips the test if none has.
func Service(t *testing.T, name, source string) string {
	t.Helper()
	sdk, err := exec.Command("go", "list", "-f", "{{.Dir}}/rust/src/lib.rs", "meridian/sdk").Output()
	if err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		rustc := func(args ...string) ([]byte, error) {
			common := []string{"--target=wasm32-unknown-unknown", "--edition=2021", "-O", "-Dwarnings", "--out-dir", out, "-L", out}
			return exec.Command(filepath.Join(dir, "rustc"), append(common, args...)...).CombinedOutput()
		}
		if _, err := rustc("--crate-type=cdylib", "-"); err != nil {
			continue
		}
		for _, args := range [][]string{
			{"--crate-type=rlib", "--crate-name=meridian", strings.TrimSpace(string(sdk))},
			{"--crate-type=cdylib", "--crate-name=" + name, "--extern=meridian", "-Cstrip=debuginfo", source},
		} {
			if output, err := rustc(args...); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		}
		return filepath.Join(out, name+".wasm")
	}
	t.Skip("no rustc can build for wasm32-unknown-unknown")
	return ""
}
