package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/gateway/admin"
	"meridian/internal/platform/connlimit"
	"meridian/internal/protocol/grid"
)

const (
	// maxStreams is how many requests one connection of HTTP/2 may have open. Each takes about 20 KiB.
	maxStreams = 100
	// maxStrangeRequests bounds the open requests that no token pays for.
	maxStrangeRequests = 2048
	// maxStrangeConnections bounds the busy connections of HTTP/2 that no token pays for, and maxBusyConnections those
	// of one token. The server answers malformed requests by itself, so those can only be counted by their connections.
	maxStrangeConnections, maxBusyConnections = 128, 256

	// maxOtherGoroutines take about 3 GiB, and allow for the open calls of five tenants: see swamped.
	maxOtherGoroutines, goroutinesPerListener = 160_000, 3

	// A connection on which no request is let in may be in the middle of its headers, which take twenty times their size.
	// So it weighs byteWeight for each byte that has ever been read from it, within these bounds.
	byteWeight, leastWeight, mostWeight = 3, 2 << 10, 32 << 10
	// maxNewcomers bounds such connections, at their least weight: those of all strangers, and those of each token.
	maxNewcomers = maxOpen
	// maxHeaders bounds the headers of a request that is let in.
	maxHeaders = 128

	// The server of HTTP/2 answers pings and the like by itself, at a fifth of a core for each MiB a second. So a connection
	// that has shown no token may send a helping at once, and a trickle after that, which is enough for a load balancer's checks.
	// For more it takes turns with all such connections, at a helping each helpingTime.
	helping, trickle = 4 << 10, 256
	helpingTime      = 4 * time.Millisecond
	// A token's connection of HTTP/2 may be read this far beyond what its requests account for. For more it takes turns likewise,
	// with the token's other connections.
	maxCredit = 64 << 10
	// largestRecord is that of TLS, with room for its framing.
	largestRecord = 17 << 10

	// A socket takes this much that it can't send yet. A whole reply fits, even in base64, and then counts no more against its token.
	// A subscription or a pipeline is written without end, and only a write that blocks shows that its client doesn't read.
	unsentOfReplies, unsentOfStreams = 2 * grid.MaxBodyBytes, 4 * progressBytes
)

// A lobby bounds what is held for those who have not been let in. When it is full, whoever has been there longest loses
// the connection. An honest request stays for a moment, so a flood can't keep out a load balancer's checks.
type lobby struct {
	mu     sync.Mutex
	guests list.List // of *seat
	weight int
}

// A seat is a connection's place in one lobby at a time.
type seat struct {
	conn  net.Conn
	lobby *lobby

	lost atomic.Bool // so its connection is being closed

	place  *list.Element // these two are under the lobby's lock
	weight int
}

// take enters a lobby, or changes the weight in it.
func (s *seat) take(l *lobby, weight, limit int) {
	if s.lobby != l {
		s.leave()
		s.lobby = l
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place == nil {
		s.place = l.guests.PushBack(s)
	}
	for l.weight, s.weight = l.weight+weight-s.weight, weight; l.weight > limit; {
		first := l.guests.Front().Value.(*seat)
		l.remove(first)
		first.lost.Store(true)
		go first.conn.Close() // that waits for its reader to be run, and the listener must not
	}
}

// leave may be called for a seat that has been left or lost.
func (s *seat) leave() {
	if l := s.lobby; l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(s)
		s.lobby = nil
	}
}

// giveWay holds up a newcomer for a moment while a lobby is half full. In a burst, those before it have yet to be run, and will then leave.
func (l *lobby) giveWay(limit int) {
	const turns = 50
	for range turns {
		l.mu.Lock()
		crowded := 2*l.weight >= limit
		l.mu.Unlock()
		if !crowded {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (l *lobby) remove(s *seat) {
	if s.place != nil {
		l.guests.Remove(s.place)
		l.weight, s.place, s.weight = l.weight-s.weight, nil, 0
	}
}

// hangUp skips TLS's farewell, which could wait on a client that has stopped reading.
func hangUp(conn net.Conn) { beneathTLS(conn).Close() }

func beneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// A visitor is a connection, beneath its TLS.
type visitor struct {
	net.Conn
	strangers *strangers
	file      *connlimit.Slot
	weight    atomic.Int64 // it stops growing beyond mostWeight

	allowance      *rate.Limiter   // of bytes; only its reader uses it
	strangeness    context.Context // ends when it shows a token, or is closed
	endStrangeness context.CancelFunc
	life           context.Context // ends when it is closed
	endLife        context.CancelFunc

	debtor atomic.Pointer[bearer] // the token that it has last shown over HTTP/2
	debt   atomic.Int64           // bytes read since the first, less those of the requests that were let in: see maxCredit
	repaid chan struct{}          // has room for one

	listening atomic.Int64 // its subscriptions over HTTP/2

	mu          sync.Mutex
	bearer      *bearer // of the latest valid token that it has shown
	payer       *bearer // among whose busy connections it counts
	multiplexed bool    // it has shown that token over HTTP/2
	idled       bool    // one of HTTP/2 is idle before its first request
	busy, gone  bool
	admitted    int // its open requests that have been let in
	streams     int // its subscriptions, or its pipeline

	waiting, strange seat
}

func (v *visitor) Read(p []byte) (int, error) {
	strange := v.strangeness.Err() == nil
	if strange {
		most := helping
		if left := int(v.allowance.Tokens()); left >= trickle {
			most = left // so that a token which is among those bytes is seen without a turn
		}
		p = p[:min(len(p), most)]
	}
	debtor := v.debtor.Load()
	for debtor != nil && v.debt.Load() > maxCredit && v.life.Err() == nil {
		v.awaitCredit(debtor)
	}
	n, err := v.Conn.Read(p)
	if v.listening.Load() > 0 && v.strangers.swamped() {
		return 0, errSwamped
	}
	if debtor != nil {
		v.debt.Add(int64(n))
	}
	if v.weight.Load() < mostWeight && v.weight.Add(byteWeight*int64(n)) > leastWeight {
		v.change(func() {})
	}
	if strange && n > 0 && !v.allowance.AllowN(time.Now(), n) {
		v.awaitHelping()
	}
	return n, err
}

func (v *visitor) awaitHelping() {
	select {
	case v.strangers.turn <- struct{}{}:
		time.Sleep(helpingTime)
		<-v.strangers.turn
		v.allowance = rate.NewLimiter(trickle, helping)
	case <-v.strangeness.Done():
	}
}

// awaitCredit gives up its turn if a request accounts for some bytes meanwhile: the server reads ahead of the handlers.
func (v *visitor) awaitCredit(b *bearer) {
	select {
	case b.turn <- struct{}{}:
		select {
		case <-time.After(helpingTime):
			v.debt.Add(-helping)
		case <-v.repaid:
		}
		<-b.turn
	case <-v.repaid:
	case <-v.life.Done():
	}
}

// repay accounts for bytes that have been read. Nothing can be saved up.
func (v *visitor) repay(bytes int) {
	for debt := v.debt.Load(); !v.debt.CompareAndSwap(debt, max(0, debt-int64(bytes))); {
		debt = v.debt.Load()
	}
	select {
	case v.repaid <- struct{}{}:
	default:
	}
}

// accountFor is for a request of HTTP/2 that is let in. Its headers count as a helping.
func accountFor(r *http.Request) {
	visitorOf(r).repay(helping)
	accountForBody(r)
}

func accountForBody(r *http.Request) { r.Body = accountedBody{r.Body, visitorOf(r)} }

// skipBody is for a request that is refused. A client of HTTP/2 sends the body unasked, and if
// the server dropped it, it would count as pings do, and hold up all else on its connection. The request's deadline bounds the wait.
func skipBody(r *http.Request) {
	if r.ProtoMajor > 1 {
		io.CopyN(io.Discard, r.Body, admin.MaxRequestBytes)
	}
}

type accountedBody struct {
	io.ReadCloser
	visitor *visitor
}

func (b accountedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.visitor.repay(n + n/64) // with its framing
	return n, err
}

// allowForARecord is for a client of HTTP/1, which may put its token and the start of its body in one record. Nothing of that
// can be read before all of it has. One of HTTP/2 gets no more, since it could fill the record with pings.
func allowForARecord(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if v, ok := hello.Conn.(*visitor); ok && !slices.Contains(hello.SupportedProtos, "h2") {
		v.allowance = rate.NewLimiter(trickle, helping+largestRecord)
	}
	return nil, nil
}

func (v *visitor) Close() error {
	v.endLife()
	v.file.Release()
	return v.Conn.Close()
}

// CloseWrite lets the server's last response arrive, although the request has not been read to its end.
func (v *visitor) CloseWrite() error {
	if tcp, ok := v.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// change calls f, and then counts the visitor wherever it now belongs. It reports whether it is busy with nobody to pay for that.
func (v *visitor) change(f func()) (unpaid bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
	home, state := &v.strangers.newcomers, connlimit.Unknown
	if v.bearer != nil {
		home, state = &v.bearer.waiting, connlimit.Idle
	}
	if v.gone || v.admitted > 0 {
		v.file.Set(connlimit.Busy)
		v.waiting.leave()
	} else {
		v.file.Set(state)
		v.waiting.take(home, min(max(int(v.weight.Load()), leastWeight), mostWeight), maxNewcomers*leastWeight)
	}

	busy := v.busy && !v.gone && (v.bearer == nil || v.multiplexed) && v.listening.Load() == 0
	switch {
	case !busy && v.payer != nil:
		v.payer.addBusy(-1)
		v.payer = nil
	case !busy || v.payer != nil || v.bearer == nil:
	case !v.bearer.addBusy(1):
		v.bearer.addBusy(-1)
	default:
		v.payer = v.bearer
	}
	if unpaid = busy && v.payer == nil; unpaid {
		v.strange.take(&v.strangers.connections, 1, maxStrangeConnections)
	} else {
		v.strange.leave()
	}
	return unpaid
}

// recognise notes that a request has shown a valid token, and reports whether that has room for its connection.
func (v *visitor) recognise(b *bearer, multiplexed bool) bool {
	if multiplexed {
		v.debtor.Store(b)
	}
	v.endStrangeness()
	return !v.change(func() { v.bearer, v.multiplexed = b, multiplexed }) && !v.strange.lost.Load() && !v.waiting.lost.Load()
}

// admit notes that a request has been let in, until leave is called.
func (v *visitor) admit() (leave func()) {
	v.change(func() { v.admitted++ })
	return func() { v.change(func() { v.admitted-- }) }
}

// listen notes a subscription. Each browser has a connection of HTTP/2 to itself, so while that lasts it counts among the
// listeners, and not as busy. Then only strangers.swamped bounds its malformed requests.
func (v *visitor) listen(multiplexed bool) (leave func()) {
	count := func(change int64) {
		if v.strangers.listening.Add(change); multiplexed {
			v.change(func() { v.listening.Add(change) })
		}
	}
	count(+1)
	return func() { count(-1) }
}

// stream notes a subscription or a pipeline, until end is called. A proxy may use the connection for calls after that.
func (v *visitor) stream() (end func()) {
	count := func(change int) {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.streams += change; v.streams > 0 {
			limitUnsent(v.Conn, unsentOfStreams)
		} else {
			limitUnsent(v.Conn, unsentOfReplies)
		}
	}
	count(+1)
	return func() { count(-1) }
}

// swamped reports whether there are far more goroutines than listeners explain. Nothing else shows the requests that the server answers by
// itself, or whose they are. So then no connection of HTTP/2 may begin to listen, and one that listens is closed if it sends anything.
func (s *strangers) swamped() bool {
	return int64(runtime.NumGoroutine()) > maxOtherGoroutines-s.lowered.Load()+goroutinesPerListener*s.listening.Load()
}

var errSwamped = errors.New("the gateway has too many requests open")

// reserve keeps a place in a token's lobby for a connection of HTTP/1, or else has the response say that it is the last.
// A connection that is closed without a word takes with it the call that its client was just sending.
func (b *bearer) reserve(w http.ResponseWriter, r *http.Request) (release func()) {
	weight := int64(mostWeight)
	if r.ContentLength >= 0 {
		weight = min(max(visitorOf(r).weight.Load()+byteWeight*min(r.ContentLength, mostWeight), leastWeight), mostWeight)
	}
	b.waiting.mu.Lock()
	defer b.waiting.mu.Unlock()
	if int64(b.waiting.weight)+b.coming.Load()+weight > maxNewcomers*leastWeight*3/4 { // those that end pass through it too
		w.Header().Set("Connection", "close")
		weight = 0
	}
	b.coming.Add(weight)
	return func() { b.coming.Add(-weight) }
}

type visitorKey struct{}

func visitorOf(r *http.Request) *visitor { return r.Context().Value(visitorKey{}).(*visitor) }

// strangers keeps the bounds on what has no valid token, or was not let in with it. The server's timeouts do the rest.
type strangers struct {
	newcomers, connections, requests lobby
	turn                             chan struct{}   // has room for one: see helping
	files                            *connlimit.Pool // of all connections, with a token or without

	listening atomic.Int64 // subscriptions
	lowered   atomic.Int64 // by so much a test lowers maxOtherGoroutines
}

func newStrangers() strangers {
	return strangers{turn: make(chan struct{}, 1), files: connlimit.NewPool(connlimit.Files(connlimit.ClientsShare))}
}

// A door is a listener whose connections are visitors.
type door struct {
	net.Listener
	strangers *strangers
}

func (d door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	endIfUnacknowledged(conn, bodyTimeout) // a small write fits the socket's buffer, so its deadline finds no dead client
	limitUnsent(conn, unsentOfReplies)
	return d.strangers.meet(conn), nil
}

func (s *strangers) meet(conn net.Conn) *visitor {
	v := &visitor{Conn: conn, strangers: s, allowance: rate.NewLimiter(trickle, helping), repaid: make(chan struct{}, 1)}
	v.waiting.conn, v.strange.conn, v.file = v, v, s.files.Add(conn)
	v.life, v.endLife = context.WithCancel(context.Background())
	v.strangeness, v.endStrangeness = context.WithCancel(v.life)
	v.change(func() {})
	return v
}

func withVisitor(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, visitorKey{}, beneathTLS(conn))
}

func followVisitor(conn net.Conn, state http.ConnState) {
	if v, ok := beneathTLS(conn).(*visitor); ok {
		if state == http.StateActive && v.strangeness.Err() == nil {
			v.strangers.connections.giveWay(maxStrangeConnections)
		}
		v.change(func() {
			v.idled = v.idled || state == http.StateIdle
			v.busy = v.idled && state == http.StateActive
			v.gone = v.gone || state == http.StateClosed || state == http.StateHijacked
		})
	}
}

// headersFit also counts the trailers that a request announces. The server by itself reads a buffer more than its limit.
func headersFit(r *http.Request) bool {
	count, size := len(r.Trailer), len(r.Host) // the server has taken both out of the headers
	for name := range r.Trailer {
		size += len(name)
	}
	for name, values := range r.Header {
		count += len(values)
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return count <= maxHeaders && size <= maxHeaderBytes
}

// serve answers a request that has not been let in.
func (s *strangers) serve(w http.ResponseWriter, r *http.Request, respond func()) {
	place := &seat{conn: visitorOf(r)}
	place.take(&s.requests, 1, maxStrangeRequests)
	defer place.leave()
	if r.ProtoMajor > 1 && visitorOf(r).debtor.Load() != nil { // it may be a proxy's connection, with everyone's requests on it
		accountForBody(r)
		skipBody(r)
	}
	respond()
	flushStream(w, r)
}

// open serves a path to anyone.
func (s *strangers) open(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, func() { serve(w, r) }) }
}

// flushStream makes a handler last as long as its response. Over HTTP/2 the server would else wait for the client after
// the handler has returned, and so uncounted.
func flushStream(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor > 1 {
		http.NewResponseController(w).Flush()
	}
}
