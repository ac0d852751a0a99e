package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARehearsalCanCopyAStateThatIsMountedByItself(t *testing.T) {
	state, err := os.MkdirTemp("/dev/shm", "state")
	if err != nil {
		t.Skip("there is no second file system: ", err)
	}
	defer os.RemoveAll(state)
	const name, content = "000007.sst", "a table"
	if err := os.WriteFile(filepath.Join(state, name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	scratch := t.TempDir()
	for range 2 {
		if err := copyState(state, scratch, true); err != nil {
			t.Fatal(err)
		}
	}
	if copied, err := os.ReadFile(filepath.Join(scratch, name)); string(copied) != content {
		t.Errorf("the copy has %q, %v", copied, err)
	}
}
