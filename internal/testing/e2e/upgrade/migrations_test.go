//go:build slow

package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// diaries are classes whose instances note each migration that they run, as a letter. Each has the same keys.
type diaries struct {
	*oldGrid
	modules []string // the hashes of the editions
}

const diaryKeys, diaryEditions = 24, 4

func (g *oldGrid) buildDiaries() diaries {
	d := diaries{oldGrid: g}
	source, err := os.ReadFile("../testdata/diary/main.go")
	g.must(err)
	for i := range diaryEditions {
		folder := fmt.Sprint("v", i)
		g.must(os.Mkdir(filepath.Join(g.home, folder), 0o700))
		g.must(os.WriteFile(filepath.Join(g.home, folder, "main.go"), bytes.ReplaceAll(source, []byte("EDITION"), []byte(folder[1:])), 0o600))
		g.run(g.release, "deploy ./%s --address %[1]s --group 0 --timeout %v", folder, timeout)
		d.modules = append(d.modules, fmt.Sprintf("%x", g.where(folder).Module))
	}
	return d
}

// upgrade takes steps such as "1A", which is edition 1 with the migration A.
func (d diaries) upgrade(program, target string, steps ...string) {
	d.Helper()
	for _, step := range steps {
		d.run(program, "%s", d.command(target, step))
	}
}

func (d diaries) command(target, step string) string {
	line := fmt.Sprintf("upgrade %s %s", d.modules[step[0]-'0'], target)
	if len(step) > 1 {
		line += " --migrate " + step[1:]
	}
	return line
}

// read returns the edition and the letters of each instance.
func (d diaries) read(class string) (all []string) {
	for i := range diaryKeys {
		all = append(all, strings.ReplaceAll(d.call(fmt.Sprintf("%s@k%d", class, i), "read", ""), ".", ""))
	}
	return all
}

func (d diaries) expect(class, want string) {
	d.Helper()
	for i, got := range d.read(class) {
		if got != want {
			d.Errorf("%s@k%d has %s, and not %s", class, i, got, want)
		}
	}
}

func (d diaries) deploy(classes ...string) {
	for _, class := range classes {
		d.run(d.release, "deploy %s --class %s --partitions 3", d.modules[0], class)
		d.read(class)
	}
}

func (d diaries) lose(program string, group int, backup string) {
	for _, n := range d.local.Nodes() {
		if int(n.ID.Group) == group {
			d.must(n.Kill())
		}
	}
	d.run(program, "revive %d %s --yes --erased --resume", group, backup)
}

// checkOrdinary is for the classes that no revival has touched before the rollout, or copies of them with a suffix.
func (d diaries) checkOrdinary(suffix string) {
	d.Helper()
	class := func(name string) string { return "--class " + name + suffix }
	d.upgrade(d.present, class("amid"), "2B", "3C")
	d.expect("amid"+suffix, "3:ABC")
	d.upgrade(d.present, class("back"), "2", "3A")
	d.expect("back"+suffix, "3:A")

	// The last release has erased the name of A, which some instances have run.
	d.fails("has forgotten the name", d.present, "%s", d.command(class("replaced"), "3A"))
	d.upgrade(d.present, class("replaced"), "3C --again first")
	for i, got := range d.read("replaced" + suffix) {
		if got != "3:BC" && got != "3:ABC" {
			d.Errorf("replaced%s@k%d has %s", suffix, i, got)
		}
	}
}

func TestTheLastReleasesClassesComeThroughAmidTheirMigrations(t *testing.T) {
	t.Parallel()
	g := startLastRelease(t, "--groups 3 --replicas 1")
	d := g.buildDiaries()
	d.deploy("behind")
	g.run(g.release, "backup first")
	d.deploy("young")
	d.upgrade(g.release, "--class behind", "1A", "2B")
	d.upgrade(g.release, "--class young", "1A")
	d.lose(g.release, 2, "first")
	young := d.read("young") // those of the revived partition are born with the new form

	d.deploy("amid", "asleep", "back", "returns", "replaced", "cut")
	d.upgrade(g.release, "--class amid", "1A")
	g.call("amid@k7", "read", "")
	d.upgrade(g.release, "--class amid", "2B")
	d.upgrade(g.release, "--class asleep", "1A", "2B")
	d.upgrade(g.release, "--class back", "1A", "2", "0")
	d.upgrade(g.release, "--class returns", "1A", "2", "0")
	d.upgrade(g.release, "--class replaced", "1A", "0", "2B")
	d.upgrade(g.release, "--address cut#0", "1A")
	g.run(g.release, "deploy %s --address plain --group 1", d.modules[0])
	d.upgrade(g.release, "--address plain", "1A")
	ordinary := []string{"amid", "back", "replaced"}
	for _, class := range ordinary {
		g.run(g.release, "export %s %[1]s.export", class)
	}
	backup := filepath.Join(g.home, "second")
	g.run(g.release, "backup %s", backup)

	t.Run("restore", func(t *testing.T) {
		restored := diaries{startGrid(t, builds{release: g.present, present: g.present}, "restore --no-wait --port 0 "+backup), d.modules}
		restored.expect("asleep", "2:AB")
		restored.checkOrdinary("")
	})

	g.rollOut()
	g.awaitPresentBuild()
	d.expect("asleep", "2:AB")
	d.checkOrdinary("")
	for _, class := range ordinary {
		g.run(g.present, "import %s.export --address %[1]s-copy", class)
	}
	d.checkOrdinary("-copy")

	g.fails("no record says", g.present, "%s", d.command("--class returns", "1")) // L4003
	d.upgrade(g.present, "--class returns --in-force A", "1")
	d.expect("returns", "1:A")
	g.fails("either of two modules", g.present, "%s", d.command("--class cut", "3"))
	g.fails("no record says", g.present, "%s", d.command("--class behind", "3"))
	d.upgrade(g.present, "--class cut", "3A")
	d.expect("cut", "3:A")
	d.upgrade(g.present, "--class behind", "2", "3")
	d.expect("behind", "3:AB")

	g.fails("--lacking spare", g.present, "%s", d.command("--class young", "2B"))
	d.upgrade(g.present, "--class young --lacking spare", "2B")
	checkYoung := func() {
		t.Helper()
		for i, got := range d.read("young") {
			if want := "2" + young[i][1:] + "B"; got != want {
				t.Errorf("young@k%d has %s, and not %s", i, got, want)
			}
		}
	}
	checkYoung()

	d.upgrade(g.present, "--address plain", "1A")
	g.fails("add --again", g.present, "%s", d.command("--address plain", "2A"))

	// Partitions come back with lists of the last release, into classes whose histories the registry has by now.
	for part := range 3 {
		if address := fmt.Sprint("young#", part); g.where(address).Group != 1 {
			g.run(g.present, "move %s --to 1", address)
		}
	}
	d.lose(g.present, 1, backup)
	d.upgrade(g.present, "--class young", "2")
	checkYoung()
	for class, want := range map[string]string{"amid": "3:ABC", "back": "3:A", "cut": "3:A", "behind": "3:AB"} {
		d.upgrade(g.present, "--class "+class, "3")
		d.expect(class, want)
	}
	d.upgrade(g.present, "--address plain", "1A", "2B")
	if got := g.call("plain", "read", ""); got != "2:AB" {
		t.Errorf("the service has %s", got)
	}
}

// L5660 and L5661.
func TestARevivedPartitionsRecordIsNotBelieved(t *testing.T) {
	t.Parallel()
	g := startLastRelease(t, "--groups 3 --replicas 1")
	d := g.buildDiaries()
	d.deploy("stale")
	d.upgrade(g.release, "--class stale", "1")
	g.run(g.release, "backup first")
	d.upgrade(g.release, "--class stale", "1A", "2", "3")
	d.deploy("cut")
	d.upgrade(g.release, "--class cut", "1A", "2")
	for part := range 3 {
		if address := fmt.Sprint("cut#", part); g.where(address).Group != 2 {
			d.upgrade(g.release, "--address "+address, "3B")
		}
	}
	g.rollOut()
	g.awaitPresentBuild()
	d.lose(g.present, 2, "first")

	d.read("cut")
	g.fails("--lacking spare", g.present, "%s", d.command("--class cut", "3B"))

	d.upgrade(g.present, "--class stale", "3")
	g.run(g.present, "export stale stale.export")
	g.run(g.present, "import stale.export --address copy")
	g.fails("no record says", g.present, "%s", d.command("--class copy", "1"))
	d.upgrade(g.present, "--class copy --in-force A", "1")
	d.expect("copy", "1:A")
}
