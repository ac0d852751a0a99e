//go:build slow

package sandbox

import (
	"encoding/hex"
	"os"
	"os/exec"
	"testing"

	"meridian/internal/sandbox/wasm"
)

// A test's own program doesn't record the versions of its libraries, and wazero then stores none. So this builds another.
func TestAProcessMayLoadItsFirstModulesAtOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip("the race detector needs a C compiler")
	}
	loader := exec.CommandContext(t.Context(), "go", "run", "-race", "./testdata/loader")
	loader.Env = append(os.Environ(), "CGO_ENABLED=1")
	for i := range int32(32) {
		loader.Args = append(loader.Args, hex.EncodeToString(guest(wasm.Code{}.I32(i).Op(wasm.Drop))))
	}
	if output, err := loader.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
