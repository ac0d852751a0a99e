package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica"
	"meridian/internal/replica/formats"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/upgrade"
)

// This file does for a simulated node what package node does for a real one in a rollout.

// A build is a program that a node can run. The zero build is this one. A later one is the same code with another entry
// format, so it can run none of this one's entries, and the network carries only the exchange between the two.
type build struct {
	number  int // tells programs apart
	formats int // how often the formats have changed
}

func (b build) set() versions.Set {
	set := slices.Clone(formats.Current)
	set[0] += b.formats
	return set
}

func (b build) program() []byte { return digestOf(fmt.Append(nil, b)) }

func digestOf(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

// An installation is what a node's disk says of rollouts.
type installation struct {
	build build  // that it starts
	saved []byte // by its agent
}

// A process gives the exchange to a node's agent, and all other frames to its replica or router.
type process struct {
	world.Node
	agent *upgrade.Agent
}

func (p process) Receive(from grid.NodeID, frame []byte) {
	if len(frame) > 0 && grid.FrameKind(frame[0]) == grid.FrameUpgrade {
		p.agent.Receive(from, frame)
	} else {
		p.Node.Receive(from, frame)
	}
}

// lazyLanes is a life whose lanes exist only once they are used. The end of a pause draws a delay for each lane, so those of an
// idle agent would change the course of every seed.
type lazyLanes struct{ *simworld.Life }

type lazyLane func() world.Lane

func (l lazyLanes) NewLane(name string, work world.Work) world.Lane {
	return lazyLane(sync.OnceValue(func() world.Lane { return l.Life.NewLane(name, work) }))
}

func (lane lazyLane) Do(f func())                     { lane().Do(f) }
func (lane lazyLane) After(d time.Duration, f func()) { lane().After(d, f) }

// newAgent starts a life on the build that is installed. It calls exec, outside any lane, when that is to be replaced.
func (s *simulation) newAgent(id grid.NodeID, life *simworld.Life, disk *installation, exec func(build)) (agent *upgrade.Agent) {
	greetedAt := map[grid.NodeID]time.Duration{}
	life.Formats, life.MeetStranger = disk.build.formats, func(peer grid.NodeID) {
		if at, ok := greetedAt[peer]; !ok || s.Now()-at > time.Second { // about as often as a real one dials
			greetedAt[peer] = s.Now()
			agent.Greet(peer)
		}
	}
	return upgrade.NewAgent(upgrade.Config{
		Self: id, Sizes: s.setup.sizeOf, World: lazyLanes{life}, Timing: s.setup.rollouts.timing,
		Formats: disk.build.set(), Program: disk.build.program(), Members: s.nodes, Saved: disk.saved,
		Verify: func(o *upgrade.Order) error {
			if !bytes.Equal(o.Signature, digestOf(o.Signed())) {
				return errors.New("its signature is wrong")
			}
			return nil
		},
		Save: func(saved []byte) error { disk.saved = saved; return nil },
		Switch: func(o *upgrade.Order) {
			s.After(s.Between(time.Millisecond, 20*time.Millisecond), func() {
				life.NewLane("exec", world.Brief).Do(func() { // which waits while the process is paused
					s.After(0, func() {
						if !life.Ended() {
							exec(s.builds[string(o.Program)])
						}
					})
				})
			})
		},
	})
}

// execTime is how long a program takes to start.
func (s *simulation) execTime() time.Duration {
	return s.Between(20*time.Millisecond, 200*time.Millisecond)
}

// exec starts another build in the member's process.
func (m *member) exec(next build) {
	if next.formats != m.installed.build.formats {
		m.checkMayLeave()
	}
	m.installed.build = next
	if m.event("rollout: program marked"); m.doomed {
		m.kill() // the fault that is waiting for this life must not miss it
	}
	m.endLife()
	m.memory = replica.DecodeMemory(m.memory.Encode())
	m.s.hangUp(m.id)
	m.s.After(m.s.execTime(), m.start)
}

// checkMayLeave holds a replica that leaves a build to the rule that the others can do without it there.
func (m *member) checkMayLeave() {
	index, holders := m.agent.View().Halt.GetIndex(), 0
	for _, peer := range m.group.members {
		if peer.held.newest >= index || peer.everSpoiled {
			holders++
		}
	}
	if index == 0 || holders < grid.Majority(len(m.group.members)) {
		m.s.fail("promise 4: replica %v has left its build, though only %d have had the checkpoint at index %d", m.id, holders, index)
	}
}

// conversionSpace is one that no service or move of a run gets.
const conversionSpace = store.SpaceID(1<<55 - 1)

// convert is a machine.Converter. It leaves its formats in the store, and so catches a conversion that is made twice, or skipped.
func (m *member) convert(from []int, _ grid.GroupID, s *store.Store, saved []byte) ([]byte, uint64, error) {
	key, has := []byte("formats"), m.group.founded.set()[0]
	if value, ok := s.Get(conversionSpace, key); ok {
		has = int(value[0])
	}
	if has != from[0] {
		return nil, 0, fmt.Errorf("the store has format %d", has)
	}
	to := m.installed.build.set()[0]
	s.Set(conversionSpace, key, []byte{byte(to)})
	m.event("rollout: converted")
	if m.inheritsWrongly {
		m.inheritsWrongly, m.stray = false, stray{since: m.agent.View().Since + 1}
	}
	if m.convertsWrongly {
		m.convertsWrongly, m.stray = false, stray{since: m.agent.View().Since + 1}
		return saved, ^uint64(to), nil
	}
	return saved, uint64(to), nil
}

func (s *simulation) execGateway(g *gateway, next build) {
	g.installed.build = next
	g.agent.Drained()
	life := g.life
	s.After(s.Between(time.Microsecond, 5*time.Millisecond), func() {
		life.End()
		s.hangUp(g.id)
		s.After(s.execTime(), func() {
			s.startGateway(g)
			s.resendThrough(g)
		})
	})
}

// resendThrough has the calls that a gateway's predecessor left open sent again, as a real one does.
func (s *simulation) resendThrough(g *gateway) {
	for _, from := range s.clients.sessions {
		if from.gateway == g {
			for _, c := range slices.Clone(from.pending) {
				s.attemptThrough(g, c)
			}
		}
	}
}
