package localgrid

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"meridian/internal/identity/topology"
)

// P5204: a rollout starts a node that has died, perhaps before its killer has looked again.
func TestAKillEndsThoughAnotherProcessHasTakenTheFolder(t *testing.T) {
	t.Parallel()
	n, cmd := &Node{folder: topology.Folder(t.TempDir())}, exec.CommandContext(t.Context(), "sleep", "600")
	lock, err := os.Create(n.folder.Path(topology.LockFile))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil { // it shows as another process's
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	n.child = &child{process: cmd.Process, ended: make(chan struct{})}
	go n.reap(cmd, n.child)
	if err := n.Kill(); err != nil || n.child.running() {
		t.Errorf("its process runs: %t, and the kill says: %v", n.child.running(), err)
	}
}
