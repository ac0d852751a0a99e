//go:build slow

package upgrade

import (
	"bufio"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
)

// A kill ends the first replica of a group that logs a step, or its leader when that does.
type kill struct {
	group  grid.GroupID
	step   string
	leader bool
}

// killAtSteps watches the logs. Its result checks that every kill has happened, and returns what brings back the victims.
func (g *oldGrid) killAtSteps(kills []kill, restart bool) (end func() (revive func())) {
	ctx, cancel := context.WithCancel(g.Context())
	var watchers sync.WaitGroup
	var mu sync.Mutex
	var victims []*localgrid.Node
	chosen := func(n *localgrid.Node, line string, leads bool) bool {
		mu.Lock()
		defer mu.Unlock()
		i := slices.IndexFunc(kills, func(k kill) bool {
			return k.group == n.ID.Group && strings.Contains(line, `"step":"`+k.step+`"`) && (leads || !k.leader)
		})
		if i >= 0 {
			kills, victims = slices.Delete(kills, i, i+1), append(victims, n)
		}
		return i >= 0
	}
	for _, n := range g.local.Nodes() {
		watchers.Go(func() {
			leads := sync.OnceValue(func() bool { // as of the first step
				health, _ := n.Health(ctx)
				return health.GetRole() == "leader"
			})
			if follow(ctx, n.LogPath(), func(line string) bool { return strings.Contains(line, `"step":`) && chosen(n, line, leads()) }) {
				g.kill(n, restart)
			}
		})
	}
	g.Cleanup(watchers.Wait)
	return func() func() {
		cancel()
		if watchers.Wait(); len(kills) > 0 {
			g.Errorf("no replica has reached these steps: %v", kills)
		}
		return func() {
			for _, n := range victims {
				if !restart {
					g.must(os.Rename(g.keyOf(n)+".aside", g.keyOf(n)))
				}
				g.must(n.Restart())
			}
		}
	}
}

// kill restarts its victim, as systemd would, or takes away its key, without which nobody can.
func (g *oldGrid) kill(n *localgrid.Node, restart bool) {
	var err error
	if restart {
		err = errors.Join(n.Kill(), n.Restart())
	} else {
		err = errors.Join(os.Rename(g.keyOf(n), g.keyOf(n)+".aside"), n.Kill())
	}
	if err != nil {
		g.Error(err)
	}
}

func (g *oldGrid) keyOf(n *localgrid.Node) string {
	return filepath.Join(filepath.Dir(n.LogPath()), topology.KeyFile)
}

// follow gives each line of a growing file to found, and reports whether that has returned true.
func follow(ctx context.Context, path string, found func(line string) bool) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for lines, line := bufio.NewReader(file), ""; ; {
		more, err := lines.ReadString('\n')
		if line += more; err != nil {
			if !process.Sleep(ctx, time.Millisecond) {
				return false
			}
		} else if found(line) {
			return true
		} else {
			line = ""
		}
	}
}
