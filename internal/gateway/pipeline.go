package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

const (
	// maxFramesBytes bounds the frames that one token's pipelines have begun to read, and the router has yet to take.
	// Further ones wait in their connections.
	maxFramesBytes = 64 << 20
	// maxArrivingBytes bounds the large ones among them that have yet to arrive. On slow links that takes minutes, and small ones need the rest.
	maxArrivingBytes = maxFramesBytes / 8 * 7
	// maxQueuedCalls bounds the calls among them that wait on the router's lane, where everyone else's wait behind them.
	maxQueuedCalls = 32 << 10
	// maxKeptBytes is the largest buffer that a pipe keeps between writes.
	maxKeptBytes = 128 << 10
	maxKeptCalls = 1024
	// ackMark is set in the router's tag of an acknowledgement, which is not counted as a call.
	ackMark = 1 << 63
	// questionMark is set in that of a question for an era, which is counted only if it is refused in its call's place.
	questionMark      = 1 << 62
	maxCachedSessions = 4096
)

var errUnread = errors.New("the client doesn't read its outcomes")

// A pipe is the gateway's end of one pipeline. One goroutine reads calls and hands them to the router a frame
// at a time; the router's lane adds outcomes to the batch; another goroutine writes it.
type pipe struct {
	gateway  *Gateway
	bearer   *bearer
	ctx      context.Context
	cancel   context.CancelCauseFunc
	sessions map[string]grid.SessionID // saves hashing a session's name for each call
	refused  refusedRuns
	resends  *freeResends
	queries  []router.Query // of the frame that is being read
	wake     chan struct{}

	mu     sync.Mutex
	unsent unsent
	closed bool
}

func (g *Gateway) servePipeline(w http.ResponseWriter, r *http.Request, b *bearer) {
	if r.Method != http.MethodGet || r.ProtoMajor != 1 || r.Header.Get("Upgrade") != pipeline.Protocol {
		writeProblem(w, outcome.Malformed.Problem("this gateway takes a GET over HTTP/1.1, with Upgrade: "+pipeline.Protocol))
		return
	}
	// Counted before the hijack, after which the server's Shutdown no longer waits for this request.
	g.running.Add(1)
	defer g.running.Done()
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeProblem(w, outcome.Unavailable.Problem(err.Error()))
		return
	}
	if v, ok := beneathTLS(conn).(*visitor); ok {
		defer v.stream()()
	}
	g.metrics.pipelines.Inc()
	defer g.metrics.pipelines.Dec()

	ctx, unbind := b.bind(g.ctx)
	defer unbind()
	p := &pipe{gateway: g, bearer: b, sessions: map[string]grid.SessionID{}, resends: newFreeResends(b), wake: make(chan struct{}, 1)}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	var halves sync.WaitGroup
	halves.Go(func() { p.cancel(p.writeOutcomes(conn)) })
	halves.Go(func() { p.cancel(p.readCalls(conn, bufio.NewReaderSize(buffered, 64<<10))) })
	<-p.ctx.Done()
	hangUp(conn)
	halves.Wait()
	p.discard()
	if cause := context.Cause(p.ctx); !errors.Is(cause, io.EOF) && !errors.Is(cause, context.Canceled) {
		g.cfg.Log.Info("a pipeline was closed", "subject", b.Subject, "from", r.RemoteAddr, "reason", cause)
	}
}

// readCalls charges each frame to the token until the router has copied its calls, any of which pins all of it.
func (p *pipe) readCalls(conn net.Conn, in *bufio.Reader) error {
	var scratch []router.Call
	body := &progressReader{conn: conn, in: in} // a client that dies within a frame must not keep the others' room
	for done, frames := p.takeOutcome, p.bearer.frames; ; {
		size, err := pipeline.NextSize(in)
		if err != nil {
			return err
		}
		size += roomUnit // even an empty one waits on the router's lane
		arrived, err := p.awaitRoom(size)
		if err != nil {
			return err
		}
		frame, err := pipeline.ReadFrame(body)
		body.rest()
		arrived()
		var c pipeline.Call
		for r := wire.Read(frame); r.More() && err == nil; {
			if c.Read(&r); r.Err() != nil {
				err = r.Err()
			} else if c.IsPing() {
				p.answer(&pipeline.Outcome{Tag: c.Tag, Code: outcome.Malformed})
				continue
			} else if c.Query {
				p.admitQuery(&c)
				continue
			} else if p.mustWait(&c) {
				p.dispatch(&scratch, done)
				err = p.rateFor(&c).Wait(p.ctx)
			} else if len(scratch) == maxQueuedCalls/4 {
				p.dispatch(&scratch, done)
				err = p.ctx.Err()
			}
			if err == nil {
				scratch = p.admit(scratch, &c)
			}
		}
		p.dispatch(&scratch, done)
		p.dispatchQueries()
		if p.gateway.cfg.Router.Then(func() { frames.Release(size) }); err != nil {
			return err
		}
	}
}

// awaitRoom charges a frame to the token's frames and, if it is large, to those that are arriving.
func (p *pipe) awaitRoom(size int64) (arrived func(), err error) {
	if arrived = func() {}; size > progressBytes {
		if err := p.bearer.arriving.Acquire(p.ctx, size); err != nil {
			return nil, err
		}
		arrived = func() { p.bearer.arriving.Release(size) }
	}
	if err = p.bearer.frames.Acquire(p.ctx, size); err != nil {
		arrived()
	}
	return arrived, err
}

// mustWait charges a call to the token's rate, if it can. A pipeline over its rate is slowed, not refused:
// a refusal would open a gap before the calls that follow.
func (p *pipe) mustWait(c *pipeline.Call) bool {
	return p.bearer.rate != nil && !p.resends.take(c) && !p.rateFor(c).Allow()
}

// rateFor gives acknowledgements and questions a limiter of their own, as bearer.rateFor does.
func (p *pipe) rateFor(c *pipeline.Call) *rate.Limiter {
	if c.IsUpkeep() {
		return p.bearer.upkeep
	}
	return p.bearer.rate
}

// spareCalls holds empty slices of router.Call, with which the router has finished.
var spareCalls = sync.Pool{New: func() any { return new([]router.Call) }}

// dispatch hands calls to the router, and leaves an empty slice in their place.
func (p *pipe) dispatch(scratch *[]router.Call, done func(router.Outcome)) {
	queued, count := p.bearer.queued, int64(len(*scratch))
	if count == 0 {
		return
	}
	calls := spareCalls.Get().(*[]router.Call)
	*calls, *scratch = *scratch, *calls
	turn := queued.Acquire(p.ctx, count) // calls that have been let in go on, even if the pipeline has ended
	p.gateway.cfg.Router.Call(*calls, done)
	p.gateway.cfg.Router.Then(func() {
		if turn == nil {
			queued.Release(count)
		}
		if clear(*calls); cap(*calls) <= maxKeptCalls {
			*calls = (*calls)[:0]
			spareCalls.Put(calls)
		}
	})
}

func (p *pipe) admit(calls []router.Call, c *pipeline.Call) []router.Call {
	room := roomFor(len(c.Body))
	mark := uint64(0)
	if c.IsAck() {
		mark = ackMark
	} else if c.AsksForEra() {
		mark = questionMark
	}
	d := check(p.bearer, c, true)
	if d == nil {
		d = p.reserve(c, room)
	}
	if d != nil {
		p.gateway.metrics.count(d.code)
		p.answer(&pipeline.Outcome{Tag: c.Tag, Code: d.code, RetryAfter: d.retryAfter(), Body: []byte(d.detail)})
		return calls
	}
	p.resends.begin(c)
	call := p.bearer.routed(c, p.session(c.Session))
	call.Tag = c.Tag | uint64(room)<<pipeline.TagBits | mark // so the pipe needs no record of its own for each call
	return append(calls, call)
}

// reserve takes room for a call, unless a lower number of its session has just found none.
func (p *pipe) reserve(c *pipeline.Call, room int64) *denial {
	d := p.refused.before(c)
	if d == nil {
		d = p.gateway.reserve(p.bearer, room)
		p.refused.note(c, d)
	}
	return d
}

func (p *pipe) session(name []byte) grid.SessionID {
	id, ok := p.sessions[string(name)]
	if !ok {
		if len(p.sessions) == maxCachedSessions {
			clear(p.sessions)
		}
		id = p.bearer.Session(name)
		p.sessions[string(name)] = id
	}
	return id
}

func (p *pipe) takeOutcome(o router.Outcome) {
	p.gateway.release(p.bearer, int64(o.Tag&^(ackMark|questionMark)>>pipeline.TagBits))
	if gaveEra := o.Tag&questionMark != 0 && o.Code == outcome.Replied; !gaveEra && o.Tag&ackMark == 0 {
		p.gateway.metrics.count(o.Code)
	}
	tag := o.Tag & (1<<pipeline.TagBits - 1)
	p.resends.end(tag, o.Code)
	p.answer(&pipeline.Outcome{Tag: tag, Code: o.Code, Route: cmp.Or(o.Route, o.TakenBy), RetryAfter: o.RetryAfter, Era: o.Era, Body: o.Body})
}

func (p *pipe) answer(o *pipeline.Outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	before, smallBefore, more := p.unsent.bytes, p.unsent.smallBytes(), int64(0)
	if len(o.Body) > maxCopiedBytes && p.gateway.dropsBehind(p.bearer, before) {
		more = p.unsent.drop(o, time.Now())
	} else {
		more = p.unsent.add(o, time.Now)
	}
	// Dropping bounds the large outcomes, and closing the others. The client then loses nothing, as it can ask for them again.
	small := p.unsent.smallBytes()
	tokensSmall := p.bearer.unsentSmall.Add(small - smallBefore)
	if !p.gateway.addUnsent(p.bearer, more) && tokensSmall > unsentReserve && small > maxKeptBytes {
		p.closed = true
		p.cancel(errUnread)
	}
	if before == 0 {
		p.wakeWriter()
	}
}

func (p *pipe) wakeWriter() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *pipe) discard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gateway.addUnsent(p.bearer, -p.unsent.bytes)
	p.bearer.unsentSmall.Add(-p.unsent.smallBytes())
	p.closed, p.unsent = true, unsent{}
}

// writeOutcomes sends all small outcomes that gathered during its last write, so batches grow with the load.
func (p *pipe) writeOutcomes(conn net.Conn) error {
	out := progressWriter{conn}
	headers := pipeline.ErasHeader + ": 1\r\n" + pipeline.EraQuestionsHeader + ": 1\r\n" + pipeline.DoubtsHeader + ": 1\r\n" + pipeline.QueriesHeader + ": 1\r\n"
	if p.bearer.rate != nil {
		headers += pipeline.RateHeader + ": " + strconv.Itoa(p.bearer.Rate) + "\r\n"
	}
	if p.gateway.unready() != "" {
		headers += apiv1.UnreadyHeader + ": 1\r\n"
	}
	_, err := io.WriteString(out, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+pipeline.Protocol+"\r\n"+headers+"\r\n")
	heartbeat := time.NewTicker(pipeline.Heartbeat)
	defer heartbeat.Stop()
	var outcomes unsent
	for err == nil {
		select {
		case <-p.ctx.Done():
			return nil
		case <-p.wake:
		case <-heartbeat.C:
		}
		p.mu.Lock()
		small := p.unsent.smallBytes()
		freed := p.unsent.takeTurn(&outcomes, time.Now())
		if p.unsent.bytes > 0 {
			p.wakeWriter()
		}
		small -= p.unsent.smallBytes()
		p.mu.Unlock()
		p.gateway.addUnsent(p.bearer, -freed)
		size := outcomes.bytes
		err = outcomes.flush(out)
		p.bearer.unsentSmall.Add(-small)
		if p.gateway.addUnsent(p.bearer, -size); size > maxKeptBytes {
			outcomes = unsent{}
		}
	}
	return err
}
