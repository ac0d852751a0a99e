package client_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/slow"
)

// A shop is a tenant's service, which is open to a second tenant until it is closed.
type shop struct {
	*testing.T
	admin    *client.Client
	gateways []string
	target   // as the second tenant sees it
}

var outcomeCases = []struct {
	name    string
	cpu     float64
	resends bool // only a caller with an identity can
	run     func(*shop, caller)
}{
	{name: "closed while the reply is put off", run: func(s *shop, call caller) { // L818
		s.closeDuring(call, func() {})
	}},
	{name: "closed, and resent through another gateway", resends: true, run: func(s *shop, call caller) { // L819
		r := newRelay(s.T, s.gateways[0])
		s.gateway = "http://" + r.Addr().String()
		s.closeDuring(call, func() { r.turnTo(s.gateways[1]) })
	}},
	{name: "beyond the quota of CPU", cpu: 0.004, run: func(s *shop, call caller) { // L817
		kinds := call(s.T, s.target, "burn", "2000000", 12)
		tenant, _, _ := strings.Cut(s.address, ":")
		_, err := s.admin.Grid().SetTenant(s.Context(), connect.NewRequest(&apiv1.SetTenantRequest{Name: tenant, Quotas: &apiv1.Quotas{Cpu: new(0.0)}}))
		must(s.T, err)
		if replies := count(kinds, "reply"); replies == 0 || replies+count(kinds, "refusal") != len(kinds) || replies != s.begun() {
			s.Errorf("%d calls have run, and their callers were told %v", s.begun(), kinds)
		}
	}},
	{name: "more large replies than a service keeps", run: func(s *shop, call caller) { // S804, S805, S806
		for range 5 {
			if kinds := call(s.T, s.target, "large", "1000000", 30); count(kinds, "reply") != 30 {
				s.Fatalf("after %d calls, the callers were told %v", s.begun(), kinds)
			}
		}
	}},
}

func TestEveryKindOfCallerGetsTheOutcomesOfItsAcceptedCalls(t *testing.T) {
	slow.Only(t)
	callers := map[string]caller{"Go": goCaller, "TypeScript": typeScriptCaller(compileTypeScript(t)), "HTTP": httpCaller, "API": apiCaller, "no identity": plainCaller}
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1, Gateways: 2})
	admin, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways()[:1], Token: g.Token(), Timeout: patience})
	must(t, err)
	defer admin.Close()
	code, err := guestbuild.Dir(t.Context(), "testdata/outcomes")
	must(t, err)
	api, ctx := admin.Grid(), t.Context()
	_, err = api.CreateTenant(ctx, connect.NewRequest(&apiv1.CreateTenantRequest{Name: "guest"}))
	must(t, err)
	token, err := api.IssueToken(ctx, connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "bob", Role: "call", Tenant: "guest"}))
	must(t, err)
	shops := 0
	for _, c := range outcomeCases {
		var running sync.WaitGroup
		for name, call := range callers {
			if c.resends && name == "no identity" {
				continue
			}
			shops++
			tenant, address := fmt.Sprint("shop", shops), fmt.Sprint("shop", shops, ":s")
			_, err = api.CreateTenant(ctx, connect.NewRequest(&apiv1.CreateTenantRequest{Name: tenant, Quotas: &apiv1.Quotas{Cpu: &c.cpu}}))
			must(t, err)
			_, err = api.Deploy(ctx, connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: address}}}))
			must(t, err)
			_, err = api.SetAudience(ctx, connect.NewRequest(&apiv1.SetAudienceRequest{Address: address, Audience: &apiv1.Audience{All: true}}))
			must(t, err)
			running.Go(func() {
				t.Run(c.name+"/"+name, func(t *testing.T) {
					c.run(&shop{t, admin, g.Gateways(), target{g.Gateways()[0], token.Msg.Secret, address}}, call)
				})
			})
		}
		running.Wait()
	}
}

func count(kinds []string, kind string) int {
	return len(slices.DeleteFunc(slices.Clone(kinds), func(other string) bool { return other != kind }))
}

func (s *shop) begun() int {
	for end := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		reply, err := s.admin.Call(s.Context(), s.address, "begun", nil)
		if err == nil || time.Now().After(end) {
			must(s.T, err)
			return len(reply.Body)
		}
	}
}

// closeDuring closes the shop once a call has begun, whose reply is put off for so long that its gateway resends it and could give up.
func (s *shop) closeDuring(call caller, then func()) {
	ended := make(chan []string, 1)
	go func() { ended <- call(s.T, s.target, "later", "16", 1) }()
	for s.begun() == 0 && len(ended) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	if _, err := s.admin.Grid().SetAudience(s.Context(), connect.NewRequest(&apiv1.SetAudienceRequest{Address: s.address})); err != nil {
		s.Error(err)
	}
	then()
	if got := fmt.Sprint(<-ended, call(s.T, s.target, "large", "1", 1), s.begun()); got != "[reply] [refusal] 1" {
		s.Errorf("the call before the close, the one after it, and the count of those that ran: %s", got)
	}
}

// A relay passes connections on to a gateway.
type relay struct {
	net.Listener
	mu    sync.Mutex
	to    string
	conns []net.Conn
}

func newRelay(t *testing.T, to string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := &relay{Listener: listener, to: to}
	t.Cleanup(func() { r.Close(); r.turnTo("") })
	pass := func(to, from net.Conn) { io.Copy(to, from); to.Close() }
	go func() {
		for near, err := r.Accept(); err == nil; near, err = r.Accept() {
			r.mu.Lock()
			if far, err := net.Dial("tcp", strings.TrimPrefix(r.to, "http://")); err == nil {
				go pass(far, near)
				go pass(near, far)
			}
			r.conns = append(r.conns, near)
			r.mu.Unlock()
		}
	}()
	return r
}

// turnTo breaks all connections, and passes later ones to another gateway.
func (r *relay) turnTo(gateway string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.to = gateway
}
