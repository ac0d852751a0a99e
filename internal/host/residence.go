package host

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/wire"
)

// Loading a module takes a tenth of a second or more, and a group may have more modules than its replicas have memory
// for. If each replica loaded a module again when a handler needed it, every service would wait for that. So the log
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
}

func (h *Host) addResidence(r *residence) {
	h.residences.byHash[r.hash] = r
	h.residences.in[r.state]++
	h.programs.want(r.hash, r.state != unloaded)
}

func (h *Host) removeResidence(r *residence) {
	delete(h.residences.byHash, r.hash)
	h.residences.in[r.state]--
	h.programs.want(r.hash, false)
}

func (h *Host) setResidence(r *residence, state residenceState) {
	h.residences.in[r.state]--
	r.state, r.since = state, h.env.Now
	h.addResidence(r)
}

// compareAge orders modules by their ranks.
func (r *residence) compareAge(o *residence) int {
	return cmp.Or(cmp.Compare(r.rank, o.rank), bytes.Compare(r.hash[:], o.hash[:]))
}

// loadedPerByte is about the memory that a Go module takes with one instance, for each byte of its code.
const loadedPerByte = 14

// memoryOf is the same on all replicas, unlike what they measure. It leaves some room for further instances.
func (h *Host) memoryOf(r *residence) int {
	return r.codeBytes*loadedPerByte + h.limits.ProgramBytes.Get()/h.limits.MaxPrograms.Get()
}

// waitsForModule also asks for the module.
func (s *service) waitsForModule() bool {
	w, rs := s.crew, &s.crew.host.residences
	if rs.in[loaded] == len(rs.byHash) || s.deleted {
		return false
	}
	r := rs.byHash[s.module]
	if r != nil && r.state == unloaded {
		w.wanted = append(w.wanted, r)
	}
	return r != nil && r.state != loaded
}

// turnShare is the part of the memory for modules that changes hands in one turn: a Go module, or a dozen small ones.
const turnShare = 8

// reloadModule ends an entry. It has modules loaded a few at a time.
func (h *Host) reloadModule() {
	var wanted []*residence
	for _, w := range h.crews {
		wanted, w.wanted = append(wanted, w.wanted...), nil
	}
	if len(wanted) == 0 || h.residences.in[reloading] > 0 {
		return
	}
	for _, r := range h.residences.byHash {
		if r.state == loaded && !h.limits.ModuleTurn.Reached(h.env.Now.Sub(r.since)) {
			return
		}
	}
	h.env.Note("module loaded again")
	slices.SortFunc(wanted, (*residence).compareAge)
	room := h.limits.ProgramBytes.Get() / turnShare
	for i, r := range slices.Compact(wanted) {
		if room -= h.memoryOf(r); room < 0 && i > 0 {
			return
		}
		h.makeRoomFor(r)
		h.setResidence(r, reloading)
		h.compiling[r.hash], h.choresChanged = struct{}{}, true
	}
}

// makeRoomFor unloads other modules until one more fits.
func (h *Host) makeRoomFor(next *residence) {
	var others []*residence
	needed := h.memoryOf(next)
	for _, r := range h.residences.byHash {
		if r != next && r.state != unloaded {
			needed += h.memoryOf(r)
		}
		if r != next && r.state == loaded {
			others = append(others, r)
		}
	}
	if !h.limits.ProgramBytes.Exceeded(needed) {
		return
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
	for ; len(others) > 0 && h.limits.ProgramBytes.Exceeded(needed); others = others[1:] {
		if needed -= h.memoryOf(others[0]); idleSince(others[0]) == grid.Never {
			others[0].rank = h.env.Now
		}
		h.setResidence(others[0], unloaded)
	}
}

func (rs *residences) append(b []byte) []byte {
	b = wire.Uint(b, len(rs.byHash))
	for _, r := range slices.SortedFunc(maps.Values(rs.byHash), (*residence).compareAge) {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, r.hash[:]), r.codeBytes), r.state), r.since), r.rank)
	}
	return b
}

func (h *Host) readResidences(r *wire.Reader) {
	for range r.Count() {
		h.addResidence(&residence{readModuleHash(r), int(r.Uint()), min(residenceState(r.Uint()), reloading), grid.Time(r.Uint()), grid.Time(r.Uint())})
	}
}
