package sim

import (
	"slices"
	"strings"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/upgrade"
)

type group struct {
	id       grid.GroupID
	oldDisks int   // that it is told to tolerate in a power cut
	founded  build // by which
	members  []*member
	traces   map[uint64]uint64 // by index
	// strayLines have been committed by replicas that were made to stray.
	strayLines []draft
	committed  committed
	diskShort  bool // one of its disks has been nearly full
	destroyed  bool // with whatever it held
	diverged   bool // what it sends has been forged, at any time

	squeezes      int           // of its budget for modules, that have not been undone
	squeezedUntil time.Duration // when the last was

	byteQuota int64 // of the metered tenant, after the last committed entry

	wrongState   bool // a scenario has changed a replica's pairs behind its back
	wrongHistory bool // a replica's history has been emptied

	// For one that is retired as dead:
	shunnedAt time.Duration // from when its services may have an heir, or 0
	retired   bool          // the command has returned
}

// tolerates reports whether the promises still bind if these members go down and, if spoil, come back with
// bad disks. At most a minority may have bad disks. While no majority is running that has been ready in its
// present life, so that nobody can vouch for what was committed, at most oldDisks may.
func (g *group) tolerates(down []*member, spoil bool) bool {
	bad, steady := 0, 0
	for _, m := range g.members {
		struck := slices.Contains(down, m)
		if m.spoiled || !m.agrees() || struck && spoil {
			bad++
		} else if m.running() && m.wasReady && !m.doomed && !struck {
			steady++
		}
	}
	majority := grid.Majority(len(g.members))
	return bad <= len(g.members)-majority && (steady >= majority || bad <= g.oldDisks)
}

// leader returns the member that leads in the highest term, and is running and not lost, or nil.
func (g *group) leader() (leader *member) {
	var term uint64
	for _, m := range g.members {
		if !m.running() || m.lost() {
			continue
		}
		if h := m.replica.Health(); h.Role == "leader" && h.Term >= term {
			leader, term = m, h.Term
		}
	}
	return leader
}

// A gateway is a router. From one life to the next it keeps only which groups are retired, and its installation.
type gateway struct {
	id       grid.NodeID
	hardware simworld.Hardware
	life     *simworld.Life
	router   *router.Router
	hub      *fanout.Hub // nil unless the run has an audience
	agent    *upgrade.Agent

	installed installation

	saved, backup []grid.GroupID // the retired groups on its disk, and on an old copy of that
	remote        bool           // the operator doesn't use it
}

func (s *simulation) startGateway(g *gateway) {
	if g.life == nil || g.life.Ended() {
		g.life = s.NewLife(g.id, &g.hardware)
		config := router.Config{
			Gateway: g.id.Index, Gateways: router.FixedGateways(s.setup.gateways), Groups: len(s.groups) + len(s.gone), Sizes: s.knownSizes(),
			Repeats: s.setup.wide == nil && !s.setup.refusals, Limits: s.newLimits(),
		}
		if s.setup.wide != nil {
			config.Lease, config.Keep = gatewayLease, func(retired []grid.GroupID) []grid.GroupID { g.saved = retired; return retired }
		}
		g.router = router.New(config, g.life)
		s.startSender(g, config.Repeats)
		s.startHub(g)
		for _, id := range g.saved {
			g.router.Retire(id)
		}
		g.agent = s.newAgent(g.id, g.life, &g.installed, func(next build) { s.execGateway(g, next) })
		g.life.Listen(process{g.router, g.agent})
	}
}

// boot founds the grid, and waits until the registry knows every group.
func (s *simulation) boot() {
	s.mixSizes()
	s.say("%v", s.setup)
	s.say("limits: %v", s.setup.drawn)
	s.shared = &s.newLimits().Shared
	s.Weather = s.setup.weather
	s.registry = s.found(grid.Registry)
	for id := range s.setup.groups {
		s.groups = append(s.groups, s.found(grid.GroupID(id)))
	}
	for i := range s.setup.gateways {
		g := &gateway{id: grid.NodeID{Group: grid.Gateways, Index: uint16(i)}}
		g.installed.build = s.registry.members[0].installed.build
		s.gateways = append(s.gateways, g)
		s.startGateway(g)
	}
	for _, g := range s.groups {
		s.announce(g)
	}
	s.await(time.Minute, s.operator.pending)
}

func (s *simulation) found(id grid.GroupID) *group {
	g := &group{id: id, oldDisks: grid.Minority(s.setup.sizeOf(id)), traces: map[uint64]uint64{}}
	if len(s.gateways) > 0 {
		g.founded = s.gateways[0].installed.build
	}
	if s.setup.oneOldDisk {
		g.oldDisks = 1
	}
	for i := range s.setup.sizeOf(id) {
		m := &member{s: s, group: g, id: grid.NodeID{Group: id, Index: uint16(i)}, disk: simdisk.New(), tuning: s.setup.tuning()}
		m.installed.build = g.founded
		if err := s.format(m); err != nil {
			s.fail("formatting %v: %w", m.id, err)
		}
		g.members = append(g.members, m)
		s.After(s.Between(time.Microsecond, 50*time.Millisecond), m.start)
	}
	return g
}

func (s *simulation) group(id grid.GroupID) *group {
	if id == grid.Registry {
		return s.registry
	}
	if i := slices.IndexFunc(s.gone, func(g *group) bool { return g.id == id }); i >= 0 {
		return s.gone[i]
	}
	return s.groups[id]
}

func (s *simulation) allGroups() []*group {
	if s.registry == nil {
		return nil
	}
	return append(slices.Clone(s.groups), s.registry)
}

// remaining returns the members that are not lost.
func (s *simulation) remaining() []*member { return slices.DeleteFunc(s.members(), (*member).lost) }

func (s *simulation) members() (all []*member) {
	for _, g := range s.allGroups() {
		all = append(all, g.members...)
	}
	return all
}

func (s *simulation) nodes() (peers []grid.NodeID) {
	for _, m := range s.members() {
		peers = append(peers, m.id)
	}
	for _, g := range s.gateways {
		peers = append(peers, g.id)
	}
	return peers
}

// hangUp tells most other nodes that their connections to one have broken.
func (s *simulation) hangUp(dead grid.NodeID) {
	for _, peer := range s.nodes() {
		if peer != dead && s.Chance(0.9) {
			s.Hangup(peer, dead)
		}
	}
}

func (s *simulation) shutDown() {
	for _, m := range s.members() {
		m.end()
	}
}

// describe lists the replicas, for a failure's message.
func (s *simulation) describe() string {
	var lines []string
	for _, m := range s.members() {
		lines = append(lines, "\t"+m.String())
	}
	return strings.Join(lines[:min(len(lines), 50)], "\n")
}

// except returns the members other than some, in a new slice.
func except(members []*member, left ...*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(left, m) })
}
