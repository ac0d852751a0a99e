package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/internal/gateway/egress"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
)

// serveRaw gives a function the connection of each request whose head has come, and closes it afterwards with no farewell.
func serveRaw(t *testing.T, secure bool, handle func(net.Conn, *bufio.Reader)) (*Client, string) {
	server, client := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, rw, _ := w.(http.Hijacker).Hijack()
		if handle(conn, rw.Reader); secure {
			conn = conn.(*tls.Conn).NetConn()
		}
		conn.Close()
	})), New(nil, nil)
	if secure {
		server.StartTLS()
		client.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	t.Cleanup(client.Close)
	return client, server.URL
}

func withSecret(a *egress.Attempt) *egress.Attempt {
	a.Headers = append(a.Headers, outside.Header{Name: "Authorization", Value: "Bearer open-sesame", Secret: true})
	return a
}

// L4017.
func TestOnlyABodyThatIsKnownToBeWholeIsGiven(t *testing.T) {
	for _, c := range []struct {
		secure, farewell bool
		rest             string
		whole            bool
	}{
		{rest: "\r\nrows"},
		{secure: true, rest: "\r\nrows"},
		{secure: true, farewell: true, rest: "\r\nrows", whole: true},
		{secure: true, rest: "Content-Length: 4\r\n\r\nrows", whole: true},
		{secure: true, farewell: true, rest: "Content-Length: 5\r\n\r\nrows"},
		{rest: "Transfer-Encoding: chunked\r\n\r\n4\r\nrows\r\n0\r\n\r\n", whole: true},
		{rest: "Transfer-Encoding: chunked\r\n\r\n4\r\nrows\r\n"},
	} {
		client, base := serveRaw(t, c.secure, func(conn net.Conn, _ *bufio.Reader) {
			if io.WriteString(conn, "HTTP/1.1 200 OK\r\n"+c.rest); c.farewell {
				conn.Close()
			}
		})
		if r := client.exchange(attempt(t, base)); len(r.Head) == 0 || (r.Failure == "") != c.whole || (string(r.Body) == "rows") != c.whole {
			t.Errorf("%+v: got %q, and the failure %q", c, r.Body, r.Failure)
		}
	}
}

// P4305. The connection has been used before, so the body follows its head at once.
func TestAnAnswerThatComesBeforeTheRequestsEndIsRead(t *testing.T) {
	client, base := serveRaw(t, true, func(conn net.Conn, in *bufio.Reader) {
		io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
		http.ReadRequest(in)
		io.WriteString(conn, "HTTP/1.1 413 Too Large\r\nContent-Length: 7\r\nConnection: close\r\n\r\ntoo big")
	})
	for range 40 {
		a := attempt(t, base)
		client.exchange(a)
		a.Body = make([]byte, grid.MaxBodyBytes)
		if r := client.exchange(a); r.Failure != "" {
			t.Fatalf("got %+v", r)
		}
	}
}

func TestALargeBodyOnANewConnectionGivesItsHeadAStart(t *testing.T) {
	began := time.Now()
	client, base := serveRaw(t, true, func(conn net.Conn, in *bufio.Reader) {
		in.ReadByte()
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n%5t", time.Since(began) >= headStart)
	})
	a := attempt(t, base)
	a.Body = make([]byte, smallBodyBytes+1)
	if r := client.exchange(a); string(r.Body) != " true" {
		t.Errorf("got %q, and the failure %q", r.Body, r.Failure)
	}
}

// L5300.
func TestAServerThatAcceptsARequestAtOnceGetsAllOfItsBody(t *testing.T) {
	for _, atMostOnce := range []bool{false, true} {
		received := make(chan int64, 1)
		client, base := serveRaw(t, true, func(conn net.Conn, in *bufio.Reader) {
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok")
			n, _ := io.CopyN(io.Discard, in, 1<<20)
			received <- n
		})
		a := attempt(t, base)
		a.Body, a.AtMostOnce = make([]byte, 1<<20), atMostOnce
		if r, n := client.exchange(a), <-received; string(r.Body) != "ok" || n != int64(len(a.Body)) {
			t.Errorf("the server has read %d bytes, and the result is %q, with the failure %q", n, r.Body, r.Failure)
		}
	}
}

// H4205.
func TestWhatAServerSendsUnaskedGoesNowhere(t *testing.T) {
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	for _, late := range []bool{false, true} {
		answered, closed := make(chan struct{}), make(chan struct{})
		client, base := serveRaw(t, false, func(conn net.Conn, in *bufio.Reader) {
			head, body := "HTTP/1.1 401 No\r\nContent-Length: 11\r\n\r\n", "open-sesame"
			if late {
				io.WriteString(conn, head)
				head = ""
				<-answered
			}
			io.WriteString(conn, head+body)
			io.Copy(io.Discard, in)
			close(closed)
		})
		a := withSecret(attempt(t, base))
		a.Method = "HEAD"
		if r := client.exchange(a); r.Failure != "" || len(r.Body) > 0 {
			t.Errorf("got %+v", r)
		}
		close(answered)
		<-closed
	}
	if log.SetOutput(io.Discard); logged.Len() > 0 {
		t.Errorf("the log has %s", &logged)
	}
}

func TestARequestWithoutASecretGetsNoConnectionThatHasCarriedOne(t *testing.T) {
	client, base := serve(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) })
	first, plain := client.exchange(withSecret(attempt(t, base))), client.exchange(attempt(t, base))
	if bytes.Equal(first.Body, plain.Body) {
		t.Errorf("both came from %s", first.Body)
	}
}

func TestConnectionsAreKeptUntilOneOfThemFails(t *testing.T) {
	const kept = 8
	var arrived sync.WaitGroup
	var seen sync.Map
	var stale atomic.Int64
	arrived.Add(kept)
	client, base := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if _, old := seen.LoadOrStore(r.RemoteAddr, true); old {
			stale.Add(1)
			panic(http.ErrAbortHandler) // as if it had been restarted unnoticed
		} else if r.URL.Path == "/together" {
			arrived.Done()
			arrived.Wait()
		}
	})
	var senders sync.WaitGroup
	for range kept {
		senders.Go(func() { client.exchange(attempt(t, base+"/together")) })
	}
	senders.Wait()
	if first, second := client.exchange(attempt(t, base)), client.exchange(attempt(t, base)); first.Failure == "" || first.Lasting || second.Failure != "" || stale.Load() != 1 {
		t.Errorf("%d attempts have met old connections: %+v, %+v", stale.Load(), first, second)
	}
}

// H4204.
func TestAPackedResponseToARequestWithASecretIsWithheld(t *testing.T) {
	client, base := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		fmt.Fprint(w, "packed")
	})
	if r := client.exchange(withSecret(attempt(t, base))); len(r.Head) == 0 || len(r.Body) > 0 || !strings.Contains(r.Failure, "Content-Encoding") {
		t.Errorf("got %+v", r)
	}
}

// L5300.
func TestOnlyARequestThatComesInOnePieceAsksItsServerToHangUp(t *testing.T) {
	client, base := serve(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Close) })
	a := attempt(t, base)
	a.AtMostOnce, a.Body = true, make([]byte, 8<<10+1)
	if r := client.exchange(a); string(r.Body) != "false" {
		t.Errorf("got %q, and the failure %q", r.Body, r.Failure)
	}
	for _, size := range []int{0, onePieceBytes} {
		if a.Target.Scheme, a.Body = "https", make([]byte, size); newRequest(a).Close {
			t.Errorf("under TLS it asks, with a body of %d bytes", size)
		}
	}
	ours, theirs := net.Pipe()
	defer ours.Close()
	go io.Copy(io.Discard, theirs)
	a.Target.Scheme = "http"
	counted, request := &socket{Conn: ours}, newRequest(a)
	if err := (&connection{Conn: counted}).write(request); err != nil || !request.Close || counted.writes.Load() != 1 {
		t.Errorf("a request that asks (%t) has left in %d writes: %v", request.Close, counted.writes.Load(), err)
	}
}

// A watcher dials connections that tell, when they are closed, whether the server had hung up.
type watcher chan bool

type watched struct {
	socket
	closed watcher
}

func (w watcher) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return &watched{socket{Conn: conn}, w}, err
}

func (w *watched) Close() error {
	w.closed <- w.ended
	return w.Conn.Close()
}

// P5383. The end that hangs up first can't use its port for a minute.
func TestAfterARequestThatIsAtMostOnceTheServerHangsUpFirst(t *testing.T) {
	answer := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	for server, size := range map[*httptest.Server]int{httptest.NewServer(answer): onePieceBytes, httptest.NewTLSServer(answer): grid.MaxBodyBytes} {
		defer server.Close()
		closed := make(watcher, 1)
		client, a := New(nil, closed), attempt(t, server.URL)
		client.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
		a.AtMostOnce, a.Body = true, make([]byte, size)
		if r := client.exchange(a); r.Failure != "" || !<-closed {
			t.Errorf("%s has not hung up first. The failure is %q", server.URL, r.Failure)
		}
	}
}

// P5384. The body is larger than any socket's buffers.
func TestAnEarlyAnswerIsGivenThoughItsServerDoesNotReadYet(t *testing.T) {
	const size = 64 << 20
	given, received := make(chan bool), make(chan int64, 1)
	client, base := serveRaw(t, false, func(conn net.Conn, in *bufio.Reader) {
		io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok")
		<-given
		n, _ := io.CopyN(io.Discard, in, size)
		received <- n
	})
	a := attempt(t, base)
	a.Body = make([]byte, size)
	r := client.exchange(a)
	close(given)
	if n := <-received; string(r.Body) != "ok" || !r.Sent || n != size {
		t.Errorf("after the result %q, with the failure %q, the server could read %d bytes", r.Body, r.Failure, n)
	}
}
