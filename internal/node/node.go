// Package node runs a replica or a gateway as a process: it gives the code that the simulation also runs
// a real world, a disk, credentials and a way to be watched.
//
// Two processes must never act as the same replica. On one machine, locks on the folder and on the data
// see to that. Between machines, generations do for a replacement (see directory), and the
// group's roster does for a copy of a folder (see package consensus).
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/platform/transport"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/sandbox"
	"meridian/internal/storage/diskspace"
	"meridian/internal/tracing/timeline"
)

// A node is what replicas and gateways have in common. It outlasts the lives of a replica that reopens.
type node struct {
	folder     topology.Folder
	config     *topology.Config
	self       topology.Member
	log        *slog.Logger
	directory  *directory
	transport  *transport.Transport
	follower   *follower
	retirees   *retirees
	timeline   *timeline.Recorder
	watchdog   *process.Watchdog
	clock      process.Clock
	flushDelay atomic.Int64         // a time.Duration, from the fault switch
	life       atomic.Pointer[life] // nil between lives
	lacksSpace atomic.Bool          // see whenSpace

	programs *program.Store
	upgrader *upgrader
	surveyor *surveyor
	// What one program gives the next: see successor.go.
	inherited, handover program.Handover
	lock                *os.File // of the folder; a stand-in has none
	peers               net.Listener
	forward             func(context.Context) // ends the connections of a gateway whose sockets another process serves
	standInLingers      atomic.Bool           // it has been relieved, and still has connections, which would not survive another exec
	endingForwarding    sync.Once
	lingering           context.Context // ends when a stand-in is to keep those no longer
	stopLingering       context.CancelFunc
}

// A life is a world, and what it delivers to.
type life struct {
	world *process.World
	node  world.Node
	ready func() bool
}

// stopTimeout has room for a gateway's notice and its last requests, and ends before systemd's does.
const stopTimeout = 20 * time.Second

// Run runs the node of a folder until ctx ends, and then stops it cleanly. The configuration is the
// folder's, with whatever the caller has overridden.
//
// A clean stop waits for the disk, which may never answer. Run then gives up, with the node's locks still
// held, and the caller must end the process. That is a crash like any other, and loses nothing.
//
// If the node is to run another program, Run starts that in this process, and doesn't return.
func Run(ctx context.Context, folder topology.Folder, config *topology.Config, log *slog.Logger) error {
	n := &node{folder: folder, config: config, log: log.With("node", config.ID().String()), programs: program.OpenStore(folder)}
	n.inherited, n.handover.Files = program.Inherit(), map[string]*os.File{}
	n.lingering, n.stopLingering = context.WithCancel(context.WithoutCancel(ctx))
	defer n.stopLingering()
	if n.inherited.Switched {
		logStep(n.log, "started")
	}
	err := n.runUntilStopped(ctx)
	if errors.Is(err, errHung) {
		return err
	}
	defer n.lock.Close()
	if next, is := errors.AsType[*successor](err); is {
		return n.succeed(ctx, next)
	} else if errors.Is(err, errHandBack) {
		return n.handBack()
	}
	return err
}

var errHung = errors.New("ends as in a crash")

func (n *node) runUntilStopped(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if n.standsIn() {
		go n.obeyOwner(cancel)
	}
	ended := make(chan error, 1)
	go func() { ended <- n.run(ctx, cancel) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("node %v has not stopped cleanly in %v, and %w: suspect its disk. It was stopping for this: %w",
			n.config.ID(), stopTimeout, errHung, context.Cause(ctx))
	}
}

func (n *node) run(ctx context.Context, cancel context.CancelCauseFunc) (err error) {
	folder, config := n.folder, n.config
	// Whoever sees the lock may signal at once.
	cuts := make(chan os.Signal, 1)
	signal.Notify(cuts, syscall.SIGUSR1)
	defer signal.Stop(cuts)
	defer func() {
		if errors.Is(err, errStoppedWaiting) {
			err = nil
		}
	}()
	if n.lock = n.inherited.Files[program.FileLock]; n.lock == nil && !n.standsIn() {
		if err := n.whenSpace(ctx, func() (err error) { n.lock, err = folder.Lock(); return err }); err != nil {
			return err
		}
	}
	if exists(folder.Path(topology.RetiredFile)) {
		return errRetired
	}
	if err := n.checkDisk(); err != nil {
		return err
	}
	if !n.inherited.Switched && !n.standsIn() { // or calls are waiting, and the last program has been running on these files
		if err := n.flush(ctx, string(folder), config.Data); err != nil {
			return err
		}
	}

	var background sync.WaitGroup
	defer background.Wait()
	defer cancel(nil)
	if err := n.connect(cancel); err != nil {
		return err
	}
	defer n.transport.Close()
	defer n.upgrader.world.Stop()
	go n.upgrader.run(ctx, cancel) // nothing waits for these two, which may be waiting for the disk
	go n.surveyor.run(ctx)
	background.Go(func() { n.follower.run(ctx) })
	background.Go(func() { n.introduce(ctx) })
	background.Go(func() { n.followCuts(ctx, cuts) })
	n.timeline = process.NewTimeline(&n.clock)
	n.watchdog = process.NewWatchdog(n.timeline)
	background.Go(func() { n.watchdog.Run(ctx) })
	tuneRuntime(ctx, config)
	engine, err := sandbox.NewEngine(n.folder.Path(n.config.Cache))
	if err != nil && !diskspace.Full(err) {
		return err
	}
	defer engine.Close()
	engine.Demote = process.Demote

	n.log.Info("starting", "pid", os.Getpid(), "generation", n.self.Generation, "listen", config.Listen)
	if n.isGateway() {
		err = n.runGateway(ctx, engine)
	} else {
		err = n.runReplica(ctx, engine)
	}
	if cause := context.Cause(ctx); errors.Is(cause, errReplaced) || errors.Is(cause, errRemoved) || errors.Is(cause, errRetired) || errors.Is(cause, errHandBack) {
		return cause
	}
	if next := successorOf(ctx); next != nil {
		if n.keepListening(ctx, program.FilePeers, n.peers); err != nil {
			n.log.Warn("has not stopped cleanly for the next program", "error", err)
		}
		return next
	}
	if err == nil {
		n.log.Info("stopped")
	}
	return err
}

func (n *node) credential(name string) string { return n.config.Credential(n.folder, name) }

func (n *node) isGateway() bool { return n.config.ID().Group == grid.Gateways }

// checkDisk returns a successor if the disk needs another program. It refuses data that is not this node's before any peer
// hears of it, and that is checked again once the data is locked.
func (n *node) checkDisk() error {
	var data versions.Set
	var refusal error
	if !n.isGateway() {
		marks, err := newMarks(n.folder, n.config)
		if err != nil {
			return err
		}
		if data, refusal = marks.newest(), marks.check(); !errors.Is(refusal, errForeign) {
			refusal = nil
		}
	}
	if n.inherited.Files[program.FileLock] != nil || n.standsIn() { // the choice has been made
		if refusal == nil && slices.Equal(data, formats.Current) {
			if err := n.programs.Adopt(); err != nil {
				n.log.Warn("can't keep a copy of this program, which the data needs", "error", err)
			}
		}
		return refusal
	}
	path, err := n.programs.Choose(data)
	if path != "" {
		return &successor{path: path}
	}
	return errors.Join(refusal, err)
}

// logOpened logs the last step of an upgrade.
func (n *node) logOpened() {
	if n.inherited.Switched {
		n.inherited.Switched = false
		logStep(n.log, "opened")
	}
}

// connect puts the node on the network. It calls stop if it turns out to have a successor, or a retired group.
func (n *node) connect(stop func(error)) error {
	authority, authorityErr := os.ReadFile(n.credential(topology.AuthorityFile))
	key, keyErr := os.ReadFile(n.credential(topology.KeyFile))
	if err := errors.Join(authorityErr, keyErr); err != nil {
		return err
	}
	credentials, err := pki.ParseCredentials(authority, key)
	if err != nil {
		return fmt.Errorf("the credentials in %s: %w", n.credential(""), err)
	}
	if n.self = credentials.Self; n.self.ID() != n.config.ID() {
		return fmt.Errorf("%s configures node %v, but holds the credentials of %v", n.credential(""), n.config.ID(), n.self.ID())
	}
	n.relieveStandIn()
	if n.directory, err = openDirectory(n.folder, n.config.Grid.Members, n.self, n.log); err != nil {
		return err
	}
	if n.peers, err = n.listenOrInherit(program.FilePeers, n.config.Listen); err != nil {
		return err
	}
	n.retirees = openRetirees(n.folder, n.log)
	n.upgrader, n.surveyor = newUpgrader(n, credentials), newSurveyor(n)
	n.transport = transport.New(transport.Config{
		Formats: formats.Current, GiveTurn: process.GiveTurnUnlessHurried,
		Credentials: credentials, Directory: n.directory, Retired: n.retirees.has, Node: n, Foreign: n.upgrader.greet, Log: n.log,
	})
	n.directory.changed, n.directory.replaced, n.directory.authority = n.transport.Refresh, stop, credentials.CheckSignature
	n.follower = newFollower(n.directory, n.transport, n.config.Grid.Size(grid.Registry))
	n.follower.retired = func(told []*apiv1.Group) {
		groups := n.newlyRetired(told)
		if slices.Contains(groups, n.self.ID().Group) {
			stop(errors.Join(errRetired, topology.WriteFile(n.folder.Path(topology.RetiredFile), nil)))
		} else if n.retirees.add(groups) {
			n.transport.Refresh()
		}
	}
	n.readCut()
	n.readClockOffset()
	n.readFlushDelay()
	n.upgrader.start()
	n.transport.Serve(n.peers)
	return nil
}

func listen(purpose, address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("the port for %s, %s, is in use: stop the program that has it, or give this node another", purpose, address)
	} else if err != nil {
		return nil, fmt.Errorf("listening for %s: %w", purpose, err)
	}
	return listener, nil
}

// Receive implements world.Node.
func (n *node) Receive(from grid.NodeID, frame []byte) {
	switch grid.FrameKind(frame[0]) {
	case grid.FrameUpgrade:
		n.upgrader.receive(from, frame)
		return
	case grid.FrameRollout:
		n.surveyor.receive(from, frame)
		return
	}
	if n.follower.take(from, frame) {
		return
	}
	if l := n.life.Load(); l != nil && !l.world.Congested() {
		l.node.Receive(from, frame)
	} else if n.lacksSpace.Load() {
		n.answerWithoutSpace(from, frame)
	}
}

// Lost implements world.Node.
func (n *node) Lost(peer grid.NodeID) {
	if l := n.life.Load(); l != nil {
		l.node.Lost(peer)
	}
}

func (n *node) followCuts(ctx context.Context, signals <-chan os.Signal) {
	for {
		select {
		case <-signals:
			n.readCut()
			n.readClockOffset()
			n.readFlushDelay()
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) readCut() {
	if !n.config.FaultSwitch {
		return
	}
	var cut topology.Cut
	if err := topology.ReadJSON(n.folder.Path(topology.CutFile), &cut); err == nil {
		n.log.Info("setting the fault switch", "all", cut.All, "groups", cut.Groups)
	} else if !errors.Is(err, os.ErrNotExist) {
		n.log.Warn("can't read the fault switch", "error", err)
	}
	n.transport.SetCut(cut)
}

func (n *node) readFlushDelay() {
	if !n.config.FaultSwitch {
		return
	}
	var delay topology.FlushDelay
	if err := topology.ReadJSON(n.folder.Path(topology.FlushFile), &delay); err != nil && !errors.Is(err, os.ErrNotExist) {
		n.log.Warn("can't read the delay of flushes", "error", err)
	}
	n.flushDelay.Store(delay.Millis * int64(time.Millisecond))
}

func (n *node) readClockOffset() {
	if !n.config.FaultSwitch {
		return
	}
	var offset topology.ClockOffset
	if err := topology.ReadJSON(n.folder.Path(topology.ClockFile), &offset); err == nil {
		n.log.Info("offsetting the wall clock", "by", offset.Duration().String())
	} else if !errors.Is(err, os.ErrNotExist) {
		n.log.Warn("can't read the clock's offset", "error", err)
	}
	n.clock.SetOffset(offset.Duration())
}
