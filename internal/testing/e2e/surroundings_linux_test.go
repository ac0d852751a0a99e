package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// These tests start a node by hand, in surroundings that a real machine may give it.

// greeterGrid starts the smallest grid, with the service door.
func (u user) greeterGrid() (replica, gateway *localgrid.Node) {
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/c-greeter/greeter.wasm --address door")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return g.Group(0)[0], g.Group(grid.Gateways)[0]
}

func nodeFolder(n *localgrid.Node) topology.Folder { return topology.Folder(filepath.Dir(n.LogPath())) }

// restartByHand runs a shell's command first, in the node's own process.
func (u user) restartByHand(n *localgrid.Node, first string, log *os.File) *exec.Cmd {
	u.must(n.Stop())
	cmd := exec.CommandContext(u.Context(), "sh", "-c", first+` && exec "$0" node "$1"`, gridtest.Binary(u), string(nodeFolder(n)))
	cmd.Stderr = log
	u.must(cmd.Start())
	u.Cleanup(func() { cmd.Wait() })
	u.waitUntil("the node is ready", func() bool { return n.WaitReady(u.Context()) == nil })
	return cmd
}

func (u user) fullPipe() (in, out *os.File) {
	in, out, err := os.Pipe()
	u.must(err)
	u.Cleanup(func() { in.Close(); out.Close() })
	size, err := unix.FcntlInt(out.Fd(), unix.F_GETPIPE_SZ, 0)
	u.must(err)
	_, err = out.WriteString(strings.Repeat("\n", size))
	u.must(err)
	return in, out
}

func TestANodeOutlastsWhoeverReadsItsLog(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	replica, _ := u.greeterGrid()
	in, out := u.fullPipe()
	cmd := u.restartByHand(replica, "true", out)
	u.run("call door greet blocked")

	second := exec.CommandContext(u.Context(), gridtest.Binary(u), "node", string(nodeFolder(replica)))
	if second.Stderr = out; second.Run() == nil || second.ProcessState.ExitCode() != 1 {
		t.Errorf("a node that can neither start nor say so has ended with %v", second.ProcessState)
	}

	for lines := bufio.NewScanner(in); lines.Scan() && !strings.Contains(lines.Text(), "caught up"); {
	}
	u.must(in.Close())
	u.must(cmd.Process.Signal(syscall.SIGHUP))
	u.must(replica.SetClock(0)) // which it logs
	u.run("call door greet gone")
	u.must(cmd.Process.Signal(syscall.SIGTERM))
	u.must(cmd.Wait())
}

func TestIdleConnectionsDoNotUseUpANodesFiles(t *testing.T) {
	t.Parallel()
	const files = 256
	u := newUser(t)
	replica, gateway := u.greeterGrid()
	log, err := os.Create(filepath.Join(u.home, "log"))
	u.must(err)
	defer log.Close()
	for _, n := range []*localgrid.Node{replica, gateway} {
		cmd := u.restartByHand(n, fmt.Sprint("ulimit -n ", files), log)
		config, err := nodeFolder(n).Config()
		u.must(err)
		web, err := url.Parse(n.Admin())
		u.must(err)
		for _, address := range []string{config.Listen, web.Host} {
			for range 2 * files {
				conn, err := net.Dial("tcp", address)
				u.must(err)
				defer conn.Close()
			}
		}
		u.must(n.WaitReady(u.Context())) // its request comes behind them all
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", cmd.Process.Pid))
		if u.must(err); len(open) > files*7/8 {
			t.Errorf("node %v has %d of its %d files open", n.ID, len(open), files)
		}
	}
	u.run("call door greet you")
	if text, _ := os.ReadFile(log.Name()); strings.Contains(string(text), "too many open files") {
		t.Errorf("a node has run out of files:\n%s", text)
	}
}
