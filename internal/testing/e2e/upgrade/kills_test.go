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
// The leader is the one of the moment when the group's first replica logs its first step.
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
	leaders := g.leadersFor(kills)
	for _, n := range g.local.Nodes() {
		watchers.Go(func() {
			leads := func() bool { return leaders[n.ID.Group] != nil && leaders[n.ID.Group]() == n }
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

// leadersFor has a function for each group whose leader is to be killed. Its first call finds the leader, and the others agree.
// If each replica were asked in its own time, a change of leader could leave none that says yes.
func (g *oldGrid) leadersFor(kills []kill) map[grid.GroupID]func() *localgrid.Node {
	leaders := map[grid.GroupID]func() *localgrid.Node{}
	for _, k := range kills {
		if k.leader {
			leaders[k.group] = sync.OnceValue(func() *localgrid.Node {
				ctx, cancel := context.WithTimeout(g.Context(), timeout)
				defer cancel()
				leader, err := g.local.Leader(ctx, k.group)
				if err != nil {
					g.Error(err)
				}
				return leader
			})
		}
	}
	return leaders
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
// When ctx ends, it still reads what has been written.
func follow(ctx context.Context, path string, found func(line string) bool) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for lines, line, more := bufio.NewReader(file), "", true; ; {
		part, err := lines.ReadString('\n')
		if line += part; err != nil {
			if !more {
				return false
			}
			more = process.Sleep(ctx, time.Millisecond)
		} else if found(line) {
			return true
		} else {
			line = ""
		}
	}
}
