package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/gateway/admin"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// The roles that the API's documentation promises, written out apart from the table that enforces them.
var promisedRoles = map[token.Role]string{
	token.Any:    "Where",
	token.Call:   "Call Query",
	token.View:   "ListServices ListMoves Plan GetAutopilot Status Top Waits SlowCalls Explain Directory ListTenants Usage ListEgress",
	token.Deploy: "Deploy Upgrade Delete Export Import Logs Inspect Abandon SetAudience",
	token.Operate: "MeterMethods Order MoveBack Cancel Steer Pin SetAutopilot SetModuleBudget AddGroup Drain RetireGroup SetReplica TrustDisks Rollout " +
		"IssueToken RevokeToken ListTokens Audit CreateTenant SetTenant DeleteTenant Backup Snapshot SetEgress ResumeEgress SetSecret DeleteSecret " +
		"AddUserKey RemoveUserKey",
}

func endpoints(t *testing.T) map[string]token.Role {
	needs := map[string]token.Role{
		"/v1/call/s/add": token.Call, "/v1/call/s/$import": token.Operate, "/v1/query/s/$import": token.Operate, "/v1/query/s/get": token.Call, pipeline.Path: token.Call, "/metrics": token.View,
		"/debug/pprof/": token.Operate, "/debug/pprof/heap": token.Operate, "/debug/pprof/symbol": token.Operate,
		"/debug/pprof/profile?seconds=1": token.Operate, "/debug/pprof/trace?seconds=0.01": token.Operate,
	}
	service := apiv1.File_api_v1_grid_proto.Services().Get(0)
	for role, procedures := range promisedRoles {
		for procedure := range strings.FieldsSeq(procedures) {
			needs[fmt.Sprintf("/%s/%s", service.FullName(), procedure)] = role
		}
	}
	for i := range service.Methods().Len() {
		if path := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(i).Name()); needs[path] == "" {
			t.Errorf("this test doesn't know the role for %s", path)
		}
	}
	return needs
}

func TestEveryEndpointNeedsAValidTokenWithItsRole(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	invalid := map[string]string{
		"no token":       "",
		"rubbish":        "rubbish",
		"another grid's": newTestGrid(t).token(token.Claims{Role: token.Operate}),
		"an expired one": g.token(token.Claims{Role: token.Operate, Expires: time.Now().Add(-time.Minute)}),
	}
	for path, needed := range endpoints(t) {
		// The body is malformed, so a request that is let in changes nothing and waits for nothing.
		status := func(secret string) int {
			response, _ := gateway.do(http.MethodPost, path, secret, "{", "Content-Type", "application/json")
			return response.StatusCode
		}
		for name, secret := range invalid {
			if got := status(secret); got != http.StatusUnauthorized {
				t.Errorf("%s with %s: %d", path, name, got)
			}
		}
		for _, role := range []token.Role{token.Call, token.View, token.Deploy, token.Operate} {
			got := status(g.token(token.Claims{Role: role}))
			if got == http.StatusUnauthorized || got == http.StatusNotFound || (got == http.StatusForbidden) == role.Allows(needed) {
				t.Errorf("%s needs %s, and with %s: %d", path, needed, role, got)
			}
		}
	}
}

func TestOnlyHealthAndTheConsoleAreOpen(t *testing.T) {
	console := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "console") })
	gateway := newTestGrid(t).open(0, Config{Console: console})
	for path, body := range map[string]string{"/healthz": "ok\n", "/readyz": "ready\n", "/": "console"} {
		eventually(t, path+" answers", func() bool {
			_, got := gateway.do(http.MethodGet, path, "", "")
			return got == body
		})
	}
}

func callOverAPI(c *client.Client, address, method string) string {
	response, err := c.Grid().Call(context.Background(), connect.NewRequest(&apiv1.CallRequest{Address: address, Method: method}))
	if e, ok := errors.AsType[*connect.Error](err); ok {
		return fmt.Sprint(e.Code(), " ", e.Meta().Get("Meridian-Kind"), " ", e.Meta().Get("Meridian-Code"))
	}
	return string(response.Msg.Body)
}

func TestTheAPICallsWithTheSameRules(t *testing.T) {
	g := newTestGrid(t)
	dead, gateway := g.open(1, Config{}), g.open(0, Config{})
	dead.stop()
	c := g.client(client.Config{Gateways: []string{dead.url, gateway.url}})
	want(t, callOverAPI(c, "s", "add"), "1")
	want(t, callOverAPI(c, "s", "reject"), "aborted reject rejected")
	want(t, callOverAPI(c, "nobody", "add"), "not_found refusal unknown_address")
	want(t, callOverAPI(c, "s", "$open"), "permission_denied refusal forbidden")
}

func TestARevocationEndsOpenPipelinesAndOutlivesTheRegistryAndTheGateway(t *testing.T) {
	t.Parallel()
	g, dir := newTestGrid(t), t.TempDir()
	gateway := g.open(0, Config{Dir: dir})
	stolen, other := g.token(token.Claims{ID: "stolen", Role: token.Call}), g.token(token.Claims{Role: token.Call})
	want(t, gateway.post("s/add", stolen, ""), "1")
	conn := gateway.upgrade(stolen)
	g.change(func() { g.revoked = []string{"stolen"} })
	io.Copy(io.Discard, conn)
	want(t, gateway.post("s/add", stolen, ""), "refusal unauthenticated")

	g.change(func() { g.noAnswers = true })
	gateway.stop()
	gateway = g.open(0, Config{Dir: dir})
	want(t, gateway.post("s/add", stolen, ""), "refusal unauthenticated")
	want(t, gateway.post("s/add", other, ""), "2")
}

func TestAGatewayWithAnEmptyDiskLetsNoRevokedTokenIn(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	g.revoked, g.noAnswers = []string{"stolen"}, true
	gateway := g.open(0, Config{Dir: t.TempDir()})
	stolen := g.token(token.Claims{ID: "stolen", Role: token.Call})
	want(t, gateway.post("s/add", stolen, ""), "refusal unavailable retryable")
	ready, _ := gateway.do(http.MethodGet, "/readyz", "", "")
	want(t, ready.Status, "503 Service Unavailable")

	g.change(func() { g.noAnswers = false })
	eventually(t, "the list has come", gateway.bearers.revoked.known)
	want(t, gateway.post("s/add", stolen, ""), "refusal unauthenticated")
}

func TestANewGatewayTakesNoFirstListFromALeaderThatIsBehind(t *testing.T) {
	g := newTestGrid(t)
	g.revoked, g.behind = []string{"stolen"}, true
	gateway := g.open(0, Config{Dir: t.TempDir()})
	eventually(t, "the list has come", gateway.bearers.revoked.known)
	want(t, gateway.post("s/add", g.token(token.Claims{ID: "stolen", Role: token.Call}), ""), "refusal unauthenticated")
}

// This is how a new gateway is made to serve clients while the registry is down.
func TestAnOperatorCanGiveANewGatewayAnEmptyList(t *testing.T) {
	g, dir := newTestGrid(t), t.TempDir()
	g.noAnswers = true
	if err := os.WriteFile(filepath.Join(dir, revocationsFile), []byte(`{"format":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	want(t, g.open(0, Config{Dir: dir}).post("s/add", g.token(token.Claims{Role: token.Call}), ""), "1")
}

func TestAnEmptyListOutlivesTheRegistryAndTheGatewayToo(t *testing.T) {
	g, dir := newTestGrid(t), t.TempDir()
	gateway := g.open(0, Config{Dir: dir})
	eventually(t, "the list has come", gateway.bearers.revoked.known)
	g.change(func() { g.noAnswers = true })
	gateway.stop()
	want(t, g.open(0, Config{Dir: dir}).post("s/add", g.token(token.Claims{Role: token.Call}), ""), "1")
}

func TestAStaleListBringsNoTokenBack(t *testing.T) {
	var r revocations
	r.load("")
	r.update(9, []string{"a"})
	r.update(5, []string{"b"})
	want(t, fmt.Sprint(r.ids), "map[a:true b:true]")
	r.update(10, []string{"b"})
	want(t, fmt.Sprint(r.ids), "map[b:true]")
}

func TestExpiryEndsOpenPipelines(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	conn := gateway.upgrade(g.token(token.Claims{Role: token.Call}))
	gateway.bearers.sweep(time.Now().Add(2 * time.Hour))
	io.Copy(io.Discard, conn)
}

// H5020.
func TestExpiryEndsPlainCallsAndQueries(t *testing.T) {
	t.Parallel()
	for path, wanted := range map[string]int{callPath: http.StatusGatewayTimeout, queryPath: http.StatusServiceUnavailable} {
		g := newTestGrid(t)
		gateway := g.open(0, Config{})
		go func() {
			for !g.routed.Load() && t.Context().Err() == nil { // until then the request would be refused
				time.Sleep(time.Millisecond)
			}
			gateway.bearers.sweep(time.Now().Add(2 * time.Hour))
		}()
		began := time.Now()
		response, body := gateway.do(http.MethodPost, path+"s/hang", g.token(token.Claims{Role: token.Call}), "", "Meridian-Timeout", "40000")
		if took := time.Since(began); response.StatusCode != wanted || took < tokenGrace || took >= 40*time.Second {
			t.Errorf("%s has ended after %v with %s", path, took, body)
		}
	}
}

func TestLimitsHoldForOneTokenAlone(t *testing.T) {
	g := newTestGrid(t)
	gateway, other := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	slow := g.token(token.Claims{Role: token.Call, Rate: 1})
	eventually(t, "the rate is reached", func() bool { return gateway.post("s/add", slow, "") == "refusal rate_limited retryable" })

	narrow := g.token(token.Claims{Role: token.Call, InFlight: 1})
	g.client(client.Config{Gateways: []string{gateway.url}, Token: narrow}).NewSession().Go("s", "hang", nil, func(client.Reply, error) {})
	eventually(t, "the call is in", func() bool { return gateway.room.Load() > 0 })
	want(t, gateway.post("s2/add", narrow, ""), "refusal rate_limited retryable")
	want(t, gateway.post("s2/add", other, ""), "1")

	for _, line := range []string{`meridian_gateway_denied_total{code="rate_limited"} 1`, "meridian_gateway_pipelines 1", `meridian_grid_group_replicas{group="1"} 1`} {
		eventually(t, "the metrics have "+line, func() bool {
			_, metrics := gateway.do(http.MethodGet, "/metrics", g.token(token.Claims{Role: token.View}), "")
			return strings.Contains(metrics, line+"\n")
		})
	}
}

func TestTokensThatFillTheGatewayLeaveRoomForAnother(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	newBearer := func(subject string) *bearer {
		b, err := gateway.bearers.check("Bearer "+g.token(token.Claims{Subject: subject, Role: token.Call}), time.Now())
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	for i := range 20 {
		greedy := newBearer(fmt.Sprint("greedy", i))
		var d *denial
		for d == nil {
			d = gateway.reserve(greedy, roomFor(1<<20))
		}
		if d.code != outcome.RateLimited || !strings.Contains(d.detail, greedy.Subject) || d.retryAfter() == 0 {
			t.Fatalf("refused with %+v", d)
		}
	}
	if room := gateway.room.Load(); room > gatewayRoom {
		t.Errorf("%d units of room are taken", room)
	}
	modest := newBearer("modest")
	for range 1000 {
		if d := gateway.reserve(modest, roomFor(1<<10)); d != nil {
			t.Fatalf("refused with %+v", d)
		}
	}
}

// The leaders of the registry and of the service's group answer for each name, on the lanes that apply their logs.
func TestAViewTokenCannotKeepAGroupsLeaderBusy(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.View})
	for times, status := range map[int]int{340_000: http.StatusBadRequest, admin.MaxListed: http.StatusOK} {
		body := zipped(encoded(&apiv1.TopRequest{Limit: 1, Addresses: slices.Repeat([]string{"s"}, times)}))
		response, text := gateway.do(http.MethodPost, apiv1connect.GridTopProcedure, secret, string(body), "Content-Type", "application/proto", "Content-Encoding", "gzip")
		g.change(func() {
			if response.StatusCode != status || g.named > 100 { // a question may be sent again
				t.Errorf("%d times: %s %.100q, and leaders were asked about %d", times, response.Status, text, g.named)
			}
		})
	}
}

func TestATokenIsRevokedWhileTheGatewaysDiskHangs(t *testing.T) {
	_, mend := hangDisk(t)
	defer mend()
	g, dir := newTestGrid(t), t.TempDir()
	gateway := g.open(0, Config{Dir: dir})
	stolen := g.token(token.Claims{ID: "stolen", Role: token.Call})
	want(t, gateway.post("s/add", stolen, ""), "1")
	g.change(func() { g.revoked = []string{"stolen"} })
	eventually(t, "the token is refused", func() bool { return gateway.post("s/add", stolen, "") == "refusal unauthenticated" })

	g.change(func() { g.noAnswers = true })
	mend()
	eventually(t, "the newest list is saved", func() bool {
		var saved revocations
		return saved.load(dir) == nil && saved.ids["stolen"]
	})
}

// hangDisk holds all writes of the list of revoked tokens until mend is called. begun counts them.
func hangDisk(t *testing.T) (begun *atomic.Int64, mend func()) {
	begun = new(atomic.Int64)
	hung, write := make(chan struct{}), writeRevocations
	writeRevocations = func(path string, list any) error { begun.Add(1); <-hung; return write(path, list) }
	t.Cleanup(func() { writeRevocations = write })
	return begun, sync.OnceFunc(func() { close(hung) })
}

func TestARevocationThatCameDuringASlowWriteOutlivesTheGateway(t *testing.T) {
	begun, mend := hangDisk(t)
	defer mend()
	g, dir := newTestGrid(t), t.TempDir()
	gateway := g.open(0, Config{Dir: dir})
	eventually(t, "the first list is being written", func() bool { return begun.Load() > 0 })
	stolen := g.token(token.Claims{ID: "stolen", Role: token.Call})
	conn := gateway.upgrade(stolen)
	g.change(func() { g.revoked = []string{"stolen"} })
	io.Copy(io.Discard, conn)

	g.change(func() { g.noAnswers = true })
	mend()
	gateway.stop()
	want(t, g.open(0, Config{Dir: dir}).post("s/add", stolen, ""), "refusal unauthenticated")
}
