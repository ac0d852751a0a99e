package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/token"
	"meridian/internal/platform/connlimit"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
)

// These count bytes and requests, and stop the router where that matters, so the machine's speed changes nothing.

// stopRouter keeps the router's lane busy until resume is called.
func (g *testGateway) stopRouter() (resume func()) {
	stopped, resumed := make(chan struct{}), make(chan struct{})
	go g.cfg.Router.Then(func() {
		close(stopped)
		<-resumed
	})
	<-stopped
	resume = sync.OnceFunc(func() { close(resumed) })
	g.Cleanup(resume)
	return resume
}

func (g *testGateway) bearer(secret string) *bearer {
	b, err := g.bearers.check("Bearer "+secret, time.Now())
	if err != nil {
		g.Fatal(err)
	}
	return b
}

func (g *testGateway) awaitFree(b *bearer) {
	eventually(g, "nothing is charged", func() bool {
		return g.room.Load() == 0 && g.unsent.Load() == 0 && b.room.Load() == 0 && b.unsent.Load() == 0 && b.open.Load() == 0
	})
}

// deafPost returns a function that posts over HTTP/2, and reads only the response's status: 0 if it is broken off.
func (g *testGateway) deafPost() func(ctx context.Context, path, secret string, body []byte, headers ...string) int {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	g.Cleanup(transport.CloseIdleConnections)
	return func(ctx context.Context, path, secret string, body []byte, headers ...string) int {
		r, _ := http.NewRequestWithContext(ctx, http.MethodPost, g.url+path, bytes.NewReader(body))
		r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/proto"}, "Accept-Encoding": {"identity"}}
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		response, err := transport.RoundTrip(r)
		if err != nil {
			return 0
		}
		return response.StatusCode
	}
}

func encoded(m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return b
}

func zipped(b []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(b)
	w.Close()
	return out.Bytes()
}

func TestAnUnreadReplyIsChargedAndThenRefusesCalls(t *testing.T) {
	body := make([]byte, grid.MaxBodyBytes)
	for path, request := range map[string][]byte{
		callPath + "s/echo":            body,
		apiv1connect.GridCallProcedure: encoded(&apiv1.CallRequest{Address: "s", Method: "echo", Body: body}),
	} {
		g := newTestGrid(t)
		gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
		post, b := gateway.deafPost(), gateway.bearer(secret)
		ctx, hangUp := context.WithCancel(t.Context())
		if status := post(ctx, path, secret, request); status != http.StatusOK || b.unsent.Load() < grid.MaxBodyBytes {
			t.Errorf("%s: %d, and %d bytes are charged", path, status, b.unsent.Load())
		}
		gateway.addUnsent(b, maxUnsentBytes*3/4)
		if status := post(ctx, path, secret, request); status != http.StatusTooManyRequests {
			t.Errorf("%s: %d", path, status)
		}
		want(t, gateway.post("s/add", g.token(token.Claims{Role: token.Call}), ""), "1")
		gateway.addUnsent(b, -maxUnsentBytes*3/4)
		hangUp()
		gateway.awaitFree(b)
	}
}

func TestACompressedReplyIsChargedForWhatItWas(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	body := make([]byte, grid.MaxBodyBytes)
	rand.Read(body[:16<<10])
	request := encoded(&apiv1.CallRequest{Address: "s", Method: "echo", Body: body})
	gateway.deafPost()(t.Context(), apiv1connect.GridCallProcedure, secret, request, "Accept-Encoding", "gzip")
	if charged := gateway.unsent.Load(); charged < grid.MaxBodyBytes {
		t.Errorf("%d bytes are charged", charged)
	}
}

func TestAReplyWithNoRoomNeverPassesForAnEmptyOneOrARefusal(t *testing.T) {
	body := make([]byte, 32<<10)
	for _, c := range []struct {
		path    string
		request []byte
		status  string
	}{
		{callPath + "s/echo", body, "0"},
		{apiv1connect.GridCallProcedure, encoded(&apiv1.CallRequest{Address: "s", Method: "echo", Body: body}), "503"},
	} {
		g := newTestGrid(t)
		gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
		post, b, resume := gateway.deafPost(), gateway.bearer(secret), gateway.stopRouter()
		ctx, hangUp := context.WithCancel(t.Context())
		status := make(chan int)
		go func() { status <- post(ctx, c.path, secret, c.request) }()
		eventually(t, "the call is in", func() bool { return b.calls.Load() == 1 })
		gateway.addUnsent(b, maxUnsentBytes)
		resume()
		want(t, fmt.Sprint(<-status), c.status)
		gateway.addUnsent(b, -maxUnsentBytes)
		hangUp()
		gateway.awaitFree(b)
	}
}

func TestAnAbandonedRequestIsChargedUntilTheRouterLetsGo(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Operate})
	post, b, resume := gateway.deafPost(), gateway.bearer(secret), gateway.stopRouter()
	request := zipped(encoded(&apiv1.WhereRequest{Address: "s"}))
	var clients sync.WaitGroup
	var sent atomic.Int64
	for range 64 {
		clients.Go(func() {
			for status := 0; status != http.StatusTooManyRequests; {
				ctx, hangUp := context.WithCancel(t.Context())
				status = post(ctx, apiv1connect.GridWhereProcedure, secret, request, "Content-Encoding", "gzip", "Connect-Timeout-Ms", "50")
				hangUp()
				if sent.Add(1) > 20_000 {
					t.Error("no request is refused")
					return
				}
			}
		})
	}
	if clients.Wait(); b.room.Load() < 512 {
		t.Errorf("%d units of room are charged", b.room.Load())
	}
	resume()
	gateway.awaitFree(b)
}

func TestAPipelineIsNotReadWhileItsFramesWaitForTheRouter(t *testing.T) {
	const frames = 4 * maxFramesBytes / (2 * grid.MaxBodyBytes)
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	conn, b, resume := gateway.upgrade(secret), gateway.bearer(secret), gateway.stopRouter()
	go io.Copy(io.Discard, conn)
	written := make(chan struct{})
	go func() {
		defer close(written)
		var batch pipeline.Batch
		for n, padding := uint64(1), make([]byte, 2*grid.MaxBodyBytes); n <= frames; n++ {
			call := pipeline.Call{Address: []byte("s"), Method: []byte("add"), Session: []byte("x"), Number: n}
			batch.AddCall(&call)
			call.Body = padding // it is refused, and the small call pins it
			batch.AddCall(&call)
			batch.Flush(conn)
		}
	}()
	eventually(t, "the pipeline waits", func() bool { return !b.frames.TryAcquire(0) || b.calls.Load() == frames })
	if calls := b.calls.Load(); calls > frames/4 {
		t.Errorf("%d frames are held", calls)
	}
	resume()
	<-written
	conn.Close()
	gateway.awaitFree(b)
	eventually(t, "no frame is charged", func() bool { return b.frames.TryAcquire(maxFramesBytes) })
}

// Small calls fit the frames' room by the million, and everyone else's would wait behind them on the router's lane.
func TestOneTokenHasOnlySoManyCallsWaitingForTheRouter(t *testing.T) {
	const calls = 3 * maxQueuedCalls
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	conn, b, resume := gateway.upgrade(secret), gateway.bearer(secret), gateway.stopRouter()
	go io.Copy(io.Discard, conn)
	var batch pipeline.Batch
	for n := range uint64(calls) {
		batch.AddCall(&pipeline.Call{Address: []byte("s"), Method: []byte("add"), Session: []byte("x"), Number: n + 1})
	}
	written := make(chan error, 1)
	go func() { written <- batch.Flush(conn) }()
	eventually(t, "the pipeline waits", func() bool { return !b.queued.TryAcquire(0) || b.calls.Load() == calls })
	if held := b.calls.Load(); held > 2*maxQueuedCalls {
		t.Errorf("%d calls wait", held)
	}
	resume()
	<-written
	conn.Close()
	gateway.awaitFree(b)
	eventually(t, "no call is counted", func() bool { return b.queued.TryAcquire(maxQueuedCalls) })
}

func TestAbsurdRequestsAreRefusedBeforeTheRouter(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Operate})
	gateway.stopRouter()
	long, module := strings.Repeat("a", 1000), &apiv1.Module{Hash: []byte("h")}
	for _, c := range []struct {
		procedure, why string
		request        proto.Message
	}{
		{"Where", "too long", &apiv1.WhereRequest{Address: long}},
		{"Delete", "too long", &apiv1.DeleteRequest{Address: long}},
		{"Upgrade", "too long", &apiv1.UpgradeRequest{Address: "s", Module: &apiv1.Module{Hash: []byte(long)}}},
		{"Order", "too long", &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: long}}}},
		{"Deploy", "at most 50000", &apiv1.DeployRequest{Module: module, Services: slices.Repeat([]*apiv1.NewService{{}}, 50_001)}},
		{"Deploy", "values", &apiv1.DeployRequest{Module: module, Services: slices.Repeat([]*apiv1.NewService{{}}, maxValues+9)}},
		{"Cancel", "values", &apiv1.CancelRequest{Ids: make([]uint64, maxValues+9)}},
		{"Top", "at most 50000", &apiv1.TopRequest{Addresses: make([]string, 50_001)}},
	} {
		text, _ := protojson.Marshal(c.request)
		for kind, body := range map[string][]byte{"application/proto": encoded(c.request), "application/json": text} {
			response, got := gateway.do(http.MethodPost, "/meridian.v1.Grid/"+c.procedure, secret, string(body), "Content-Type", kind, "Connect-Timeout-Ms", "20000")
			if response.StatusCode != http.StatusBadRequest || !strings.Contains(got, c.why) {
				t.Errorf("%s as %s: %s", c.procedure, kind, got)
			}
		}
	}
	gateway.awaitFree(gateway.bearer(secret))
}

// askAndNeverRead opens a connection of HTTP/2 whose streams have no window, and asks for /healthz on some of them. It
// calls closed when the gateway hangs up.
func (g *testGateway) askAndNeverRead(streams uint32, moreHeaders string, closed func()) {
	frame := func(kind, flags byte, stream uint32, content string) string {
		return string(binary.BigEndian.AppendUint32([]byte{0, 0, byte(len(content)), kind, flags}, stream)) + content
	}
	out := "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, "\x00\x04\x00\x00\x00\x00")
	for stream := range streams {
		out += frame(1, 5, 2*stream+1, "\x82\x86\x01\x01g\x04\x08/healthz"+moreHeaders)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(g.url, "http://"))
	if err != nil {
		g.Fatal(err)
	}
	g.Cleanup(func() { conn.Close() })
	io.WriteString(conn, out)
	go func() {
		io.Copy(io.Discard, conn)
		closed()
	}()
}

// A connection whose requests have timed out stays for two minutes more, so only the bounds close these in time.
func TestStrangersShareASmallBoundAndCannotKeepOthersOut(t *testing.T) {
	for name, c := range map[string]struct {
		streams uint32
		headers string
		kept    int64
	}{
		"requests":           {maxStreams, "", maxStrangeRequests / maxStreams},
		"malformed requests": {1, "\x00\x02te\x01x", maxStrangeConnections}, // which the server answers by itself
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGrid(t)
			gateway := g.open(0, Config{})
			var closed atomic.Int64
			for range 2 * c.kept {
				gateway.askAndNeverRead(c.streams, c.headers, func() { closed.Add(1) })
			}
			eventually(t, "the oldest are closed", func() bool { return closed.Load() >= c.kept })
			_, health := gateway.do(http.MethodGet, "/healthz", "", "")
			want(t, health+gateway.post("s/add", g.token(token.Claims{Role: token.Call}), ""), "ok\n1")
		})
	}
}

type countedConn struct {
	net.Conn
	closed *atomic.Int64
}

func (c *countedConn) Close() error {
	c.closed.Add(1)
	return nil
}

func TestOnlyConnectionsThatHaveShownNoTokenArePushedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := strangers{files: connlimit.NewPool(4 * maxNewcomers)}
		var known, others atomic.Int64
		s.meet(&countedConn{closed: &known}).recognise(&bearer{account: new(account)}, false)
		for range maxNewcomers + 3 {
			s.meet(&countedConn{closed: &others})
		}
		synctest.Wait()
		want(t, fmt.Sprint(known.Load(), others.Load()), "0 3")
	})
}

func (c *countedConn) Read(p []byte) (int, error) { return len(p), nil }

func TestATokensWaitingConnectionsAreBoundedByWhatTheyHaveSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := strangers{files: connlimit.NewPool(4 * maxNewcomers)}
		var served, others, own atomic.Int64
		b := &bearer{account: new(account)}
		meet := func(b *bearer, closed *atomic.Int64) *visitor {
			v := s.meet(&countedConn{closed: closed})
			v.recognise(b, false)
			v.Read(make([]byte, 2*mostWeight))
			return v
		}
		meet(b, &served).admit()
		meet(&bearer{account: new(account)}, &others)
		for range maxNewcomers*leastWeight/mostWeight + 3 {
			meet(b, &own).admit()()
		}
		synctest.Wait()
		want(t, fmt.Sprint(served.Load(), others.Load(), own.Load()), "0 0 3")
	})
}

func TestATokenPaysForOnlySoManyBusyConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := strangers{files: connlimit.NewPool(4 * maxNewcomers)}
		var closed atomic.Int64
		b := &bearer{account: new(account)}
		begin := func() (*visitor, bool) {
			v := s.meet(&countedConn{closed: &closed})
			followVisitor(v, http.StateIdle)
			followVisitor(v, http.StateActive)
			return v, v.recognise(b, true)
		}
		first, _ := begin()
		paid := 1
		for range maxBusyConnections + maxStrangeConnections + 2 {
			if _, ok := begin(); ok {
				paid++
			}
		}
		followVisitor(first, http.StateIdle)
		_, again := begin()
		synctest.Wait()
		want(t, fmt.Sprint(paid, closed.Load(), again), fmt.Sprint(maxBusyConnections, 4, true))
	})
}

// P1124: each connection's handler runs only once all of them have had their chance to begin a request.
func TestABurstOfNewConnectionsWithTokensLosesNone(t *testing.T) {
	for delay, wanted := range map[time.Duration]string{time.Microsecond: "0 closed, 1000 let in", time.Minute: "872 closed, 128 let in"} {
		synctest.Test(t, func(t *testing.T) {
			s := strangers{files: connlimit.NewPool(4 * maxNewcomers)}
			var closed, letIn atomic.Int64
			var all sync.WaitGroup
			for i := range 1000 {
				all.Go(func() {
					v := s.meet(&countedConn{closed: &closed})
					time.Sleep(time.Duration(i))
					followVisitor(v, http.StateIdle)
					followVisitor(v, http.StateActive)
					if time.Sleep(delay); v.recognise(&bearer{account: new(account)}, true) {
						letIn.Add(1)
					}
				})
			}
			all.Wait()
			synctest.Wait()
			want(t, fmt.Sprintf("%d closed, %d let in", closed.Load(), letIn.Load()), wanted)
		})
	}
}
