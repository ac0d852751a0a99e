package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"meridian/internal/protocol/events"
	"meridian/internal/protocol/outcome"
)

// These can take the place of an event's id, in Subscribe.
const (
	FromNow   = ""  // the events that are published from now on
	FromStart = "0" // all that the topic keeps, and then those
)

// An Event is one that a service has published, or else a gap.
type Event struct {
	ID   string // with which a later Subscribe can go on from here
	Body []byte
	// Gap says that events have been missed: the topic no longer keeps them, or has gone back, as at a restore. There is no Body.
	Gap bool
}

// A Subscription follows one topic. It is for one goroutine at a time: to end it from another, cancel its context.
type Subscription struct {
	client  *Client
	ctx     context.Context
	cancel  func()
	path    string
	after   string
	gateway int
	err     error // that has ended it

	stream *events.Reader // nil while there is no connection
	hangUp func()
}

const (
	// These bound how long a gateway may take to find a topic, before the next is tried.
	shortestJoin, longestJoin = time.Second, 5 * time.Second
	// streamSilence is that after which a gateway is taken for dead.
	streamSilence = 2*events.HeartbeatEvery + longestJoin
)

// Subscribe follows a topic of a service or of an instance, from the event after the one with an id, or FromNow, or FromStart.
// Once it has returned, Next gives each event once and in order, or a Gap. That holds through lost connections, failed gateways and moves.
// The subscription lasts until its context ends, or it is closed.
func (c *Client) Subscribe(ctx context.Context, address, topic, after string) (*Subscription, error) {
	if after != FromNow {
		if _, err := events.ParseID(after); err != nil {
			return nil, newError(outcome.Malformed, err.Error())
		}
	}
	s := &Subscription{client: c, path: events.Path + url.PathEscape(address) + "/" + url.PathEscape(topic), after: after, gateway: rand.IntN(len(c.gateways))}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.ctx, func() { cancel(errClosed) })
	s.ctx, s.cancel = ctx, func() { stop(); cancel(nil) }
	if err := s.connect(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Next waits for an event. Any error is an *Error, and ends the subscription: the service has been deleted or closed, the token is no longer
// good, the context has ended, or no gateway has served it for Config.Timeout.
func (s *Subscription) Next() (Event, error) {
	for s.err == nil {
		if s.stream == nil {
			s.err = s.connect()
			continue
		}
		block, err := s.read()
		switch {
		case err != nil:
			s.gateway++
			s.disconnect()
		case block.Kind == events.Published || block.Kind == events.Gap:
			return Event{ID: block.ID, Body: block.Body, Gap: block.Kind == events.Gap}, nil
		case block.Kind == events.End: // if its reason lasts, the gateway gives it again
			s.disconnect()
		}
	}
	s.Close()
	return Event{}, s.err
}

// LastID returns the id from which another subscription would go on.
func (s *Subscription) LastID() string { return s.after }

// Close ends the subscription.
func (s *Subscription) Close() { s.cancel() }

func (s *Subscription) read() (events.Block, error) {
	block, err := s.stream.Next()
	if block.ID != "" {
		s.after = block.ID
	}
	return block, err
}

// A watchedBody hangs up when a read brings nothing for streamSilence. On a slow link a whole event may take longer.
type watchedBody struct {
	io.Reader
	silence *time.Timer
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.silence.Reset(streamSilence)
	defer b.silence.Stop()
	return b.Reader.Read(p)
}

// disconnect pauses for a moment at random, since many listeners lose a gateway together.
func (s *Subscription) disconnect() {
	s.hangUp()
	s.stream = nil
	s.pause(shortestPause)
}

func (s *Subscription) pause(about time.Duration) {
	select {
	case <-s.ctx.Done():
	case <-time.After(about/2 + rand.N(about)):
	}
}

// connect tries the gateways in turn. A token is refused only once all have had their say: see tokenVerdict.
func (s *Subscription) connect() error {
	c, deadline := s.client, time.Now().Add(s.client.cfg.Timeout)
	var refusal error
	for pause, untried := shortestPause, len(c.gateways); ; s.gateway++ {
		var err error
		if failure := c.withToken(s.ctx, func(token string) bool {
			err = s.attempt(token, c.gateways[s.gateway%len(c.gateways)])
			return hasCode(err, outcome.Unauthenticated)
		}); failure != nil {
			err = failure
		}
		_, own := errors.AsType[*Error](err)
		if hasCode(err, outcome.Unauthenticated) {
			refusal = err
		} else if own { // this gateway has nothing against the token
			refusal, untried = nil, len(c.gateways)
		}
		if refusal != nil {
			untried--
		}
		switch {
		case s.ctx.Err() != nil:
			return interrupted(context.Cause(s.ctx))
		case err == nil, isFinal(err) && err != refusal:
			return err
		case untried == 0:
			return refusal
		case time.Now().Before(deadline):
			s.pause(pause)
			pause = min(2*pause, longestPause)
		case own:
			return err
		default:
			return newError(outcome.Unavailable, "no gateway could be reached: "+err.Error())
		}
	}
}

// joinTimeout is one gateway's share of the timeout, so that a silent one leaves time for the others.
func (c *Client) joinTimeout() time.Duration {
	share := c.cfg.Timeout / time.Duration(len(c.gateways)+1)
	return min(longestJoin, max(share, min(shortestJoin, c.cfg.Timeout/2)))
}

func (s *Subscription) attempt(token string, gateway *url.URL) (err error) {
	ctx, hangUp := context.WithCancel(s.ctx)
	wait := s.client.joinTimeout()
	silence := time.AfterFunc(wait+shortestSilence, hangUp)
	s.hangUp = hangUp
	defer func() {
		if silence.Stop(); err != nil {
			s.stream = nil
			hangUp()
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway.String()+s.path, nil)
	if err != nil {
		return newError(outcome.Malformed, err.Error())
	}
	request.Header = http.Header{
		"Authorization": {"Bearer " + token}, "Accept": {events.ContentType}, "Meridian-Timeout": {strconv.FormatInt(max(1, wait.Milliseconds()), 10)},
	}
	if s.after != FromNow {
		request.Header.Set("Last-Event-ID", s.after)
	}
	response, err := s.client.api.routes[s.gateway%len(s.client.gateways)].negotiating.RoundTrip(request)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); response.StatusCode != http.StatusOK || mediaType != events.ContentType {
		var problem outcome.Problem
		_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&problem) // anything else leaves no code
		if code, ok := outcome.Parse(problem.Code); ok && code.Kind() != outcome.Unknown {
			return newError(code, problem.Detail)
		}
		return proxyError(response)
	}
	s.stream = events.NewReader(watchedBody{response.Body, silence})
	_, err = s.read() // the first block has the position of one that begins now
	return err
}
