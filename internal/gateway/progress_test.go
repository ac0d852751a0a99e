package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
	"meridian/internal/testing/knownbug"
)

// A slowWay is one direction of a link. Its bytes use up the time to its deadline, but nobody waits for that.
type slowWay struct {
	bytesPerSecond int // 0 is no limit
	deadline       time.Time
}

func (w *slowWay) carry(bytes int) error {
	if w.bytesPerSecond == 0 || w.deadline.IsZero() {
		return nil
	}
	if w.deadline = w.deadline.Add(-time.Duration(bytes) * time.Second / time.Duration(w.bytesPerSecond)); time.Until(w.deadline) < 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// A slowLink is the gateway's end of a connection with no buffer, and the response that it is hijacked from.
type slowLink struct {
	net.Conn
	up, down slowWay
}

func (l *slowLink) SetReadDeadline(t time.Time) error  { l.up.deadline = t; return nil }
func (l *slowLink) SetWriteDeadline(t time.Time) error { l.down.deadline = t; return nil }
func (l *slowLink) Header() http.Header                { return http.Header{} }
func (l *slowLink) WriteHeader(int)                    {}

func (l *slowLink) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return l, bufio.NewReadWriter(bufio.NewReader(l), nil), nil
}

func (l *slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 1400)])
	if err := l.up.carry(n); err != nil {
		return 0, err
	}
	return n, err
}

func (l *slowLink) Write(p []byte) (int, error) {
	if err := l.down.carry(len(p)); err != nil {
		return 0, err
	}
	return l.Conn.Write(p)
}

// A slowClient is the other end. It reads only when it is asked for an outcome.
type slowClient struct {
	conn  net.Conn
	in    *bufio.Reader
	frame wire.Reader
}

func (g *testGateway) slowClient(b *bearer, up, down int) *slowClient {
	near, far := net.Pipe()
	g.Cleanup(func() { near.Close() })
	near.SetDeadline(time.Now().Add(5 * time.Minute))
	r := httptest.NewRequest(http.MethodGet, pipeline.Path, nil)
	r.Header.Set("Upgrade", pipeline.Protocol)
	go g.servePipeline(&slowLink{Conn: far, up: slowWay{bytesPerSecond: up}, down: slowWay{bytesPerSecond: down}}, r, b)
	c := &slowClient{conn: near, in: bufio.NewReader(near)}
	if _, err := http.ReadResponse(c.in, r); err != nil {
		g.Fatal(err)
	}
	return c
}

// send makes the first call of a session of its own, or resends it.
func (c *slowClient) send(tag uint64, method string, bodyBytes int) error {
	var batch pipeline.Batch
	batch.AddCall(&pipeline.Call{
		Tag: tag, Address: []byte("s"), Method: []byte(method), Session: fmt.Append(nil, tag), Number: 1, Body: make([]byte, bodyBytes), Timeout: 120_000,
	})
	return batch.Flush(c.conn)
}

func (c *slowClient) next() (o pipeline.Outcome, err error) {
	for !c.frame.More() {
		frame, err := pipeline.ReadFrame(c.in)
		if err != nil {
			return o, err
		}
		c.frame = wire.Read(frame)
	}
	o.Read(&c.frame)
	return o, c.frame.Err()
}

// S2021
func TestAPipelineLastsWhileItsFramesAdvanceAndNotWhileTheyTrickle(t *testing.T) {
	for _, c := range []struct {
		up, down int // bytes a second
		lasts    bool
	}{{32_000, 0, true}, {0, 32_000, true}, {4000, 4000, true}, {500, 0, false}, {0, 500, false}} {
		t.Run(fmt.Sprintf("up=%d,down=%d", c.up, c.down), func(t *testing.T) {
			g := newTestGrid(t)
			gateway := g.open(0, Config{})
			b := gateway.bearer(g.token(token.Claims{Role: token.Call}))
			client := gateway.slowClient(b, c.up, c.down)
			client.send(1, "echo", grid.MaxBodyBytes)
			o, err := client.next()
			if c.lasts && (err != nil || len(o.Body) != grid.MaxBodyBytes) || !c.lasts && err != io.EOF {
				t.Errorf("%d bytes came, and %v", len(o.Body), err)
			}
			client.conn.Close()
			gateway.awaitFree(b)
			eventually(t, "no frame is charged", func() bool { return b.frames.TryAcquire(maxFramesBytes) })
		})
	}
}

// A slow pipeline that is never closed would otherwise keep a small call waiting for minutes.
func TestSmallOutcomesOvertakeLargeOnesAndWhatIsReadIsNotCharged(t *testing.T) {
	const large = 20
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	b := gateway.bearer(g.token(token.Claims{Role: token.Call}))
	client := gateway.slowClient(b, 0, 0)
	for tag := range uint64(large) {
		client.send(tag+1, "echo", grid.MaxBodyBytes)
	}
	eventually(t, "all replies wait", func() bool { return b.unsent.Load() >= large*grid.MaxBodyBytes })
	for range large / 2 {
		client.next()
	}
	eventually(t, "half of them are charged", func() bool { return b.unsent.Load() == large/2*grid.MaxBodyBytes })
	client.send(large+1, "add", 0)
	eventually(t, "the small reply waits", func() bool { return b.unsent.Load() > large/2*grid.MaxBodyBytes })
	for before := 0; ; before++ {
		if o, err := client.next(); err != nil || o.Code != outcome.Replied || before > 1 {
			t.Fatalf("after %d large replies: %v, %v", before, o.Code, err)
		} else if o.Tag == large+1 {
			return
		}
	}
}

const backlogCalls, backlogOthers = 30, maxUnsentBytes - 12<<20

// backlog returns a client that has yet to read backlogCalls large replies, though its token's others leave room for only some.
func backlog(t *testing.T, g *testGrid) (*testGateway, *bearer, *slowClient) {
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	want(t, gateway.post("s/add", secret, ""), "1")
	b := gateway.bearer(secret)
	client := gateway.slowClient(b, 0, 0)
	gateway.addUnsent(b, backlogOthers)
	for tag := range uint64(backlogCalls) {
		if err := client.send(tag+1, "echo", grid.MaxBodyBytes); err != nil {
			t.Fatalf("call %d: %v", tag+1, err)
		}
	}
	eventually(t, "all calls have been answered", func() bool { return g.kept("s") > backlogCalls && b.calls.Load() == 0 })
	return gateway, b, client
}

// S2022
func TestAPipelineWithTooManyLargeRepliesStaysOpenAndDeliversThemAll(t *testing.T) {
	gateway, b, client := backlog(t, newTestGrid(t))
	for replied, timeouts := map[uint64]bool{}, 0; len(replied) < backlogCalls; {
		switch o, err := client.next(); {
		case err != nil || b.unsent.Load() > maxUnsentBytes:
			t.Fatalf("after %d replies %d bytes are charged: %v", len(replied), b.unsent.Load(), err)
		case o.Code == outcome.Replied && len(o.Body) == grid.MaxBodyBytes && !replied[o.Tag]:
			replied[o.Tag] = true
		case o.Code != outcome.Timeout || o.Route.Epoch == 0:
			t.Fatalf("call %d ended as %v, at %v", o.Tag, o.Code, o.Route)
		case len(replied) < 3 && timeouts > len(replied):
			t.Fatalf("%d resends are asked for, though only %d replies have left", timeouts+1, len(replied))
		default:
			timeouts++
			client.send(o.Tag, "echo", grid.MaxBodyBytes)
		}
	}
	gateway.addUnsent(b, -backlogOthers)
	client.conn.Close()
	gateway.awaitFree(b)
	eventually(t, "no small outcome is charged", func() bool { return b.unsentSmall.Load() == 0 })
}

// S2160. Each pipeline has only a few replies, and together they have filled their token's room.
func TestNoPipelineIsClosedForTheLargeRepliesOfManyOthers(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	b := gateway.bearer(g.token(token.Claims{Role: token.Call}))
	reply := &pipeline.Outcome{Code: outcome.Replied, Body: make([]byte, grid.MaxBodyBytes)}
	var pipes []*pipe
	for range 100 {
		pipes = append(pipes, &pipe{gateway: gateway.Gateway, bearer: b, cancel: func(err error) { t.Fatal(err) }})
	}
	for _, p := range pipes {
		for range 4 {
			p.answer(reply)
		}
	}
	for _, p := range pipes {
		if p.answer(new(pipeline.Outcome)); len(p.unsent.large) == 0 {
			t.Fatal("a pipeline has no reply to send")
		}
	}
	if charged := b.unsent.Load(); charged <= maxUnsentBytes || charged > maxUnsentBytes+int64(len(pipes))*turnBytes {
		t.Errorf("%d bytes are charged", charged)
	}

	var closed error
	pipes[0].cancel = func(err error) { closed = err }
	answerSmall := func(bytes int) {
		for range bytes / maxCopiedBytes {
			pipes[0].answer(&pipeline.Outcome{Body: make([]byte, maxCopiedBytes)})
		}
	}
	if answerSmall(unsentReserve / 2); closed != nil { // S2191
		t.Errorf("small outcomes have no room of their own: %v", closed)
	}
	answerSmall(unsentReserve / 2)
	if closed != errUnread {
		t.Errorf("small outcomes have piled up beyond the limit, and the pipeline's error is %v", closed)
	}
	for _, p := range pipes {
		p.discard()
	}
	if small := b.unsentSmall.Load(); small != 0 {
		t.Errorf("%d bytes of small outcomes stay charged", small)
	}
}

// P2150.
func TestLargeOutcomesGetHalfOfATurnBesideManySmallOnes(t *testing.T) {
	var waiting, turn unsent
	for range 1500 {
		waiting.add(&pipeline.Outcome{Body: make([]byte, 4000)}, time.Now)
	}
	for range 100 {
		waiting.add(&pipeline.Outcome{Body: make([]byte, 200_000)}, time.Now)
	}
	waiting.takeTurn(&turn, time.Now())
	if small, large := turn.batch.Len(), len(turn.large)*200_000; small < 1500*4000 || large < small || large > small+200_000 {
		t.Errorf("a turn has %d bytes of small outcomes, and %d of large ones", small, large)
	}
}

// P2152.
func TestSlowUploadsLeaveRoomForTheirTokensSmallCalls(t *testing.T) {
	callBesideSlowUploads(t, 0, time.Minute)
}

func TestSlowUploadsLeaveRoomForTheirTokensLargerCalls(t *testing.T) {
	if !knownbug.Open(t, "P2192", `the quick call got .* i/o timeout`) {
		callBesideSlowUploads(t, 40_000, 3*time.Second)
	}
}

func callBesideSlowUploads(t *testing.T, bodyBytes int, patience time.Duration) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	b := gateway.bearer(g.token(token.Claims{Role: token.Call}))
	var batch pipeline.Batch
	var frame bytes.Buffer
	batch.AddCall(&pipeline.Call{Tag: 1, Body: make([]byte, grid.MaxBodyBytes)})
	batch.Flush(&frame)
	var uploaders []*slowClient
	for range 2 * maxFramesBytes / grid.MaxBodyBytes {
		c := gateway.slowClient(b, 0, 0)
		c.conn.Write(frame.Bytes()[:100])
		uploaders = append(uploaders, c)
	}
	eventually(t, "some uploads wait", func() bool { return !b.arriving.TryAcquire(0) || !b.frames.TryAcquire(0) })
	quick := gateway.slowClient(b, 0, 0)
	quick.conn.SetDeadline(time.Now().Add(patience))
	quick.send(1, "add", bodyBytes)
	if o, err := quick.next(); err != nil || o.Code != outcome.Replied {
		t.Errorf("the quick call got %v, %v", o.Code, err)
	}
	for _, c := range append(uploaders, quick) {
		c.conn.Close()
	}
	eventually(t, "no frame is arriving", func() bool { return b.arriving.TryAcquire(maxArrivingBytes) })
	eventually(t, "no frame is charged", func() bool { return b.frames.TryAcquire(maxFramesBytes) })
}
