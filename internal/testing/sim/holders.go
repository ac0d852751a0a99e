package sim

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// A state that only a minority could rebuild is lost only if just that minority fails, just then, which random faults
// hardly ever do. So the simulation doesn't wait for that. After every step it checks that each group's committed
// state could be rebuilt without any minority of its replicas, from:
//
//   - the checkpoint of one survivor,
//   - the committed entries after that, each from any survivor's log on disk, and
//   - for each takeover among those, a verified copy on that survivor's disk, or the copy that the source still keeps.
//
// A replica that is wiped, rewound, damaged or diverged is part of every such minority until it has caught up. The
// source's copy is part of the source's state, so it survives a minority there too. The check knows nothing of the
// stable index, by which the replicas decide what they may give up.

// committed is what a group must be able to rebuild.
type committed struct {
	terms     []uint64 // of the entries, by index
	takeovers []takeover
	offered   []grid.MoveID // the copies that it keeps for other groups
	// forfeited says that a scenario has spoiled more than a minority, so that nothing is promised.
	forfeited bool
}

func (c *committed) index() uint64 { return uint64(max(len(c.terms), 1) - 1) }

// A takeover is an entry that can't be applied without a copy.
type takeover struct {
	index  uint64
	move   grid.MoveID
	source *group
}

// held is what a member's disk holds. While the member is down, it stays as it was after its last step.
type held struct {
	log           *wal.Log // to look up terms
	base, flushed uint64
	checkpoint    uint64 // 0 if it has no state
	newest        uint64 // the latest checkpoint that it has ever had
	copies        map[grid.MoveID]store.SpaceID
	faulty        bool

	diskRead bool   // checkpoint and copies are up to date,
	changes  uint64 // unless the store's count of changes differs from this
}

func (m *member) faulty() bool { return m.spoiled || m.stray != stray{} }

// observe follows each step of a replica, and checks its group if that may have made a difference.
func (m *member) observe() {
	if !m.running() || m.stop.Load() != nil {
		return
	}
	now, h, c := m.replica.Holdings(), &m.held, &m.group.committed
	base, _ := now.Log.Base()
	flushed := now.Log.Flushed()
	due := now.Commit > c.index() || base != h.base || flushed < h.flushed || h.faulty != m.faulty()
	h.log, h.base, h.flushed, h.faulty = now.Log, base, flushed, m.faulty()
	for index := uint64(len(c.terms)); index <= now.Commit; index++ {
		term, _ := now.Log.Term(index)
		c.terms = append(c.terms, term)
	}
	if len(m.group.traces) == 0 && now.Host != nil && m.executed == 0 { // a grid that is restored may begin with offers
		c.offered = now.Host.Departures().Offered()
	}
	m.noteCopies()
	// A damaged disk isn't read, or the check would find the damage for the replica.
	if changes := now.Store.Changes(); !m.spoiled && (!h.diskRead || changes != h.changes) {
		h.diskRead, h.changes, due = true, changes, true
		h.readDisk(now.Store)
	}
	if due {
		m.s.checkRebuildable(m.group)
	}
}

// noteCopies records the copies that the replica has verified. They count for as long as its disk has them.
func (m *member) noteCopies() {
	host, h := m.replica.Holdings().Host, &m.held
	if h.copies == nil {
		h.copies = map[grid.MoveID]store.SpaceID{}
	}
	if host != nil && host.Arrivals().AddVerifiedCopies(h.copies, host.IdenticalSpaces) {
		h.diskRead = false
	}
}

func (h *held) readDisk(disk *store.Store) {
	moves := slices.Sorted(maps.Keys(h.copies))
	spaces := make([]store.SpaceID, len(moves))
	for i, move := range moves {
		spaces[i] = h.copies[move]
	}
	index, complete, err := disk.OnDisk(spaces)
	if err != nil {
		return // the replica is about to stop
	}
	if _, erased := disk.Restoring(); erased {
		h.checkpoint, h.copies = 0, nil
		return
	}
	h.checkpoint = max(index, machine.FirstIndex)
	h.newest = max(h.newest, index)
	for i, move := range moves {
		if !complete[i] {
			delete(h.copies, move)
		}
	}
}

// noteMoves is called when a replica is the first of its group to have applied an entry.
func (m *member) noteMoves(e execution) {
	c := &m.group.committed
	for _, move := range e.takenOver {
		if seen := m.s.watch.moves[uint64(move)]; !seen.inLog {
			c.takeovers = append(c.takeovers, takeover{e.index, move, m.s.group(seen.source)})
		}
	}
	before := c.offered
	c.offered = e.offered
	for _, move := range before {
		if !slices.Contains(c.offered, move) {
			m.s.checkRebuildable(m.s.group(m.s.watch.moves[uint64(move)].destination))
		}
	}
}

// A contribution is what one replica could give toward the committed state.
type contribution struct {
	base, last uint64 // it has the committed entries after base, up to last
	state      uint64 // the index of its checkpoint, or 0 if it has none or lacks a copy that it would need
}

func (c *committed) contribution(h *held) contribution {
	last := min(h.flushed, c.index())
	for ; last > h.base; last-- {
		if term, _ := h.log.Term(last); term == c.terms[last] {
			break
		}
	}
	if _, lacks := c.missingCopy(h); lacks {
		return contribution{h.base, last, 0}
	}
	return contribution{h.base, last, h.checkpoint}
}

// missingCopy returns a takeover after a replica's checkpoint whose copy neither it nor the source has.
func (c *committed) missingCopy(h *held) (takeover, bool) {
	for _, t := range slices.Backward(c.takeovers) {
		if t.index <= h.checkpoint {
			break
		}
		if _, has := h.copies[t.move]; !has && !slices.Contains(t.source.committed.offered, t.move) {
			return t, true
		}
	}
	return takeover{}, false
}

// rebuilds reports whether the survivors, a set of bits, have a state and all entries from there to an index.
func rebuilds(all []contribution, survivors uint, index uint64) bool {
	for {
		earliest := index
		for rest := survivors; rest != 0; rest &= rest - 1 {
			c := &all[bits.TrailingZeros(rest)]
			if c.state >= index {
				return true
			}
			if index <= c.last {
				earliest = min(earliest, c.base)
			}
		}
		if earliest == index || earliest == 0 {
			return false
		}
		index = earliest
	}
}

func (s *simulation) checkRebuildable(g *group) {
	c, majority := &g.committed, grid.Majority(len(g.members))
	var all [grid.MaxReplicas]contribution
	var healthy uint
	for i, m := range g.members {
		if !m.faulty() {
			all[i], healthy = c.contribution(&m.held), healthy|1<<i
		}
	}
	if c.forfeited = c.forfeited || bits.OnesCount(healthy) < majority; c.forfeited || c.index() <= machine.FirstIndex {
		return
	}
	for survivors := healthy; survivors != 0; survivors = (survivors - 1) & healthy {
		if bits.OnesCount(survivors) == majority && !rebuilds(all[:], survivors, c.index()) {
			s.fail("promise 4: group %v could not rebuild its state at index %d if it lost a minority now\n%s", g.id, c.index(), g.describeLoss(survivors))
			return
		}
	}
}

func (g *group) describeLoss(survivors uint) string {
	var lines []string
	for i, m := range g.members {
		h, fate := &m.held, "survives"
		if m.faulty() {
			fate = "has failed"
		} else if survivors>>i&1 == 0 {
			fate = "is lost"
		}
		line := fmt.Sprintf("\t%v %s: checkpoint %d, entries after %d up to %d", m.id, fate, h.checkpoint, h.base, h.flushed)
		if t, lacks := g.committed.missingCopy(h); lacks && h.checkpoint != 0 {
			line += fmt.Sprintf(", no copy for the takeover of move %d at index %d", t.move, t.index)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}
