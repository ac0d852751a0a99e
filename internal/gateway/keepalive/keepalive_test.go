package keepalive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const head = "POST /a/b:c HTTP/1.1\r\nHost: h:1\r\nauthorization:  Bearer x \r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\n"

// agree fails unless net/http reads the same request from whatever the parser accepts.
func agree(t *testing.T, b []byte) (accepted bool) {
	p := parser{request: &http.Request{Method: http.MethodPost, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}}}
	length := p.parse(b)
	if length == 0 {
		return false
	}
	rest := bytes.NewReader(b)
	in := bufio.NewReader(rest)
	want, err := http.ReadRequest(in)
	if err != nil {
		t.Fatalf("%q is accepted: %v", b, err)
	}
	got := p.request
	if length != len(b)-rest.Len()-in.Buffered() || !isSimple(want) || *got.URL != *want.URL || got.URL.EscapedPath() != want.URL.EscapedPath() ||
		got.Host != want.Host || got.ContentLength != want.ContentLength || !reflect.DeepEqual(got.Header, want.Header) {
		t.Fatalf("%q gives %+v, not %+v", b, got, want)
	}
	return true
}

func TestWhatIsParsedIsWhatTheStandardLibraryReads(t *testing.T) {
	if !agree(t, []byte(head+"hi")) {
		t.Fatal("a simple request is not accepted")
	}
	pieces := []string{"\r", "\n", "\r\n", " ", "\t", ":", "%2f", "?", "#", "/", "+", "-", "0", "\x00", "\xff", ",", "\r\n ",
		"Transfer-Encoding: chunked\r\n", "Content-Length: 3\r\n", "Host: other\r\n", "Connection: close\r\n", "Pragma: no-cache\r\n"}
	r, accepted := rand.New(rand.NewPCG(1, 2)), 0
	for range 100_000 {
		text := head + "hi"
		for range 1 + r.IntN(3) {
			at := r.IntN(len(text) - 1)
			text = text[:at] + pieces[r.IntN(len(pieces))] + text[at+r.IntN(2):]
		}
		if agree(t, []byte(text)) {
			accepted++
		}
	}
	if accepted == 0 {
		t.Fatal("no variation was accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(head))
	f.Fuzz(func(t *testing.T, b []byte) { agree(t, b) })
}

type testServer struct {
	*Server
	*testing.T
	address string
	open    atomic.Int64 // connections, by ConnState
	entered chan struct{}
	release chan struct{}
	hungUp  chan struct{}
}

// start serves /echo, /unread, /long (of unknown length) and /wait. A header says which loop has answered.
func start(t *testing.T, secure bool, timeout time.Duration) *testServer {
	s := &testServer{T: t, entered: make(chan struct{}, 1), release: make(chan struct{}), hungUp: make(chan struct{}, 1)}
	handler := func(by string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("By", by); r.URL.Path == "/unread" {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			body, _ := io.ReadAll(r.Body)
			if r.URL.Path == "/wait" {
				s.entered <- struct{}{}
				select {
				case <-s.release:
				case <-r.Context().Done():
					s.hungUp <- struct{}{}
				}
			}
			if r.URL.Path != "/long" {
				w.Header().Set("Content-Length", fmt.Sprint(len(body)))
			}
			w.Write(body)
		}
	}
	server := &http.Server{
		Handler: handler("library"), ReadTimeout: timeout, WriteTimeout: timeout, IdleTimeout: timeout,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			s.open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1, http.StateHijacked: -1}[state])
		},
	}
	s.Server = Attach(server, handler("loop"), func(*http.Request) bool { return true })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if s.address = listener.Addr().String(); secure {
		listener = secured(t, listener)
	}
	go server.Serve(listener)
	t.Cleanup(func() {
		s.Shutdown(t.Context()) // which has ended
		for s.open.Load() != 0 {
			time.Sleep(time.Millisecond)
		}
	})
	return s
}

type line struct {
	net.Conn
	*testing.T
	in *bufio.Reader
}

func (s *testServer) dial(secure bool) line {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.Fatal(err)
	}
	if secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return line{conn, s.T, bufio.NewReader(conn)}
}

func secured(t *testing.T, listener net.Listener) net.Listener {
	other := httptest.NewTLSServer(nil)
	t.Cleanup(other.Close)
	return tls.NewListener(listener, other.TLS)
}

func post(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func (l line) send(text string) { io.WriteString(l.Conn, text) }

func (l line) expect(by, body string) *http.Response {
	l.Helper()
	response, err := http.ReadResponse(l.in, nil)
	if err != nil {
		l.Fatal(err)
	}
	if got, err := io.ReadAll(response.Body); err != nil || string(got) != body || response.Header.Get("By") != by {
		l.Fatalf("the %s has sent %.40q (%v), and not the %s %.40q", response.Header.Get("By"), got, err, by, body)
	}
	return response
}

func (l line) expectEnd() {
	l.Helper()
	if _, err := l.in.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		l.Fatalf("the connection is open: %v", err)
	}
}

func TestRequestsKeepTheirOrderAndBoundsAcrossAReturn(t *testing.T) {
	for _, secure := range []bool{false, true} {
		s := start(t, secure, time.Hour)
		l, large := s.dial(secure), strings.Repeat("x", maxBodyBytes)
		l.send(post("/echo", large))
		l.expect("loop", large)
		chunked := "POST /echo HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nc\r\n0\r\n\r\n"
		l.send(post("/echo", "") + post("/unread", post("/echo", "hidden")) + post("/long", "b") + chunked + post("/echo", "d"))
		l.expect("loop", "")
		l.expect("loop", "")
		l.expect("loop", "b")
		l.expect("library", "c")
		l.expect("library", "d")
		if open := s.open.Load(); open != 1 {
			t.Fatalf("%d connections are counted", open)
		}
	}
}

func TestALongBodyOfUnknownLengthEndsWithItsConnection(t *testing.T) {
	l, body := start(t, false, time.Hour).dial(false), strings.Repeat("x", 3*maxHeldBytes)
	l.send(post("/long", body))
	l.expect("loop", body)
	l.expectEnd()
}

func TestASlowRequestIsWatchedForAHangUp(t *testing.T) {
	for _, secure := range []bool{false, true} {
		s := start(t, secure, time.Hour)
		l := s.dial(secure)
		for _, next := range []string{"", post("/echo", "early")} {
			l.send(post("/wait", "a"))
			<-s.entered
			time.Sleep(2 * watchAfter) // either order is right, but this one has a watcher to stop
			l.send(next)
			s.release <- struct{}{}
			l.expect("loop", "a")
		}
		l.expect("loop", "early")
		l.send(post("/wait", "b"))
		<-s.entered
		l.Close()
		<-s.hungUp
	}
}

func TestAClientThatStallsLosesItsConnection(t *testing.T) {
	for _, stall := range []string{"", strings.TrimSuffix(post("/unread", "abc"), "c")} {
		s := start(t, false, time.Second)
		l := s.dial(false)
		l.send(post("/echo", "a") + stall)
		if l.expect("loop", "a"); stall != "" && !l.expect("loop", "").Close {
			t.Error("the response doesn't say that it is the last")
		}
		l.expectEnd()
	}
}

func TestShutdownClosesIdleConnectionsAndLetsRequestsFinish(t *testing.T) {
	s := start(t, false, time.Hour)
	idle, finishing, hanging := s.dial(false), s.dial(false), s.dial(false)
	idle.send(post("/echo", "a"))
	idle.expect("loop", "a")
	finishing.send(post("/wait", "b"))
	<-s.entered
	hanging.send(strings.TrimSuffix(post("/echo", "abc"), "c"))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- s.Shutdown(ctx) }()
	idle.expectEnd()
	s.release <- struct{}{}
	finishing.expect("loop", "b")
	finishing.expectEnd()
	cancel()
	<-done
	hanging.expectEnd()
}
