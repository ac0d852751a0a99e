package keepalive

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// watchAfter is how long a request is open before anyone looks whether its client has hung up.
	watchAfter = 50 * time.Millisecond
	// deadlineSlack is by how much a deadline may be early, so that it needn't be set for each request.
	deadlineSlack = 250 * time.Millisecond
)

// A conn is a connection that has been taken over. One goroutine reads its requests, runs their handlers, and writes the responses.
type conn struct {
	server  *Server
	socket  net.Conn
	in      *bufio.Reader
	out     *bufio.Writer
	idle    atomic.Bool // whoever clears it decides: the next request, or Shutdown
	hangUp  context.CancelFunc
	watcher watcher

	read, write deadline
	unread      int64 // of the request's body
	response
}

// A deadline is set on the socket only when that is about to be used.
type deadline struct{ wanted, set time.Time }

func (d *deadline) apply(set func(time.Time) error) {
	if early := d.wanted.Sub(d.set); early < 0 || early > deadlineSlack {
		d.set = d.wanted
		_ = set(d.wanted) // it fails only if the socket is closed, which its use finds
	}
}

// serve begins with a request whose head net/http has read.
func (c *conn) serve(first *http.Request) {
	s, givenBack := c.server, false
	defer func() {
		if c.watcher.stop(c); !givenBack {
			c.socket.Close()
			s.follow(c.socket, http.StateClosed)
		}
	}()
	ctx, cancel := context.WithCancel(first.Context())
	defer cancel()
	defer context.AfterFunc(s.ended, func() { cancel(); c.abort() })()
	defer context.AfterFunc(s.closing, func() {
		if c.idle.Swap(false) {
			c.abort()
		}
	})()
	c.hangUp, c.header = cancel, http.Header{}
	p := parser{request: first.WithContext(ctx)}
	for r := p.request; c.handle(r) && ctx.Err() == nil && c.awaitRequest(); {
		buffered, _ := c.in.Peek(c.in.Buffered())
		length := p.parse(buffered)
		if length == 0 || !s.wanted(r) {
			_ = c.socket.SetDeadline(time.Time{}) // net/http sets its own
			givenBack = s.giveBack(c.socket, bytes.Clone(buffered))
			return
		}
		_, _ = c.in.Discard(length) // it is buffered
	}
}

// abort skips the farewell of any TLS, which could wait for the client.
func (c *conn) abort() {
	if secure, ok := c.socket.(interface{ NetConn() net.Conn }); ok {
		secure.NetConn().Close()
	} else {
		c.socket.Close()
	}
}

// awaitRequest reports whether the first bytes of another request have come.
func (c *conn) awaitRequest() bool {
	if c.idle.Store(true); c.server.closing.Err() != nil {
		return false
	}
	c.read.wanted = time.Now().Add(c.server.http.IdleTimeout)
	c.read.apply(c.socket.SetReadDeadline)
	_, err := c.in.Peek(1)
	return c.idle.Swap(false) && err == nil
}

// handle reports whether the connection can take another request.
func (c *conn) handle(r *http.Request) bool {
	now, server := time.Now(), c.server.http
	c.read.wanted, c.write.wanted = now.Add(server.ReadTimeout), now.Add(server.WriteTimeout)
	c.response.begin(now)
	if r.Body, c.unread = (*body)(c), r.ContentLength; c.unread == 0 {
		c.watcher.start(c)
	}
	c.server.handler.ServeHTTP(c, r)
	if c.unread > 0 {
		_, _ = io.Copy(io.Discard, (*body)(c)) // what is still unread makes this the last request
	}
	c.watcher.stop(c)
	return c.finish()
}

// SetReadDeadline serves http.ResponseController.
func (c *conn) SetReadDeadline(t time.Time) error { c.read.wanted = t; return nil }

// SetWriteDeadline serves http.ResponseController.
func (c *conn) SetWriteDeadline(t time.Time) error { c.write.wanted = t; return nil }

// A body is that of a conn's present request.
type body conn

func (b *body) Close() error { return nil }

func (b *body) Read(p []byte) (int, error) {
	c := (*conn)(b)
	if c.unread == 0 {
		return 0, io.EOF
	} else if c.in.Buffered() == 0 {
		c.read.apply(c.socket.SetReadDeadline)
	}
	n, err := c.in.Read(p[:min(int64(len(p)), c.unread)])
	if c.unread -= int64(n); c.unread == 0 {
		c.watcher.start(c)
		return n, io.EOF
	} else if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// A watcher ends a request's context if its client hangs up. It has the conn's reader from start until stop.
type watcher struct {
	timer   *time.Timer
	started bool
	done    chan struct{}

	mu       sync.Mutex
	stopping bool
}

func (w *watcher) start(c *conn) {
	if w.started, w.stopping = true, false; w.timer == nil {
		w.done = make(chan struct{})
		w.timer = time.AfterFunc(watchAfter, func() { w.watch(c) })
	} else {
		w.timer.Reset(watchAfter)
	}
}

func (w *watcher) watch(c *conn) {
	defer func() { w.done <- struct{}{} }()
	w.mu.Lock()
	if !w.stopping {
		_ = c.socket.SetReadDeadline(time.Time{}) // a closed socket fails the read too
	}
	w.mu.Unlock()
	if _, err := c.in.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.hangUp()
	}
}

func (w *watcher) stop(c *conn) {
	started := w.started
	if w.started = false; !started || w.timer.Stop() {
		return
	}
	w.mu.Lock()
	w.stopping, c.read.set = true, time.Unix(1, 0)
	_ = c.socket.SetReadDeadline(c.read.set) // as above
	w.mu.Unlock()
	<-w.done
}
