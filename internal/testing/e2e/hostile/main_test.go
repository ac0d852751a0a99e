package hostile

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/client"
	_ "meridian/internal/cli" // so that go test runs these again when the program has changed
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

var (
	replicas = flag.Int("replicas", 3, "replicas in each group")
	// Gains the cases of TestMore, with up to 2,000 offenders; the gain was not measured. Off, since they take long: one took
	// over 40 s to move its offenders. Turn it on after a change to charges or limits. See journal/hostile-services.md.
	more   = flag.Bool("more", false, "also run the cases that take long")
	attack = flag.Duration("attack", 3*time.Second, "how long each attack runs before its services are moved")
)

const (
	// waitLimit only keeps a broken test from hanging. Nothing that passes comes near it.
	waitLimit    = 2 * time.Minute
	mostResident = 1536 << 20
	aimedWait    = 100 * time.Millisecond
)

func TestMain(m *testing.M) { gridtest.Main(m) }

var module = sync.OnceValues(func() ([]byte, error) { return guestbuild.Dir(context.Background(), "testdata/service") })

// A trial is one case, on a grid of its own. The offenders begin in group 0, and are later moved to group 1.
type trial struct {
	*testing.T
	grid      *localgrid.Grid
	operator  *client.Client
	hostile   string // the attackers' token
	offenders []string

	moved, deleted string // how long that took
	moves          []*apiv1.Move

	load  context.Context // ends when the clients are to stop
	loads sync.WaitGroup

	mu    sync.Mutex
	waits [stages][]time.Duration // of the neighbours' calls, by the stage in which they were made
	worst [stages]slowCall
	stage stage
}

// A slowCall is the neighbours' longest wait in one stage.
type slowCall struct {
	*apiv1.ExplainRequest
	explanation string
}

type stage int

const (
	attacking stage = iota
	removing        // the attack goes on, while the offenders are moved and then deleted
	stages
)

// try runs a case. The function begins the attack, and returns when that has run for long enough.
func try(t *testing.T, groups, offenders int, run func(*trial)) {
	r := &trial{T: t, grid: gridtest.StartWarm(t, localgrid.Options{Groups: groups, Replicas: *replicas})}
	r.operator = r.dial(r.grid.Token(), waitLimit)
	r.hostile = r.token("attackers")
	for i := range offenders {
		r.offenders = append(r.offenders, fmt.Sprint("offender-", i))
	}
	r.deployAll(slices.Concat(placed(0, "calm", "relay"), placed(0, r.offenders...), placed(1, "far")))

	var stop context.CancelFunc
	r.load, stop = context.WithCancel(t.Context())
	defer func() {
		stop()
		r.loads.Wait()
		r.explain(attacking)
		r.explain(removing)
		r.report()
	}()
	r.atRate(10, func(int) { r.spareTheMachine() })
	neighbours := r.dial(r.token("neighbours"), waitLimit)
	r.watch(neighbours, "calm", "count", "")
	r.watch(neighbours, "relay", "relay", "far")

	run(r)
	r.mu.Lock()
	r.stage = removing
	r.mu.Unlock()
	r.loads.Go(func() { r.explain(attacking) }) // before the nodes forget
	r.moved = timed(func() { r.moves = r.awaitMoves(r.order(1, r.offenders...), apiv1.Phase_PHASE_DONE) })
	r.deleted = timed(r.deleteOffenders)
}

// spareTheMachine kills a node that is far beyond the limit, before the system has to choose what to kill.
func (r *trial) spareTheMachine() {
	for _, n := range r.grid.Nodes() {
		if resident := n.Resident(); resident > 3*mostResident {
			r.Errorf("node %v was killed at %d MiB: %v", n.ID, resident>>20, n.Kill())
		}
	}
}

func (r *trial) report() {
	resident, gateway := r.grid.Usage().PeakRSS, r.grid.Group(grid.Gateways)[0].Usage().PeakRSS
	fmt.Printf("%-44s neighbours' p99/longest %s, in the move and deletion %s; peak RSS %d MiB (gateway %d); moved in %s, deleted in %s\n",
		r.Name(), summary(r.waits[attacking]), summary(r.waits[removing]), resident>>20, gateway>>20, cmp.Or(r.moved, "NEVER"), cmp.Or(r.deleted, "NEVER"))
	for _, c := range r.worst {
		fmt.Print(c.explanation)
	}
	r.describeLongestMove()
	if resident > mostResident {
		r.Errorf("a replica took %d MiB of memory", resident>>20)
	}
}

// describeLongestMove prints the phases of the move that took longest once it had begun.
func (r *trial) describeLongestMove() {
	var longest time.Duration
	var text string
	for _, m := range r.moves {
		phases, ran := "", time.Duration(0)
		for i, step := range m.Timeline[:len(m.Timeline)-1] {
			took := m.Timeline[i+1].At.AsTime().Sub(step.At.AsTime())
			if phases += fmt.Sprintf(" %d %s;", took.Milliseconds(), step.Phase.Word()); step.Phase != apiv1.Phase_PHASE_QUEUED {
				ran += took
			}
		}
		if ran > max(longest, time.Second) {
			longest, text = ran, fmt.Sprintf("    %d ms to move %d MiB:%s\n", ran.Milliseconds(), m.Bytes>>20, phases)
		}
	}
	fmt.Print(text)
}

// explain asks where the time of a stage's longest wait went, if that is over the aim and hasn't been explained yet.
func (r *trial) explain(stage stage) {
	r.mu.Lock()
	c := r.worst[stage]
	r.mu.Unlock()
	if c.GetWait().AsDuration() <= aimedWait || c.explanation != "" {
		return
	}
	e, err := r.operator.Grid().Explain(r.Context(), connect.NewRequest(c.ExplainRequest))
	if err != nil {
		return
	}
	text := fmt.Sprintf("    %d ms to %s:", c.Wait.AsDuration().Milliseconds(), c.Address)
	for _, share := range e.Msg.Shares[:min(4, len(e.Msg.Shares))] {
		text += fmt.Sprintf(" %d %s;", share.Time.AsDuration().Milliseconds(), strings.TrimSpace(share.Stage+" "+share.Node+" "+share.Detail))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.worst[stage].ExplainRequest == c.ExplainRequest {
		r.worst[stage].explanation = text + "\n"
	}
}

func timed(f func()) string {
	began := time.Now()
	f()
	return fmt.Sprintf("%.2f s", time.Since(began).Seconds())
}

func summary(waits []time.Duration) string {
	if slices.Sort(waits); len(waits) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d/%d ms", waits[len(waits)*99/100].Milliseconds(), waits[len(waits)-1].Milliseconds())
}

func (r *trial) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *trial) token(subject string) string {
	issued, err := r.operator.Grid().IssueToken(r.Context(), connect.NewRequest(&apiv1.IssueTokenRequest{Subject: subject, Role: "call"}))
	r.must(err)
	return issued.Msg.Secret
}

func (r *trial) dial(token string, timeout time.Duration) *client.Client {
	c, err := client.Dial(r.Context(), client.Config{Gateways: r.grid.Gateways(), Token: token, Timeout: timeout})
	r.must(err)
	r.Cleanup(func() { c.Close() })
	return c
}

func placed(group uint32, addresses ...string) (services []*apiv1.NewService) {
	for _, address := range addresses {
		services = append(services, &apiv1.NewService{Address: address, Group: &group})
	}
	return services
}

func (r *trial) deploy(group uint32, address string) { r.deployAll(placed(group, address)) }

// deployAll gives all the services one module. The sections, if any, are added to it.
func (r *trial) deployAll(services []*apiv1.NewService, sections ...byte) {
	code, err := module()
	r.must(err)
	code = slices.Concat(code, sections)
	_, err = r.operator.Grid().Deploy(r.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: services}))
	r.must(err)
}

// atRate calls f so many times a second, with the numbers from 0, until the load ends.
func (r *trial) atRate(rate int, f func(i int)) {
	r.loads.Go(func() {
		for i, began := 0, time.Now(); r.load.Err() == nil; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
			f(i)
		}
	})
}

// watch calls a neighbour 100 times a second. The nth call has run once and in order exactly if its reply is n.
func (r *trial) watch(c *client.Client, address, method, body string) {
	session := c.NewSession()
	_, err := session.Call(r.Context(), address, method, []byte(body))
	r.must(err)
	var onward []*apiv1.CallChain
	if callee, _, _ := strings.Cut(body, " "); callee != "" {
		onward = []*apiv1.CallChain{{Addresses: []string{callee}}}
	}
	var complaint sync.Once
	r.atRate(100, func(i int) {
		r.mu.Lock()
		began, stage := time.Now(), r.stage
		r.mu.Unlock()
		r.loads.Add(1)
		session.Go(address, method, []byte(body), func(reply client.Reply, err error) {
			defer r.loads.Done()
			if err != nil || string(reply.Body) != strconv.Itoa(i+2) {
				complaint.Do(func() { r.Errorf("call %d to %s got %q, %v", i+2, address, reply.Body, err) })
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			wait := time.Since(began)
			if r.waits[stage] = append(r.waits[stage], wait); wait > r.worst[stage].GetWait().AsDuration() {
				r.worst[stage] = slowCall{ExplainRequest: &apiv1.ExplainRequest{Address: address, Start: timestamppb.New(began), Wait: durationpb.New(wait), Onward: onward}}
			}
		})
	})
}

func (r *trial) order(group uint32, addresses ...string) uint64 {
	request := new(apiv1.OrderRequest)
	for _, address := range addresses {
		request.Moves = append(request.Moves, &apiv1.Placement{Address: address, Group: group})
	}
	ordered, err := r.operator.Grid().Order(r.Context(), connect.NewRequest(request))
	r.must(err)
	if refusals := ordered.Msg.Refusals; len(refusals) > 0 {
		r.Fatal(refusals)
	}
	return ordered.Msg.Order
}

// awaitMoves waits until each of an order's moves has reached a phase, and returns them. None may be aborted unless
// that is the phase.
func (r *trial) awaitMoves(order uint64, phase apiv1.Phase) []*apiv1.Move {
	return r.awaitMovesUnless(order, phase, func(*apiv1.Move) bool { return phase == apiv1.Phase_PHASE_ABORTED })
}

func (r *trial) awaitMovesUnless(order uint64, phase apiv1.Phase, mayAbort func(*apiv1.Move) bool) (moves []*apiv1.Move) {
	r.await(func() error {
		listed, err := r.operator.Grid().ListMoves(r.Context(), connect.NewRequest(&apiv1.ListMovesRequest{Order: order}))
		if err != nil {
			return err
		}
		moves = listed.Msg.Moves
		for _, m := range moves {
			if m.Phase == apiv1.Phase_PHASE_ABORTED && !mayAbort(m) {
				r.Fatalf("the move of %s was aborted: %s", m.Address, m.AbortReason)
			} else if m.Phase < min(phase, apiv1.Phase_PHASE_DONE) {
				return fmt.Errorf("the move of %s is in %v, and waits for %q", m.Address, m.Phase, m.WaitingFor)
			}
		}
		return nil
	})
	return moves
}

func (r *trial) await(unmet func() error) {
	r.Helper()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := unmet(); err == nil {
			return
		} else if time.Since(began) > waitLimit {
			r.Fatal(err)
		}
	}
}

// deleteOffenders returns when the group that owns them has deleted them all.
func (r *trial) deleteOffenders() {
	var requests sync.WaitGroup
	failures, open := make([]error, len(r.offenders)), make(chan struct{}, 256)
	for i, address := range r.offenders {
		open <- struct{}{}
		requests.Go(func() {
			_, failures[i] = r.operator.Grid().Delete(r.Context(), connect.NewRequest(&apiv1.DeleteRequest{Address: address}))
			<-open
		})
	}
	requests.Wait()
	r.must(errors.Join(failures...))
}
