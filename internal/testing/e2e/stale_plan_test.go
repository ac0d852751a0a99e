//go:build slow

package e2e

import (
	"bufio"
	"io"
	"os/exec"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

func TestAPlanIsCarriedOutWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Dir: u.gridDir(), Groups: 3, Replicas: 1})
	u.run("deploy examples/counter --address a,b,c,d --group 0")
	for _, second := range []string{"b", "c", "d"} {
		u.run("move a %s --to 1 --save %[1]s.toml", second)
	}
	u.run("delete b")
	u.fails("move --plan b.toml", "no such service", "Nothing was moved")
	u.isOn("a", 0)

	// A move to a group that is paused stays under way.
	under := func(group grid.GroupID, line string, meanwhile func()) {
		u.toEach(g.Group(group), (*localgrid.Node).Pause)
		defer u.toEach(g.Group(group), (*localgrid.Node).Resume)
		u.run("%s --no-wait", line)
		meanwhile()
	}
	under(2, "move c --to 2", func() { u.fails("move --plan c.toml", "group 2", "Nothing was moved") })
	u.isOn("a", 0)
	under(1, "move --plan d.toml", func() {
		u.run("move --plan d.toml --no-wait")

		// A second run waits for those moves, and doesn't order them again when they are cancelled.
		second := exec.CommandContext(t.Context(), gridtest.Binary(t), "move", "--plan", "d.toml")
		second.Dir = u.home
		stderr, err := second.StderrPipe()
		u.must(err)
		u.must(second.Start())
		said := bufio.NewReader(stderr)
		line, _ := said.ReadString('\n')
		u.contains(line, "Already under way")
		u.run("cancel --order 2")
		rest, _ := io.ReadAll(said)
		if err := second.Wait(); err == nil || !strings.Contains(string(rest), "cancel") {
			u.Errorf("the second run ended with %v: %s", err, rest)
		}
	})
	u.run("move --plan d.toml")
	u.isOn("a", 1)
	u.isOn("d", 1)
}
