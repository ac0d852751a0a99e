// Package blackbox checks Meridian's promises from the outside. It was written from the documents and the public
// API alone, and shares no code with what it checks; README.md says how it checks each.
//
// Run starts a grid of real processes. Plain HTTP clients call its services while moves are ordered and cancelled,
// and processes, links and disks fail, and all that the clients send and get goes into a Record. Then every fault
// is healed, the services' states are read back, and Judge checks the record against each promise.
//
// The faults stay within what the grid says it tolerates, so every violation is a bug: in the grid, or here.
package blackbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
)

// Options describe a run. It must be started inside this module, whose programs it builds.
type Options struct {
	Dir              string // an empty folder, for the grid; the caller removes it
	Binary           string // the meridian program; the default is to build it
	Successor        string // the program that the drill rollout ends on; the default is this one with the next format
	Seed             uint64 // fixes what each client and fault chooses, though not how they interleave
	Duration         time.Duration
	Rounds           int     // how often each timed scenario is run, before the faults that overlap
	Part, Parts      int     // if Parts is set, those are dealt out over so many runs, and this is the run with that index
	Slack            float64 // multiplies each time limit, for a machine that is busy with other work; the default is 1
	Groups, Replicas int
	Rate             int      // clients' calls a second, while nothing holds them up
	Largest          int      // bytes in the largest service; three more have a quarter of the one before
	DiskBytes        int64    // bounds each replica's disk, as in localgrid.Options. Without that no disk is filled
	Autopilot        bool     // on for the middle third of the run
	Carriers         bool     // the program is built so that followers carry frames under any load
	Faults           []string // only those with these names; the default is all
	Silences         bool     // some calls are never answered, so the run must outlast the deadline for replies
	Thorough         bool     // adds the requests of commands.go, handlers that trap for a while, and the faults of faults_rare.go
	Steady           bool     // the ledgers are read and dropped as they grow, and the report shows trends
	Log              io.Writer
}

// waitLimit is how long the check waits for something that must happen in the end. It is no promise of speed.
const waitLimit = 3 * time.Minute

// tight is the tuning of even seeds. It must change no answer, and makes checkpoints, cache misses and cut logs common.
const tight = `{"cache_bytes": 1048576, "checkpoint_bytes": 262144, "keep_log_bytes": 262144}`

func (o Options) tightlyTuned() bool { return o.Seed%2 == 0 }

type run struct {
	Options
	alive       context.Context // done when the check has given up
	giveUp      context.CancelFunc
	prefix      string // of a side run's addresses and keys
	start       time.Time
	lastSilence atomic.Int64 // no call after this time is left unanswered, lest the run have to wait for it

	grid      *localgrid.Grid
	gateways  []string
	http      *http.Client
	api       []apiv1connect.GridClient
	asked     atomic.Uint64
	addresses []string
	byKind    map[string][]string
	versions  [][]byte         // the hashes of two modules of the witness
	steps     chan *apiv1.Move // moves that have just changed, for a fault that lies in wait
	orders    sync.RWMutex     // held to write by a scenario in which the operators order nothing
	clients   sync.WaitGroup   // all that call the grid while it has faults

	mu     sync.Mutex
	record *Record
	report Report
}

// Run makes one run. An error means that the run couldn't begin, and says nothing of the promises.
func Run(ctx context.Context, o Options) (*Report, error) {
	if o.Groups < 2 || o.Replicas < 3 || o.Rate < 1 {
		return nil, errors.New("a run needs at least 2 groups, 3 replicas in each, and 1 call a second")
	}
	if o.Carriers && o.Binary != "" {
		return nil, errors.New("carriers need a program that the check builds itself")
	}
	if err := o.checkFaults(); err != nil {
		return nil, err
	}
	if o.Slack, o.Parts = cmp.Or(o.Slack, 1), cmp.Or(o.Parts, 1); o.Part < 0 || o.Part >= o.Parts {
		return nil, fmt.Errorf("the part must be from 0 to %d", o.Parts-1)
	}
	r := &run{Options: o, start: time.Now(), byKind: map[string][]string{}, steps: make(chan *apiv1.Move),
		record: &Record{Services: map[string]*Service{}}}
	r.record.Start, r.record.Thorough, r.record.StatusLimit = r.start, o.Thorough, r.limit(statusLimit)
	r.alive, r.giveUp = context.WithCancel(ctx)
	defer r.giveUp()
	if err := r.open(); err != nil {
		return nil, err
	}
	defer r.grid.Unmount()
	defer r.grid.Stop()
	defer r.http.CloseIdleConnections()
	if err := r.patiently(r.deploy); err != nil {
		return nil, err
	}
	r.logf("%d services are deployed", len(r.addresses))
	h := newNemesis(r)
	r.storm(h)
	r.settle(ctx)
	h.close()
	h.readAlarms(r.grid.Nodes()...)
	r.logf("the services' states have been read")
	r.report.Record = r.record
	r.report.Violations = append(r.report.Violations, Judge(r.record)...)
	return &r.report, ctx.Err()
}

func (r *run) open() (err error) {
	if r.Binary == "" {
		var flags []string
		if r.Binary = filepath.Join(r.Dir, "meridian"); r.Carriers {
			overlay, err := carryingOverlay(r.Dir)
			if err != nil {
				return err
			}
			flags = []string{"-overlay", overlay}
		}
		if err := build(r.alive, "meridian/cmd/meridian", r.Binary, false, flags...); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(r.alive, waitLimit)
	defer cancel()
	o := localgrid.Options{Dir: filepath.Join(r.Dir, "grid"), Binary: r.Binary, Groups: r.Groups, Replicas: r.Replicas, Gateways: 3, Proxied: true, DiskBytes: r.DiskBytes}
	if o.OldDisks, err = r.defaultOldDisks(ctx); err != nil {
		return err
	}
	if r.tightlyTuned() {
		if err := json.Unmarshal([]byte(tight), &o.Tuning); err != nil {
			return err
		}
	}
	if r.grid, err = localgrid.Start(ctx, o); err != nil {
		return err
	}
	r.connect()
	return nil
}

func (r *run) connect() {
	r.gateways, r.http, r.api = r.grid.Gateways(), httpClient(r.grid.Token()), nil
	for _, url := range r.gateways {
		r.api = append(r.api, apiv1connect.NewGridClient(r.http, url))
	}
}

// defaultOldDisks asks the program how many old disks its grids tolerate. The grid is made by this build, whose default may differ.
func (r *run) defaultOldDisks(ctx context.Context) (*int, error) {
	dir := filepath.Join(r.Dir, "sample")
	defer os.RemoveAll(dir)
	hosts := strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz"[:r.Replicas], ""), ",")
	if output, err := exec.CommandContext(ctx, r.Binary, "provision", "--dir", dir, "--hosts", hosts, "--replicas", fmt.Sprint(r.Replicas)).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	var config struct {
		Grid struct {
			OldDisks int `json:"old_disks"`
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, "nodes", "0-0", "node.json"))
	return &config.Grid.OldDisks, cmp.Or(err, json.Unmarshal(text, &config))
}

// patiently gives up the run if the step doesn't end.
func (r *run) patiently(step func() error) error {
	defer time.AfterFunc(waitLimit, r.giveUp).Stop()
	return step()
}

// storm runs clients, moves and faults together: first the timed scenarios, one at a time, and then faults that
// overlap. The clients outlast the last fault's recovery.
func (r *run) storm(h *nemesis) {
	load, endLoad := context.WithCancel(r.alive)
	all := &r.clients
	all.Go(func() { r.traffic(load) })
	all.Go(func() { r.operate(load) })
	if r.Thorough {
		all.Go(func() { r.command(load) })
	}
	if r.Thorough && r.DiskBytes > 0 {
		all.Go(func() { r.watchDisks(load) })
	}
	var aging sync.WaitGroup
	if r.Rounds > 0 && r.Part == 0 && h.wants(fault{name: oldCalls}) {
		aging.Go(r.ageCalls)
	}
	h.runScenarios(drills)
	h.runScenarios(scenarios)

	if r.Silences {
		r.lastSilence.Store(int64(r.now() + max(r.Duration/4, r.Duration-2*time.Minute)))
	}
	faults, endFaults := context.WithTimeout(r.alive, r.Duration)
	defer endFaults()
	for _, address := range r.byKind[kindMortal] {
		all.Go(func() { r.doom(load, address) })
	}
	if r.Autopilot {
		all.Go(func() { r.fly(faults) })
	}
	if r.Steady {
		r.report.Began, r.report.Duration = r.now(), r.Duration
		all.Go(func() { r.trim(load) })
		all.Go(func() { r.sample(faults) })
	}
	h.wreak(faults)
	r.expectOutcomes("the last fault")
	aging.Wait()
	h.runScenarios(lastDrills)
	h.runScenarios(lastScenarios)
	endLoad()
	r.logf("the faults are over")
	_ = r.patiently(func() error { all.Wait(); return nil }) // Judge reports the calls that were given up
	for _, address := range slices.Concat(r.byKind[kindFresh][r.report.Deploys:], r.byKind[kindCrowd][h.crowdUsed:]) {
		delete(r.record.Services, address) // it was never deployed
	}
}

// fly turns the autopilot on for a while, so touchy that it finds work in this small load.
func (r *run) fly(stop context.Context) {
	for _, on := range []bool{true, false} {
		sleep(stop, r.Duration/3)
		q := &apiv1.SetAutopilotRequest{On: &on, Hot: proto.Float64(0.02), MovesPerHour: proto.Uint32(10_000),
			CoolDown: durationpb.New(time.Second), Rest: durationpb.New(time.Second)}
		pilot, err := invoke(r.alive, r, apiv1connect.GridClient.SetAutopilot, q)
		if err != nil {
			r.broken(Recovery, "the autopilot can't be set: %v", err)
			return
		}
		r.logf("autopilot on: %v; it has ordered %d moves", pilot.On, pilot.MovesSpent)
	}
}

// settle waits for the grid to come to rest, and reads back its state. If one step fails the next is still
// tried, as what can be read is evidence.
func (r *run) settle(ctx context.Context) {
	limit := waitLimit
	for _, step := range []struct {
		promise Promise
		do      func() error
	}{
		{Recovery, r.awaitMoves}, {Freed, r.awaitFreeing}, {OneOutcome, func() error { return r.quiet(r.talkers()) }},
		{Recovery, r.readMoves}, {Recovery, func() error { return r.eachService(r.readBack) }},
	} {
		if ctx.Err() != nil {
			return // the run was interrupted, which says nothing of the promises
		} else if r.alive.Err() != nil {
			limit = waitLimit / 3
		}
		alive, cancel := context.WithTimeout(ctx, limit)
		r.alive = alive
		defer cancel()
		err := step.do()
		if v, ok := errors.AsType[Violation](err); ok {
			r.broken(v.Promise, "after the last fault: %s", v.Evidence)
		} else if err != nil {
			r.broken(step.promise, "after the last fault: %v", err)
		}
	}
}

func (r *run) awaitMoves() error {
	for {
		resp, err := invoke(r.alive, r, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Active: true})
		if err != nil || len(resp.Moves) == 0 {
			return err
		}
		if !sleep(r.alive, 100*time.Millisecond) {
			return fmt.Errorf("%d moves don't end, such as %v", len(resp.Moves), resp.Moves[0])
		}
	}
}

func (r *run) awaitFreeing() error {
	for began := r.now(); ; {
		status, err := invoke(r.alive, r, apiv1connect.GridClient.Status, &apiv1.StatusRequest{})
		if err != nil {
			return err
		}
		var laggard *apiv1.GroupStatus
		for _, g := range status.Groups[:r.Groups] {
			if l := g.Load; l == nil || l.OldCopies+l.Arriving+l.Leaving > 0 {
				laggard = g
			}
		}
		if laggard == nil {
			r.report.Freeing, r.report.DiskBytes = r.now()-began, r.grid.DiskBytes()
			if limit := r.limit(freeingLimit); r.report.Freeing > limit {
				return fmt.Errorf("old copies were kept for %v, and the limit is %v", r.report.Freeing, limit)
			}
			return nil
		}
		if !sleep(r.alive, 200*time.Millisecond) {
			return fmt.Errorf("group %s keeps copies: %v", laggard.Name, laggard.Load)
		}
	}
}

// readMoves reads every move, and the table on both sides of each commit.
func (r *run) readMoves() error {
	resp, err := invoke(r.alive, r, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Limit: 50_000})
	if err != nil {
		return err
	}
	r.record.Moves = resp.Moves
	return r.eachService(func(address string, s *Service) error {
		for _, m := range resp.Moves {
			if v := m.Receipt.GetVersion(); m.Address == address && committed(m.Phase) {
				if err := errors.Join(r.lookUp(r.alive, address, &v), r.lookUp(r.alive, address, proto.Uint64(v-1))); err != nil {
					return err
				}
			}
		}
		if s.Doomed != 0 {
			return nil
		}
		return r.lookUp(r.alive, address, nil)
	})
}

func (r *run) now() time.Duration { return time.Since(r.start) }

func (r *run) write(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.record)
}

func (r *run) broken(p Promise, format string, args ...any) {
	v := Violation{p, fmt.Sprintf(format, args...)}
	r.logf("BROKEN %v", v)
	r.write(func(*Record) { r.report.Violations = append(r.report.Violations, v) })
}

func (r *run) logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Log != nil {
		fmt.Fprintf(r.Log, "%s %7.3fs %s\n", time.Now().Format("15:04:05.000"), r.now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// random returns the numbers that the seed gives to one actor.
func (r *run) random(actor string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(actor))
	return rand.New(rand.NewPCG(r.Seed, h.Sum64()))
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func upTo(rng *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(d) + 1))
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
