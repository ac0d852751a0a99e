package node

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheTableOfOpenFilesIsGrownBeforehand(t *testing.T) {
	growDescriptorTable()
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var size uint64
	_, rest, _ := strings.Cut(string(status), "FDSize:")
	if _, err := fmt.Sscan(rest, &size); err != nil || size < min(limit.Cur, expectedDescriptors) {
		t.Errorf("it has room for %d: %v", size, err)
	}
}
