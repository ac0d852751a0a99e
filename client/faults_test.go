package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/slow"
)

// waitLimit only keeps a broken test from hanging. The simulation holds recovery to its deadlines.
const waitLimit = 2 * time.Minute

// A rig is a real grid with two counters in each group: goN for the Go client, and httpN for plain HTTP.
type rig struct {
	*testing.T
	grid   *localgrid.Grid
	client *client.Client
	totals sync.Map // by address, what the replies so far say that it has counted
}

func newRig(t *testing.T, o localgrid.Options) *rig {
	r := &rig{T: t, grid: gridtest.StartWarm(t, o)}
	var err error
	r.client, err = client.Dial(t.Context(), client.Config{Gateways: r.grid.Gateways(), Token: r.grid.Token(), Connections: 1})
	must(t, err)
	t.Cleanup(func() { r.client.Close() })
	code, err := guestbuild.Dir(t.Context(), "../examples/counter")
	must(t, err)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}
	for g := range uint32(o.Groups) {
		deploy.Services = append(deploy.Services,
			&apiv1.NewService{Address: fmt.Sprint("go", g), Group: &g}, &apiv1.NewService{Address: fmt.Sprint("http", g), Group: &g})
	}
	_, err = r.client.Grid().Deploy(t.Context(), connect.NewRequest(deploy))
	must(t, err)
	return r
}

// post adds 1 to a counter through the first gateway. With no identity, the gateway lends one.
func (r *rig) post(address, identity string) (reply string, err error) {
	request, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, r.grid.Gateways()[0]+"/v1/call/"+address+"/add", strings.NewReader("1"))
	request.Header.Set("Authorization", "Bearer "+r.grid.Token())
	if identity != "" {
		request.Header.Set("Meridian-Call", identity)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case strings.Contains(string(body), `"kind":"refusal"`):
		err = fmt.Errorf("%w: %s", client.ErrRefused, body)
	case response.StatusCode != http.StatusOK:
		err = errors.New(string(body))
	}
	return string(body), err
}

// add adds 1 to a counter, and reports whether that was served. It must have run once, or have been refused.
func (r *rig) add(address string) bool {
	var reply string
	var err error
	if strings.HasPrefix(address, "http") {
		reply, err = r.post(address, "")
	} else {
		var got client.Reply
		got, err = r.client.Call(r.Context(), address, "add", []byte("1"))
		reply = string(got.Body)
	}
	if errors.Is(err, client.ErrRefused) {
		return false
	}
	total, _ := r.totals.LoadOrStore(address, 0)
	if r.totals.Store(address, total.(int)+1); err != nil || reply != strconv.Itoa(total.(int)+1) {
		r.Errorf("after %d calls, %s replied %q, %v", total, address, reply, err)
	}
	return true
}

// serves makes a hundred calls to each counter, side by side, and logs the longest wait. None may be refused.
func (r *rig) serves(when string, addresses ...string) {
	waits := make([]time.Duration, len(addresses))
	var callers sync.WaitGroup
	for i, address := range addresses {
		callers.Go(func() {
			for n := 0; n < 100 && !r.Failed(); n++ {
				began := time.Now()
				if !r.add(address) {
					r.Errorf("%s, a call to %s was refused", when, address)
				}
				waits[i] = max(waits[i], time.Since(began).Round(time.Millisecond))
			}
		})
	}
	callers.Wait()
	if r.Logf("%s, the longest waits of %v were %v", when, addresses, waits); r.Failed() {
		r.FailNow()
	}
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if r.Failed() || time.Since(began) > waitLimit {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
	r.Logf("%s after %v", what, time.Since(began).Round(time.Millisecond))
}

func (r *rig) statusSays(lines ...string) {
	r.Helper()
	r.await("the status names the wrong clocks", func() bool {
		status, err := r.client.Grid().Status(r.Context(), connect.NewRequest(&apiv1.StatusRequest{Now: timestamppb.Now()}))
		return err == nil && !slices.ContainsFunc(lines, func(line string) bool {
			return !regexp.MustCompile(line).MatchString(strings.Join(status.Msg.Stuck, "\n"))
		})
	})
}

func (r *rig) setClocks(offset time.Duration, nodes ...*localgrid.Node) {
	for _, n := range nodes {
		must(r.T, n.SetClock(offset))
	}
}

// restartWithClocks has nodes believe a wrong clock at once. They would ignore a step for a while.
func (r *rig) restartWithClocks(offset time.Duration, nodes ...*localgrid.Node) {
	for _, n := range nodes {
		must(r.T, errors.Join(n.Stop(), n.SetClock(offset), n.Restart(), n.WaitReady(r.Context())))
	}
}

func TestWrongClocksCostOnlyTime(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	r := newRig(t, localgrid.Options{Groups: 1, Replicas: 7, Gateways: 2})
	group := r.grid.Group(0)
	most := slices.Concat(group[:4], r.grid.Group(grid.Registry)[:4], r.grid.Group(grid.Gateways))
	identity := fmt.Sprint("first/1/", time.Now().UnixMilli())
	resendFirst := func() {
		if reply, err := r.post("http0", identity); reply != "1" {
			t.Fatalf("the first call is answered with %q, %v", reply, err)
		}
	}
	resendFirst()
	r.totals.Store("http0", 1)

	r.setClocks(time.Hour, most...)
	r.statusSays("group 0: the clock of node 0/3 is .* ahead", "the registry: the clock of node registry/0 is", "the clock of node gateway/1 is")
	r.setClocks(0, most...)
	r.serves("after a brief step", "go0", "http0")

	// The gateways' calls now run with stamps from the future, and the Go client's are refused.
	r.restartWithClocks(time.Hour, most...)
	r.await("the group believes the wrong time", func() bool { return !r.add("go0") })
	r.serves("while the gateways are as wrong as the group", "http0")
	resendFirst()
	r.setClocks(0, most...)
	r.statusSays("the clock of node 0/3 was", "the clock of node gateway/1 was")
	r.await("calls are served again", func() bool { return r.add("go0") && r.add("http0") })
	resendFirst()

	r.restartWithClocks(-time.Hour, group[0])
	for _, n := range group[4:] {
		must(t, n.Kill())
	}
	r.statusSays("group 0: the clock of node 0/0 is .* behind")
	r.await("the group has a leader", func() bool { return r.add("go0") && r.add("http0") })
	r.serves("with one slow clock and three replicas down", "go0", "http0")
}

// Each cut is of one link, and silent.
func TestTheOnlyGatewayIsCutFromTheLeaders(t *testing.T) {
	t.Parallel()
	r := newRig(t, localgrid.Options{Groups: 3, Replicas: 3, Proxied: true})
	gateway := r.grid.Group(grid.Gateways)
	leader := func(group grid.GroupID) []*localgrid.Node {
		n, err := r.grid.Leader(t.Context(), group)
		must(t, err)
		return []*localgrid.Node{n}
	}
	r.serves("before any cut", "go0", "http0", "go1", "http1", "go2", "http2")
	must(t, r.grid.CutLinks(gateway, leader(0)))
	r.serves("with a cut toward the leader", "go0", "http0")
	must(t, r.grid.CutLinks(leader(1), gateway))
	r.serves("with a cut toward the gateway", "go1", "http1")
	both := append(leader(2), leader(grid.Registry)...)
	must(t, errors.Join(r.grid.CutLinks(gateway, both), r.grid.CutLinks(both, gateway)))
	r.serves("with a cut both ways", "go2", "http2")

	order := &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "go1", Group: 0}}}
	_, err := r.client.Grid().Order(t.Context(), connect.NewRequest(order))
	must(t, err)
	export, err := r.client.Grid().Export(t.Context(), connect.NewRequest(&apiv1.ExportRequest{Address: "go0"}))
	must(t, err)
	for export.Receive() {
	}
	must(t, export.Err())
	r.serves("after a move", "go1")
}

// The client has one connection, to the first gateway, and outcomes from the other group keep coming on it.
func TestOneOfTwoGatewaysIsCutFromAGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, localgrid.Options{Groups: 2, Replicas: 3, Gateways: 2})
	r.serves("before the cut", "go0", "http0")
	must(t, r.grid.Group(grid.Gateways)[0].Cut(0))
	r.serves("during the cut", "go0", "http0", "go1")
}
