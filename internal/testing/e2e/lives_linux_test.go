//go:build slow

package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// L5360. Two replicas that were stopped together come back on the folders from which their group has since moved.
func TestFoldersThatAGroupHasLeftMakeNoMajority(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.run("deploy examples/counter --address visits%s", reach)
	u.prints("call visits add 1"+reach, "1")
	names := []string{"0-0", "0-1", "0-2"}
	stopAll := func() {
		for _, name := range names {
			u.kill(nodes[name])
		}
	}
	stopAll()
	for _, name := range names {
		u.must(os.CopyFS(filepath.Join(u.home, "moved", name), os.DirFS(filepath.Join(u.home, "host/nodes", name))))
		nodes[name] = u.startNode("moved/" + name)
	}
	u.prints("call visits add 1"+reach, "2")

	stopAll()
	u.startNode("host/nodes/0-0")
	old := u.startNode("host/nodes/0-1")
	u.waitUntil("the two say that they wait", func() bool {
		if said, _, err := u.try(nil, "call visits get --timeout 2s"+reach); err == nil {
			t.Fatalf("2 was confirmed, and the old folders say %s", said)
		}
		out, errors, _ := u.try(nil, "status 0"+reach)
		return strings.Contains(out+errors, "a disk may be old")
	})
	u.kill(old) // only a majority of the current disks is sure to have the call
	u.startNode("moved/0-1")
	u.startNode("moved/0-2")
	u.prints("call visits add 1"+reach, "3")
}

// L4012.
func TestACopyOfAFolderEndsTheLifeOfItsOriginal(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	reach, nodes := u.provisionOnLoopback(3)
	u.run("deploy examples/counter --address visits%s", reach)
	u.prints("call visits add 1"+reach, "1")
	u.kill(nodes["0-1"])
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

	u.kill(twin)
	u.kill(nodes["0-2"])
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
