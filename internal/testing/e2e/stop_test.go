//go:build slow

package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestANodeWhoseDiskHangsEndsWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 5", "5")
	n := u.openGrid().Group(0)[0]
	u.must(n.DelayFlushes(time.Hour))
	u.waitUntil("a flush hangs", func() bool {
		_, _, err := u.try(nil, "call visits get --timeout 5s")
		return err != nil
	})
	u.must(syscall.Kill(n.PID(), syscall.SIGTERM))
	u.waitUntil("the node has ended", func() bool { return !n.Running() })
	log, err := os.ReadFile(n.LogPath())
	u.must(err)
	u.contains(string(log), "has not stopped cleanly")

	u.must(n.DelayFlushes(0))
	u.run("up --detach")
	u.prints("call visits get", "5")
}
