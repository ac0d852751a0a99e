package process

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

// A node starts its compiler from a background thread, whose policy that inherits.
func TestADemotedChildGivesWayAndEndsFirst(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { child.Wait() })
	pid := child.Process.Pid
	attr, err := unix.SchedGetAttr(pid, 0)
	if err != nil || attr.Policy == unix.SCHED_IDLE {
		t.Skip("the child's priority can't be lowered", err)
	}
	attr.Policy = unix.SCHED_BATCH
	if err := unix.SchedSetAttr(pid, attr, 0); err != nil {
		t.Skip(err)
	}
	Demote(pid)
	attr, err = unix.SchedGetAttr(pid, 0)
	score, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid))
	if err != nil || attr.Nice < spareNice || string(score) != "1000\n" {
		t.Errorf("got %+v, the score %q and %v", attr, score, err)
	}
}
