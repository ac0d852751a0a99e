//go:build slow

package btrfs

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestAFullGroupGoesOnAndHealsOnBtrfs(t *testing.T) {
	const tests = "TestAGroupOutlivesAnotherProgramFillingItsDisks|TestAWipedReplicaOnAFullDiskWaitsAndSaysWhy"
	cmd := exec.CommandContext(t.Context(), "go", "test", "-tags", "slow", "-count", "1", "-v", "-run", tests, "..", "-disk", "1024")
	cmd.Env = append(os.Environ(), "MERIDIAN_TEST_FILE_SYSTEM=btrfs")
	switch output, err := cmd.CombinedOutput(); {
	case err == nil && bytes.Contains(output, []byte("--- SKIP")):
		t.Skip("this needs root, loop devices and mkfs.btrfs")
	case err != nil || bytes.Count(output, []byte("--- PASS")) != 2:
		t.Fatalf("%v\n%s", err, output)
	}
}
