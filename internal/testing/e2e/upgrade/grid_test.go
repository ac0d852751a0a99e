//go:build slow

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
)

// timeout only keeps a broken test from hanging.
const timeout = 4 * time.Minute

// An oldGrid is one that a release has made.
type oldGrid struct {
	*testing.T
	builds
	home, logs string
	local      *localgrid.Grid
	api        apiv1connect.GridClient
	rollouts   int // that it has had
}

func startLastRelease(t *testing.T, flags string) *oldGrid {
	return startGrid(t, buildLastRelease(t), "up --detach --port 0 "+flags)
}

// startGrid is given the release's command that makes the grid.
func startGrid(t *testing.T, b builds, command string) *oldGrid {
	g := &oldGrid{T: t, builds: b, home: t.TempDir(), logs: t.ArtifactDir()}
	t.Cleanup(g.end)
	g.run(g.release, "%s", command)
	g.connect()
	return g
}

func (g *oldGrid) connect() {
	var err error
	g.local, err = localgrid.Open(g.dir())
	g.must(err)
	c, err := client.New(client.Config{Gateways: g.local.Gateways(), Token: g.local.Token()})
	g.must(err)
	g.Cleanup(func() { c.Close() })
	g.api = c.Grid()
}

func (g *oldGrid) crash() {
	for _, n := range g.local.Nodes() {
		g.must(n.Kill())
	}
}

func (g *oldGrid) dir() string { return filepath.Join(g.home, "grid") }

func (g *oldGrid) end() {
	local, err := localgrid.Open(g.dir())
	if err != nil {
		return
	}
	for _, n := range local.Nodes() {
		if err := n.Kill(); err != nil {
			g.Error(err)
		}
	}
	for _, line := range local.Alarms() {
		g.Error(line)
	}
	if g.Failed() || testing.Verbose() { // go test -artifacts keeps them
		for _, n := range local.Nodes() {
			log, _ := os.ReadFile(n.LogPath())
			g.must(os.WriteFile(filepath.Join(g.logs, topology.FolderName(n.ID)+".log"), log, 0o600))
		}
	}
}

func (g *oldGrid) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// try returns a command's output.
func (g *oldGrid) try(program, format string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(g.Context(), timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, append(strings.Fields(fmt.Sprintf(format, args...)), "--dir", g.dir())...)
	cmd.Dir = g.home
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// run returns the output of a command that must succeed.
func (g *oldGrid) run(program, format string, args ...any) string {
	g.Helper()
	output, err := g.try(program, format, args...)
	if err != nil {
		g.Fatalf("%s %s: %v\n%s", filepath.Base(program), fmt.Sprintf(format, args...), err, output)
	}
	return output
}

func (g *oldGrid) fails(phrase, program, format string, args ...any) {
	g.Helper()
	if output, err := g.try(program, format, args...); err == nil || !strings.Contains(output, phrase) {
		g.Errorf("%s should fail with %q: %v\n%s", fmt.Sprintf(format, args...), phrase, err, output)
	}
}

func ask[Q, A any](g *oldGrid, procedure func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), request *Q) *A {
	g.Helper()
	response, err := procedure(g.Context(), connect.NewRequest(request))
	if err != nil {
		g.Fatalf("%.200v: %v", fmt.Sprint(request), err)
	}
	return response.Msg
}

func (g *oldGrid) waitUntil(what string, condition func() bool) {
	g.Helper()
	for began := time.Now(); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > timeout {
			g.Fatalf("gave up waiting until %s\n%s", what, g.run(g.present, "status"))
		}
	}
}

func (g *oldGrid) rollOut() {
	g.Helper()
	g.rollouts++
	began := time.Now()
	said := g.run(g.present, "rollout")
	g.Logf("the rollout began at %s, and took %v:\n%s", began.Format(time.StampMilli), time.Since(began).Round(time.Millisecond), said)
}

// awaitPresentBuild waits until every node runs this build, and the grid is healthy.
func (g *oldGrid) awaitPresentBuild() {
	g.Helper()
	present, err := os.ReadFile(g.present)
	g.must(err)
	retired := g.local.Retired()
	for _, n := range g.local.Nodes() {
		if retired[n.ID.Group] {
			continue
		}
		g.waitUntil(fmt.Sprintf("node %v runs this build", n.ID), func() bool {
			running, _ := os.ReadFile(fmt.Sprintf("/proc/%d/exe", n.PID()))
			return bytes.Equal(running, present)
		})
	}
	g.waitUntil("the grid is healthy", func() bool { return exec.Command(g.present, "status", "--check", "--dir", g.dir()).Run() == nil })
}
