package localgrid_test

import (
	"bufio"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func TestNodesDieWithTheProgramThatStartedThem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up := exec.CommandContext(patient(t), gridtest.Binary(t), "up", "--groups", "1", "--replicas", "1", "--port", "0", "--dir", dir)
	output, err := up.StdoutPipe()
	check(t, err, up.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	check(t, err)
	g, err := localgrid.Open(dir)
	check(t, err)
	defer g.Stop()
	check(t, g.Nodes()[0].Pause(), up.Process.Kill())
	up.Wait()
	eventually(t, "all nodes ended", func() bool { return !slices.ContainsFunc(g.Nodes(), (*localgrid.Node).Running) })
}

// A fault test takes it that a node does nothing once Pause has returned.
func TestAPausedNodeHasStoppedWhenPauseReturns(t *testing.T) {
	t.Parallel()
	n := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 1}).Group(0)[0]
	for range 200 {
		check(t, n.Pause())
		threads, err := procfs.AllThreads(n.PID())
		check(t, err)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && !strings.Contains("TZX", stat.State) {
				t.Fatalf("thread %d is in the state %s", thread.PID, stat.State)
			}
		}
		check(t, n.Resume())
	}
}
