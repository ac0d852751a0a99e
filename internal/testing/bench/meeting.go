package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"meridian/internal/platform/process"
)

const (
	heartbeatGap = time.Second
	// longPoll is how long a read waits at the board before it is sent again, in case its connection has died unseen.
	longPoll = 10 * time.Second
)

// A meeting is what the hosts of a play need to find each other. The first host serves the board over HTTP, and the
// others send it heartbeats. When any host fails or goes silent, all call fail with the reason, but see lost.go.
type meeting struct {
	self    string
	hosts   []string
	port    int
	secret  string
	program string        // differs between hosts that would not do the same runs in the same way
	wait    time.Duration // for a host to come, and for one that has gone silent
	fail    func(error)

	mayLose    int // hosts
	generators []string
}

// A heartbeat says that a host is there, or that it is leaving.
type heartbeat struct {
	Host, Program string
	Process       string // tells two processes that give the same name apart
	Leaving       bool
	Error         string // why, if it has failed
}

// A heartbeatReply says how the play is going.
type heartbeatReply struct {
	Began, Now time.Time // Began tells one play from the next
	Error      string    // why it has failed
}

// An attendance is a host's place in a meeting.
type attendance interface {
	board
	// began returns when the first host began the play.
	began() time.Time
	// leave tells the others that this host has ended, with or without an error.
	leave(error)
}

// join returns when the first host has been reached. On the first host, it returns when all others have come.
func (m meeting) join(ctx context.Context) (attendance, error) {
	if m.self == m.hosts[0] {
		return m.serve(ctx)
	}
	return m.dial(ctx)
}

// whyEnded returns nil until ctx ends, and then a reason that makes sense on other hosts too.
func whyEnded(ctx context.Context) error {
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return errors.New("interrupted")
}

// A boardServer is the first host's attendance.
type boardServer struct {
	meeting
	memoryBoard
	since  time.Time
	server *http.Server
	stop   func()

	mu      sync.Mutex
	others  map[string]*presence
	lost    map[string]*lostError
	failure string
}

type presence struct {
	process string
	heard   time.Time
	left    bool
}

// listenAgain waits a little for an address that the last play has closed. A process that was being started just then holds it until it runs.
func listenAgain(ctx context.Context, address string) (net.Listener, error) {
	const waitLimit = 3 * time.Second
	for began := time.Now(); ; {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(began) > waitLimit || !process.Sleep(ctx, retryGap) {
			return listener, err
		}
	}
}

func (m meeting) serve(ctx context.Context) (attendance, error) {
	listener, err := listenAgain(ctx, net.JoinHostPort("0.0.0.0", strconv.Itoa(m.port)))
	if err != nil {
		return nil, fmt.Errorf("listening for the other hosts: %w; is another play still running here?", err)
	}
	s := &boardServer{meeting: m, since: time.Now(), others: map[string]*presence{}, lost: map[string]*lostError{}}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /heartbeat", s.serveHeartbeat)
	mux.HandleFunc("PUT /board/{key...}", s.serveWrite)
	mux.HandleFunc("GET /board/{key...}", s.serveRead)
	s.server = &http.Server{Handler: s.guard(mux), ReadHeaderTimeout: longPoll}
	go s.server.Serve(listener) // until leave closes it
	s.stop = every(ctx, heartbeatGap, s.findSilent)
	if missing := s.await(ctx, m.wait, func(p *presence) bool { return p != nil }); len(missing) > 0 {
		err := whyEnded(ctx)
		if err == nil {
			err = fmt.Errorf("these hosts did not come within %v: %s. Start the same command on every host, or give a longer --wait", m.wait, strings.Join(missing, ", "))
		}
		s.leave(err)
		return nil, err
	}
	return s, nil
}

// await waits until all other hosts meet a condition, and returns those that didn't in time.
func (s *boardServer) await(ctx context.Context, limit time.Duration, met func(*presence) bool) []string {
	for deadline := time.Now().Add(limit); ; {
		s.mu.Lock()
		rest := slices.DeleteFunc(slices.Clone(s.hosts[1:]), func(host string) bool { return met(s.others[host]) })
		s.mu.Unlock()
		if len(rest) == 0 || time.Now().After(deadline) || !process.Sleep(ctx, retryGap) {
			return rest
		}
	}
}

func (s *boardServer) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.secret)) != 1 {
			http.Error(w, "it plays another folder: copy the same one to every host", http.StatusUnauthorized)
			return
		}
		r.Body = http.MaxBytesReader(w, r.Body, maxValueBytes)
		next.ServeHTTP(w, r)
	})
}

func (s *boardServer) serveHeartbeat(w http.ResponseWriter, r *http.Request) {
	var h heartbeat
	if err := json.NewDecoder(r.Body).Decode(&h); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if reply, ok := s.hear(h); ok {
		_ = json.NewEncoder(w).Encode(reply) // the host asks again
	} else {
		http.Error(w, "the last play has yet to end", http.StatusServiceUnavailable)
	}
}

// hear has no reply for a host that was done early, and has come for the next play.
func (s *boardServer) hear(h heartbeat) (_ heartbeatReply, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch known := s.others[h.Host]; {
	case s.lost[h.Host] != nil:
	case known != nil && known.left && known.process != h.Process:
		return heartbeatReply{}, false
	case h.Program != s.program:
		s.failAll(fmt.Errorf("host %s has another build of meridian, or another --run, than host %s", h.Host, s.self))
	case known != nil && known.process != h.Process:
		s.lose(h.Host, fmt.Errorf("two processes play as host %s: give each host its own name with --host", h.Host))
	case h.Error != "":
		s.lose(h.Host, fmt.Errorf("host %s: %s", h.Host, h.Error))
	}
	reply := heartbeatReply{Began: s.since, Now: time.Now(), Error: s.failure}
	if lost := s.lost[h.Host]; lost != nil {
		reply.Error = lost.Error()
	} else {
		s.others[h.Host] = &presence{process: h.Process, heard: time.Now(), left: h.Leaving}
	}
	return reply, true
}

// failAll ends the play on every host. The first reason is the one that is told. The caller holds mu.
func (s *boardServer) failAll(err error) {
	if s.failure == "" {
		s.failure = err.Error()
		s.fail(err)
	}
}

func (s *boardServer) findSilent() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for host, p := range s.others {
		if !p.left && time.Since(p.heard) > s.wait {
			s.lose(host, fmt.Errorf("host %s has been silent for %v", host, s.wait))
		}
	}
}

func (s *boardServer) serveWrite(w http.ResponseWriter, r *http.Request) {
	value, err := io.ReadAll(r.Body)
	if err == nil {
		err = s.write(r.Context(), r.PathValue("key"), value)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (s *boardServer) serveRead(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), longPoll)
	defer cancel()
	if value, err := s.read(ctx, r.PathValue("key")); err != nil {
		http.Error(w, "not yet", http.StatusServiceUnavailable)
	} else {
		_, _ = w.Write(value) // the host asks again
	}
}

func (s *boardServer) began() time.Time { return s.since }

// leave keeps the board up until the others have left too, so that they learn why.
func (s *boardServer) leave(err error) {
	const limit = 15 * time.Second // for them to stop their nodes
	s.stop()
	if err != nil {
		s.mu.Lock()
		s.failAll(fmt.Errorf("host %s: %w", s.self, err))
		s.mu.Unlock()
	}
	s.await(context.Background(), limit, func(p *presence) bool { return p == nil || p.left || time.Since(p.heard) > s.wait })
	ctx, cancel := context.WithTimeout(context.Background(), time.Second) // for the last replies
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		s.server.Close()
	}
}

// A boardClient is the attendance of any other host.
type boardClient struct {
	meeting
	client  *http.Client
	process string
	since   time.Time
	stop    func()

	mu               sync.Mutex
	ahead, roundTrip time.Duration // from the quickest heartbeat
}

func (m meeting) dial(ctx context.Context) (attendance, error) {
	c := &boardClient{meeting: m, client: &http.Client{Transport: new(http.Transport)}, process: rand.Text(), roundTrip: attemptTime}
	if err := c.keepInTouch(ctx); err != nil {
		c.client.CloseIdleConnections()
		return nil, err
	}
	c.stop = every(ctx, heartbeatGap, func() {
		if err := c.keepInTouch(ctx); err != nil {
			m.fail(err)
		}
	})
	return c, nil
}

// keepInTouch gets one heartbeat through, and fails if the play has.
func (c *boardClient) keepInTouch(ctx context.Context) error {
	patient, cancel := context.WithTimeout(ctx, c.wait)
	defer cancel()
	reply, err := c.beat(patient, heartbeat{})
	switch first := c.hosts[0]; {
	case err != nil && ctx.Err() == nil && patient.Err() != nil && c.since.IsZero():
		return fmt.Errorf("host %s did not answer within %v (%w). Either it has not begun, or it has given up waiting for this one", first, c.wait, err)
	case err != nil && ctx.Err() == nil && patient.Err() != nil:
		return fmt.Errorf("host %s has been silent for %v (%w)", first, c.wait, err)
	case err != nil:
		return err
	case reply.Error != "":
		c.sayGoodbye(nil)
		return errors.New(reply.Error)
	case c.since.IsZero():
		c.since = reply.Began
	case !c.since.Equal(reply.Began):
		return fmt.Errorf("host %s has begun another play", first)
	}
	return nil
}

func (c *boardClient) beat(ctx context.Context, h heartbeat) (reply heartbeatReply, err error) {
	h.Host, h.Program, h.Process = c.self, c.program, c.process
	body, err := json.Marshal(h)
	if err != nil {
		return reply, err
	}
	sent := time.Now()
	if body, err = c.insist(ctx, attemptTime, http.MethodPost, "/heartbeat", body); err != nil {
		return reply, err
	}
	took := time.Since(sent)
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if took < c.roundTrip {
		c.ahead, c.roundTrip = sent.Add(took/2).Sub(reply.Now), took
	}
	return reply, nil
}

// insist sends a request until it is answered or refused, or ctx ends.
func (c *boardClient) insist(ctx context.Context, attempt time.Duration, method, path string, body []byte) ([]byte, error) {
	for {
		status, reply, err := c.send(ctx, attempt, method, path, body)
		if err == nil && status == http.StatusOK {
			return reply, nil
		}
		if err == nil {
			if err = fmt.Errorf("host %s refuses: %s", c.hosts[0], bytes.TrimSpace(reply)); status != http.StatusServiceUnavailable {
				return nil, err
			}
		}
		if !process.Sleep(ctx, retryGap) {
			return nil, err
		}
	}
}

func (c *boardClient) send(ctx context.Context, limit time.Duration, method, path string, body []byte) (status int, reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+net.JoinHostPort(c.hosts[0], strconv.Itoa(c.port))+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.secret)
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(io.LimitReader(response.Body, maxValueBytes))
	return response.StatusCode, reply, err
}

func (c *boardClient) write(ctx context.Context, key string, value []byte) error {
	_, err := c.insist(ctx, waitLimit, http.MethodPut, "/board/"+key, value)
	return err
}

func (c *boardClient) read(ctx context.Context, key string) ([]byte, error) {
	return c.insist(ctx, 2*longPoll, http.MethodGet, "/board/"+key, nil)
}

func (c *boardClient) clockAhead() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ahead
}

func (c *boardClient) losses() []error { return nil }

func (c *boardClient) began() time.Time { return c.since }

func (c *boardClient) leave(err error) {
	c.fail(context.Canceled) // which ends a heartbeat that is waiting
	c.stop()
	c.sayGoodbye(err)
	c.client.CloseIdleConnections()
}

func (c *boardClient) sayGoodbye(err error) {
	h := heartbeat{Leaving: true}
	if err != nil {
		h.Error = err.Error()
	}
	ctx, cancel := context.WithTimeout(context.Background(), heartbeatGap)
	defer cancel()
	_, _ = c.beat(ctx, h) // if the first host doesn't hear, it notices the silence
}
