//go:build slow

package sandbox

import (
	"os"
	"os/exec"
	"testing"
)

func TestAllOfThisWithTheCompilerOfOtherSystems(t *testing.T) {
	if !usesOwnCompiler() {
		t.Skip("the other tests do that")
	}
	again := exec.CommandContext(t.Context(), os.Args[0])
	again.Env = append(os.Environ(), compilerVariable+"=wazero")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
