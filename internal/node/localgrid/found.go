package localgrid

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/replica/formats"
)

// found gives a new replica its first disk, unless it has had one.
func (n *Node) found() error {
	busy := n.awaitData()
	if _, err := os.Stat(n.folder.Path(topology.FounderFile)); err != nil {
		return nil
	}
	// A founding marks the log last, and makes no state. With either this replica may have run, and its folder is
	// from a backup, or has been made again.
	marks, _ := formats.Marked(filepath.Join(n.data, "log"))
	if _, err := os.Stat(filepath.Join(n.data, "state")); err == nil || len(marks) > 0 {
		return nil
	}
	if busy != nil {
		return busy
	}
	// Anything else on its disk is from a founding that was interrupted.
	if err := n.grid.plan.SetDataAside(n.ID); err != nil {
		return err
	}
	args := append(n.command(), "--init")
	cmd, output := exec.Command(args[0], args[1:]...), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = output, output
	err := spawn(cmd, nil, false) // it must not outlive the command that holds the grid's lock
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("founding node %v: %w\n%s", n.ID, err, output)
	}
	return nil
}

// awaitData gives the founding of a command that has just been killed the time to let go of the node's data.
func (n *Node) awaitData() error {
	data, err := os.Open(n.data)
	if err != nil {
		return nil // it has none yet, or says why when it starts
	}
	defer data.Close()
	for began := time.Now(); errors.Is(syscall.Flock(int(data.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK); time.Sleep(readyPoll) {
		if time.Since(began) > stopTimeout {
			return fmt.Errorf("another process is using the data in %s", n.data)
		}
	}
	_ = syscall.Flock(int(data.Fd()), syscall.LOCK_UN) // closing alone would leave the lock with a child that is just being started
	return nil
}
