package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

const (
	retryEvery = 20 * time.Millisecond  // the tick, while any call waits to be sent again
	sweepEvery = 250 * time.Millisecond // timeouts are this coarse, so that no call needs a timer

	// A gateway is left after shortestSilence. If the next is silent too, the network or this machine is more likely to be
	// slow, so the limit doubles, until a connection has lasted for steadyAfter.
	shortestSilence, longestSilence = 750 * time.Millisecond, 3 * time.Second
	steadyAfter                     = 2 * longestSilence
	// barrenLimit is how long a gateway may give no outcome before its giving up sends a link to the next.
	barrenLimit = attemptTimeout / 2

	shortestRedial = 10 * time.Millisecond
	longestRedial  = 500 * time.Millisecond
)

var (
	errClosed  = errors.New("the client is closed")
	errUnready = errors.New("the gateway is not ready")
	errBarren  = errors.New("the gateway seems cut off from the grid")
)

// A link is one connection, to whichever gateway works, and the flows that use it. A flow never changes its
// link, so its attempts leave in order.
type link struct {
	client  *Client
	gateway int           // the one in use, or next to be tried
	wake    chan struct{} // tells the writer of a batch

	mu         sync.Mutex
	started    bool
	closed     bool
	conn       *connection // nil while there is none
	lastError  error       // why there is none
	now        time.Duration
	heardAt    time.Duration // when a gateway last sent a frame
	backAt     time.Duration // when a connection last ended a silence of flowTTL
	fruitful   time.Duration // when the connection was made, or last brought an outcome
	flows      map[flowKey]*flow
	identity   token.Identity            // whose sessions those have: see identity.go
	strays     map[flowKey]time.Duration // until when a call that was sent under another may run
	eras       eras
	spareNames map[string][]spareName // by partition, the latest last
	busy       []*flow                // all that have calls, and until the next sweep some that no longer do
	attempts   map[uint64]*call       // by tag
	acks       map[uint64]*ack        // likewise
	questions  map[uint64]*flow       // likewise
	left       map[string]int         // by address: what idle flows have lately left unacknowledged
	queries    queries
	tag        uint64
	batch      pipeline.Batch
	pacer      pacer
	share      share
	retrying   []*flow
	endings    []ending // for callers, who are told once the lock is released
}

type ending struct {
	done  func(Reply, error)
	reply Reply
	err   error
}

func newLink(c *Client, index int) *link {
	return &link{
		client: c, gateway: index, wake: make(chan struct{}, 1),
		flows: map[flowKey]*flow{}, eras: eras{}, attempts: map[uint64]*call{}, acks: map[uint64]*ack{},
		questions: map[uint64]*flow{}, left: map[string]int{}, spareNames: map[string][]spareName{}, strays: map[flowKey]time.Duration{},
	}
}

var spareEndings = sync.Pool{New: func() any { return new([]ending) }}

func (l *link) lock() {
	l.mu.Lock()
	l.now = time.Since(l.client.epoch)
}

// unlock then runs the callbacks that have become due.
func (l *link) unlock() {
	if len(l.endings) == 0 {
		l.mu.Unlock()
		return
	}
	due := spareEndings.Get().(*[]ending)
	*due, l.endings = l.endings, *due
	l.mu.Unlock()
	for _, e := range *due {
		e.done(e.reply, e.err)
	}
	clear(*due)
	*due = (*due)[:0]
	spareEndings.Put(due)
}

func (l *link) tell(c *call, reply Reply, err error) {
	if c.done != nil {
		l.endings = append(l.endings, ending{c.done, reply, err})
		c.done = nil
	}
}

func (l *link) fail(c *call, err *Error) { l.tell(c, Reply{}, err) }

func (l *link) report(c *call, o *pipeline.Outcome) {
	if o.Code == outcome.Replied {
		l.tell(c, Reply{Body: o.Body, Group: int(o.Route.Owner), Epoch: uint32(o.Route.Epoch)}, nil)
		return
	}
	err := newError(o.Code, string(o.Body))
	err.RetryAfter = o.RetryAfter
	if err.Group, err.Epoch = int(o.Route.Owner), uint32(o.Route.Epoch); o.Code == outcome.UnknownAddress {
		err.Detail = "no service has the address " + c.flow.target
	}
	l.fail(c, err)
}

func (l *link) add(key flowKey, c *call) {
	l.mu.Lock()
	defer l.unlock()
	l.now = max(l.now, c.deadline-l.client.cfg.Timeout) // saves reading the clock again
	if l.closed {
		l.client.release(len(c.payload))
		l.fail(c, &Error{Kind: ErrRefused, Code: outcome.Unavailable.String(), Detail: errClosed.Error()})
		return
	}
	if l.mayBeOvertaken(key) {
		l.client.release(len(c.payload))
		l.fail(c, l.behindStray(key))
		return
	}
	l.start()
	f := l.flows[key]
	if f == nil || l.setAside(f) {
		f = newFlow(key, l.eras.of(key.target))
		l.flows[key] = f
	}
	if !f.listed {
		f.listed = true
		l.busy = append(l.busy, f)
	}
	f.push(c)
	l.advance(f)
}

func (l *link) start() {
	if !l.started {
		l.started = true
		l.client.running.Go(l.run)
		l.client.running.Go(l.tend)
	}
}

func (l *link) cancel(c *call, cause error) {
	l.lock()
	defer l.unlock()
	if f := c.flow; f != nil && c.done != nil {
		l.abandon(c, cause)
		l.advance(f)
	}
}

func (l *link) write(c *pipeline.Call) {
	if l.enqueue(c); c.IsAck() {
		l.pacer.unreadAcks, l.pacer.pingDue = l.pacer.unreadAcks+1, true
		l.countUnread(0)
	} else {
		l.countUnread(1)
	}
}

func (l *link) enqueue(c *pipeline.Call) {
	if l.batch.Len() == 0 {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	l.batch.AddCall(c)
}

// failAll ends every caller's wait for a reason that is no fault of any one call.
func (l *link) failAll(reason *Error) {
	l.endQueries(func(*query) *Error { return new(*reason) })
	for _, f := range l.busy {
		for c := f.first; c != nil; c = c.next {
			if err := *reason; c.mayRun() {
				l.fail(c, newError(outcome.Timeout, "the call was sent, and then "+reason.Detail))
			} else {
				l.fail(c, &err)
			}
		}
		for c := f.first; c != f.held; c = c.next {
			if !c.mayRun() {
				l.unnumber(c)
				break
			}
		}
		for f.held != nil {
			l.remove(f.held)
		}
	}
}

func (l *link) close() {
	l.lock()
	defer l.unlock()
	l.closed = true
	l.failAll(&Error{Kind: ErrRefused, Code: outcome.Unavailable.String(), Detail: errClosed.Error()})
	if l.conn != nil {
		l.farewell()
		l.conn.Close()
	}
}

// tend keeps the link's time: it resends what was refused, and ends what has waited too long.
func (l *link) tend() {
	timer := time.NewTimer(sweepEvery)
	defer timer.Stop()
	for swept, dropped := time.Duration(0), time.Duration(0); ; {
		select {
		case <-l.client.ctx.Done():
			return
		case <-timer.C:
		}
		l.lock()
		if l.now-swept >= sweepEvery {
			swept = l.now
			l.sweepAll()
		}
		if l.now-dropped >= flowTTL/2 {
			dropped = l.now
			l.dropIdleFlows()
		}
		l.retry()
		l.resendQueries()
		if len(l.retrying)+len(l.attempts)+len(l.questions)+len(l.queries.unsent) > 0 {
			timer.Reset(retryEvery)
		} else {
			timer.Reset(sweepEvery)
		}
		l.unlock()
	}
}

func (l *link) sweepAll() {
	l.endQueries(l.overdue)
	l.sizeWindow()
	l.busy = slices.DeleteFunc(l.busy, func(f *flow) bool {
		l.sweep(f)
		f.listed = f.first != nil || f.owed >= ackIdleBytes && l.now-f.idleSince < ackEvery
		if !f.listed {
			l.leave(f)
		}
		return !f.listed
	})
	for _, f := range l.busy {
		l.bypass(f)
	}
	l.resendAcks()
}

func (l *link) retry() {
	l.retrying = slices.DeleteFunc(l.retrying, func(f *flow) bool {
		if f.retryAt > l.now {
			return false
		}
		l.resendRefused(f)
		return f.retryAt == 0
	})
}

// run keeps the link connected, going round the gateways.
func (l *link) run() {
	c := l.client
	silence, refusals, tried := shortestSilence, 0, 0
	var verdict tokenVerdict
	for pause := shortestRedial; ; l.gateway++ {
		conn, err := c.connect(c.ctx, c.gateways[l.gateway%len(c.gateways)], silence)
		tried++
		if err = verdict.take(err, len(c.gateways)); err == nil && conn.unready && len(c.gateways) > 1 && tried <= len(c.gateways) {
			conn.Close() // it has its turn again if no other is ready
			err = errUnready
		} else if err == nil {
			tried, err = 0, l.serve(conn)
			if silence = conn.silenceLimit(time.Now()); time.Since(conn.began) > longestRedial {
				pause = shortestRedial
			}
		}
		if timedOut(err) {
			silence = min(2*silence, longestSilence)
		}
		if proxy, ok := errors.AsType[*ProxyError](err); !ok || !proxy.lasting() {
			refusals = 0
		} else if refusals++; refusals >= len(c.gateways) {
			err = &Error{Kind: ErrRefused, Code: outcome.Unavailable.String(), Detail: proxy.Error(), cause: proxy}
		}
		l.disconnected(err)
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(pause/2 + rand.N(pause/2)):
			pause = min(2*pause, longestRedial)
		}
	}
}

// A tokenVerdict keeps one gateway's refusal of the token from being final. If its clock is ahead, it takes a good token for one that has expired.
type tokenVerdict struct {
	refusal error
	tries   int // since the first refusal, with no connection
}

// take is given the end of each try to connect. It returns a refusal of the token only once every gateway has been tried.
func (v *tokenVerdict) take(err error, gateways int) error {
	switch {
	case err == nil:
		*v = tokenVerdict{}
	case hasCode(err, outcome.Unauthenticated):
		v.refusal = err
	}
	if v.refusal == nil {
		return err
	}
	if v.tries++; v.tries < gateways {
		return errors.New(err.Error())
	}
	err, *v = v.refusal, tokenVerdict{}
	return err
}

func (l *link) disconnected(err error) {
	l.lock()
	defer l.unlock()
	l.conn, l.lastError, l.batch = nil, err, pipeline.Batch{}
	for _, c := range l.attempts {
		c.tag, c.doubted = 0, true
	}
	clear(l.attempts)
	l.forgetQuestions()
	l.unsendQueries()
	l.pacer.reset()
	if refusal, ok := errors.AsType[*Error](err); ok && !refusal.Retryable {
		l.failAll(refusal)
	}
}

// connected needs the lock.
func (l *link) connected(conn *connection) {
	l.assume(conn.identity)
	if l.conn, l.fruitful = conn, l.now; l.now-l.heardAt >= flowTTL {
		l.backAt = l.now
	}
	if l.now-l.heardAt >= eraOutage {
		l.eras.outdate()
	}
	l.pacer = pacer{rate: conn.rate, connectedAt: l.now, readAt: l.now, pingDue: true}
	if l.sizeWindow(); l.lastError == errBarren {
		l.pacer.window = max(l.pacer.window, min(l.share.headStart(l.now), barrenHeadStart*conn.rate))
	}
	l.share = share{since: l.now}
	l.countUnread(0) // the first ping waits behind nothing
	for _, f := range l.busy {
		l.resend(f)
	}
	l.resendQueries()
	l.sizeWindow()
}

// serve uses a connection until it fails.
func (l *link) serve(conn *connection) error {
	stop := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(stop)
	defer conn.Close()

	l.lock()
	if l.closed {
		l.unlock()
		return errClosed
	}
	l.connected(conn)
	l.unlock()
	writer.Go(func() { l.writeBatches(conn, stop) })
	for {
		frame, err := pipeline.ReadFrame(conn.in)
		if err == nil {
			err = l.takeFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

// writeBatches sends all that gathered during its last write, so batches grow with the load.
func (l *link) writeBatches(conn *connection, stop <-chan struct{}) {
	var batch pipeline.Batch
	for {
		select {
		case <-stop:
			return
		case <-l.wake:
		}
		l.mu.Lock()
		batch, l.batch = l.batch, batch
		l.mu.Unlock()
		if batch.Len() > 0 && batch.Flush(conn) != nil {
			conn.Close()
			return
		}
	}
}

func (l *link) takeFrame(frame []byte) error {
	l.lock()
	defer l.unlock()
	l.heardAt = l.now
	var o pipeline.Outcome
	gaveUp, lastTag := false, l.tag
	for r := wire.Read(frame); r.More(); {
		if o.Read(&r); r.Err() != nil {
			return r.Err()
		}
		if o.Tag == l.pacer.ping && o.Tag != 0 {
			l.settlePing()
			continue
		}
		if a := l.acks[o.Tag]; a != nil {
			l.settleAck(a, o.Code)
			continue
		}
		asker := l.questions[o.Tag]
		if o.Code.Ran() && asker == nil {
			l.fruitful = l.now
			l.share.ran++
		}
		// A timeout with a route is that of a call which its service has taken, such as one whose reply is deferred.
		gaveUp = gaveUp || o.Code == outcome.Timeout && o.Route.Epoch == 0 || o.Code == outcome.Unavailable
		if c := l.attempts[o.Tag]; c != nil {
			l.settle(c, &o)
		} else if asker != nil {
			l.settleQuestion(asker, &o)
		} else if q := l.queries.sent[o.Tag]; q != nil {
			l.settleQuery(q, &o)
		}
	}
	if gaveUp && l.now-l.fruitful >= barrenLimit { // also with one address, which may be a load balancer's
		// The attempts that this frame has brought are still in the batch. If they never leave, they cause no doubt.
		l.conn, l.batch = nil, pipeline.Batch{}
		for lastTag != l.tag {
			if lastTag = tagAfter(lastTag); l.attempts[lastTag] != nil {
				l.forgetAttempt(l.attempts[lastTag])
			}
		}
		// It may be a group that is down. At a token's rate, its flows' resends could take all the time until the next gateway is left too.
		slices.SortStableFunc(l.busy, func(a, b *flow) int { return cmp.Compare(b.firstDeadline(), a.firstDeadline()) })
		return errBarren
	}
	return nil
}

// firstDeadline is the earlier, the longer a flow has waited.
func (f *flow) firstDeadline() time.Duration {
	if f.first == nil {
		return 0
	}
	return f.first.deadline
}
