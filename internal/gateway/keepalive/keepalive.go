// Package keepalive serves the small POSTs of a busy HTTP/1.1 connection for less CPU than net/http does.
//
// For each request net/http starts a goroutine to watch the connection, wakes it to stop it, and sets several deadlines. That costs
// more than a call does in its group. So a connection that has proved itself is taken over, and its requests go to the same handler
// from a plainer loop. That loop knows only the simplest form of a request, and refuses nothing: at the first request in any other
// form it gives the connection back for good, with that request unread. journal/plain-http.md has the figures.
package keepalive

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
)

// A Server stands in front of an http.Server's handler.
type Server struct {
	http            *http.Server
	handler, others http.Handler
	follow          func(net.Conn, http.ConnState)
	taking          sync.Map // the connections that are being hijacked
	wanted          func(*http.Request) bool
	returns         returns

	closing, ended context.Context
	close, end     context.CancelFunc
	mu             sync.Mutex // keeps a connection from being counted once closing has begun
	conns          sync.WaitGroup
}

type connKey struct{}

// Attach takes over a connection at a request that is wanted, and keeps it while all are. Those go to the handler, which
// must not flush, hijack, or use a request once it has returned. The server must have all its timeouts, ConnContext and ConnState. To
// ConnState a connection is active for as long as it is here.
func Attach(server *http.Server, handler http.Handler, wanted func(*http.Request) bool) *Server {
	s := &Server{http: server, handler: handler, others: server.Handler, follow: server.ConnState, wanted: wanted, returns: newReturns()}
	s.closing, s.close = context.WithCancel(context.Background())
	s.ended, s.end = context.WithCancel(context.Background())
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connContext(context.WithValue(ctx, connKey{}, conn), conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if back, ok := conn.(*returned); ok {
			if state != http.StateNew {
				s.follow(back.Conn, state)
			}
		} else if _, taken := s.taking.Load(conn); !taken {
			s.follow(conn, state)
		}
	}
	server.Handler = http.HandlerFunc(s.serveHTTP)
	return s
}

func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	socket := r.Context().Value(connKey{}).(net.Conn)
	if _, back := socket.(*returned); back || !s.wanted(r) || !isSimple(r) || !s.count() {
		s.others.ServeHTTP(w, r)
		return
	}
	defer s.conns.Done()
	s.taking.Store(socket, nil)
	_, buffered, err := http.NewResponseController(w).Hijack()
	if s.taking.Delete(socket); err != nil {
		socket.Close()
		return
	}
	read, _ := buffered.Peek(buffered.Reader.Buffered())
	buffered.Reader.Reset(&returned{socket, bytes.Clone(read)}) // net/http's own reader would take the watcher's end for a hang-up
	(&conn{server: s, socket: socket, in: buffered.Reader, out: buffered.Writer}).serve(r)
}

func (s *Server) count() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Err() != nil {
		return false
	}
	s.conns.Add(1)
	return true
}

// Shutdown is the http.Server's Shutdown, followed by its Close if ctx ends first.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.close()
	s.mu.Unlock()
	defer s.end()
	defer context.AfterFunc(ctx, s.end)()
	err := s.http.Shutdown(ctx)
	if err != nil {
		err = s.http.Close()
	}
	s.conns.Wait()
	return err
}

// giveBack has net/http serve a connection, beginning with bytes that have been read from it. It reports false if it is too late.
func (s *Server) giveBack(socket net.Conn, unread []byte) bool {
	s.returns.serving.Do(func() { go s.http.Serve(&s.returns) }) // which ends at Shutdown
	select {
	case s.returns.conns <- &returned{socket, unread}:
		return true
	case <-s.closing.Done():
		return false
	}
}

// returns is a listener for the connections that are given back.
type returns struct {
	conns            chan net.Conn
	closed           chan struct{}
	serving, closing sync.Once
}

func newReturns() returns { return returns{conns: make(chan net.Conn), closed: make(chan struct{})} }

func (l *returns) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returns) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *returns) Addr() net.Addr { return new(net.TCPAddr) }

// A returned connection has been given back. Any TLS is beneath it, so its requests have no TLS field.
type returned struct {
	net.Conn
	unread []byte
}

func (c *returned) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

// NetConn returns the connection as it first was.
func (c *returned) NetConn() net.Conn { return c.Conn }

// CloseWrite lets a last response arrive, although its request has not been read to its end.
func (c *returned) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
