package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/identity/topology"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/replica/datadir"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/disk"
	"meridian/internal/storage/diskspace"
)

const (
	minReopenWait   = 50 * time.Millisecond
	maxReopenWait   = 4200 * time.Millisecond // calls must end within 10 s of a fault
	soundLife       = 10 * time.Second        // after which the waits begin anew
	handOverTimeout = 3 * time.Second
	admissionPoll   = 50 * time.Millisecond
)

// A keeper keeps a replica open. When it stops, the keeper opens it again, and the replica heals itself.
// A panic is left to end the process: it means a broken invariant, which nothing here can repair.
type keeper struct {
	*node
	open    atomic.Pointer[replica.Replica] // nil between lives
	waiting atomic.Pointer[string]          // for what, between lives
	reopens atomic.Uint64
	memory  replica.Memory
	marks   marks
	data    *os.File          // the folder that it has locked and claimed
	ballast diskspace.Ballast // nil on a disk that a whole grid shares
}

func (n *node) runReplica(ctx context.Context, engine *sandbox.Engine) error {
	k := &keeper{node: n, memory: replica.DecodeMemory(n.inherited.Memory)}
	defer func() { n.handover.Memory = k.memory.Encode() }()
	k.waiting.Store(new("its disk to open"))
	err := n.whenSpace(ctx, func() (err error) { k.data, err = lockData(n.folder.Path(n.config.Data)); return err })
	if err != nil {
		return err
	}
	defer func() { k.data.Close() }()
	if err := k.claimData(ctx); err != nil {
		return err
	}
	listener, err := listen("health and metrics", n.config.Admin)
	if err != nil {
		return err
	}
	server := k.adminServer()
	go server.Serve(listener)
	defer server.Close()

	if err := n.whenSpace(ctx, k.openReserve); err != nil {
		return err
	}
	if err := k.awaitAdmission(ctx); err != nil {
		return err
	}
	return k.keep(ctx, engine)
}

// claimData makes the folder that has been locked ready for a first life.
func (k *keeper) claimData(ctx context.Context) (err error) {
	if k.marks, err = newMarks(k.folder, k.config); err != nil {
		return err
	}
	if err := k.whenSpace(ctx, k.marks.claim); err != nil {
		return err
	}
	k.marks.noteClaim()
	_ = os.RemoveAll(filepath.Join(k.data.Name(), scratchDir)) // left by a crash, if it is there
	if err := k.whenSpace(ctx, func() error { return finishFounding(k.folder, k.config, k.marks) }); err != nil {
		return err
	}
	return spendPermit(k.folder, k.data.Name())
}

func (k *keeper) openReserve() error {
	if sharesDisk(k.config, k.data.Name()) {
		return nil
	}
	ballast, err := disk.OpenBallast(filepath.Join(k.data.Name(), reserveDir))
	if err != nil {
		return fmt.Errorf("opening the disk's reserve: %w", err)
	}
	k.ballast = ballast
	return nil
}

// reclaim comes before each life. Since the last, the folder may have been emptied or removed, or a disk mounted in its place.
func (k *keeper) reclaim() error {
	held, _ := k.data.Stat()
	if now, err := os.Stat(k.data.Name()); err == nil && os.SameFile(held, now) {
		return k.marks.claimAgain()
	}
	data, err := lockData(k.data.Name())
	if err != nil {
		return err
	}
	if err := k.marks.claim(); err != nil {
		data.Close()
		return err
	}
	k.marks.noteClaim()
	k.data.Close()
	k.data = data
	return nil
}

// awaitAdmission holds a replacement back until its predecessor can no longer be in any quorum.
func (k *keeper) awaitAdmission(ctx context.Context) error {
	proof := k.folder.Path(topology.AdmittedFile)
	if k.self.Generation == 1 || exists(proof) {
		return nil
	}
	replicas, self := k.config.Replicas(), k.self.ID()
	needed, accepted := grid.Majority(replicas-1), map[uint16]bool{}
	for {
		for i := range uint16(replicas) {
			if i != self.Index && k.transport.Accepted(grid.NodeID{Group: self.Group, Index: i}) {
				accepted[i] = true
			}
		}
		if len(accepted) >= needed {
			k.log.Info("accepted as a replacement", "by", len(accepted))
			return k.whenSpace(ctx, func() error { return topology.WriteFile(proof, nil) })
		}
		k.waiting.Store(new(fmt.Sprintf("%d replicas of its group to accept it as a replacement; %d have", needed, len(accepted))))
		if !process.Sleep(ctx, admissionPoll) {
			return nil
		}
	}
}

func nextReopenWait(last time.Duration) time.Duration { return min(3*last, maxReopenWait) }

func (k *keeper) keep(ctx context.Context, engine *sandbox.Engine) error {
	flushed := k.inherited.Switched // by the last program
	for wait := minReopenWait; ctx.Err() == nil; wait = nextReopenWait(wait) {
		began := time.Now()
		err := k.whenSpace(ctx, k.reclaim)
		if err == nil {
			err = k.whenSpace(ctx, k.openReserve)
		}
		if err == nil && !flushed {
			err = k.flush(ctx, k.data.Name(), filepath.Join(k.config.Data, reserveDir))
		}
		if flushed = false; errors.Is(err, errForeign) || errors.Is(err, errStoppedWaiting) {
			return err
		} else if err != nil {
			k.waiting.Store(new(fmt.Sprintf("its disk to open again, after: %v", err)))
			process.Sleep(ctx, wait)
			continue
		}
		err = k.live(ctx, engine)
		if ctx.Err() != nil || errors.Is(err, replica.ErrFormat) {
			return err
		}
		if time.Since(began) > soundLife {
			wait = minReopenWait
		}
		k.reopens.Add(1)
		k.waiting.Store(new(fmt.Sprintf("its disk to open again, after: %v", err)))
		k.log.Error("the replica has stopped, and will be opened again", "error", err, "in", wait.String())
		process.Sleep(ctx, wait)
	}
	return nil
}

// live runs one life of the replica, and returns why it ended.
func (k *keeper) live(ctx context.Context, engine *sandbox.Engine) (err error) {
	stopped := make(chan error, 1)
	config := replicaConfig(k.folder, k.config)
	config.Sizes = k.directory.Size
	if config.FS, err = disk.In(k.data); err != nil {
		return err
	}
	compilers, endCompilers := context.WithCancel(context.WithoutCancel(ctx))
	defer endCompilers()
	config.Load = func(code []byte) (sandbox.Program, error) { return engine.LoadApart(compilers, code) }
	config.Cached, config.Log, config.Ballast = engine.Cached, k.log, k.ballast
	config.Home, config.Generation, config.Mounts = string(k.folder), uint64(k.self.Generation), mountsOf(config.Dir)
	config.Route = disk.Route(config.Dir, datadir.Log)
	config.NewStopwatch = func() host.Stopwatch { return new(process.Stopwatch) }
	config.Stopped = func(err error) {
		select {
		case stopped <- err:
		default:
		}
	}
	config.Timeline, config.Memory = k.timeline, &k.memory
	config.Upgrade, config.Authority = k.upgrader.agent.Load(), k.directory.authority
	var w *process.World
	var r *replica.Replica
	err = k.whenSpace(ctx, func() (err error) {
		w = process.New(k.transport, &k.clock)
		w.Timeline, w.Watchdog, w.SyncDelay = k.timeline, k.watchdog, &k.flushDelay
		if r, err = replica.Open(config, w); err != nil {
			w.Stop()
			select {
			case <-stopped: // the store may have reported the same failure
			default:
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(stopped) == 0 { // a log that has not opened may be an old build's
		if err := k.marks.write(k.marks.folders()...); err != nil {
			k.log.Warn("could not mark every folder of the data", "error", err)
		}
	}
	k.life.Store(&life{w, r, func() bool { return r.Health().Ready }})
	k.open.Store(r)
	k.logOpened()
	select {
	case err = <-stopped:
	case <-ctx.Done():
		if next := successorOf(ctx); next == nil || next.sharesLog { // a group that has halted needs no leader
			k.handOver(r)
		}
	}
	k.waiting.Store(new("its disk to close"))
	k.open.Store(nil)
	k.life.Store(nil)
	endCompilers()
	w.Stop()
	return errors.Join(err, r.Close())
}

func (k *keeper) handOver(r *replica.Replica) {
	done := make(chan struct{})
	r.HandOver(func() { close(done) })
	select {
	case <-done:
	case <-time.After(handOverTimeout):
		k.log.Warn("stopping without having handed over")
	}
}

// health works between lives too.
func (k *keeper) health() *control.Health {
	if r := k.open.Load(); r != nil {
		return r.Health()
	}
	if k.lacksSpace.Load() {
		return healthWithoutSpace()
	}
	return &control.Health{Role: "recovering", WaitingFor: *k.waiting.Load()}
}

// askHealth doesn't take the last word of a replica that has stopped answering for readiness.
func (k *keeper) askHealth(with url.Values) *control.Health {
	q := &control.Question{Kind: &control.Question_Health{Health: true}, ProveDisks: with.Has("disks"), TryLinks: with.Has("links")}
	last := k.health()
	if !last.Ready && last.Role != "leader" { // it may not have opened yet, and only a leader's answer says more
		return last
	}
	if health := k.ask(q, scrapeTimeout).Health; health != nil {
		return health
	}
	last = proto.CloneOf(k.health())
	last.Ready, last.WaitingFor = false, cmp.Or(last.WaitingFor, fmt.Sprintf("its disk or a processor: it has not answered in %v", scrapeTimeout))
	return last
}

// ask returns an empty report if the replica is closed, or too busy to answer in time.
func (k *keeper) ask(q *control.Question, waitLimit time.Duration) *control.Report {
	answer := make(chan *control.Report, 1)
	if r := k.open.Load(); r != nil {
		go r.Ask(q, func(report *control.Report) { answer <- report }) // its lane may borrow the goroutine, and hang
		select {
		case report := <-answer:
			return report
		case <-time.After(waitLimit):
		}
	}
	return new(control.Report)
}
