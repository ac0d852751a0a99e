// Package gridtest starts local grids for tests. A package that uses it needs
//
//	func TestMain(m *testing.M) { gridtest.Main(m) }
package gridtest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
)

const startTimeout = 2 * time.Minute

var binaryDir string

// Main runs a package's tests, and then removes the program that was built for them.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "meridian-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binaryDir = dir
	// Parallel tests of grids mostly wait, so two at a time leave 2 cores idle. The command line overrides this.
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

// build has go run hand the program to a shell, in place of running it. Unlike go build, go run keeps what it has linked in
// the build cache, so all packages share one build: each later one takes 0.8 s of CPU, not 6.
var build = sync.OnceValues(func() (string, error) {
	const keep = `sh -c 'ln "$0" "$1" || cp "$0" "$1"'`
	path := filepath.Join(binaryDir, "meridian")
	if output, err := exec.Command("go", "run", "-buildvcs=false", "-exec", keep, "meridian/cmd/meridian", path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building meridian: %w\n%s", err, output)
	}
	return path, nil
})

// Binary returns the path of the meridian program, which it builds the first time.
func Binary(t testing.TB) string {
	t.Helper()
	if binaryDir == "" {
		t.Fatal("this package's TestMain must call gridtest.Main")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// StartWarm is Start for a test that isn't about loading modules. Such grids of one test program share their cache of
// compiled modules, so each module is compiled once, and not once for each grid, which takes seconds of CPU.
func StartWarm(t testing.TB, o localgrid.Options) *localgrid.Grid {
	t.Helper()
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	ShareCache(t, o.Dir)
	return Start(t, o)
}

// Cache returns the folder of that cache.
func Cache(t testing.TB) string { return filepath.Join(filepath.Dir(Binary(t)), "cache") }

// ShareCache gives it to a grid that is yet to be made in dir.
func ShareCache(t testing.TB, dir string) {
	t.Helper()
	shared := Cache(t)
	if err := errors.Join(os.MkdirAll(shared, 0o700), os.MkdirAll(dir, 0o700), os.Symlink(shared, filepath.Join(dir, "cache"))); err != nil {
		t.Fatal(err)
	}
}

// Start starts a grid that lasts as long as the test, which fails if a node panics or diverges. If it fails, the nodes' complaints are shown.
func Start(t testing.TB, o localgrid.Options) *localgrid.Grid {
	t.Helper()
	if o.DiskBytes != 0 && !localgrid.CanBoundDisks() {
		t.Skip("bounded disks need Linux, permission to mount a tmpfs in a user namespace, and localgrid.EnterMountNamespace in TestMain")
	}
	o.Binary = Binary(t)
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	g, err := localgrid.Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(g.Stop(), g.Unmount()); err != nil {
			t.Error(err)
		}
		for _, line := range g.Alarms() {
			t.Error(line)
		}
		if t.Failed() {
			showLogs(t, g)
		}
	})
	return g
}

func showLogs(t testing.TB, g *localgrid.Grid) {
	const most = 20
	for _, n := range g.Nodes() {
		output, _ := os.ReadFile(n.LogPath())
		var lines []string
		for line := range strings.Lines(string(output)) {
			if !strings.Contains(line, `"level":"INFO"`) && len(lines) < most {
				lines = append(lines, line)
			}
		}
		if len(lines) > 0 {
			t.Logf("node %v:\n%s", n.ID, strings.Join(lines, ""))
		}
	}
}
