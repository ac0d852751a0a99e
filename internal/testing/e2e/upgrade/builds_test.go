//go:build slow

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
)

const (
	root = "../../../.."
	// releasePin is the file that names the last release.
	releasePin = "deploy/release-commit"
	// firstRelease can't switch to another build. firstsBridge has its formats and can: the third release takes it there first.
	firstRelease, firstsBridge                 = "d62a20c", "adc533b1"
	secondRelease, thirdRelease, fourthRelease = "a3ed2929", "4810e2f4", "409739d9"
)

// releaseOf has each release by the format of its entries.
var releaseOf = map[int]string{24: firstRelease, 25: secondRelease, 26: thirdRelease, 27: fourthRelease}

// rollOutReleasesAfter takes a grid of the given format to the last release, one release at a time.
func (g *oldGrid) rollOutReleasesAfter(format int) {
	for next := format + 1; releaseOf[next] != ""; next++ {
		g.run(buildOf(g.T, releaseOf[next]), "rollout")
		g.rollouts++
	}
}

func TestMain(m *testing.M) { gridtest.Main(m) }

// builds has the paths of programs.
type builds struct{ release, present, callers string }

func buildLastRelease(t *testing.T) builds {
	commit, dir := pinned(t, releasePin), t.TempDir()
	b := builds{release: filepath.Join(dir, "release"), present: gridtest.Binary(t), callers: filepath.Join(dir, "callers")}
	if err := b.buildRelease(commit); err != nil {
		t.Fatal(err)
	}
	return b
}

// buildRelease gives the callers that release's client.
func (b builds) buildRelease(commit string) error {
	if err := buildCommit(commit, b.release); err != nil {
		return err
	}
	return shell(".", `cp -r testdata/callers "$1.src" && go build -C "$1.src" -trimpath -buildvcs=false -o "$2" ./callers`, b.release, b.callers)
}

// buildOf returns the path of a commit's program.
func buildOf(t *testing.T, commit string) string {
	needHistory(t)
	path := filepath.Join(t.TempDir(), commit[:7])
	if err := buildCommit(commit, path); err != nil {
		t.Fatal(err)
	}
	return path
}

func pinned(t *testing.T, pin string) string {
	commit, err := os.ReadFile(filepath.Join(root, pin))
	if err != nil {
		t.Fatal(err)
	}
	needHistory(t)
	return strings.TrimSpace(string(commit))
}

func needHistory(t *testing.T) {
	if err := shell(root, `git cat-file -e "$1"`, firstRelease); err != nil && os.Getenv("CI") == "" {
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
