package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/wal"
	"meridian/internal/testing/crashfs"
	"meridian/internal/testing/sim/simworld"
)

// A trio is a group of three real nodes, in which more than one process may play a replica.
type trio struct {
	*testing.T
	universe *simworld.Universe
}

type process struct {
	*Node
	life    *simworld.Life
	disk    *crashfs.FS
	failure error
	cutOff  bool
}

func (p *process) Receive(from grid.NodeID, frame []byte) {
	if !p.cutOff && grid.FrameKind(frame[0]) == grid.FrameConsensus {
		p.Node.Receive(int(from.Index), frame[1:])
		p.settle()
	}
}

func (p *process) Lost(grid.NodeID) {}

func (p *process) settle() {
	p.Drive()
	p.SetState(p.Commit(), true)
	p.Drive()
}

// A link drops what a process sends while it is cut off.
type link struct {
	world.World
	p *process
}

func (l link) Send(to grid.NodeID, channel grid.Channel, frame []byte) {
	if !l.p.cutOff {
		l.World.Send(to, channel, frame)
	}
}

func (g trio) must(err error) {
	if g.Helper(); err != nil {
		g.Fatal(err)
	}
}

func (g trio) openLog(disk vfs.FS) *wal.Log {
	log, err := wal.Open(disk, "log", wal.Options{SegmentBytes: 4 << 10})
	g.must(err)
	return log
}

func (g trio) foundedDisk() *crashfs.FS {
	disk := crashfs.New()
	log := g.openLog(disk)
	g.must(errors.Join(Found(log, 1), log.Close()))
	return disk
}

func (p *process) copyDisk() *crashfs.FS { return p.disk.CrashClone(vfs.CrashCloneCfg{}) }

// start makes the process that hears all that is sent to a replica.
func (g trio) start(index uint16, disk *crashfs.FS, memory Memory) *process {
	self, log := grid.NodeID{Index: index}, g.openLog(disk)
	g.Cleanup(func() { log.Close() })
	p := &process{life: g.universe.NewLife(self, &simworld.Hardware{}), disk: disk}
	var err error
	p.Node, err = New(Config{
		Self: self, Replicas: 3, OldDisks: 1, Limits: &limits.Default().Consensus, Log: log, World: link{p.life, p}, Memory: memory,
		Lane: p.life.NewLane("control", world.Brief), Disk: p.life.NewLane("log", world.Sync), Changed: p.settle, Event: func(string) {},
		Failed: func(err error) { p.failure = err },
	})
	g.must(err)
	var tick func()
	tick = func() {
		p.Tick()
		p.settle()
		p.Lane.After(p.Limits.TickInterval.Get(), tick)
	}
	p.Lane.Do(tick)
	p.life.Listen(p)
	return p
}

// reopen closes a replica and opens it again, as a process does that hands its memory to the next build.
func (g trio) reopen(p *process) *process {
	p.life.End()
	return g.start(p.Self.Index, p.copyDisk(), DecodeMemory(p.Memory().Encode()))
}

func (g trio) pass() {
	for deadline := g.universe.Now() + 10*time.Second; g.universe.Step(deadline); {
	}
}

// newTrio returns the leader first.
func newTrio(t *testing.T) (g trio, a, b, c *process) {
	g = trio{t, simworld.New(1)}
	g.universe.Weather = simworld.Calm
	var all []*process
	for i := range uint16(3) {
		all = append(all, g.start(i, g.foundedDisk(), Memory{}))
	}
	if !g.commits(all...) {
		t.Fatal("a new group commits nothing")
	}
	i := slices.IndexFunc(all, func(p *process) bool { return p.Leading() })
	return g, all[i], all[(i+1)%3], all[(i+2)%3]
}

// commits reports whether any of these can commit a new entry, given time.
func (g trio) commits(processes ...*process) bool {
	g.pass()
	for _, p := range processes {
		if p.Propose([]byte("call")) {
			p.settle()
			last := p.Log.Last()
			if g.pass(); p.Commit() >= last {
				return true
			}
		}
	}
	return false
}

// L4012.
func TestOnlyOneCopyOfAReplicaCounts(t *testing.T) {
	for _, name := range []string{"the leader stays up", "the leader is opened again", "the leader loses power", "the original is opened again"} {
		t.Run(name, func(t *testing.T) {
			g, a, b, c := newTrio(t)
			b.cutOff = true
			twin := g.start(b.Self.Index, b.copyDisk(), Memory{})
			if g.pass(); !twin.Trusted() {
				t.Fatal("the copy is not admitted")
			}
			switch name {
			case "the leader is opened again":
				a = g.reopen(a)
			case "the leader loses power":
				a.life.End()
				a = g.start(a.Self.Index, a.copyDisk(), Memory{})
			}
			g.pass()
			twin.cutOff, c.cutOff, b.cutOff = true, true, false
			if b.life.Listen(b); name == "the original is opened again" {
				b = g.reopen(b)
			}
			if g.commits(a, b) {
				t.Error("the original has helped to commit an entry")
			}
			if !errors.Is(b.failure, ErrUnseated) || b.Memory() != (Memory{}) {
				t.Errorf("the original has stopped with %v, and left %+v", b.failure, b.Memory())
			}
			a.cutOff, b.cutOff, twin.cutOff, c.cutOff = true, true, false, false
			if twin.life.Listen(twin); !g.commits(c, twin) {
				t.Error("the copy doesn't count")
			}
		})
	}
}

// The two that knew of the copy lose power, and come back with the help of the original.
func TestOnlyOneCopyCountsAfterTheOthersHaveForgottenBoth(t *testing.T) {
	g, a, b, c := newTrio(t)
	b.cutOff = true
	twin := g.start(b.Self.Index, b.copyDisk(), Memory{})
	g.pass()
	a.life.End()
	c.life.End()
	g.pass()
	twin.cutOff, b.cutOff = true, false
	b.life.Listen(b)
	a, c = g.start(a.Self.Index, a.copyDisk(), Memory{}), g.start(c.Self.Index, c.copyDisk(), Memory{})
	if !g.commits(a, b, c) || !b.Trusted() {
		t.Fatal("the original has had no part in a commit")
	}
	a.cutOff, b.cutOff, twin.cutOff = true, true, false
	if twin.life.Listen(twin); g.commits(c, twin) || !errors.Is(twin.failure, ErrUnseated) {
		t.Errorf("the copy counts too, or has stopped with %v", twin.failure)
	}
}

func TestALateMessageOfADeadProcessUnseatsNobody(t *testing.T) {
	g, a, b, c := newTrio(t)
	b.life.End()
	var late [][]byte
	g.universe.Forge = func(from, _ grid.NodeID, frame []byte) []byte {
		if from == b.Self {
			late = append(late, frame)
			return nil
		}
		return frame
	}
	brief := g.start(b.Self.Index, b.copyDisk(), Memory{})
	g.pass()
	brief.life.End()
	g.universe.Forge = nil
	b = g.start(b.Self.Index, brief.copyDisk(), Memory{})
	g.pass()

	c.life.End()
	for _, frame := range late {
		a.Receive(b.Self, frame)
	}
	if len(late) == 0 || !g.commits(a, b) || b.failure != nil {
		t.Errorf("after %d late frames the group commits nothing, and the replica has stopped with %v", len(late), b.failure)
	}
}

// L4013.
func TestDisksThatAreFoundedAgainMakeNoMajority(t *testing.T) {
	g, a, b, c := newTrio(t)
	c.life.End()
	if !g.commits(a, b) {
		t.Fatal("a majority commits nothing")
	}
	a.life.End()
	b.life.End()
	a, b, c = g.start(a.Self.Index, g.foundedDisk(), Memory{}), g.start(b.Self.Index, g.foundedDisk(), Memory{}), g.start(c.Self.Index, c.copyDisk(), Memory{})
	if g.commits(a, b, c) {
		t.Fatal("the group goes on without a committed entry")
	}
	a.life.End()
	if a = g.start(a.Self.Index, a.copyDisk(), Memory{}); g.commits(a, b, c) {
		t.Fatal("a restart has made the disk a good one")
	}
}

func TestOneDiskThatIsFoundedAgainCatchesUp(t *testing.T) {
	g, a, b, c := newTrio(t)
	b.life.End()
	b = g.start(b.Self.Index, g.foundedDisk(), Memory{})
	g.pass()
	if a.life.End(); !g.commits(b, c) {
		t.Fatal("it doesn't count")
	}
}

// The release before rosters hands over only a mark, and must be able to read the mark in ours.
func TestAMemoryCrossesBuilds(t *testing.T) {
	_, a, _, _ := newTrio(t)
	a.life.End()
	memory := a.Memory()
	if got := DecodeMemory(memory.log.Encode()); got != (Memory{log: memory.log}) || got == (Memory{}) {
		t.Errorf("a mark alone is taken for %+v", got)
	}
	if mark, _ := wal.DecodeMark(memory.Encode()); mark != memory.log {
		t.Errorf("a memory has the mark %+v", mark)
	}
}
