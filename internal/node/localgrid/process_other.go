//go:build !linux

package localgrid

import (
	"os/exec"
	"syscall"
	"time"
)

// Outside Linux a grid runs, but its nodes aren't tied to CPUs or to their parent's life, and only
// those that have ended are measured.

func spawn(cmd *exec.Cmd, _ []int, detach bool) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: detach, Setpgid: !detach}
	return cmd.Start()
}

func allowedCPUs() []int { return nil }

func residentOf(int) int64 { return 0 }

func usageOf(int) Usage { return Usage{} }

func dying(int) bool { return false }

func awaitStopped(int) error {
	time.Sleep(100 * time.Millisecond)
	return nil
}
