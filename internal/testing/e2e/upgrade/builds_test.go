//go:build slow

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"meridian/internal/node/localgrid/gridtest"
)

const (
	root          = "../../../.."
	releaseCommit = "d62a20c"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// builds has the paths of programs.
type builds struct{ release, bridge, present, callers string }

func build(t *testing.T) builds {
	pinned, err := os.ReadFile(filepath.Join(root, "deploy/bridge-commit"))
	if err != nil {
		t.Fatal(err)
	}
	needHistory(t)
	dir := t.TempDir()
	b := builds{filepath.Join(dir, "release"), filepath.Join(dir, "bridge"), gridtest.Binary(t), filepath.Join(dir, "callers")}
	var both errgroup.Group
	both.Go(func() error { return buildCommit(strings.TrimSpace(string(pinned)), b.bridge) })
	both.Go(func() error {
		if err := buildCommit(releaseCommit, b.release); err != nil {
			return err
		}
		return shell(".", `cp -r testdata/callers "$1.src" && go build -C "$1.src" -trimpath -buildvcs=false -o "$2" ./callers`, b.release, b.callers)
	})
	if err := both.Wait(); err != nil {
		t.Fatal(err)
	}
	return b
}

func needHistory(t *testing.T) {
	if err := shell(root, `git cat-file -e "$1"`, releaseCommit); err != nil && os.Getenv("CI") == "" {
		t.Skipf("this needs a clone with its history: %v", err)
	}
}

func buildCommit(commit, path string) error {
	return shell(root, `mkdir "$2.src" && git archive "$1" | tar -xC "$2.src" && go build -C "$2.src" -trimpath -buildvcs=false -o "$2" ./cmd/meridian`, commit, path)
}

func shell(dir, script string, args ...string) error {
	cmd := exec.Command("sh", append([]string{"-c", script, "sh"}, args...)...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s with %q: %w\n%s", script, args, err, output)
	}
	return nil
}
