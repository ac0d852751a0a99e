//go:build slow

package sandbox

import (
	"os"
	"os/exec"
	"testing"

	"meridian/internal/sandbox/x64"
)

func TestAllOfThisWithTheCompilerOfOtherSystems(t *testing.T) {
	if *withWazero || !x64.Supported() {
		t.Skip("the other tests do that")
	}
	if output, err := exec.CommandContext(t.Context(), os.Args[0], "-wazero").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
