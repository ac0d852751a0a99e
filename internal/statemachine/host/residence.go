package host

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/layout"
)

// A group may have more modules than its budget allows, and its replicas may have lost their compiled code. If each
// replica loaded a module when a handler needed it, every service would wait for that. So the log
// decides which modules are loaded. A service whose module is not sits out its turns, while the replicas load that
// in the background as they do a new one.
//
// A module that has been idle is unloaded first. If all are in use, it is the one that came last, which then goes to the
// back of the queue. So the modules that came too late take turns in a few places, and the others are not disturbed. One
// that was only idle keeps its rank, and gets a place again before them.

// A residence is what the group knows of a module that it has been given.
type residence struct {
	hash      moduleHash
	codeBytes int
	state     residenceState
	since     grid.Time // when it entered this state
	rank      grid.Time // when it came, or last lost its place while in use
}

type residenceState uint8

const (
	loaded residenceState = iota
	unloaded
	reloading
)

type residences struct {
	byHash map[moduleHash]*residence
	in     [reloading + 1]int // how many are in each state
	bytes  int                // that those which are not unloaded count for
	budget int                // as the operator has set it, or 0
	pinned map[grid.MoveID]moduleHash
}

func (rs *residences) count(r *residence, n int) {
	if rs.in[r.state] += n; r.state != unloaded {
		rs.bytes += n * r.memory()
	}
}

func (rs *residences) byAge() []*residence {
	return slices.SortedFunc(maps.Values(rs.byHash), (*residence).compareAge)
}

func (h *Host) addResidence(r *residence) {
	h.residences.byHash[r.hash] = r
	if h.residences.count(r, +1); r.state == unloaded {
		h.programs.unload(r.hash)
	} else {
		h.programs.allow(r.hash, r.memory())
	}
}

func (h *Host) removeResidence(r *residence) {
	delete(h.residences.byHash, r.hash)
	h.residences.count(r, -1)
	h.programs.unload(r.hash)
}

func (h *Host) setResidence(r *residence, state residenceState) {
	h.residences.count(r, -1)
	r.state, r.since, h.tasksChanged = state, h.env.Now, true
	h.addResidence(r)
}

// compareAge orders modules by their ranks.
func (r *residence) compareAge(o *residence) int {
	return cmp.Or(cmp.Compare(r.rank, o.rank), bytes.Compare(r.hash[:], o.hash[:]))
}

func (r *residence) memory() int { return grid.ModuleMemory(r.codeBytes) }

// missingModule returns the service's module if that is not loaded, or else nil.
func (s *service) missingModule() *residence {
	rs := &s.shard.host.residences
	if rs.in[loaded] == len(rs.byHash) || s.deleted {
		return nil
	}
	if r := rs.byHash[s.module]; r != nil && r.state != loaded {
		return r
	}
	return nil
}

// waitsForModule also asks for the module.
func (s *service) waitsForModule() bool {
	r := s.missingModule()
	if r != nil && r.state == unloaded {
		s.shard.wanted = append(s.shard.wanted, r)
	}
	return r != nil
}

// paused reports whether the service's calls wait for a freeze or for its module. Fewer calls would wait as long, so that is no backlog.
func (s *service) paused() bool { return s.frozen() || s.missingModule() != nil }

// reloaded ends the wait of a module's services.
func (h *Host) reloaded(r *residence) {
	h.setResidence(r, loaded)
	for s := range h.services {
		if s.module == r.hash {
			s.mail.ForgetPace(h.env.Now)
		}
	}
}

// turnShare is the part of the budget that changes hands in one turn.
const turnShare = 8

// reloadModules ends an entry. Of the modules that services or moves wait for, those that fit are loaded at once, and the
// others a few at a time. It returns when it wants the next entry.
func (h *Host) reloadModules() grid.Time {
	rs := &h.residences
	var wanted []*residence
	for _, w := range h.shards {
		wanted, w.wanted = append(wanted, w.wanted...), nil
	}
	if rs.in[unloaded] == 0 {
		return grid.Never
	}
	for move := range rs.pinned {
		if r := rs.awaitedBy(move); r != nil && r.state == unloaded {
			wanted = append(wanted, r)
		}
	}
	if len(wanted) == 0 {
		return grid.Never
	}
	slices.SortFunc(wanted, (*residence).compareAge)
	room := h.moduleBudget() - rs.bytes
	if h.turnIsOver() {
		room = max(room, h.moduleBudget()/turnShare, wanted[0].memory())
	}
	var chosen []*residence
	needed, wake := 0, grid.Never
	for _, r := range slices.Compact(wanted) {
		if needed+r.memory() > room {
			wake = h.env.Now.Add(h.limits.ModuleTurn.Get())
			break
		}
		chosen, needed = append(chosen, r), needed+r.memory()
	}
	if needed > 0 {
		h.env.Note("module loaded again")
		h.makeRoom(needed)
	}
	for _, r := range chosen {
		h.setResidence(r, reloading)
		h.compiling[r.hash] = struct{}{}
	}
	return wake
}

// turnIsOver reports whether the modules that were loaded last have had their time.
func (h *Host) turnIsOver() bool {
	for _, r := range h.residences.byHash {
		if r.state == reloading || r.state == loaded && !h.limits.ModuleTurn.Reached(h.env.Now.Sub(r.since)) {
			return false
		}
	}
	return true
}

// makeRoom unloads modules until so many more bytes fit in the budget.
func (h *Host) makeRoom(needed int) {
	rs := &h.residences
	fits := func() bool { return rs.bytes+needed <= h.moduleBudget() }
	if fits() {
		return
	}
	pinned := slices.Collect(maps.Values(rs.pinned))
	var others []*residence
	for _, r := range rs.byHash {
		if r.state == loaded && !slices.Contains(pinned, r.hash) {
			others = append(others, r)
		}
	}
	usedAt := map[moduleHash]grid.Time{}
	for s := range h.services {
		if !s.deleted {
			usedAt[s.module] = max(usedAt[s.module], s.clock.Add(-s.shift))
		}
	}
	idleSince := func(r *residence) grid.Time {
		if at := max(usedAt[r.hash], r.since); h.limits.ModuleIdle.Reached(h.env.Now.Sub(at)) {
			return at
		}
		return grid.Never
	}
	slices.SortFunc(others, func(a, b *residence) int { return cmp.Or(cmp.Compare(idleSince(a), idleSince(b)), b.compareAge(a)) })
	for ; len(others) > 0 && !fits(); others = others[1:] {
		if h.meters.unloads++; idleSince(others[0]) == grid.Never {
			others[0].rank = h.env.Now
		}
		h.setResidence(others[0], unloaded)
	}
}

func (rs *residences) save() (saved []*layout.Residence) {
	for _, r := range rs.byAge() {
		saved = append(saved, &layout.Residence{Hash: r.hash[:], CodeBytes: int64(r.codeBytes), State: uint32(r.state), Since: int64(r.since), Rank: int64(r.rank)})
	}
	return saved
}

func (h *Host) loadResidences(saved []*layout.Residence) {
	h.loadModuleBudget()
	for _, r := range saved {
		h.addResidence(&residence{
			hash: toModuleHash(r.Hash), codeBytes: int(r.CodeBytes), state: min(residenceState(r.State), reloading), since: grid.Time(r.Since), rank: grid.Time(r.Rank),
		})
	}
}
