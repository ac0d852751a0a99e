//go:build slow

package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// S4104.
func TestRestartedProcessesServeBesideADeadMachine(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.run("deploy examples/counter --address visits%s", reach)
	u.prints("call visits add 1"+reach, "1")
	u.kill(nodes["0-2"])
	restart := func(end func(*exec.Cmd), names ...string) {
		for _, name := range names {
			end(nodes[name])
		}
		for _, name := range names {
			nodes[name] = u.startNode("host/nodes/" + name)
		}
	}
	restart(u.killProcess, "0-0", "0-1")
	u.prints("call visits add 1"+reach, "2")

	folder, old := filepath.Join(u.home, "host/nodes/0-1"), filepath.Join(u.home, "old")
	restart(func(node *exec.Cmd) {
		u.must(node.Process.Signal(syscall.SIGTERM))
		u.must(node.Wait())
		u.must(os.CopyFS(old, os.DirFS(folder)))
	}, "0-1")
	u.prints("call visits add 1"+reach, "3")

	restart(func(node *exec.Cmd) {
		u.killProcess(node)
		u.must(os.RemoveAll(folder))
		u.must(os.Rename(old, folder))
	}, "0-1")
	u.awaitAdvice("status 0"+reach, "a disk may be old")
	u.startNode("host/nodes/0-2")
	u.prints("call visits add 1"+reach, "4")
}

// L4012.
func TestACopyOfAFolderEndsTheLifeOfItsOriginal(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.run("deploy examples/counter --address visits%s", reach)
	u.prints("call visits add 1"+reach, "1")
	u.killProcess(nodes["0-1"])
	u.must(os.CopyFS(filepath.Join(u.home, "copy"), os.DirFS(filepath.Join(u.home, "host/nodes/0-1"))))
	start := func(folder string, flags ...string) *exec.Cmd {
		admin := drawLoopback() + ":9000"
		node := u.startNode(folder, append(flags, "--admin", admin)...)
		u.waitUntil(folder+" is ready", func() bool {
			response, err := http.Get("http://" + admin + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		return node
	}
	original := start("host/nodes/0-1")
	u.cutOff(true, original)
	twin := start("copy", "--listen", drawLoopback()+":8100")

	u.killProcess(twin)
	u.killProcess(nodes["0-2"])
	u.cutOff(false, original)
	u.awaitAdvice("status 0"+reach, "a disk may be old")
	if said, _, err := u.try(nil, "call visits get --timeout 2s"+reach); err == nil {
		t.Errorf("the original has helped to answer %s", said)
	}
	u.startNode("host/nodes/0-2")
	u.prints("call visits add 1"+reach, "2")
}

// awaitAdvice waits until a command says something, whatever its exit code.
func (u user) awaitAdvice(line, phrase string) {
	u.waitUntil(line+" says "+phrase, func() bool {
		out, errors, _ := u.try(nil, line)
		return strings.Contains(out+errors, phrase)
	})
}
