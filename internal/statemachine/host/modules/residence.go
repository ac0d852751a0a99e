package modules

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
)

// A group may have more modules than its budget allows, and its replicas may have lost their compiled code. If each
// replica loaded a module when a handler needed it, every service would wait for that. So the log
// decides which modules are loaded. A service whose module is not sits out its turns, while the replicas load that
// in the background as they do a new one.
//
// A module that has been idle is unloaded first. If all are in use, it is the one that came last, which then goes to the
// back of the queue. So the modules that came too late take turns in a few places, and the others are not disturbed. One
// that was only idle keeps its rank, and gets a place again before them.

// A Module is what the group knows of one that it has been given.
type Module struct {
	hash      Hash
	codeBytes int
	state     state
	since     grid.Time // when it entered this state
	rank      grid.Time // when it came, or last lost its place while in use
}

// IsUnloaded reports whether the module is neither loaded nor on its way.
func (m *Module) IsUnloaded() bool { return m.state == unloaded }

type state uint8

const (
	loaded state = iota
	unloaded
	reloading
)

func (t *Table) count(m *Module, n int) {
	if t.in[m.state] += n; m.state != unloaded {
		t.bytes += n * m.memory()
	}
}

func (t *Table) byAge() []*Module {
	return slices.SortedFunc(maps.Values(t.byHash), (*Module).compareAge)
}

func (t *Table) add(m *Module) {
	t.byHash[m.hash] = m
	if t.count(m, +1); m.state == unloaded {
		t.pool.Unload(m.hash)
	} else {
		t.pool.Allow(m.hash, m.memory())
	}
}

func (t *Table) remove(m *Module) {
	delete(t.byHash, m.hash)
	t.count(m, -1)
	t.pool.Unload(m.hash)
}

func (t *Table) set(m *Module, to state) {
	t.count(m, -1)
	m.state, m.since, t.changed = to, t.env.Now, true
	t.add(m)
}

// compareAge orders modules by their ranks.
func (m *Module) compareAge(o *Module) int {
	return cmp.Or(cmp.Compare(m.rank, o.rank), bytes.Compare(m.hash[:], o.hash[:]))
}

func (m *Module) memory() int { return grid.ModuleMemory(m.codeBytes) }

// turnShare is the part of the budget that changes hands in one turn.
const turnShare = 8

// turnIsOver reports whether the modules that were loaded last have had their time.
func (t *Table) turnIsOver() bool {
	for _, m := range t.byHash {
		if m.state == reloading || m.state == loaded && !t.limits.ModuleTurn.Reached(t.env.Now.Sub(m.since)) {
			return false
		}
	}
	return true
}

// LastUses returns, for each module that a service has, when one last ran it. It is called only when the budget is short.
type LastUses func() map[Hash]grid.Time

// Missing returns a module that the group has been given and has not loaded, or else nil.
func (t *Table) Missing(hash *Hash) *Module {
	if t.in[loaded] == len(t.byHash) {
		return nil
	}
	if m := t.byHash[*hash]; m != nil && m.state != loaded {
		return m
	}
	return nil
}

// Advance ends an entry. Of the unloaded modules that services have wanted, or that moves wait for, those that fit are loaded at
// once, and the others a few at a time. It returns when it wants the next entry.
func (t *Table) Advance(wanted []*Module, uses LastUses) grid.Time {
	if t.in[unloaded] == 0 {
		return grid.Never
	}
	for move := range t.pinned {
		if m := t.awaitedBy(move); m != nil && m.state == unloaded {
			wanted = append(wanted, m)
		}
	}
	if len(wanted) == 0 {
		return grid.Never
	}
	slices.SortFunc(wanted, (*Module).compareAge)
	room := t.Budget() - t.bytes
	if t.turnIsOver() {
		room = max(room, t.Budget()/turnShare, wanted[0].memory())
	}
	var chosen []*Module
	needed, wake := 0, grid.Never
	for _, m := range slices.Compact(wanted) {
		if needed+m.memory() > room {
			wake = t.env.Now.Add(t.limits.ModuleTurn.Get())
			break
		}
		chosen, needed = append(chosen, m), needed+m.memory()
	}
	if needed > 0 {
		t.env.Note("module loaded again")
		t.makeRoom(needed, uses)
	}
	for _, m := range chosen {
		t.set(m, reloading)
		t.compiling[m.hash] = struct{}{}
	}
	return wake
}

// makeRoom unloads modules until so many more bytes fit in the budget.
func (t *Table) makeRoom(needed int, uses LastUses) {
	fits := func() bool { return t.bytes+needed <= t.Budget() }
	if fits() {
		return
	}
	pinned := slices.Collect(maps.Values(t.pinned))
	var others []*Module
	for _, m := range t.byHash {
		if m.state == loaded && !slices.Contains(pinned, m.hash) {
			others = append(others, m)
		}
	}
	usedAt := uses()
	idleSince := func(m *Module) grid.Time {
		if at := max(usedAt[m.hash], m.since); t.limits.ModuleIdle.Reached(t.env.Now.Sub(at)) {
			return at
		}
		return grid.Never
	}
	slices.SortFunc(others, func(a, b *Module) int { return cmp.Or(cmp.Compare(idleSince(a), idleSince(b)), b.compareAge(a)) })
	for ; len(others) > 0 && !fits(); others = others[1:] {
		if t.Unloads++; idleSince(others[0]) == grid.Never {
			others[0].rank = t.env.Now
		}
		t.set(others[0], unloaded)
	}
}
