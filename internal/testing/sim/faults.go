package sim

import (
	"slices"
	"syscall"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/simworld"
)

// A fault harms a victim, or its group, and returns how to undo that. It returns nil, having done nothing,
// if the group would not tolerate it now.
type fault struct {
	name   string
	inject func(s *simulation, victim *member) (undo func())
}

// replicaFaults test how one group holds together.
func replicaFaults() []fault {
	return append([]fault{
		{"kill", (*simulation).killOne},
		{"power cut", (*simulation).cutPowerOfOne},
		{"power cut in a write", (*simulation).cutPowerInWrite},
		{"planned stop", (*simulation).stopGently},
		{"pause", (*simulation).pause},
		{"cut off", (*simulation).cutOff},
		{"one-way cut", (*simulation).cutOneWay},
		{"split group", (*simulation).split},
		{"bad network", (*simulation).storm},
		{"slow machine", (*simulation).slowDown},
		{"wiped disk", (*simulation).wipe},
		{"rewound disk", (*simulation).rewind},
		{"damaged disk", (*simulation).damage},
		{"failed fsync", (*simulation).failSync},
		{"opened again", (*simulation).closeSome},
		{"last holder out of touch", (*simulation).strandLastHolder},
		{"majority killed", (*simulation).killMajority},
		{"group power cut", (*simulation).cutPowerOfGroup},
		{"operator vouches", (*simulation).vouch},
	}, sickMachineFaults()...)
}

func allFaults() []fault {
	return append(replicaFaults(), []fault{
		{"group cut off", (*simulation).cutGroupOff},
		{"cut between groups", (*simulation).cutBetweenGroups},
		{"cut from a gateway", (*simulation).cutFromGateway},
		{"clock jump", (*simulation).jumpClock},
		{"fast clocks in a group", (*simulation).hastenClocks},
		{"time passes", (*simulation).passTime},
		{"full disks", (*simulation).fillDisks},
		{"diverged replica", (*simulation).diverge},
		{"grid power cut", (*simulation).cutPowerOfGrid},
		{"damaged copies", (*simulation).damageCopies},
		{"gateway killed", (*simulation).killGateway},
		{"catch-up's sender killed", (*simulation).killSender},
	}...)
}

// A repair undoes a fault, once.
type repair struct{ undo func() }

func (r *repair) make() {
	if undo := r.undo; undo != nil {
		r.undo = nil
		undo()
	}
}

// strike injects a fault into a group, more often than not at its leader, and has it undone later.
func (s *simulation) strike(f fault, g *group, lasts time.Duration) bool {
	if slices.Contains(s.setup.excluded, f.name) {
		return false
	}
	victim := g.leader()
	if victim == nil || s.Chance(0.4) {
		victim = pick(s.Rand, g.members...)
	}
	undo := f.inject(s, victim)
	if undo == nil {
		return false
	}
	s.say("FAULT %s at %v, for %v", f.name, victim.id, lasts)
	s.count("fault: " + f.name)
	s.repairAfter(lasts, undo)
	return true
}

func (s *simulation) repairAfter(d time.Duration, undo func()) {
	r := &repair{undo}
	s.repairs = append(s.repairs, r)
	s.After(d, r.make)
}

func (s *simulation) faultLength() time.Duration {
	if s.Chance(0.03) {
		return time.Hour // until the healing
	}
	return s.Between(5*time.Millisecond, 4*time.Second)
}

// besiege strikes one group with a few kinds of fault, so fast that it is always in an election or a
// recovery. That is where a forgotten vote or acknowledgement can matter.
func (s *simulation) besiege(g *group) {
	faults := slices.DeleteFunc(replicaFaults(), func(fault) bool { return s.Chance(0.6) })
	longest := s.Between(200*time.Millisecond, 2*time.Second)
	s.often(s.Between(30*time.Millisecond, 300*time.Millisecond), func() bool {
		if !s.hostile || len(faults) == 0 {
			return false
		}
		if s.Chance(0.2) {
			s.takeBackups(g.members)
		}
		s.strike(pick(s.Rand, faults...), g, s.Between(longest/16, longest))
		return true
	})
}

// heal ends all faults, and brings back the machines that were lost.
func (s *simulation) heal() {
	s.say("HEALING")
	s.lively = false
	for _, m := range s.members() {
		m.bringBack()
	}
	s.endFaults()
	s.MendAll()
}

// endFaults ends all faults but the losses. It puts all clocks right.
func (s *simulation) endFaults() {
	s.hostile = false
	for _, r := range s.repairs {
		r.make()
	}
	s.Weather = simworld.Calm
	for _, m := range s.members() {
		m.hardware = simworld.Hardware{}
		m.start()
	}
	for _, g := range s.gateways {
		g.hardware.Skew = 0
	}
}

func (m *member) mayGoDown() bool { return m.running() && m.group.tolerates([]*member{m}, false) }

func (s *simulation) killOne(m *member) func() {
	if !m.mayGoDown() {
		return nil
	}
	m.kill()
	return m.start
}

func (s *simulation) cutPowerOfOne(m *member) func() { return s.cutPower([]*member{m}) }

// cutPowerInWrite strikes between a write to the log and its sync, which is the moment that tears it.
func (s *simulation) cutPowerInWrite(m *member) func() {
	over := false
	life := m.life
	return s.atNextSync(m, func() { over = true }, func() error {
		m.disk.PowerCut(s.Rand)
		life.End()
		s.count("write torn")
		s.After(0, func() {
			if m.life == life {
				m.end()
			}
			if over {
				m.start()
			}
		})
		return nil
	})
}

func (s *simulation) failSync(m *member) func() {
	return s.atNextSync(m, func() {}, func() error {
		m.excused = true
		s.count("fsync failed")
		return syscall.EIO
	})
}

func (s *simulation) atNextSync(m *member, undo func(), do func() error) func() {
	if !m.mayGoDown() || m.doomed {
		return nil
	}
	life, sprung := m.life, false
	m.doomed = true
	m.disk.BeforeSync = func() error {
		m.disk.BeforeSync, sprung = nil, true
		return do()
	}
	return func() {
		if m.life == life && !sprung {
			m.disk.BeforeSync, m.doomed = nil, false
		}
		undo()
		m.start()
	}
}

// closeSome has any number of a group's processes close their replicas, as they do on finding a damaged copy.
// That is no restart, so the group must tolerate it whatever else has failed.
func (s *simulation) closeSome(m *member) func() {
	share := pick(s.Rand, 0, 0.5, 1)
	victims := slices.DeleteFunc(slices.Clone(m.group.members), func(v *member) bool {
		return v != m && !s.Chance(share) || !v.running() || !v.wasReady || v.doomed || v.lost()
	})
	if len(victims) == 0 {
		return nil
	}
	for _, v := range victims {
		v.endLife()
		v.closedSound = !v.excused && !v.spoiled
	}
	return func() { s.restart(victims) }
}

func (s *simulation) stopGently(m *member) func() {
	if !m.mayGoDown() || m.doomed {
		return nil
	}
	life, over := m.life, false
	m.doomed = true
	m.replica.HandOver(func() {
		s.After(0, func() {
			if m.life == life {
				m.kill()
			}
			if over {
				m.start()
			}
		})
	})
	return func() { over = true; m.start() }
}

func (s *simulation) pause(m *member) func() {
	if !m.running() || m.life.Paused() || m.lost() {
		return nil
	}
	m.life.Pause()
	return m.life.Resume
}

func (s *simulation) sever(loses func(from, to grid.NodeID) bool) (mend func()) {
	cut := s.Cut(loses)
	return func() { s.Mend(cut) }
}

func (s *simulation) cutOff(m *member) func() {
	return s.sever(func(from, to grid.NodeID) bool { return from == m.id || to == m.id })
}

// cutOneWay makes a replica deaf or mute: to all, to its own group, or to all others.
func (s *simulation) cutOneWay(m *member) func() {
	deaf, whom := s.Chance(0.5), s.Rand.IntN(3)
	return s.sever(func(from, to grid.NodeID) bool {
		if deaf {
			from, to = to, from
		}
		return from == m.id && (whom == 0 || (whom == 1) == (to.Group == m.id.Group))
	})
}

// split parts a group in two, or cuts each of its links at random. The outside still reaches all of it.
func (s *simulation) split(m *member) func() {
	sides, tangled := s.Rand.Uint64(), s.Chance(0.3)
	return s.sever(func(from, to grid.NodeID) bool {
		if from.Group != m.id.Group || to.Group != m.id.Group {
			return false
		}
		if tangled {
			return sides>>(from.Index*8+to.Index)&1 == 1
		}
		return (sides>>from.Index^sides>>to.Index)&1 == 1
	})
}

func (s *simulation) cutGroupOff(m *member) func() {
	return s.sever(func(from, to grid.NodeID) bool { return (from.Group == m.id.Group) != (to.Group == m.id.Group) })
}

func (s *simulation) cutBetweenGroups(m *member) func() {
	other := pick(s.Rand, s.registry, pick(s.Rand, s.groups...))
	if other == m.group {
		return nil
	}
	ways := 1 + s.Rand.IntN(3)
	return s.sever(func(from, to grid.NodeID) bool {
		return ways&1 != 0 && from.Group == m.id.Group && to.Group == other.id ||
			ways&2 != 0 && from.Group == other.id && to.Group == m.id.Group
	})
}

// cutFromGateway cuts a gateway's link to a replica, or those to its whole group, either way or both.
func (s *simulation) cutFromGateway(m *member) func() {
	return s.cutGateway(pick(s.Rand, s.gateways...), 1+s.Rand.IntN(3), pick(s.Rand, []*member{m}, m.group.members)...)
}

// The directions in which cutGateway can cut.
const (
	fromGateway = 1 << iota
	toGateway
)

func (s *simulation) cutGateway(g *gateway, ways int, members ...*member) (mend func()) {
	return s.sever(func(from, to grid.NodeID) bool {
		return ways&fromGateway != 0 && from == g.id && among(members, to) || ways&toGateway != 0 && to == g.id && among(members, from)
	})
}

func (s *simulation) storm(m *member) func() {
	s.Weather = simworld.Weather{
		Delay: s.Between(500*time.Microsecond, 100*time.Millisecond),
		Loss:  pick(s.Rand, 0, 0.02, 0.3), Repeat: pick(s.Rand, 0, 0.02, 0.3), Stray: pick(s.Rand, 0, 0.02, 0.3),
	}
	if s.setup.wide != nil || s.setup.refusals {
		s.Weather.Repeat = 0
	}
	s.hangUp(m.id)
	return func() { s.Weather = s.setup.weather }
}

// slowDown drags one kind of work, on one replica or all of a group.
func (s *simulation) slowDown(m *member) func() {
	work, drag := pick(s.Rand, world.Compute, world.Sync, world.Background), s.Between(10*time.Millisecond, 2*time.Second)
	victims := pick(s.Rand, []*member{m}, []*member{m}, m.group.members)
	set := func(drag time.Duration) {
		for _, v := range victims {
			v.hardware.Drag[work] = drag
		}
	}
	set(drag)
	return func() { set(0) }
}

// passTime puts all clocks forward, the clients' too, so that deadlines pass and records expire.
func (s *simulation) passTime(*member) func() {
	s.Leap(pick(s.Rand, 20*time.Second, grid.OverdueReply, grid.OutcomeTTL, grid.SessionTTL))
	return func() {}
}

// spoil takes a replica down and changes its disk.
func (s *simulation) spoil(m *member, change func()) func() {
	if !m.group.tolerates([]*member{m}, true) {
		return nil
	}
	m.kill()
	change()
	m.spoiled = true
	if s.Chance(0.5) {
		s.After(0, m.start) // before its peers have missed it
	}
	return m.start
}

func (s *simulation) wipe(m *member) func() {
	return s.spoil(m, func() {
		m.disk.Wipe()
		if m.installed.saved = nil; m.installed.build != m.group.founded && s.Chance(0.5) {
			m.installed.build = m.group.founded
		}
	})
}

// killSender wipes a replica, and kills the first peer that is seen to be sending it a state.
func (s *simulation) killSender(m *member) func() {
	start := s.wipe(m)
	if start == nil {
		return nil
	}
	start()
	s.often(10*time.Millisecond, func() bool {
		if !s.hostile || !m.running() || m.replica.Health().Ready {
			return false
		}
		h := m.replica.Health()
		if h.CatchUpBytes == 0 {
			return true
		}
		if undo := s.killOne(m.group.members[h.CatchUpSender]); undo != nil {
			s.repairAfter(s.faultLength(), undo)
		}
		return false
	})
	return start
}

// rewind puts back the copy of the disk that takeBackups last made.
func (s *simulation) rewind(m *member) func() {
	if m.backup == nil {
		return nil
	}
	return s.spoil(m, func() { m.disk.Rewind(m.backup); m.installed = m.backedUp })
}

func (s *simulation) takeBackups(of []*member) {
	for _, m := range of {
		if m.agrees() && (m.backup == nil || s.Chance(0.5)) {
			m.backup, m.backedUp = m.disk.Image(), m.installed
		}
	}
}

func (s *simulation) damage(m *member) func() {
	return s.spoil(m, func() {
		how := m.disk.Damage(s.Rand)
		s.say("%v: %s", m.id, how)
		s.count("damage: " + how)
	})
}

// fillDisks has another program fill one disk, or all of a group's, nearly or to the last byte. A run is too short to
// use up a reserve by itself, so sometimes most of that is gone too.
func (s *simulation) fillDisks(m *member) func() {
	victims := pick(s.Rand, []*member{m}, m.group.members, m.group.members)
	free, thirtySeconds := uint64(1)<<(10+s.Rand.IntN(19)), pick[int64](s.Rand, 32, 32, 32, 24, 12, 6, 1)
	if thirtySeconds < 32 || s.Chance(0.3) {
		free = 0
	}
	for _, v := range victims {
		v.fill(free, thirtySeconds)
	}
	return func() {
		for _, v := range victims {
			v.disk.SetFree(simdisk.Capacity)
		}
	}
}

func (s *simulation) diverge(m *member) func() {
	if !m.running() || m.id.Group == grid.Registry || !m.agrees() || !m.group.tolerates([]*member{m}, true) {
		return nil
	}
	m.stray.armed, m.stray.stubborn = true, s.setup.stubborn
	return m.disarm
}

// strandLastHolder is the worst that a minority of bad disks can do, and too long a chain for chance to
// find: of the majority that has committed something, all but one forget it, and that one is out of touch.
// It keeps its own times.
func (s *simulation) strandLastHolder(holder *member) func() {
	others := except(holder.group.members, holder)
	s.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	laggards, forgetful := others[:len(others)/2], others[len(others)/2:]
	writing := s.Between(100*time.Millisecond, time.Second)
	s.takeBackups(forgetful)
	for _, m := range laggards {
		s.repairAfter(writing, s.cutOff(m))
	}
	s.After(writing-1, func() {
		if !s.hostile {
			return
		}
		s.repairAfter(s.Between(time.Second, 5*time.Second), pick(s.Rand, s.cutOff, s.pause)(holder))
		for _, m := range forgetful {
			s.repairAfter(0, pick(s.Rand, s.rewind, s.rewind, s.rewind, s.wipe)(m))
		}
	})
	return func() {}
}

func (s *simulation) killMajority(m *member) func() {
	victims := slices.Clone(m.group.members)
	s.Rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	if victims = victims[:grid.Majority(len(victims))]; !m.group.tolerates(victims, false) {
		return nil
	}
	for _, v := range victims {
		v.kill()
	}
	return func() { s.restart(victims) }
}

// cutPowerOfGroup may also spoil disks while all are down, which is when nobody can tell.
func (s *simulation) cutPowerOfGroup(m *member) func() {
	undo := s.cutPower(m.group.members)
	if undo != nil && s.Chance(0.5) && pick(s.Rand, s.wipe, s.rewind, s.rewind, s.damage)(m) != nil {
		s.count("power cut with a bad disk")
		for _, other := range except(m.group.members, m) {
			if s.Chance(0.5) && pick(s.Rand, s.wipe, s.rewind, s.rewind, s.damage)(other) != nil {
				s.count("power cut with a further bad disk")
			}
		}
	}
	return undo
}

// vouch is a trust-disks whose word is true. Its undoing is a late copy of the request.
func (s *simulation) vouch(m *member) func() {
	word := new(control.Lives)
	for _, other := range m.group.members {
		if other.running() && !other.spoiled {
			word.Lives = append(word.Lives, other.replica.Health().Life)
		}
	}
	send := func() {
		for _, other := range m.group.members {
			if other.running() {
				other.replica.Ask(&control.Question{Kind: &control.Question_TrustDisks{TrustDisks: word}}, func(*control.Report) {})
			}
		}
	}
	send()
	return send
}

func (s *simulation) cutPowerOfGrid(*member) func() { return s.cutPower(s.members()) }

func (s *simulation) cutPower(victims []*member) func() {
	if slices.ContainsFunc(victims, func(m *member) bool { return !m.group.tolerates(victims, false) }) {
		return nil
	}
	for _, m := range victims {
		m.cutPower()
	}
	return func() { s.restart(victims) }
}

// restart starts machines at different moments, so that some go on before the others are back.
func (s *simulation) restart(victims []*member) {
	spread := s.Between(2*time.Millisecond, 4*time.Second)
	for _, m := range victims {
		s.After(s.Between(time.Millisecond, spread), m.start)
	}
}

func (s *simulation) killGateway(*member) func() {
	g := pick(s.Rand, s.gateways...)
	g.life.End()
	s.hangUp(g.id)
	return func() { s.startGateway(g) }
}
