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
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

var (
	errReplaced = errors.New("this node has been replaced")
	errRemoved  = errors.New("this gateway has been removed from its grid: it must not be started again")
	errUnsigned = errors.New("a replacement in this node's group was named without the authority's signature")
	errRetired  = errors.New("this node's group has been retired: it must not be started again")
)

// A directory knows the newest member for each node: from the configuration, from the certificates of
// those who connect, from a group's word about itself, and from the registry. Those two must bring the authority's signature.
//
// A generation only rises, and is on disk before anyone is told that it was accepted. A replacement
// opens its replica once a majority of the others in its group have accepted it. From then on every
// quorum that its predecessor could be in holds one of those, which has told the rest before saying
// anything else to them. So the two are never counted as one replica, though the old one may still run.
//
// That argument needs the disk only for the node's own group, so those members have space set aside. On a full disk the others
// are kept in memory until they can be saved. After a restart the registry tells of them again.
//
// Peers take a node's word on its group, so it must never believe a damaged file. One counts as lost, and the own group is in both.
type directory struct {
	path       string
	self       topology.Member
	configured []topology.Member
	log        *slog.Logger
	notes      rate.Sometimes // or a peer that keeps raising a generation would fill the log
	changed    func()         // called under mu
	replaced   func(error)    // called when self turns out to be old
	authority  grid.SignatureCheck
	doubts     chan struct{} // some peer is unknown or unreachable

	members  atomic.Pointer[map[grid.NodeID]topology.Member] // read without mu, and never changed in place
	sizes    atomic.Pointer[map[grid.GroupID]int]            // likewise
	gateways atomic.Pointer[[]uint16]                        // likewise

	mu      sync.Mutex
	learned map[topology.Name]topology.Member // what the file holds,
	unsaved bool                              // unless the disk was full, or the file damaged
	reserve peersReserve
	late    *lateSave // that a gateway has stopped waiting for
}

func openDirectory(folder topology.Folder, configured []topology.Member, self topology.Member, log *slog.Logger) (*directory, error) {
	d := &directory{
		path: folder.Path(topology.PeersFile), self: self, configured: configured, log: log, notes: rate.Sometimes{First: 1000, Interval: 10 * time.Second},
		doubts: make(chan struct{}, 1), learned: map[topology.Name]topology.Member{},
	}
	if err := topology.ReadSealed(d.path, &d.learned); err != nil && !errors.Is(err, os.ErrNotExist) {
		log.Warn("can't read the list of peers, which they and the registry will give again", "error", err)
		d.learned, d.unsaved = map[topology.Name]topology.Member{}, true
	}
	reserved, err := d.reserve.open(folder.Path(topology.PeersReserveFile))
	if err != nil {
		log.Warn("can't read the reserve's list of peers", "error", err)
	}
	for _, m := range reserved {
		if m.Supersedes(d.learned[m.Node]) {
			d.learned[m.Node], d.unsaved = m, true
		}
	}
	if own := d.ownGroup(d.learned); slices.ContainsFunc(own, func(m topology.Member) bool { return !slices.Contains(reserved, m) }) {
		_ = d.reserve.write(own) // the file has them
	}
	members := map[grid.NodeID]topology.Member{self.ID(): self}
	for _, m := range slices.Concat(configured, slices.Collect(maps.Values(d.learned))) {
		if m.Supersedes(members[m.ID()]) {
			members[m.ID()] = m
		}
	}
	d.publish(members)
	return d, d.checkSelf()
}

func (d *directory) publish(members map[grid.NodeID]topology.Member) {
	sizes, gateways := map[grid.GroupID]int{}, []uint16{}
	for id, m := range members {
		// A gateway that was added later is signed, as a replacement is. Anyone can name a founder.
		if id.Group == grid.Gateways && !m.Removed() && (m.Generation > 1 || slices.ContainsFunc(d.configured, func(c topology.Member) bool { return c.Node == m.Node })) {
			gateways = append(gateways, id.Index)
		}
		if m.Possible() {
			sizes[id.Group] = max(sizes[id.Group], int(id.Index)+1)
		}
	}
	d.members.Store(&members)
	d.sizes.Store(&sizes)
	slices.Sort(gateways)
	d.gateways.Store(&gateways)
}

// Gateways returns the indices of those that the grid has now. The caller must not change them.
func (d *directory) Gateways() []uint16 { return *d.gateways.Load() }

// Size is the node's grid.Sizes. A frame to the one replica that it gives an unknown group has the registry asked.
func (d *directory) Size(group grid.GroupID) int { return max(1, (*d.sizes.Load())[group]) }

func (d *directory) checkSelf() error {
	if m, _ := d.Find(d.self.ID()); m.Removed() {
		return errRemoved
	} else if m.Generation > d.self.Generation {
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
	for index := range uint16(d.Size(group)) {
		if m, _ := d.Find(grid.NodeID{Group: group, Index: index}); m.Generation > 1 {
			members = append(members, m)
		}
	}
	return members
}

// Hear implements transport.Directory. It ignores a replacement that is not signed. That may yet be true, if an older build has made
// it. So for one in the own group it fails: whoever knows of it must not be in a quorum with a node that doesn't.
func (d *directory) Hear(told ...topology.Member) (err error) {
	var believed []topology.Member
	for _, m := range told {
		switch known, _ := d.Find(m.ID()); {
		case !m.Supersedes(known):
		case m.Generation == 1 && m.Signature == "" || d.authority(m.Statement(), []byte(m.Signature)) == nil:
			believed = append(believed, m)
		case d.sharesLog(m):
			err = errUnsigned
		}
	}
	return errors.Join(d.Learn(believed...), err)
}

// Learn implements transport.Directory.
func (d *directory) Learn(heard ...topology.Member) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := *d.members.Load()
	if !slices.ContainsFunc(heard, func(m topology.Member) bool { return m.Supersedes(old[m.ID()]) }) {
		d.unsaved = d.unsaved && d.save(d.learned) != nil
		return nil
	}
	members, learned, ownGroup := maps.Clone(old), maps.Clone(d.learned), false
	for _, m := range heard {
		if known, met := members[m.ID()]; m.Supersedes(known) {
			if !met { // its group may have more
				d.doubt()
			}
			members[m.ID()], learned[m.Node] = m, m
			ownGroup = ownGroup || d.sharesLog(m)
			d.notes.Do(func() {
				d.log.Info("learned of a node", "peer", m.ID().String(), "generation", m.Generation, "address", m.Address)
			})
		}
	}
	err := d.save(learned)
	if ownGroup {
		if failure := d.reserve.write(d.ownGroup(learned)); failure != nil && err != nil {
			return errors.Join(err, failure)
		}
	}
	if d.learned, d.unsaved = learned, err != nil; d.unsaved {
		d.log.Warn("can't save the directory for now", "error", err)
	}
	d.publish(members)
	d.changed()
	if err := d.checkSelf(); err != nil {
		d.replaced(err)
	}
	return nil
}

type lateSave struct {
	of   map[topology.Name]topology.Member
	done chan error
}

// saveTimeout is how long a gateway's connections may wait for its disk.
const saveTimeout = time.Second

var errSlowDisk = errors.New("the disk has yet to take it")

// writePeers is a variable so that a test can hang the disk.
var writePeers = topology.WriteSealed

// save writes the file. Every handshake waits for that, and a gateway needs no disk to serve, so it goes on without one that hangs.
func (d *directory) save(learned map[topology.Name]topology.Member) error {
	if d.self.Node.Group != grid.Gateways {
		return writePeers(d.path, learned)
	}
	if late := d.late; late != nil {
		select {
		case err := <-late.done:
			if d.late = nil; maps.Equal(late.of, learned) {
				return err
			}
		default:
			return errSlowDisk
		}
	}
	of, done := maps.Clone(learned), make(chan error, 1)
	go func() { done <- writePeers(d.path, of) }()
	select {
	case err := <-done:
		return err
	case <-time.After(saveTimeout):
		d.late = &lateSave{of, done}
		return errSlowDisk
	}
}

func (d *directory) ownGroup(learned map[topology.Name]topology.Member) []topology.Member {
	return slices.DeleteFunc(slices.Collect(maps.Values(learned)), func(m topology.Member) bool { return !d.sharesLog(m) })
}

func (d *directory) sharesLog(m topology.Member) bool {
	return m.Node.Group == d.self.Node.Group && m.Node.Group != grid.Gateways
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
