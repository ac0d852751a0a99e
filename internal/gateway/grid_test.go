package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/registry/request"
)

// A testGrid plays two groups and the registry, of one replica each, to real gateways. Every address that
// begins with "s" is a service that replies with how many calls it has run. The method "reject" is rejected,
// "echo" replies with its body, "crowded" reports a long queue, and "hang" is never answered.
type testGrid struct {
	testing.TB
	key token.Key

	mu        sync.Mutex
	routers   map[uint16]*router.Router
	services  []*testService
	byAddress map[string]*testService
	revoked   []string
	userKeys  keyList
	named     int             // addresses and services, in all questions
	tenants   []*apiv1.Tenant // each version of the only one
	noAnswers bool            // from the registry
	behind    bool            // the registry's leader has yet to apply the revocations, unless it is asked to confirm its answer
	loss      float64         // of frames of calls and answers
	deaf      *router.Router  // it is given no answer to a call
	mute      bool            // no question is answered
	noErasFor *router.Router  // it is told no era
	eraless   int             // attempts at calls that had no era
	peers     int             // how many gateways know of each other
	ahead     time.Duration   // the groups' time, of the gateways' clocks
	timeless  bool            // no leader tells that time
	routed    atomic.Bool     // a frame has come for a call or a query
}

type testService struct {
	id       grid.ServiceID
	route    grid.Route
	runs     int
	sessions map[grid.SessionID]*testSession
}

type testSession struct {
	ran, dropped uint64
	saved        map[uint64]grid.Answer
	early        map[uint64]grid.ClientCall
}

func newTestGrid(t testing.TB) *testGrid {
	return &testGrid{TB: t, key: token.NewKey(), routers: map[uint16]*router.Router{}, byAddress: map[string]*testService{}}
}

func (g *testGrid) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

type testNetwork struct {
	*testGrid
	gateway uint16
}

func (testNetwork) RoundTrip(grid.NodeID) time.Duration { return 0 }

func (n testNetwork) Send(to grid.NodeID, _ grid.Channel, frame []byte) {
	n.mu.Lock()
	if peer := n.routers[to.Index]; to.Group == grid.Gateways {
		if n.mu.Unlock(); peer != nil {
			peer.Receive(grid.NodeID{Group: grid.Gateways, Index: n.gateway}, frame)
		}
		return
	}
	replies, routers := n.take(n.gateway, to.Group, frame), map[uint16]*router.Router{}
	for gateway := range replies {
		if r := n.routers[gateway]; r != n.deaf || grid.FrameKind(frame[0]) != grid.FrameCalls {
			routers[gateway] = r
		}
	}
	n.mu.Unlock()
	for gateway, reply := range replies {
		if r := routers[gateway]; r != nil {
			r.Receive(to, reply)
		}
	}
}

func (g *testGrid) leadersFrame() []byte {
	if g.timeless {
		return grid.Leadership{Term: 1, Known: true}.Frame()
	}
	return grid.GroupTime{Wall: grid.Time(time.Now().Add(g.ahead).UnixNano())}.Append(grid.Leadership{Term: 1, Known: true}.FrameWithCount(0))
}

func (g *testGrid) take(gateway uint16, group grid.GroupID, frame []byte) map[uint16][]byte {
	replies := map[uint16][]byte{}
	switch grid.FrameKind(frame[0]) {
	case grid.FrameProbe:
		replies[gateway] = g.leadersFrame()
	case grid.FrameAsk:
		id, body, _ := grid.DecodeExchange(frame[1:])
		if !g.mute && (group != grid.Registry || !g.noAnswers) {
			report := g.report(body)
			if g.routers[gateway] == g.noErasFor {
				report.Eras = nil
			}
			replies[gateway] = grid.AppendExchange(nil, grid.FrameResponse, id, control.Append(nil, report))
		}
	case grid.FrameSubmit:
		id, _, _ := grid.DecodeExchange(frame[1:])
		replies[gateway] = grid.AppendExchange(nil, grid.FrameResponse, id, nil)
	case grid.FrameCalls:
		g.routed.Store(true)
		for r, lost := wire.Read(frame[1:]), rand.Float64() < g.loss; r.More() && !lost; {
			var c grid.ClientCall
			if message := r.Bytes(); grid.Kind(message[0]) != grid.KindTurnBack {
				c.Decode(message)
				g.deliver(group, c, replies)
			}
		}
		if rand.Float64() < g.loss {
			return nil
		}
	case grid.FrameQueries:
		g.routed.Store(true)
	}
	return replies
}

// testEra is that of every service.
const testEra = 77

func (g *testGrid) report(body []byte) *control.Report {
	var q control.Question
	var query request.Query
	proto.Unmarshal(body, &q)
	proto.Unmarshal(q.GetRegistry(), &query)
	report := &control.Report{Rows: new(control.Rows), Load: new(control.Load)}
	g.named += len(q.GetResolve().GetAddresses()) + len(q.GetLoad().GetServices())
	if asked := q.GetEras().GetServices(); asked != nil {
		report.Eras = &control.Eras{Eras: slices.Repeat([]uint64{testEra}, len(asked))}
	}
	if query.GetRevocations() {
		report.Registry = control.Append(nil, request.NewResponse(&request.Revocations{Ids: g.revoked, TenantsVersion: uint64(len(g.tenants)), UserKeys: g.userKeys.message(query.UserKeysKnown)}, nil))
		if g.behind && !q.Confirmed {
			report.Registry = control.Append(nil, request.NewResponse(new(request.Revocations), nil))
		}
	}
	if query.GetTenants() != nil {
		report.Registry = control.Append(nil, request.NewResponse(&apiv1.ListTenantsResponse{Tenants: g.tenants[max(0, len(g.tenants)-1):]}, nil))
	}
	if query.GetSurvey() != nil {
		report.Registry = control.Append(nil, request.NewResponse(&request.Survey{Groups: []*apiv1.Group{{Group: 0}, {Group: 1}}}, nil))
	}
	for _, address := range q.GetResolve().GetAddresses() {
		if !strings.HasPrefix(address, "s") {
			continue
		}
		s := g.byAddress[address]
		if s == nil {
			s = &testService{id: grid.ServiceID(len(g.services) + 1), route: grid.Route{Owner: 1, Epoch: 1}, sessions: map[grid.SessionID]*testSession{}}
			g.services, g.byAddress[address] = append(g.services, s), s
		}
		row := &control.Row{Service: uint32(s.id), Address: address, Owner: uint32(s.route.Owner), Epoch: uint32(s.route.Epoch)}
		if tenant, _, has := strings.Cut(address, ":"); has {
			row.Access = &control.Access{Tenant: tenant}
		}
		report.Rows.Rows = append(report.Rows.Rows, row)
	}
	return report
}

func (g *testGrid) deliver(group grid.GroupID, c grid.ClientCall, replies map[uint16][]byte) {
	if c.Era == 0 && c.Received < c.Number {
		g.eraless++
	}
	s := g.services[c.To-1]
	session := s.sessions[c.Session]
	if session == nil {
		session = &testSession{saved: map[uint64]grid.Answer{}, early: map[uint64]grid.ClientCall{}}
		s.sessions[c.Session] = session
	}
	a := grid.Answer{Service: s.id, Session: c.Session, Number: c.Number, Route: s.route}
	switch {
	case group != s.route.Owner:
		a.Status, a.Attempt = grid.Moved, c.Attempt
	case c.Received == c.Number:
		for ; session.dropped < min(c.Received, session.ran); session.dropped++ {
			delete(session.saved, session.dropped+1)
		}
		a.Status, a.Attempt = grid.Expired, c.Attempt
	case c.Number <= session.dropped || string(c.Method) == "forgotten":
		a.Status, a.Attempt = grid.Expired, c.Attempt
	case c.Number <= session.ran:
		a = session.saved[c.Number]
	case string(c.Method) == "hang":
		return
	case c.Received > session.ran:
		a.Status, a.Attempt = grid.UnknownSession, c.Attempt
	case c.Number > session.ran+1:
		session.early[c.Number] = c
		return
	default:
		if string(c.Method) == "reject" {
			a.Status, a.Body = grid.Rejected, append([]byte("no funds"), c.Body...)
		} else if string(c.Method) == "echo" {
			a.Body = c.Body
		} else if string(c.Method) == "crowded" {
			a.Wait = time.Second
		} else {
			s.runs++
			a.Body = strconv.AppendInt(nil, int64(s.runs), 10)
		}
		for ; session.dropped < c.Received; session.dropped++ {
			delete(session.saved, session.dropped+1)
		}
		session.ran, session.saved[c.Number] = c.Number, a
	}
	if replies[c.Gateway] == nil {
		replies[c.Gateway] = []byte{byte(grid.FrameAnswers)}
	}
	replies[c.Gateway] = a.Append(replies[c.Gateway])
	if next, ok := session.early[session.ran+1]; ok {
		delete(session.early, next.Number)
		g.deliver(group, next, replies)
	}
}

type testGateway struct {
	*Gateway
	testing.TB
	url  string
	stop func()
}

func (g *testGrid) open(index uint16, cfg Config) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		g.Fatal(err)
	}
	w := process.New(testNetwork{g, index}, new(process.Clock))
	cfg.Key, cfg.Router = g.key, router.New(router.Config{Gateway: index, Gateways: router.FixedGateways(g.peers), Groups: 2, Sizes: grid.AllOf(1)}, w)
	cfg.Fanout = fanout.New(endlessTopics{}, w, nil)
	var greeting []byte
	g.change(func() { g.routers[index], greeting = cfg.Router, g.leadersFrame() })
	for _, group := range []grid.GroupID{0, 1, grid.Registry} {
		cfg.Router.Receive(grid.NodeID{Group: group}, greeting)
	}
	cfg.Groups, cfg.Sizes, cfg.Check = []grid.GroupID{0, 1}, grid.AllOf(1), func([]byte) error { return nil }
	gateway, err := New(cfg)
	if err != nil {
		g.Fatal(err)
	}
	served := make(chan error, 1)
	go func() { served <- gateway.Serve(listener) }()
	stop := sync.OnceFunc(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		gateway.Shutdown(ctx)
		w.Stop()
		if err := <-served; err != nil {
			g.Error(err)
		}
	})
	g.Cleanup(stop)
	scheme := "http://"
	if cfg.TLS != nil {
		scheme = "https://"
	}
	return &testGateway{gateway, g.TB, scheme + listener.Addr().String(), stop}
}

func (g *testGrid) token(c token.Claims) string {
	if c.Subject == "" {
		c.Subject = "ada"
	}
	if c.Expires.IsZero() {
		c.Expires = time.Now().Add(time.Hour)
	}
	secret, err := g.key.Sign(c)
	if err != nil {
		g.Fatal(err)
	}
	return secret
}

func (g *testGrid) client(cfg client.Config) *client.Client {
	if cfg.Token == "" {
		cfg.Token = g.token(token.Claims{Role: token.Call})
	}
	c, err := client.Dial(g.Context(), cfg)
	if err != nil {
		g.Fatal(err)
	}
	g.Cleanup(func() { c.Close() })
	return c
}

// do sends a request with headers given as names and values, and returns the response with its body.
func (g *testGateway) do(method, path, secret, body string, headers ...string) (*http.Response, string) {
	g.Helper()
	r, _ := http.NewRequest(method, g.url+path, strings.NewReader(body))
	if secret != "" {
		r.Header.Set("Authorization", "Bearer "+secret)
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		g.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response, string(text)
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// kept counts the outcomes that a service keeps.
func (g *testGrid) kept(address string) (outcomes int) {
	g.change(func() {
		for _, session := range g.byAddress[address].sessions {
			outcomes += len(session.saved)
		}
	})
	return outcomes
}
