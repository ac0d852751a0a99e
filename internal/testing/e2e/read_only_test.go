//go:build slow

package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
)

// containers run the nodes of a provisioned grid as the Containerfile does: each has a read-only folder, and a volume.
type containers struct {
	user
	host    string
	running map[string]*exec.Cmd
}

func newContainers(t *testing.T) containers {
	return containers{newUser(t), drawLoopback(), map[string]*exec.Cmd{}}
}

func (c containers) arguments(name string) string {
	return fmt.Sprintf("node grid/nodes/%s --data volumes/%[1]s --cache cache", name)
}

// seal makes a node's folder read-only. That doesn't bind root, so it also checks that nothing in it changes.
func (c containers) seal(name string) (unseal func()) {
	folder := filepath.Join(c.home, "grid", "nodes", name)
	list := func(mode fs.FileMode) (files string) {
		c.must(filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
			if err != nil {
				return err
			}
			files += fmt.Sprintln(path, info.ModTime())
			return os.Chmod(path, info.Mode().Perm()&0o500|mode)
		}))
		return files
	}
	before, sealed := list(0), true
	unseal = func() {
		if after := list(0o200); sealed && after != before {
			c.Errorf("the folder was\n%sand is\n%s", before, after)
		}
		sealed = false
	}
	c.Cleanup(unseal)
	return unseal
}

func (c containers) start(names ...string) {
	for _, name := range names {
		node := exec.Command(gridtest.Binary(c), strings.Fields(c.arguments(name))...)
		node.Dir, c.running[name] = c.home, node
		c.must(node.Start())
		c.Cleanup(func() {
			node.Process.Kill()
			node.Wait()
		})
	}
}

func (c containers) reach() string {
	secret, err := os.ReadFile(filepath.Join(c.home, "grid", "operator.token"))
	c.must(err)
	return fmt.Sprintf(" --endpoint http://%s:7100 --token %s", c.host, strings.TrimSpace(string(secret)))
}

func (c containers) awaitHealth() {
	c.waitUntil("the grid is healthy", func() bool { _, _, err := c.try(nil, "status --check"+c.reach()); return err == nil })
}

func TestNodesRunFromReadOnlyFolders(t *testing.T) {
	t.Parallel()
	c := newContainers(t)
	c.run("provision --dir grid --groups 1 --replicas 3 --hosts %s --admin-host %[1]s", c.host) // each folder has its first disk
	replicas, unseal := []string{"registry-0", "registry-1", "registry-2", "0-0", "0-1", "0-2"}, map[string]func(){}
	all := append(replicas, "gateway-0")
	for _, name := range all {
		unseal[name] = c.seal(name)
	}
	for _, name := range replicas {
		c.run("%s --init", c.arguments(name))
	}
	c.fails(c.arguments("0-0")+" --init", "founded or started already")
	c.fails(c.arguments("gateway-0")+" --init", "no founder")
	c.fails("node grid/nodes/gateway-0", "is read-only", "--data")
	c.start(all...)
	c.awaitHealth()
	c.run("deploy examples/counter --address visits%s", c.reach())
	c.run("call visits add 5%s", c.reach())
	c.fails(c.arguments("0-0"), "is already running")

	c.kill(c.running["0-1"]) // it loses its volume, and must catch up
	c.must(os.RemoveAll(filepath.Join(c.home, "volumes", "0-1")))
	c.start("0-1")
	c.awaitHealth()

	c.kill(c.running["0-2"]) // its replacement gets the same volume
	unseal["0-2"]()
	c.waitUntil("it is replaced", func() bool { _, _, err := c.try(nil, "replace 0/2 --dir grid"); return err == nil })
	c.seal("0-2")
	c.start("0-2")
	c.awaitHealth()

	for _, name := range all { // a power cut, after which some folders can be written
		c.kill(c.running[name])
	}
	unseal["0-0"]()
	unseal["0-1"]()
	c.start(all...)
	c.awaitHealth()
	c.prints("call visits get"+c.reach(), "5")
	if keys, _ := filepath.Glob(filepath.Join(c.home, "volumes", "*", "*", "*.[pk]e[my]")); len(keys) > 0 {
		t.Errorf("the volumes have keys: %v", keys)
	}
}

func TestARestoredGridRunsFromReadOnlyFoldersAndIsRolledOut(t *testing.T) {
	next, u, c := gridtest.Successor(t), newUser(t), newContainers(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("call visits add 5")
	u.run("backup backups")
	u.run("down")
	c.run("restore %s --dir grid --hosts %s --admin-host %[2]s --data /var/lib/meridian --no-wait", filepath.Join(u.home, "backups"), c.host)
	for _, name := range []string{"registry-0", "0-0"} {
		c.seal(name)
		c.run("%s --init", c.arguments(name))
	}
	c.seal("gateway-0")
	c.start("registry-0", "0-0", "gateway-0")
	c.waitUntil("the grid answers", func() bool { _, _, err := c.try(nil, "call visits get"+c.reach()); return err == nil })
	c.prints("call visits get"+c.reach(), "5")

	homes, _ := filepath.Glob(filepath.Join(c.home, "volumes", "*", "*-generation-1-*"))
	for _, home := range homes {
		c.must(os.Symlink(next, filepath.Join(home, "meridian.next")))
	}
	if said, err := exec.CommandContext(t.Context(), next, "rollout", "--dir", filepath.Join(c.home, "grid")).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	if said, err := exec.CommandContext(t.Context(), next, strings.Fields("call visits get"+c.reach())...).CombinedOutput(); strings.TrimSpace(string(said)) != "5" {
		t.Errorf("%v\n%s", err, said)
	}
}

// L4013.
func TestASecondInitOfAMajorityServesNoStaleState(t *testing.T) {
	t.Parallel()
	c := newContainers(t)
	c.run("provision --dir grid --groups 1 --replicas 3 --hosts %s --admin-host %[1]s", c.host)
	replicas := []string{"registry-0", "registry-1", "registry-2", "0-0", "0-1", "0-2"}
	for _, name := range replicas {
		c.seal(name)
		c.run("%s --init", c.arguments(name))
	}
	c.seal("gateway-0")
	c.start(append(replicas, "gateway-0")...)
	c.awaitHealth()
	c.run("deploy examples/counter --address visits%s", c.reach())
	c.prints("call visits add 1"+c.reach(), "1")
	c.kill(c.running["0-2"])
	c.prints("call visits add 1"+c.reach(), "2")

	for _, name := range []string{"0-0", "0-1"} {
		c.kill(c.running[name])
		c.must(os.RemoveAll(filepath.Join(c.home, "volumes", name)))
		c.run("%s --init", c.arguments(name))
	}
	c.start("0-0", "0-1", "0-2")
	c.waitUntil("all three are in touch", func() bool {
		out, _, _ := c.try(nil, "status 0"+c.reach())
		return strings.Count(out, "1 of 3 replicas are in touch and have their data") >= 3
	})
	if said, _, err := c.try(nil, "call visits get --timeout 5s"+c.reach()); err == nil {
		t.Errorf("2 was confirmed, and the group says %s", said)
	}
}
