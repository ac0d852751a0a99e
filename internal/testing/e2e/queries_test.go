package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/testing/rustbuild"
)

func newReaderUser(t *testing.T) user {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "reader"), os.DirFS("testdata/reader")))
	u.run("up --groups 2 --replicas 3 --port 0 --detach")
	return u
}

func (u user) dialWith(token string) *client.Client {
	c, err := client.Dial(u.Context(), client.Config{Gateways: u.manifest().Gateways, Token: token})
	u.must(err)
	u.Cleanup(func() { c.Close() })
	return c
}

func (u user) request(method, path, token string) (*http.Response, string) {
	request, err := http.NewRequestWithContext(u.Context(), method, u.manifest().Gateways[0]+path, nil)
	u.must(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	u.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	u.must(err)
	return response, string(body)
}

func TestQueriesByEveryDoor(t *testing.T) {
	t.Parallel()
	u := newReaderUser(t)
	token := u.manifest().Token
	u.run("deploy ./reader --address one")
	u.run("deploy ./reader --class box --partitions 2")
	u.step("the command", func(u user) {
		for _, address := range []string{"one", "box@a"} {
			u.prints("query "+address+" count", "0")
			u.run("call %s bump", address)
			for method, reason := range map[string]string{
				"put": "may not write", "call": "may not call", "timer": "may not set a timer", "defer": "may not defer", "destroy": "may not destroy",
				"panic": "secret words", "loop": "out of fuel", "hoard": "rejected", "bump": "unknown query bump",
			} {
				u.fails("query "+address+" "+method, reason)
			}
			u.prints("query "+address+" count", "1")
		}
		u.prints("query box@b count", "0")
		u.fails("call one count", "unknown method count")
		u.fails("query box#0 count", "one of its instances")
		u.fails("query nobody count", "no service has the address")
		u.fails("query nobody@a count", "no service has the address")
		if now, _ := strconv.ParseInt(u.run("query one now"), 10, 64); time.Since(time.Unix(0, now)).Abs() > time.Minute {
			u.Errorf("a query's time is %v", time.Unix(0, now))
		}
	})
	u.step("a module that knows none", func(u user) {
		u.run("deploy ./examples/c-greeter/greeter.wasm --address old")
		u.fails("query old greet", "the service has no queries")
	})
	u.step("HTTP and the API", func(u user) {
		if response, body := u.post("/v1/query/box@a/echo", "posted"); body != "box@a  posted" || response.Header.Get("Meridian-Epoch") != "1" {
			u.Errorf("%v: %s", response.Header, body)
		}
		if response, body := u.request("GET", "/v1/query/one/echo?body=a%20b", token); body != "one  a b" || response.Header.Get("Cache-Control") != "no-store" {
			u.Errorf("%v: %s", response.Header, body)
		}
		for request, status := range map[string]int{
			"GET one/put": 422, "GET nobody/count": 404, "GET one": 400, "GET one/echo?body=a&body=b": 400, "GET box@a%20b/count": 400, "PUT one/count": 405,
		} {
			method, path, _ := strings.Cut(request, " ")
			if response, body := u.request(method, "/v1/query/"+path, token); response.StatusCode != status {
				u.Errorf("%s: %s %s", request, response.Status, body)
			}
		}
		if response, body := u.post("/v1/query/one/echo", strings.Repeat("x", 1<<20+1)); response.StatusCode != 413 {
			u.Errorf("%s %s", response.Status, body)
		}
		api := u.dialWith(token).Grid()
		if r, err := api.Query(u.Context(), connect.NewRequest(&apiv1.QueryRequest{Address: "one", Method: "count"})); err != nil || string(r.Msg.Body) != "1" {
			u.Errorf("%v, %v", r, err)
		}
		if _, err := api.Query(u.Context(), connect.NewRequest(&apiv1.QueryRequest{Address: "one", Method: "put"})); connect.CodeOf(err) != connect.CodeAborted {
			u.Error(err)
		}
		_, metrics := u.request("GET", "/metrics", token)
		u.contains(metrics, `meridian_gateway_queries_total{code="too_large"} 1`)
	})
	u.step("permissions and rates", func(u user) {
		u.run("tenant create acme")
		stranger := u.run("token create ann --tenant acme")
		u.fails("query one count --token "+stranger, "no service has the address")
		u.run("open one --to acme")
		u.waitUntil("the service is open", func() bool {
			_, body := u.request("GET", "/v1/query/one/echo", stranger)
			return body == "one acme "
		})
		if _, body := u.request("GET", "/v1/query/one/panic", stranger); !strings.Contains(body, "trap") || strings.Contains(body, "secret") {
			u.Errorf("another tenant is told %s", body)
		}
		u.run("close one")
		u.waitUntil("the service is closed", func() bool {
			response, _ := u.request("GET", "/v1/query/one/echo", stranger)
			return response.StatusCode == 404
		})
		u.fails("query box@b count --token "+u.run("token create bob --service box@a"), "forbidden")
		slow := u.dialWith(u.run("token create cat --rate 2"))
		u.waitUntil("a query is over the rate", func() bool {
			_, err := slow.Query(u.Context(), "one", "count", nil)
			failed, _ := errors.AsType[*client.Error](err)
			return failed != nil && failed.Code == "rate_limited"
		})
	})
	u.step("a migration, and the end", func(u user) {
		for i := range 6 {
			u.run("call box@k%d bump", i)
		}
		u.run("upgrade ./reader --class box --migrate bump")
		u.run("upgrade ./reader --address one --migrate bump")
		for i := range 6 {
			u.prints(fmt.Sprintf("query box@k%d count", i), "2")
			u.prints(fmt.Sprintf("call box@k%d bump", i), "3")
		}
		u.prints("query one count", "2")
		u.run("delete one")
		u.keepsFailing("query one count", "deleted")
	})
}

func TestQueriesSeeOneFreshStateThroughWritesMovesAndALostReplica(t *testing.T) {
	t.Parallel()
	u := newReaderUser(t)
	u.run("deploy ./reader --address one --group 0")
	c := u.dialWith(u.manifest().Token)
	var confirmed, read atomic.Int64
	var stopped atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopped.Store(true)
	clients.Go(func() {
		for !stopped.Load() {
			if _, err := c.Call(t.Context(), "one", "bump", nil); err != nil {
				t.Error(err)
				return
			}
			confirmed.Add(1)
		}
	})
	for range 3 {
		clients.Go(func() {
			for !stopped.Load() {
				floor := confirmed.Load()
				reply, err := c.Query(t.Context(), "one", "count", nil)
				if failed, ok := errors.AsType[*client.Error](err); ok && failed.Code == "overloaded" {
					continue // the machine is
				}
				if n, _ := strconv.ParseInt(string(reply.Body), 10, 64); err != nil || n < floor {
					t.Errorf("after %d calls a query gives %q, %v", floor, reply.Body, err)
					return
				}
				read.Add(1)
			}
		})
	}
	goOn := func() {
		writes, reads := confirmed.Load()+50, read.Load()+200
		u.waitUntil("calls and queries go on", func() bool { return confirmed.Load() > writes && read.Load() > reads || t.Failed() })
	}
	for _, group := range []int{1, 0} {
		goOn()
		u.run("move one --to %d", group)
	}
	u.fault("kill", "0/0")
	goOn()
}

func TestQueriesInRust(t *testing.T) {
	t.Parallel()
	module := rustbuild.Service(t, "reader", "testdata/reader/reader.rs")
	u := newReaderUser(t)
	u.run("deploy %s --address one", module)
	u.run("call one set x")
	u.prints("query one get", "x")
	u.fails("query one fail", "rejected: as asked")
	u.fails("query one set", "unknown query set")
}

func TestTheTypeScriptClientQueries(t *testing.T) {
	if _, err := exec.LookPath("tsc"); err != nil {
		t.Skip("tsc is not on PATH")
	}
	t.Parallel()
	u := newReaderUser(t)
	u.run("deploy ./reader --class box --partitions 2")
	broken := httptest.NewServer(http.NotFoundHandler())
	defer broken.Close()
	m := u.manifest()
	run := `tsc -p ../../../client/typescript --outDir "$0" && cp ../../../client/typescript/package.json testdata/reader/queries.mjs "$0" && node "$0/queries.mjs" "$@"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", run, t.TempDir(), m.Token, broken.URL, m.Gateways[0]).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
