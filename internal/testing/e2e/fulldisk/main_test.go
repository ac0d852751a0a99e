package fulldisk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

var (
	diskMiB  = flag.Int64("disk", 512, "the size of each replica's disk, in MiB of memory")
	replicas = flag.Int("replicas", 3, "in each group")
)

const (
	callers = 8
	// healTime is how long a group may take to heal by itself, once it has the space to.
	healTime = 30 * time.Second
)

// waitLimit only keeps a broken test from hanging.
func waitLimit() time.Duration { return 2*time.Minute + time.Duration(*diskMiB)*time.Second/32 }

// onImages reports whether the disks are no tmpfs, which alone can be resized, or refuse files while it has space.
func onImages() bool { return os.Getenv("MERIDIAN_TEST_FILE_SYSTEM") != "" }

func TestMain(m *testing.M) {
	localgrid.EnterMountNamespace()
	gridtest.Main(m)
}

// A fixture is a grid of two groups with bounded disks. When its test ends, no replica may have stopped itself.
type fixture struct {
	*testing.T
	grid   *localgrid.Grid
	client *client.Client
}

// start deploys a service at each address, on group 0.
func start(t *testing.T, addresses ...string) fixture {
	return startWith(t, localgrid.Options{Replicas: *replicas}, addresses...)
}

func startWith(t *testing.T, o localgrid.Options, addresses ...string) fixture {
	o.Groups, o.DiskBytes = max(2, o.Groups), *diskMiB<<20
	g := gridtest.StartWarm(t, o)
	c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token(), Timeout: waitLimit()})
	f := fixture{t, g, c}
	f.must(err)
	t.Cleanup(func() { c.Close() })
	t.Cleanup(f.checkLogs)
	code, err := guestbuild.Dir(t.Context(), "testdata/filler")
	f.must(err)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}
	for _, address := range addresses {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: address, Group: new(uint32(0))})
	}
	_, err = c.Grid().Deploy(t.Context(), connect.NewRequest(deploy))
	f.must(err)
	return f
}

func (f fixture) checkLogs() {
	for _, n := range f.grid.Nodes() {
		output, _ := os.ReadFile(n.LogPath())
		if stops := bytes.Count(output, []byte("the replica has stopped")); stops > 0 || !n.Running() {
			f.Errorf("node %v has stopped itself %d times; running: %t", n.ID, stops, n.Running())
		}
	}
}

func (f fixture) must(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatalf("%v\n%s", err, f.waiting())
	}
}

// await logs how long it took, with go test -v.
func (f fixture) await(what string, holds func() bool) {
	f.Helper()
	began := time.Now()
	for !holds() {
		if time.Since(began) > waitLimit() {
			f.Fatalf("it never happened that %s; free MiB: %v\n%s", what, f.freeMiB(), f.waiting())
		}
		time.Sleep(20 * time.Millisecond)
	}
	f.Logf("%s: %v; free MiB: %v", what, time.Since(began).Round(time.Millisecond), f.freeMiB())
}

func (f fixture) freeMiB() (free [2][]int64) {
	for group := range free {
		for _, n := range f.grid.Group(grid.GroupID(group)) {
			free[group] = append(free[group], n.FreeBytes()>>20)
		}
	}
	return free
}

// waiting returns the lines of the grid's status that say what is wrong.
func (f fixture) waiting() string {
	if f.client == nil {
		return ""
	}
	status, err := f.client.Grid().Status(f.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
	if err != nil {
		return err.Error()
	}
	return strings.Join(status.Msg.Stuck, "\n")
}

func (f fixture) awaitStatus(phrase string) {
	f.Helper()
	f.await("status said "+phrase, func() bool { return strings.Contains(f.waiting(), phrase) })
}

// value returns the nth value of a service: 1 MiB that begins with its key. The keys are scattered.
func value(n uint64) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], n)
	body := make([]byte, grid.MaxBodyBytes)
	rand.NewChaCha8(seed).Read(body)
	return body
}

// put reports false if the call was rejected for a full disk.
func (f fixture) put(address string, n uint64) (stored bool, err error) {
	_, err = f.client.Call(context.Background(), address, "put", value(n))
	if errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), "disks are") {
		return false, nil
	}
	return err == nil, err
}

// store stores the values up to n.
func (f fixture) store(address string, n uint64) {
	f.Helper()
	for i := range n {
		stored, err := f.put(address, i)
		if f.must(err); !stored {
			f.Fatalf("value %d was rejected\n%s", i, f.waiting())
		}
	}
}

// read checks the nth value.
func (f fixture) read(address string, n uint64) {
	f.Helper()
	want := value(n)
	reply, err := f.client.Call(f.Context(), address, "get", want[:8])
	if f.must(err); !bytes.Equal(reply.Body, want) {
		f.Fatalf("value %d of %s is wrong", n, address)
	}
}

// A flood is callers that each put 1 MiB without pause, whatever the answer.
type flood struct {
	stored, rejected atomic.Uint64
	stop             func()
}

// flood puts new values from the nth on, or with a span overwrites that many again and again.
func (f fixture) flood(address string, n, span uint64) *flood {
	var next atomic.Uint64
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(f.Context())
	l := &flood{stop: func() { cancel(); running.Wait() }}
	f.Cleanup(l.stop)
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				i := next.Add(1)
				if span > 0 {
					i %= span
				}
				switch stored, err := f.put(address, n+i); {
				case stored:
					l.stored.Add(1)
				case err == nil:
					l.rejected.Add(1)
				case !errors.Is(err, client.ErrRefused):
					f.Errorf("a call to %s: %v", address, err)
					return
				}
			}
		})
	}
	return l
}

// awaitRejects waits until so many more MiB have been sent in vain.
func (f fixture) awaitRejects(l *flood, n int64) {
	f.Helper()
	before := l.rejected.Load()
	f.await("calls were rejected", func() bool { return l.rejected.Load() >= before+uint64(n) })
}

func (f fixture) awaitStores(l *flood, n int64) {
	f.Helper()
	before := l.stored.Load()
	f.await("values were stored", func() bool { return l.stored.Load() >= before+uint64(n) })
}

func (f fixture) each(group grid.GroupID, do func(*localgrid.Node) error) {
	f.Helper()
	for _, n := range f.grid.Group(group) {
		f.must(do(n))
	}
}

// keepFull plays a program that takes every free byte of a group's disks, and goes on taking what is freed.
func (f fixture) keepFull(group grid.GroupID) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(f.Context())
	for _, n := range f.grid.Group(group) {
		f.must(n.FillDisk(0))
		running.Go(func() {
			for process.Sleep(ctx, 10*time.Millisecond) {
				if err := n.FillDisk(0); err != nil {
					f.Error(err)
					return
				}
			}
		})
	}
	f.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}

// awaitFree waits until every replica of a group has this much free.
func (f fixture) awaitFree(group grid.GroupID, mib int64) {
	f.Helper()
	f.await("the space came back", func() bool {
		for _, free := range f.freeMiB()[group] {
			if free < mib {
				return false
			}
		}
		return true
	})
}

// awaitHealed waits until every replica is ready and none waits for anything, which must take at most healTime.
func (f fixture) awaitHealed() {
	f.Helper()
	began := time.Now()
	f.await("the grid had healed", func() bool { return f.waiting() == "" })
	if took := time.Since(began); took > healTime {
		f.Errorf("healing took %v", took)
	}
}

// awaitReady waits until replicas have caught up, which must take at most healTime.
func (f fixture) awaitReady(replicas ...*localgrid.Node) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), healTime)
	defer cancel()
	for _, n := range replicas {
		f.must(n.WaitReady(ctx))
	}
}

func (f fixture) restart(n *localgrid.Node) {
	f.Helper()
	f.must(n.Kill(), n.Restart())
	f.awaitReady(n)
}

func (f fixture) delete(address string) {
	f.Helper()
	_, err := f.client.Grid().Delete(f.Context(), connect.NewRequest(&apiv1.DeleteRequest{Address: address}))
	f.must(err)
}

// move orders a move to group 1.
func (f fixture) move(address string, bytesPerSecond int64) (id uint64) {
	f.Helper()
	order := &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address, Group: 1}}, BytesPerSecond: bytesPerSecond}
	response, err := f.client.Grid().Order(f.Context(), connect.NewRequest(order))
	if f.must(err); len(response.Msg.Moves) != 1 {
		f.Fatalf("the move was refused: %v", response.Msg)
	}
	return response.Msg.Moves[0].Id
}

// pace sets a move's rate, unless it has ended.
func (f fixture) pace(id uint64, bytesPerSecond int64) {
	f.Helper()
	_, err := f.client.Grid().Steer(f.Context(), connect.NewRequest(&apiv1.SteerRequest{Ids: []uint64{id}, BytesPerSecond: &bytesPerSecond}))
	f.must(err)
}

func (f fixture) awaitMove(id uint64, what string, holds func(*apiv1.Move) bool) (m *apiv1.Move) {
	f.Helper()
	f.await("the move "+what, func() bool {
		listed, err := f.client.Grid().ListMoves(f.Context(), connect.NewRequest(&apiv1.ListMovesRequest{Ids: []uint64{id}}))
		f.must(err)
		m = listed.Msg.Moves[0]
		return holds(m)
	})
	return m
}

func (f fixture) awaitEnd(id uint64, want apiv1.Phase) *apiv1.Move {
	f.Helper()
	m := f.awaitMove(id, "ended", func(m *apiv1.Move) bool { return m.Phase.Ended() })
	if m.Phase != want {
		f.Fatalf("the move should be %v: %v", want, m)
	}
	return m
}
