package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"meridian/internal/grid"
	"meridian/internal/topology"
)

var (
	errReplaced = errors.New("this node has been replaced")
	errRetired  = errors.New("this node's group has been retired: it must not be started again")
)

// A directory knows the newest member for each node: from the configuration, from the certificates of
// those who connect, from a group's word about itself, and from the registry.
//
// A generation only rises, and is on disk before anyone is told that it was accepted. A replacement
// opens its replica once a majority of the others in its group have accepted it. From then on every
// quorum that its predecessor could be in holds one of those, which has told the rest before saying
// anything else to them. So the two are never counted as one replica, though the old one may still run.
type directory struct {
	path     string
	self     topology.Member
	log      *slog.Logger
	changed  func()        // called under mu
	replaced func(error)   // called when self turns out to be old
	doubts   chan struct{} // some peer is unknown or unreachable

	members atomic.Pointer[map[grid.NodeID]topology.Member] // read without mu, and never changed in place

	mu      sync.Mutex
	learned map[topology.Name]topology.Member // what the file holds
}

func openDirectory(folder topology.Folder, configured []topology.Member, self topology.Member, log *slog.Logger) (*directory, error) {
	d := &directory{
		path: folder.Path(topology.PeersFile), self: self, log: log,
		doubts: make(chan struct{}, 1), learned: map[topology.Name]topology.Member{},
	}
	if err := topology.ReadJSON(d.path, &d.learned); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	members := map[grid.NodeID]topology.Member{self.ID(): self}
	for _, m := range slices.Concat(configured, slices.Collect(maps.Values(d.learned))) {
		if m.Generation > members[m.ID()].Generation {
			members[m.ID()] = m
		}
	}
	d.members.Store(&members)
	return d, d.checkSelf()
}

func (d *directory) checkSelf() error {
	if m, _ := d.Find(d.self.ID()); m.Generation > d.self.Generation {
		return fmt.Errorf("%w by generation %d, at %s: it must not be started again", errReplaced, m.Generation, m.Address)
	}
	return nil
}

// Find implements transport.Directory.
func (d *directory) Find(id grid.NodeID) (topology.Member, bool) {
	m, ok := (*d.members.Load())[id]
	return m, ok
}

// Replacements implements transport.Directory.
func (d *directory) Replacements(group grid.GroupID) (members []topology.Member) {
	for index := uint16(0); ; index++ {
		m, ok := d.Find(grid.NodeID{Group: group, Index: index})
		if !ok {
			return members
		}
		if m.Generation > 1 {
			members = append(members, m)
		}
	}
}

// Learn implements transport.Directory.
func (d *directory) Learn(heard ...topology.Member) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := *d.members.Load()
	if !slices.ContainsFunc(heard, func(m topology.Member) bool { return m.Generation > old[m.ID()].Generation }) {
		return nil
	}
	members := maps.Clone(old)
	for _, m := range heard {
		if m.Generation > members[m.ID()].Generation {
			members[m.ID()], d.learned[m.Node] = m, m
			d.log.Info("learned of a node", "peer", m.ID().String(), "generation", m.Generation, "address", m.Address)
		}
	}
	if err := topology.WriteJSON(d.path, d.learned); err != nil {
		return err
	}
	d.members.Store(&members)
	d.changed()
	if err := d.checkSelf(); err != nil {
		d.replaced(err)
	}
	return nil
}

// Unreachable implements transport.Directory.
func (d *directory) Unreachable(grid.NodeID) { d.doubt() }

// doubt has the registry asked soon.
func (d *directory) doubt() {
	select {
	case d.doubts <- struct{}{}:
	default:
	}
}
