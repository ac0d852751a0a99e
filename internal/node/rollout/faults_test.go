//go:build linux && slow

package rollout_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/formats"
)

func (l localGrid) allRun(binary string) {
	l.Helper()
	for _, n := range l.grid.Nodes() {
		l.eventually(n.ID.String()+" runs "+binary, func() bool { return runs(n.PID(), binary) })
	}
	l.must(l.grid.WaitReady(l.Context()))
}

func hasTaken(n *localgrid.Node, step string) bool {
	log, _ := os.ReadFile(n.LogPath())
	return bytes.Contains(log, []byte(`"step":"`+step+`"`))
}

func TestNodesAndGroupsThatWereDownFollowWhenTheyReturn(t *testing.T) {
	l := startLocal(t, 2)
	for _, n := range append(l.grid.Group(1), l.grid.Group(0)[1], l.grid.Group(grid.Registry)[2]) {
		l.must(n.Kill())
	}
	l.underLoad(l.client(), func() { l.run("Left behind: 0/1", l.next, "rollout", "--majority") })
	l.run("has yet to start on 0/1, 1/0, 1/1, 1/2, registry/2", l.next, "status")
	l.run("", l.next, "up", "--detach")
	l.allRun(l.next)
	l.run("", l.next, "move", "latch", "--to", "1")
}

func TestAfterACrashOfEverythingEitherProgramStartsTheRightOne(t *testing.T) {
	for _, step := range []string{"ordered", "marked", "opened"} {
		t.Run(step, func(t *testing.T) {
			l := startLocal(t, 1)
			l.run("1", l.old, "call", "latch", "next")
			rollout := l.command(l.next, "rollout")
			l.must(rollout.Start())
			l.eventually("a replica has taken the step", func() bool { return hasTaken(l.grid.Group(0)[0], step) })
			rollout.Process.Kill()
			rollout.Wait()
			for _, n := range l.grid.Nodes() {
				l.must(n.Kill())
			}
			starter := map[bool]string{true: l.next, false: l.old}[step == "ordered"]
			l.run("", starter, "up", "--detach", "--port", "0")
			l.allRun(l.next)
			l.run("", l.next, "rollout")
			l.run("2", l.next, "call", "latch", "next")
		})
	}
}

func TestAStoppedGridIsStartedUnlessAProgramIsBad(t *testing.T) {
	l := startLocal(t, 1)
	l.run("1", l.old, "call", "latch", "next")
	l.must(l.grid.Stop())
	cut := func(code []byte) []byte { return code[:len(code)-1000] }
	l.fails("cut short", l.edited(l.next, cut), "rollout")
	own := filepath.Join(l.dir, "meridian")
	for _, bad := range []struct{ phrase, path string }{
		{"cut short", l.edited(l.old, cut)},
		{"changed since it was built", l.edited(l.next, flipABit)}, // l.old is from go run, which leaves no checksum
		{"no build of Meridian", l.edited(l.old, func([]byte) []byte { return []byte("#!/bin/sh\necho 'This is some other program.'\n") })},
	} {
		l.must(program.Copy(bad.path, own))
		l.fails(bad.phrase, l.next, "rollout")
	}
	l.must(os.Remove(own))
	l.fails("Put a build with the formats "+formats.Current.String()+" there", l.next, "rollout")
	l.must(program.Copy(l.old, own))
	for _, n := range l.grid.Nodes() {
		if n.Running() {
			t.Fatalf("node %v has been started", n.ID)
		}
	}
	l.run("The grid is ready", l.next, "rollout")
	l.allRun(l.next)
	l.run("2", l.next, "call", "latch", "next")
}

func TestAReplacedProgramComesBackOnlyWhenItIsAskedFor(t *testing.T) {
	l := startLocal(t, 1)
	sibling := l.sibling(l.old)
	l.run("The grid is ready", sibling, "rollout")
	l.must(l.grid.Stop())
	l.run("", l.old, "up", "--detach", "--port", "0")
	l.allRun(sibling)
	l.run("", l.old, "restart", "--binary", l.old, "0/0")
	if !runs(l.grid.Group(0)[0].PID(), l.old) {
		t.Error("restart --binary was overruled")
	}
}

func TestANodeFromABackupFollowsByWayOfTheEarlierBuild(t *testing.T) {
	l := startLocal(t, 1)
	n := l.grid.Group(0)[1]
	l.must(n.CopyDisk())
	l.run("The grid is ready", l.next, "rollout")
	l.must(n.Rewind())
	l.must(os.RemoveAll(filepath.Join(l.dir, "nodes", "0-1", "programs")))
	l.must(program.Copy(l.old, filepath.Join(l.dir, "meridian.previous")))
	l.run("", l.next, "rollout")
	l.allRun(l.next)
}

func TestNodesThatAreAddedAfterAnInterruptedRolloutRunTheNewProgram(t *testing.T) {
	l := startLocal(t, 1)
	rollout := l.command(l.next, "rollout")
	l.must(rollout.Start())
	l.eventually("the order has been given", func() bool { return hasTaken(l.grid.Group(0)[0], "ordered") })
	rollout.Process.Signal(os.Interrupt)
	rollout.Wait()
	l.allRun(l.next)
	l.run("has caught up", l.next, "replace", "0/1")
	defer l.run("", l.next, "down") // l.grid does not know the nodes that are added
	l.run("", l.next, "add-group")
	l.run("", l.next, "move", "latch", "--to", "1")
}

// The ordered build has died before it could mark any disk as its own.
func TestAMendedBuildTakesThePlaceOfOneThatCouldNotRun(t *testing.T) {
	l := startLocal(t, 1)
	l.run("1", l.old, "call", "latch", "next")
	l.run("The grid is ready", l.next, "rollout")
	l.must(l.grid.Stop())
	l.must(filepath.WalkDir(filepath.Join(l.dir, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !formats.IsMark(entry.Name()) {
			return err
		}
		return os.Rename(path, filepath.Join(filepath.Dir(path), formats.Mark()))
	}))
	mended := l.sibling(l.next)
	l.run("", mended, "up", "--detach", "--port", "0")
	l.allRun(mended)
	l.run("2", mended, "call", "latch", "next")
}
