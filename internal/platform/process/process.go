// Package process is the real world.World: goroutines, the machine's clocks, and a network.
//
// Waking a goroutine costs more than most of what a replica does with a frame. So a Brief lane has no
// goroutine: whoever finds it idle runs it, and with it whatever others queue meanwhile. A frame then
// goes from the socket through consensus to its answer on one thread.
package process

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/bulk"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

const (
	// maxCapture bounds how long a caller runs other callers' functions before a goroutine takes over.
	maxCapture = 200 * time.Microsecond
	// congestedQueue is the number of waiting functions at which a lane is congested.
	congestedQueue = 1 << 16
)

// A Network carries a World's frames.
type Network interface {
	world.Sender
	RoundTrip(peer grid.NodeID) time.Duration
}

// A World serves one life of a node, until Stop.
type World struct {
	// Timeline, if it is set before the first lane is made, records the lanes' long functions.
	Timeline *timeline.Recorder
	// Watchdog, if it is set before that, times their timers.
	Watchdog *Watchdog
	// SyncDelay, if it is set, holds a time.Duration by which a fault switch delays each function of a Sync or Probe lane.
	SyncDelay *atomic.Int64

	network   Network
	clock     *Clock
	born      time.Time
	uptime    *uptime
	stopped   atomic.Bool
	congested atomic.Int32 // lanes

	mu    sync.Mutex
	lanes []*lane

	idle idleMeter

	// These belong to the lane that spreads its work.
	spreads     chan *spread
	parallelism int
	crowd       crowd

	spareSpreads chan *spread // see InSpareTime
	sparing      bool
}

var _ world.World = (*World)(nil)

// New returns a World that sends on a network, and reads the wall time from a clock.
func New(network Network, clock *Clock) *World {
	born := time.Now()
	return &World{network: network, clock: clock, born: born, uptime: newUptime(realClocks{born})}
}

// Now implements world.World.
func (w *World) Now() grid.Time { return w.clock.Now() }

// Elapsed implements world.World.
func (w *World) Elapsed() time.Duration { return w.uptime.elapsed() }

// Random implements world.World. The runtime's generator is ChaCha8, seeded by the kernel.
func (w *World) Random() uint64 { return rand.Uint64() }

// Send implements world.World.
func (w *World) Send(to grid.NodeID, channel grid.Channel, frame []byte) {
	if !w.stopped.Load() {
		w.network.Send(to, channel, frame)
	}
}

// SendJoined serves world.SendJoined.
func (w *World) SendJoined(to grid.NodeID, channel grid.Channel, head, rest []byte) {
	if !w.stopped.Load() {
		world.SendJoined(w.network, to, channel, head, rest)
	}
}

// Release serves world.Release.
func (*World) Release(frame []byte) { bulk.Give(frame) }

// SharesMachine serves world.SharesMachine.
func (w *World) SharesMachine(peer grid.NodeID) bool { return world.SharesMachine(w.network, peer) }

// RoundTrip implements world.World.
func (w *World) RoundTrip(peer grid.NodeID) time.Duration { return w.network.RoundTrip(peer) }

// NewLane implements world.World.
func (w *World) NewLane(_ string, work world.Work) world.Lane {
	l := &lane{world: w, work: work, inline: work == world.Brief, syncs: work == world.Sync || work == world.Probe}
	l.busy = map[world.Work]timeline.Kind{world.Brief: timeline.ControlBusy, world.Compute: timeline.MachineBusy}[work]
	l.changed.L = &l.mu
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lanes = append(w.lanes, l)
	if !l.inline {
		go func() {
			if work == world.Background {
				RunInBackground()
			}
			l.serve()
		}()
	}
	return l
}

// Congested reports whether a lane has fallen far behind. A lane can't refuse a function, so the owner
// bounds its queue by dropping the frames that would feed it.
func (w *World) Congested() bool { return w.congested.Load() > 0 }

// Stop waits for the functions that are running, and drops the rest. None of them may call it.
func (w *World) Stop() {
	w.stopped.Store(true)
	w.mu.Lock()
	lanes := w.lanes
	w.mu.Unlock()
	for _, l := range lanes {
		l.mu.Lock()
		l.changed.Broadcast()
		for l.running {
			l.changed.Wait()
		}
		l.queue = nil
		l.mu.Unlock()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, helpers := range []chan *spread{w.spreads, w.spareSpreads} {
		if helpers != nil {
			close(helpers)
		}
	}
	w.spreads, w.spareSpreads = nil, nil
}

// A lane is run by at most one goroutine: the one that set running.
type lane struct {
	world  *World
	inline bool
	syncs  bool
	work   world.Work
	busy   timeline.Kind // as which its long functions are recorded, or 0

	mu      sync.Mutex
	changed sync.Cond // there is work for the lane's goroutine, or a stopped lane has come to rest
	running bool
	queue   []func()

	delays threadDelays
	taken  []func() // the runner's share of the queue; the two swap their arrays
}

func (l *lane) After(d time.Duration, f func()) {
	if !l.world.stopped.Load() {
		afterFunc(d, l.world.Watchdog.timed(d, func() { l.Do(f) }))
	}
}

func (l *lane) Do(f func()) { l.do(f, true) }

// HandOff serves world.HandOff.
func (l *lane) HandOff(f func()) { l.do(f, false) }

func (l *lane) do(f func(), here bool) {
	l.mu.Lock()
	if l.world.stopped.Load() {
		l.mu.Unlock()
		return
	}
	if l.inline && !l.running {
		l.running = true
		l.mu.Unlock()
		if here {
			defer endOnPanic()
			l.call(f)
			l.drain(maxCapture)
		} else {
			go func() {
				l.call(f)
				l.drain(0)
			}()
		}
		return
	}
	l.queue = append(l.queue, f)
	if len(l.queue) == congestedQueue {
		l.world.congested.Add(1)
	}
	wake := !l.running
	l.mu.Unlock()
	if wake {
		l.changed.Signal()
	}
}

// endOnPanic keeps a lane's panic from the caller whose goroutine it has borrowed. That may recover, as a server of HTTP
// does, and the process would live on with a lane that nobody ever runs again.
func endOnPanic() {
	if cause := recover(); cause != nil {
		stack := debug.Stack()
		go func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) }()
		select {}
	}
}

// serve is the goroutine of a lane that doesn't run inline.
func (l *lane) serve() {
	defer l.delays.close()
	for {
		l.mu.Lock()
		for len(l.queue) == 0 && !l.world.stopped.Load() {
			l.changed.Wait()
		}
		stopped := l.world.stopped.Load()
		l.running = !stopped
		l.mu.Unlock()
		if stopped {
			return
		}
		if l.work != world.Compute {
			l.drain(0)
			continue
		}
		theTurns().compute(1)
		l.drain(0)
		theTurns().compute(-1)
	}
}

// drain runs the lane until it is idle. After limit, unless that is zero, a new goroutine carries on.
func (l *lane) drain(limit time.Duration) {
	if l.take() {
		l.run(0, limit)
	}
}

// run is drain, from the middle of what has been taken.
func (l *lane) run(next int, limit time.Duration) {
	deadline := time.Since(l.world.born) + limit
	for {
		for ; next < len(l.taken) && !l.world.stopped.Load(); next++ {
			if limit > 0 && time.Since(l.world.born) > deadline {
				go l.run(next, 0)
				return
			}
			f := l.taken[next]
			l.taken[next] = nil
			l.call(f)
			if l.work == world.Background {
				GiveTurn()
			}
		}
		if next = 0; !l.take() {
			return
		}
	}
}

// take moves the queue to taken. If there is nothing to run, it leaves the lane idle and returns false.
func (l *lane) take() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if stopped := l.world.stopped.Load(); stopped || len(l.queue) == 0 {
		l.running = false
		if stopped {
			l.changed.Broadcast()
		}
		return false
	}
	if len(l.queue) >= congestedQueue {
		l.world.congested.Add(-1)
	}
	l.taken, l.queue = l.queue, l.taken[:0]
	return true
}
