package simworld

import (
	"slices"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// Genesis is what a true wall clock shows at the start.
const Genesis = grid.Time(1_800_000_000 * time.Second)

// TrueTime is what a correct wall clock shows.
func (u *Universe) TrueTime() grid.Time { return Genesis.Add(u.now + u.leapt) }

// Leap puts every wall clock and every monotonic clock forward, as if the whole world had been paused for d. The
// queue of events, and so Now, is not affected.
func (u *Universe) Leap(d time.Duration) { u.leapt += d }

// Spend keeps the lane whose function is running from its next for d longer.
func (u *Universe) Spend(d time.Duration) { u.spent += d }

// Hardware outlasts a node's lives. Its fields may be changed at any time.
type Hardware struct {
	// Skew is how far the wall clock is ahead.
	Skew time.Duration
	// Drag is the most that is added to the service time of each kind of work.
	Drag [world.Background + 1]time.Duration
	// Floor is the least service time of each kind of work.
	Floor [world.Background + 1]time.Duration
	// Throttle, unless it is 0, is a period of which the process runs only for the first tenth.
	Throttle time.Duration
	// Steal and Idle are the parts of its time that the machine says a hypervisor has taken, and nobody has wanted. They change no speed.
	Steal, Idle float64
	// Latency is added to each frame that it sends.
	Latency time.Duration
	// Pace, unless it is 0, is how many times its fuel's price a handler takes. Elapsed then shows the time that a function has spent.
	Pace float64
	// Hung names the lanes that run nothing, as if they waited for a disk that doesn't answer.
	Hung []string
}

const hungPoll = 20 * time.Millisecond

// serviceTimes are those of healthy hardware.
var serviceTimes = [...]struct{ least, most time.Duration }{
	world.Compute:    {20 * time.Microsecond, time.Millisecond},
	world.Query:      {20 * time.Microsecond, time.Millisecond},
	world.Sync:       {300 * time.Microsecond, 4 * time.Millisecond},
	world.Background: {200 * time.Microsecond, 20 * time.Millisecond},
}

// A Life is one node's world.World, from its start to its end.
type Life struct {
	// AfterStep, if set, is called after each function that a lane has run.
	AfterStep func()
	// Formats stands for those of its build. Between lives that differ in it, only a grid.FrameUpgrade passes. For any other
	// frame, the receiver's MeetStranger is called if it is set.
	Formats      int
	MeetStranger func(grid.NodeID)

	u        *Universe
	id       grid.NodeID
	hardware *Hardware
	born     time.Duration
	node     world.Node
	inbox    world.Lane
	lanes    []*lane
	computed time.Duration
	cpus     world.CPUs
	paused   bool
	ended    bool
}

// NewLife starts a life. It receives nothing until Listen.
func (u *Universe) NewLife(id grid.NodeID, hardware *Hardware) *Life {
	l := &Life{u: u, id: id, hardware: hardware, born: u.now + u.leapt}
	l.inbox = l.NewLane("inbox", world.Brief)
	return l
}

// Listen hands the frames for this life to node.
func (l *Life) Listen(node world.Node) {
	if !l.ended {
		l.node = node
		l.u.lives[l.id] = l
	}
}

// End stops the life for good. A function that is running goes on, but nobody hears from it.
func (l *Life) End() {
	l.ended = true
	if l.u.lives[l.id] == l {
		delete(l.u.lives, l.id)
	}
}

// Ended reports whether End has been called.
func (l *Life) Ended() bool { return l.ended }

// Pause stops all lanes, while frames and timers pile up.
func (l *Life) Pause() { l.paused = true }

// Paused reports whether the life is between Pause and Resume.
func (l *Life) Paused() bool { return l.paused }

// Resume ends a pause. The lanes wake in any order.
func (l *Life) Resume() {
	l.paused = false
	for _, lane := range l.lanes {
		lane.wake(l.u.Between(time.Microsecond, time.Millisecond))
	}
}

// Now implements world.World.
func (l *Life) Now() grid.Time { return l.u.TrueTime().Add(l.hardware.Skew) }

// Elapsed implements world.World.
func (l *Life) Elapsed() time.Duration {
	elapsed := l.u.now + l.u.leapt - l.born
	if l.hardware.Pace > 0 {
		elapsed += l.u.spent
	}
	return elapsed
}

// CPUTime is for world.CPUTime. It counts the Compute lanes, and whatever is spent.
func (l *Life) CPUTime() time.Duration { return l.computed }

// ReadCPUs is for world.ReadCPUs. The machine has one core.
func (l *Life) ReadCPUs() world.CPUs {
	c := &l.cpus
	passed := float64(l.u.now - c.Used - c.Idle - c.Stolen)
	c.Idle, c.Stolen = c.Idle+time.Duration(l.hardware.Idle*passed), c.Stolen+time.Duration(l.hardware.Steal*passed)
	c.Used = l.u.now - c.Idle - c.Stolen
	return *c
}

// Random implements world.World.
func (l *Life) Random() uint64 { return l.u.Rand.Uint64() }

// Send implements world.World.
func (l *Life) Send(to grid.NodeID, channel grid.Channel, frame []byte) {
	if !l.ended {
		l.u.send(l, link{l.id, to, channel}, frame)
	}
}

// Spread implements world.World. Jobs that may run side by side must give the same result in any order.
func (l *Life) Spread(n int, job func(i int)) {
	for _, i := range l.u.Rand.Perm(n) {
		job(i)
	}
}

// NewLane implements world.World.
func (l *Life) NewLane(name string, work world.Work) world.Lane {
	n := &lane{life: l, name: name, work: work}
	n.step = n.runNext
	l.lanes = append(l.lanes, n)
	return n
}

type lane struct {
	life    *Life
	name    string
	work    world.Work
	waiting []func()
	head    int           // of waiting
	awake   bool          // a step is due, or running
	busyTo  time.Duration // see Spend
	step    func()        // runNext, bound once
}

func (n *lane) Do(f func()) {
	if !n.life.ended {
		n.waiting = append(n.waiting, f)
		n.wake(0)
	}
}

func (n *lane) After(d time.Duration, f func()) {
	if !n.life.ended {
		n.life.u.After(d, func() { n.Do(f) })
	}
}

func (n *lane) wake(delay time.Duration) {
	if !n.awake && n.head < len(n.waiting) {
		n.awake = true
		takes := n.serviceTime()
		if n.work == world.Compute {
			n.life.computed += takes
		}
		n.life.u.After(max(delay, n.busyTo-n.life.u.now)+takes, n.step)
	}
}

func (n *lane) serviceTime() (d time.Duration) {
	u := n.life.u
	if n.work == world.Probe { // its order among other work changes nothing, so no chance is spent on it
		return serviceTimes[world.Sync].least + n.life.hardware.Drag[world.Sync]/2
	}
	if n.work != world.Brief {
		d = u.Between(serviceTimes[n.work].least, serviceTimes[n.work].most)
	}
	if drag := n.life.hardware.Drag[n.work]; drag > 0 {
		d += time.Duration(u.Rand.Int64N(int64(drag)))
	}
	return max(d, n.life.hardware.Floor[n.work])
}

func (n *lane) runNext() {
	if n.life.ended || n.life.paused {
		n.awake = false
		return
	}
	if period, now := n.life.hardware.Throttle, n.life.u.now; period > 0 && now%period > period/10 {
		n.life.u.After(period-now%period, n.step)
		return
	}
	if slices.Contains(n.life.hardware.Hung, n.name) {
		n.life.u.After(hungPoll, n.step)
		return
	}
	f := n.waiting[n.head]
	n.waiting[n.head] = nil
	if n.head++; n.head == len(n.waiting) {
		n.waiting, n.head = n.waiting[:0], 0
	}
	u := n.life.u
	u.spent = 0
	f()
	n.life.computed += u.spent
	if n.busyTo, u.spent = u.now+u.spent, 0; n.life.AfterStep != nil {
		n.life.AfterStep()
	}
	n.awake = false
	n.wake(0)
}
