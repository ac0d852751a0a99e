package localgrid_test

import (
	"bufio"
	"os/exec"
	"slices"
	"testing"

	"meridian/internal/localgrid"
	"meridian/internal/localgrid/gridtest"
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
