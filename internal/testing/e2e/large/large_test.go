//go:build slow

package large

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/client"
	_ "meridian/internal/cli" // so that go test runs this again when the program has changed
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

var (
	groups    = flag.Int("groups", 12, "groups that run services")
	replicas  = flag.Int("replicas", 3, "replicas in each")
	services  = flag.Int("services", 12_000, "services in all")
	instances = flag.Int("instances", 12_000, "instances of one class, beside those")
	moves     = flag.Int("moves", 200, "services that one order moves")
	mayAbort  = flag.Int("may-abort", 0, "moves that may be aborted, as when a freeze times out on a machine that the grid overfills")
)

const (
	deployBatch = 10_000
	stepTimeout = 10 * time.Minute
)

func TestMain(m *testing.M) { gridtest.Main(m) }

type site struct {
	*testing.T
	grid   *localgrid.Grid
	client *client.Client
}

func TestALargeGrid(t *testing.T) {
	t.Parallel()
	s := &site{T: t}
	code, err := guestbuild.Dir(t.Context(), "../../../../examples/counter")
	s.must(err)
	gridtest.Binary(t)
	s.step("start", func(ctx context.Context) (err error) {
		s.grid = gridtest.Start(t, localgrid.Options{Groups: *groups, Replicas: *replicas})
		s.client, err = client.Dial(ctx, client.Config{Gateways: s.grid.Gateways(), Token: s.grid.Token(), Timeout: stepTimeout})
		return err
	})
	defer s.client.Close()
	s.step(fmt.Sprintf("deploy %d services", *services), func(ctx context.Context) error { return s.deploy(ctx, code) })
	s.step("call those that will move", func(ctx context.Context) error { return s.count(ctx, 1) })
	s.step("deploy a class", func(context.Context) error {
		return s.command("deploy", s.save(code), "--class", "cart", "--partitions", fmt.Sprint(max(256, 8**groups)))
	})
	s.step(fmt.Sprintf("make %d instances", *instances), func(ctx context.Context) error { return s.addToEach(ctx, *instances, instance, 1) })
	s.staysIdle()
	s.watch()
	s.step(fmt.Sprintf("%d moves", *moves), s.moveAll)
	s.step("call them again", func(ctx context.Context) error { return s.count(ctx, 2) })
	s.step("deploy one more", func(context.Context) error { return s.command("deploy", s.save(code), "--address", "late") })
	s.step("add a group, and move a service to it", func(ctx context.Context) error {
		added, err := s.grid.AddGroup(ctx)
		if err != nil {
			return err
		}
		return s.command("move", "late", "--to", added.String())
	})
	s.restart("the gateway", s.grid.Group(grid.Gateways), 3)
	s.restart("group 1", s.grid.Group(1), 4)
	leader, err := s.grid.Leader(t.Context(), grid.Registry)
	s.must(err)
	s.step("lose the registry's leader, and pin a service", func(context.Context) error {
		if s.must(leader.Kill()); *replicas < 3 {
			s.must(leader.Restart())
		}
		return s.command("pin", "late")
	})
	s.step("call every hundredth instance again", func(ctx context.Context) error {
		return s.addToEach(ctx, *instances/100, func(i int) string { return instance(100 * i) }, 2)
	})
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) step(name string, do func(context.Context) error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), stepTimeout)
	defer cancel()
	began := time.Now()
	if err := do(ctx); err != nil {
		s.Fatalf("%s: %v", name, err)
	}
	s.Logf("%7.2f s  %s", time.Since(began).Seconds(), name)
}

func (s *site) command(args ...string) error {
	if output, err := exec.CommandContext(s.Context(), gridtest.Binary(s), append(args, "--dir", s.grid.Dir())...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

func (s *site) save(code []byte) string {
	path := filepath.Join(s.TempDir(), "counter.wasm")
	s.must(os.WriteFile(path, code, 0o600))
	return path
}

func address(service int) string { return fmt.Sprint("app-", service) }
func instance(key int) string    { return fmt.Sprint("cart@", key) }

func (s *site) deploy(ctx context.Context, code []byte) error {
	all := make([]*apiv1.NewService, *services)
	for i := range all {
		all[i] = &apiv1.NewService{Address: address(i), Group: new(uint32(i % *groups))}
	}
	module := &apiv1.Module{Code: code}
	for batch := range slices.Chunk(all, deployBatch) {
		response, err := s.client.Grid().Deploy(ctx, connect.NewRequest(&apiv1.DeployRequest{Module: module, Services: batch}))
		if err != nil {
			return err
		}
		module = &apiv1.Module{Hash: response.Msg.Module}
	}
	return nil
}

// count adds 1 to each service that moves, and checks the sums.
func (s *site) count(ctx context.Context, want int) error {
	return s.addToEach(ctx, *moves, address, want)
}

func (s *site) addToEach(ctx context.Context, n int, name func(int) string, want int) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(max(256, 20**groups))
	for i := range n {
		all.Go(func() error {
			reply, err := s.client.Call(ctx, name(i), "add", []byte("1"))
			if err == nil && string(reply.Body) != fmt.Sprint(want) {
				err = fmt.Errorf("%s has counted to %s, not to %d", name(i), reply.Body, want)
			}
			return err
		})
	}
	return all.Wait()
}

// moveAll has each group send to many others.
func (s *site) moveAll(ctx context.Context) error {
	order := new(apiv1.OrderRequest)
	for i := range *moves {
		ahead := 1 + i / *groups % (*groups-1)
		order.Moves = append(order.Moves, &apiv1.Placement{Address: address(i), Group: uint32((i + ahead) % *groups)})
	}
	ordered, err := s.client.Grid().Order(ctx, connect.NewRequest(order))
	if err != nil {
		return err
	}
	ended, aborted, example := map[uint64]bool{}, map[uint64]bool{}, ""
	for since := ordered.Msg.Sequence; len(ended) < *moves; time.Sleep(100 * time.Millisecond) {
		list, err := s.client.Grid().ListMoves(ctx, connect.NewRequest(&apiv1.ListMovesRequest{ChangedSince: &since}))
		if connect.CodeOf(err) == connect.CodeUnavailable && ctx.Err() == nil {
			continue
		} else if err != nil {
			return err
		}
		since = list.Msg.Sequence
		for _, m := range list.Msg.Moves {
			if m.Phase.Ended() {
				ended[m.Id] = true
			}
			if m.Phase == apiv1.Phase_PHASE_ABORTED {
				aborted[m.Id], example = true, m.AbortReason
			}
		}
	}
	if len(aborted) > *mayAbort {
		return fmt.Errorf("%d moves were aborted, for one: %s", len(aborted), example)
	} else if len(aborted) > 0 {
		s.Logf("%d moves were aborted, for one: %s", len(aborted), example)
	}
	return nil
}

// watch asks what an operator does. The console asks the same as status, top, services and moves.
func (s *site) watch() {
	for _, args := range [][]string{{"status"}, {"top"}, {"top", "--by", "bytes"}, {"rebalance"}, {"services", "app-99"}, {"moves"}, {"usage"}} {
		s.step(strings.Join(args, " "), func(context.Context) error { return s.command(args...) })
	}
	s.step("the gateway's metrics", func(ctx context.Context) error {
		return s.grid.Group(grid.Gateways)[0].Fetch(ctx, "/metrics", io.Discard)
	})
}

func (s *site) restart(name string, nodes []*localgrid.Node, count int) {
	s.step(fmt.Sprintf("kill and restart %s, and call them again", name), func(ctx context.Context) error {
		for _, n := range nodes {
			s.must(n.Kill())
		}
		for _, n := range nodes {
			s.must(n.Restart())
		}
		return s.count(ctx, count)
	})
}
