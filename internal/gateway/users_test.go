package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/statemachine/registry/request"
)

// A testSigner is a tenant's server. The tenants' names begin with "s", as the test grid's addresses do.
type testSigner struct {
	*token.UserSigner
	grid   *testGrid
	tenant string
}

func (g *testGrid) addUserKey(tenant string) testSigner {
	private, _ := token.NewUserSigner()
	s, _ := token.ParseUserSigner(private)
	g.change(func() {
		g.userKeys.Version++
		g.userKeys.Keys = append(g.userKeys.Keys, listedKey{tenant, s.Fingerprint(), s.PEM()})
	})
	return testSigner{s, g, tenant}
}

func (g *testGrid) removeFirstUserKey() {
	g.change(func() { g.userKeys = keyList{g.userKeys.Version + 1, g.userKeys.Keys[1:]} })
}

// sign fills in what is left out.
func (s testSigner) sign(u token.User) string {
	if u.Tenant = s.tenant; u.Allow == nil {
		u.Allow = []token.Grant{{Prefix: s.tenant + ":", Methods: []string{"*"}}}
	}
	if u.Expires.IsZero() {
		u.Expires = time.Now().Add(time.Hour)
	}
	secret, err := s.Sign(u, time.Now())
	if err != nil {
		s.grid.Fatal(err)
	}
	return secret
}

func (s testSigner) user(subject string) string { return s.sign(token.User{Subject: subject}) }

func (g *testGrid) openForUsers(index uint16, cfg Config) *testGateway {
	gateway := g.open(index, cfg)
	eventually(g, "the keys have come", func() bool {
		version := gateway.revoked.saved.Load()
		return version != nil && version.keys.Version > 0
	})
	return gateway
}

func TestAUserCanOnlyCallAndQuery(t *testing.T) {
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway := g.openForUsers(0, Config{})
	for path, needed := range endpoints(t) {
		path = strings.Replace(path, "/s/", "/shop:a/", 1)
		response, _ := gateway.do(http.MethodPost, path, shop.user("alice"), "{", "Content-Type", "application/json", "Meridian-Timeout", "50")
		if got := response.StatusCode; got == http.StatusUnauthorized || (got == http.StatusForbidden) == (needed == token.Call) {
			t.Errorf("%s needs %s, and with a user's token: %d", path, needed, got)
		}
	}
	narrow := shop.sign(token.User{Subject: "bob", Allow: []token.Grant{{Address: "shop:b", Methods: []string{"add"}}}})
	c := g.client(client.Config{Gateways: []string{gateway.url}, Token: narrow})
	for _, target := range [][2]string{{"shop:b", "echo"}, {"shop:bb", "add"}, {"shop:b@x", "add"}, {"store:b", "add"}, {"s", "add"}} {
		want(t, gateway.post(target[0]+"/"+target[1], narrow, ""), "refusal forbidden")
		want(t, callOverAPI(c, target[0], target[1]), "permission_denied refusal forbidden")
		for _, send := range []func(context.Context, string, string, []byte) (client.Reply, error){c.Call, c.Query} {
			if _, err := send(t.Context(), target[0], target[1], nil); !strings.Contains(fmt.Sprint(err), "refused (forbidden)") {
				t.Errorf("%v: %v", target, err)
			}
		}
	}
	reply, err := c.Call(t.Context(), "shop:b", "add", nil) // after a question for an era, which names no method
	want(t, fmt.Sprint(string(reply.Body), err), "1<nil>")
	want(t, callOverAPI(c, "shop:b", "add"), "2")
}

func TestAUsersSessionsAreItsOwnAndOutliveItsToken(t *testing.T) {
	g := newTestGrid(t)
	shop, rotated := g.addUserKey("shop"), g.addUserKey("shop")
	gateway, identity := g.openForUsers(0, Config{}), fmt.Sprint("same/1/", time.Now().UnixMilli())
	call := func(secret string) string { return gateway.post("shop:a/add", secret, "", "Meridian-Call", identity) }
	want(t, call(shop.user("alice")), "1")
	want(t, call(shop.user("bob")), "2")
	want(t, call(g.token(token.Claims{Role: token.Call, Tenant: "shop", Subject: "alice"})), "3")
	want(t, call(rotated.sign(token.User{Subject: "alice", Rate: 7, Allow: []token.Grant{{Address: "shop:a", Methods: []string{"add"}}}})), "1")
}

func TestARemovedKeyEndsItsTokensEverywhere(t *testing.T) {
	t.Parallel()
	g, dirs := newTestGrid(t), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	g.peers = len(dirs)
	old, current := g.addUserKey("shop").user("alice"), g.addUserKey("shop").user("alice")
	var gateways []*testGateway
	for i, dir := range dirs {
		gateways = append(gateways, g.openForUsers(uint16(i), Config{Dir: dir}))
		want(t, gateways[i].post("shop:a/echo", old, "in"), "in")
	}
	gateways[2].stop()
	conn := gateways[1].upgrade(old)
	defer conn.Close()
	g.removeFirstUserKey()
	response, _ := gateways[0].do(http.MethodPost, "/meridian.v1.Grid/RemoveUserKey", g.token(token.Claims{Role: token.Deploy, Tenant: "shop"}), "{}", "Content-Type", "application/json")
	want(t, response.Status, "200 OK")
	want(t, gateways[1].post("shop:a/echo", old, "in"), "refusal unauthenticated")
	io.Copy(io.Discard, conn)

	g.change(func() { g.noAnswers = true })
	gateways[1].stop()
	restarted, late := g.open(1, Config{Dir: dirs[1]}), g.open(2, Config{Dir: dirs[2]})
	accepts := func(gateway *testGateway, secret string) bool {
		_, err := gateway.bearers.check("Bearer "+secret, time.Now())
		return err == nil
	}
	if accepts(restarted, old) || !accepts(restarted, current) {
		t.Error("a gateway has not saved the keys")
	}
	eventually(t, "the gateway that was down has heard from the others", func() bool { return !accepts(late, old) })
	want(t, g.open(0, Config{Dir: t.TempDir()}).post("shop:a/echo", current, "in"), "refusal unavailable retryable")
}

func TestAStaleListBringsNoKeyBack(t *testing.T) {
	var r revocations
	r.load("")
	take := func(index, version uint64) uint64 {
		r.updateKeys(index, &request.UserKeys{Version: version})
		r.update(index, nil)
		return r.keys.Version
	}
	want(t, fmt.Sprint(take(20, 15), take(12, 10), take(20, 10), take(21, 10)), "15 15 15 10") // the last has lost the end of its log
}

func TestTheClientRenewsATokenUnderItsCalls(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway, errLoggedOut := g.openForUsers(0, Config{}), errors.New("logged out")
	var renewals atomic.Int64
	var loggedOut atomic.Bool
	renew := func(context.Context) (string, error) {
		if renewals.Add(1); loggedOut.Load() {
			return "", errLoggedOut
		}
		life := time.Hour
		if renewals.Load() < 3 {
			life = 3 * time.Second
		}
		return shop.sign(token.User{Subject: "alice", Expires: time.Now().Add(life), Rate: 1e6}), nil
	}
	expired := shop.sign(token.User{Subject: "alice", Expires: time.Now().Add(-time.Minute)})
	c := g.client(client.Config{Gateways: []string{gateway.url}, Token: expired, RenewToken: renew})
	for runs := 1; renewals.Load() < 3; runs++ {
		began := time.Now()
		reply, err := c.Call(t.Context(), "shop:a", "add", nil)
		if errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "expired") && time.Since(began) >= 2*time.Second {
			runs-- // this machine has stood still for the whole life of a new token
		} else if err != nil || string(reply.Body) != fmt.Sprint(runs) {
			t.Fatalf("call %d: %q, %v", runs, reply.Body, err)
		}
	}
	for _, first := range []string{"", expired} {
		overAPI, _ := client.New(client.Config{Gateways: []string{gateway.url}, Token: first, RenewToken: renew})
		defer overAPI.Close()
		want(t, callOverAPI(overAPI, "shop:b"+fmt.Sprint(len(first)), "add"), "1")
	}
	loggedOut.Store(true)
	out, _ := client.New(client.Config{Gateways: []string{gateway.url}, Token: expired, RenewToken: renew})
	defer out.Close()
	if _, err := out.Call(t.Context(), "shop:a", "add", nil); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "logged out") {
		t.Error(err)
	}
	if _, err := out.Grid().Call(t.Context(), connect.NewRequest(new(apiv1.CallRequest))); connect.CodeOf(err) != connect.CodeUnauthenticated || !errors.Is(err, errLoggedOut) {
		t.Error(err)
	}
}

func TestGreedyUsersLeaveRoomForTheOthersAndTheirTenant(t *testing.T) {
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway := g.openForUsers(0, Config{})
	own := gateway.bearer(g.token(token.Claims{Role: token.Deploy, Tenant: "shop"}))
	for name, add := range map[string]func(b *bearer, n int64) bool{
		"requests":    func(b *bearer, n int64) bool { return b.hold(weight(n)) },
		"memory":      func(b *bearer, n int64) bool { return gateway.addRoom(b, n*256, 256) },
		"connections": (*bearer).addBusy,
		"replies":     func(b *bearer, n int64) bool { return gateway.addUnsent(b, n<<16) },
	} {
		take := func(b *bearer) (taken bool) {
			if taken = add(b, 1); !taken {
				add(b, -1)
			}
			return taken
		}
		fill := func(secret string) (taken int) {
			for b := gateway.bearer(secret); take(b); {
				taken++
			}
			return taken
		}
		greedy := func(subject string, life time.Duration) string {
			return shop.sign(token.User{Subject: subject, InFlight: 1e5, Expires: time.Now().Add(life)})
		}
		if first, renewed := fill(greedy("greedy", time.Hour)), fill(greedy("greedy", 2*time.Hour)); first < 10 || renewed > 0 {
			t.Errorf("%s: a user has got %d, and with a new token %d more", name, first, renewed)
		}
		for i := range 20 {
			fill(greedy(fmt.Sprint("greedy", i), time.Hour))
		}
		if !take(gateway.bearer(shop.user("modest"))) {
			t.Errorf("%s: a modest user is refused", name)
		}
		for i := 0; name != "connections" && fill(shop.user(fmt.Sprint("crowd", i))) > 0; i++ {
		}
		if !take(own) {
			t.Errorf("%s: the tenant's own token is refused", name)
		}
	}
}

func TestARenewedTokenBuysNoHigherRate(t *testing.T) {
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway, at := g.openForUsers(0, Config{}), time.Now()
	allows := func(subject string, life time.Duration) bool {
		return gateway.bearer(shop.sign(token.User{Subject: subject, Expires: at.Add(life)})).rate.AllowN(at, token.DefaultUserRate)
	}
	want(t, fmt.Sprint(allows("alice", time.Hour), allows("alice", 2*time.Hour), allows("bob", time.Hour)), "true false true")
}

func TestUsersTokensTakeBoundedMemory(t *testing.T) {
	g := newTestGrid(t)
	shop, store := g.addUserKey("shop"), g.addUserKey("store")
	gateway := g.openForUsers(0, Config{})
	cache, now := &gateway.bearers.users, time.Now()
	cache.limit = 256 << 10
	neighbour, busy := store.user("ann"), shop.user("busy")
	gateway.bearer(neighbour)
	held := gateway.bearer(busy)
	held.hold(pipelineWeight)
	for i := range 100 {
		gateway.bearer(shop.sign(token.User{Subject: "restless", Expires: now.Add(time.Duration(60+i) * time.Second)}))
	}
	if tokens, _ := cache.size(); tokens != 2+tokensPerUser {
		t.Errorf("%d tokens are cached", tokens)
	}
	for i := range 2000 {
		gateway.bearer(shop.user(fmt.Sprint(i)))
		if _, bytes := cache.size(); bytes > cache.limit+4<<10 {
			t.Fatalf("the cache has %d bytes", bytes)
		}
	}
	if cache.find(neighbour, now) == nil || gateway.bearer(busy).user != held.user {
		t.Error("the crowd has evicted another tenant's user, or one that holds something")
	}
	held.leave(pipelineWeight)
	for range 10 {
		cache.sweep(now.Add(2 * time.Hour))
	}
	want(t, fmt.Sprint(cache.size()), "0 0")
}

func TestAUsersPipelineEndsWithItsToken(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	shop := g.addUserKey("shop")
	gateway := g.openForUsers(0, Config{})
	secret := shop.sign(token.User{Subject: "alice", Expires: time.Now().Add(4 * time.Second)})
	conn := gateway.upgrade(secret)
	defer conn.Close()
	io.Copy(io.Discard, conn)
	eventually(t, "the token is refused", func() bool {
		response, _ := gateway.do(http.MethodGet, pipeline.Path, secret, "")
		return response.StatusCode == http.StatusUnauthorized
	})
}

func TestAUsersOpenCallGoesOnThroughTheSuccessor(t *testing.T) {
	g := newTestGrid(t)
	secret := g.addUserKey("shop").user("alice")
	response, body := forwardAs(t, g, g.openForUsers, secret, "shop:a", func() {})
	want(t, fmt.Sprint(response.StatusCode, " ", body), "200 1")
}

func TestAGatewayWhoseKeyHasEndedLetsNoUserIn(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	secret := g.addUserKey("shop").user("alice")
	gateway := g.openForUsers(0, Config{})
	want(t, gateway.post("shop:a/echo", secret, "in"), "in")
	g.change(func() { g.revoked = []string{g.key.ID()} })
	eventually(t, "the user is refused", func() bool { return gateway.post("shop:a/echo", secret, "in") == "refusal unauthenticated" })
}

// S4107.
func TestAWithdrawalNeedsOnlyLeaveToCallItsAddress(t *testing.T) {
	b := &bearer{Claims: token.Claims{Role: token.Call, Grants: []token.Grant{{Address: "shop:a", Methods: []string{"add"}}}}}
	for _, c := range []struct {
		address, method string
		deadline        uint64
		passes          bool
	}{
		{"shop:a", "admin", pipeline.Withdrawal, true}, {"shop:a", "admin", pipeline.AwaitedWithdrawal, true},
		{"shop:a", "admin", 0, false}, {"shop:a", "admin", 3, false}, {"shop:a", "$open", pipeline.Withdrawal, false}, {"shop:b", "add", pipeline.Withdrawal, false},
	} {
		call := pipeline.Call{Address: []byte(c.address), Method: []byte(c.method), Session: []byte("s"), Number: 1, FirstSent: 1, Deadline: c.deadline}
		if d := check(b, &call, true); (d == nil) != c.passes {
			t.Errorf("%+v: %v", c, d)
		}
	}
}
