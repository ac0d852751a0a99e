package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// damageCopies damages the copy of a service that is moving into a group. If there is none, it waits for the next move
// that has one. This is no bad disk, so any number of replicas may suffer it.
func (s *simulation) damageCopies(m *member) func() {
	for _, id := range slices.Sorted(maps.Keys(s.watch.moves)) {
		if move := s.watch.moves[id]; move.destination == m.id.Group {
			if undo := s.damageCopiesOf(move); undo != nil {
				return undo
			}
		}
	}
	phase := pick(s.Rand, phaseNear, phaseMirroring, phaseCopied, phaseFollowing, phaseChecked, phaseFrozen, phasePrepared, phaseAborted)
	s.watch.ambushes = append(s.watch.ambushes, &ambush{phase, func(move *sighting) bool {
		if !s.hostile {
			return true
		}
		undo := s.damageCopiesOf(move)
		if undo != nil {
			s.repairAfter(s.faultLength(), undo)
		}
		return undo != nil
	}})
	return func() {}
}

// damageCopiesOf kills one, some or all of the replicas that have a copy of an uncommitted move, and damages that.
func (s *simulation) damageCopiesOf(move *sighting) (undo func()) {
	g := s.group(move.destination)
	// A replica that isn't ready may be in the middle of a catch-up, which any damage makes it begin again.
	victims := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool {
		return !m.running() || m.lost() || !m.replica.Health().Ready || !m.disk.HasCopy(move.move)
	})
	if len(victims) == 0 || slices.Contains(move.phases, phaseCommitted) {
		return nil
	}
	s.Rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	if victims = victims[:pick(s.Rand, 1, 1+s.Rand.IntN(len(victims)), len(victims), len(victims))]; !g.tolerates(victims, false) {
		return nil
	}
	for _, m := range victims {
		m.kill()
		m.disk.DamageCopy(move.move, simdisk.Footer)
		s.say("%v: its copy of move %d is damaged", m.id, move.move)
	}
	if s.count("copies damaged"); len(victims) == len(g.members) {
		s.count("copies damaged on all replicas, " + move.phases[len(move.phases)-1])
	}
	return func() { s.restart(victims) }
}

// forge changes what a group sends, as bad memory might once its replicas have compared. A divergence alone never gets out.
func (s *simulation) forge(g *group, change func(from, to grid.NodeID, frame []byte) []byte) (stop func()) {
	g.diverged = true
	s.Forge = func(from, to grid.NodeID, frame []byte) []byte {
		if from.Group != g.id || to.Group == g.id {
			return frame
		}
		return change(from, to, frame)
	}
	return func() { s.Forge = nil }
}

// forgePages has a replica send the stray value in the pages of every move.
func (s *simulation) forgePages(m *member) (stop func()) {
	return s.forge(m.group, func(from, _ grid.NodeID, frame []byte) []byte {
		if from != m.id {
			return frame
		}
		return withStrayValue(frame)
	})
}

// withStrayValue changes a frame if it is a page.
func withStrayValue(frame []byte) []byte {
	at := bytes.Index(frame, wire.Fixed([]byte("dx"), 0))
	if grid.FrameKind(frame[0]) != grid.FramePage || at < 0 {
		return frame
	}
	return withChangedPair(frame, at+2)
}

// withChangedPair changes a byte among a page's pairs, and gives the page the checksum for that.
func withChangedPair(frame []byte, at int) []byte {
	// A checksum of the page's head and its pairs comes first, and shows where the one ends.
	sum := func(frame []byte, pairs int) []byte {
		return wire.Fixed(nil, xxh3.Hash(frame[pairs:])^xxh3.HashSeed(frame[9:pairs], 1))
	}
	for pairs := 9; pairs < at; pairs++ {
		if bytes.HasPrefix(frame[1:], sum(frame, pairs)) {
			frame = slices.Clone(frame)
			frame[at] ^= 1
			copy(frame[1:], sum(frame, pairs))
			break
		}
	}
	return frame
}

// misleadFetchers has some replicas of a move's destination take their pages from a replica of the source whose pages are wrong.
// Chance hardly ever brings this about. Sometimes that replica has also diverged, and its peers don't hear it, but then it soon stops serving.
//
// It takes a grid whose first services have just been deployed, and returns while the move may still be under way.
func (s *simulation) misleadFetchers() {
	mover, source, destination := s.services[0], s.groups[0], s.groups[1]
	s.fill(mover, 100<<10)
	s.pass(300 * time.Millisecond)
	s.await(waitLimit, s.unreadyReplicas)
	diverged := pick(s.Rand, except(source.members, source.leader())...)
	var disarm func()
	if s.Chance(0.3) {
		disarm = s.diverge(diverged)
	}
	misled := slices.DeleteFunc(slices.Clone(destination.members), func(*member) bool { return s.Chance(0.6) })
	s.say("FAULT %d replicas of group %v can fetch copies only from %v", len(misled), destination.id, diverged.id)
	s.count("fault: copies from a diverged replica")
	lasts := s.Between(time.Second, 4*time.Second)
	s.repairAfter(lasts, disarm)
	s.repairAfter(lasts, s.forgePages(diverged))
	s.repairAfter(lasts, s.sever(func(from, to grid.NodeID) bool {
		isMisled := slices.ContainsFunc(misled, func(m *member) bool { return m.id == from })
		return to.Group == source.id && (from == diverged.id && disarm != nil || from.Group == destination.id && isMisled != (to == diverged.id))
	}))
	s.perform(s.newSession(mover), testservice.Task{})
	s.pass(50 * time.Millisecond)
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, destination.id)}}, func(*apiv1.OrderResponse) {})
	s.pass(s.Between(10*time.Millisecond, lasts))
}
