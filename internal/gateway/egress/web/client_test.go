package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/internal/gateway/egress"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/sdk/webrules"
)

func attempt(t *testing.T, target string, allowed ...string) *egress.Attempt {
	checked, err := webrules.Check("POST", target, nil, "k")
	if err != nil {
		t.Fatal(err)
	}
	if allowed == nil {
		allowed = []string{checked.Host}
	}
	r := outside.Request{Method: checked.Method, Timeout: time.Minute, Headers: checked.Headers}
	return &egress.Attempt{Request: r, Target: checked.Target, Host: checked.Host, Allowed: allowed}
}

func (c *Client) exchange(a *egress.Attempt) egress.Result {
	results := make(chan egress.Result)
	c.Send(a, func(r egress.Result) { results <- r })
	return <-results
}

// A paper network resolves names from a list, notes what is dialled, and sends no packet.
type paper struct {
	mu      sync.Mutex
	answers [][]string // of successive lookups; the last is repeated
	lookups int
	dialled []string
}

func (p *paper) LookupNetIP(context.Context, string, string) (found []netip.Addr, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lookups++
	for _, text := range p.answers[min(p.lookups, len(p.answers))-1] {
		found = append(found, netip.MustParseAddr(text))
	}
	return found, nil
}

func (p *paper) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dialled = append(p.dialled, address)
	return nil, errors.New("the network is of paper")
}

func TestANameReachesOnlyPublicAddressesAndThoseThatAreAllowed(t *testing.T) {
	inner := strings.Fields(`127.0.0.1 127.9.9.9 0.0.0.0 0.1.2.3 10.0.0.1 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 192.0.0.8 198.18.0.1 224.0.0.1
		255.255.255.255 :: ::1 fe80::1 fe80::1%eth0 fc00::1 fd00::5 ff02::1 ::ffff:10.0.0.1 ::ffff:127.0.0.1 ::10.0.0.1 64:ff9b::a00:1 2002:a00:1:: 2001::1`)
	for _, c := range []struct {
		host    string
		also    string
		answers [][]string
		want    []string
	}{
		{host: "name.test:80", answers: [][]string{inner}},
		{host: "name.test:80", answers: [][]string{append(inner, "1.2.3.4", "2a00::1")}, want: []string{"1.2.3.4:80", "[2a00::1]:80"}},
		{host: "name.test:80", answers: [][]string{{"1.2.3.4"}, {"10.0.0.1"}}, want: []string{"1.2.3.4:80"}},
		{host: "name.test:80", also: "10.0.0.1:80", answers: [][]string{inner[:8]}, want: []string{"10.0.0.1:80"}},
		{host: "name.test:80", also: "10.0.0.1:81", answers: [][]string{inner}},
		{host: "localhost:80", answers: [][]string{{"1.2.3.4", "10.0.0.1", "::1"}}, want: []string{"[::1]:80"}},
		{host: "10.0.0.1:80", want: []string{"10.0.0.1:80"}},
	} {
		network := &paper{answers: c.answers}
		client := New(network, network)
		r := client.exchange(attempt(t, "http://"+c.host, c.host, c.also))
		if r.Sent || r.Lasting != (c.want == nil) || !slices.Equal(network.dialled, c.want) || network.lookups > 1 {
			t.Errorf("%+v: %d lookups, and it has dialled %v: %+v", c, network.lookups, network.dialled, r)
		}
		if c.host != "10.0.0.1:80" && strings.Contains(r.Failure, "10.0.0.1") {
			t.Errorf("the service is told %q", r.Failure)
		}
	}
}

func TestNothingIsLookedUpOrDialledForAnotherHostOrAProxy(t *testing.T) {
	t.Setenv("HTTP_PROXY", "http://1.2.3.9:3128")
	network := &paper{answers: [][]string{{"1.2.3.4"}}}
	client := New(network, network)
	if r := client.exchange(attempt(t, "http://name.test:81", "name.test:80")); !r.Lasting || network.lookups+len(network.dialled) > 0 {
		t.Errorf("%d lookups, and it has dialled %v: %+v", network.lookups, network.dialled, r)
	}
	if client.exchange(attempt(t, "http://name.test", "name.test:80")); !slices.Equal(network.dialled, []string{"1.2.3.4:80"}) {
		t.Errorf("it has dialled %v", network.dialled)
	}
}

func serve(t *testing.T, handler http.HandlerFunc) (*Client, string) {
	server, client := httptest.NewServer(handler), New(nil, nil)
	t.Cleanup(server.Close)
	t.Cleanup(client.Close)
	return client, server.URL
}

// H4206.
func TestAnAttemptIsSentOnceThoughItsConnectionBreaks(t *testing.T) {
	for _, body := range []string{"", "body"} {
		for _, once := range []bool{true, false} {
			var seen atomic.Int64
			client, base := serve(t, func(_ http.ResponseWriter, r *http.Request) {
				if io.Copy(io.Discard, r.Body); r.URL.Path == "/break" {
					seen.Add(1)
					panic(http.ErrAbortHandler)
				}
			})
			for _, path := range []string{"/", "/break"} {
				a := attempt(t, base+path)
				a.AtMostOnce, a.Body = once, []byte(body)
				if r := client.exchange(a); !r.Sent || (r.Failure != "") != (path == "/break") {
					t.Errorf("%s: %+v", path, r)
				}
			}
			if seen.Load() != 1 {
				t.Errorf("with AtMostOnce %t and the body %q, the server has seen the request %d times", once, body, seen.Load())
			}
		}
	}
}

func TestAResponseIsBoundedAndGivenAsItCame(t *testing.T) {
	var followed atomic.Bool
	client, base := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/redirect":
			w.Header().Set("Location", "/followed")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case "/followed":
			followed.Store(true)
		case "/largest":
			w.Write(make([]byte, grid.MaxBodyBytes))
		case "/endless":
			for err := error(nil); err == nil; _, err = w.Write(make([]byte, 1<<16)) {
			}
		case "/headers":
			w.Header().Set("Long", strings.Repeat("x", outside.MaxHeadBytes))
		case "/drip":
			w.(http.Flusher).Flush()
			fallthrough
		case "/hang":
			<-r.Context().Done()
		case "/switch":
			conn, rw, _ := w.(http.Hijacker).Hijack()
			defer conn.Close()
			fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n")
			bufio.NewReader(rw).ReadByte()
		case "/packed":
			w.Header().Set("Content-Encoding", "gzip")
			fmt.Fprint(w, "not unpacked")
		}
	})
	for path, want := range map[string]string{
		"/redirect": "307 0 ", "/largest": "200 1048576 ", "/switch": "101 0 ", "/packed": "200 12 ",
		"/endless": "200 0 the response is too large", "/headers": "0 0 the response is too large",
		"/hang": "0 0 the server has not answered in time", "/drip": "200 0 the response has broken off",
	} {
		a, code := attempt(t, base+path), 0
		waits := path == "/hang" || path == "/drip"
		if waits {
			a.Timeout = 2 * time.Second
		}
		r := client.exchange(a)
		if len(r.Head) > 0 {
			code = int(r.Head[0]) | int(r.Head[1])<<8
		}
		if got := fmt.Sprint(code, len(r.Body), " ", r.Failure); !strings.HasPrefix(got, want) || !r.Sent || r.Lasting != (r.Failure != "" && !waits) {
			t.Errorf("%s: got %q, sent %t, lasting %t; want %q", path, got, r.Sent, r.Lasting, want)
		}
	}
	if followed.Load() {
		t.Error("a redirect was followed")
	}
}

func TestOnlyAConnectionThatFailsBeforeAnAnswerIsWorthAnotherAttempt(t *testing.T) {
	for response, want := range map[string]struct{ lasting, answered bool }{
		"":                                 {},
		"HTTP/1.1 103 Early Hints\r\n\r\n": {},
		"hello\r\n\r\n":                    {lasting: true},
		"HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n":                                    {lasting: true},
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n\r\n":                              {lasting: true},
		"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("a", outside.MaxHeadBytes) + "\r\n\r\n": {lasting: true, answered: true},
	} {
		client, base := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := w.(http.Hijacker).Hijack()
			fmt.Fprint(conn, response)
			conn.Close()
		})
		if r := client.exchange(attempt(t, base)); r.Failure == "" || r.Lasting != want.lasting || len(r.Head) > 0 != want.answered {
			t.Errorf("%.60q: got %+v, want %+v", response, r, want)
		}
	}
}

func TestASecretThatComesBackIsStruckOut(t *testing.T) {
	client, base := serve(t, func(w http.ResponseWriter, r *http.Request) {
		secret := r.Header.Get("Authorization")
		if r.URL.Path == "/garbled" {
			conn, _, _ := w.(http.Hijacker).Hijack()
			fmt.Fprintf(conn, "%s\r\n\r\n", secret)
			conn.Close()
			return
		}
		w.Header().Set("Echo", secret)
		fmt.Fprint(w, "wrong key ", strings.TrimPrefix(secret, "Bearer "))
	})
	for _, path := range []string{"/echo", "/garbled"} {
		a := attempt(t, base+path)
		a.Headers = []outside.Header{{Name: "Authorization", Value: "Bearer open-sesame", Secret: true}}
		r := client.exchange(a)
		if all := slices.Concat(r.Head, r.Body, []byte(r.Failure)); bytes.Contains(all, []byte("sesame")) || !bytes.Contains(all, []byte("[secret]")) {
			t.Errorf("%s has brought back %q", path, all)
		}
	}
}

func TestNothingIsSentToAServerWhoseCertificateIsNotTrusted(t *testing.T) {
	var seen atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { seen.Add(1) }))
	defer server.Close()
	for _, trusted := range []bool{false, true} {
		client := New(nil, nil)
		defer client.Close()
		if client.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); trusted {
			client.TLS.RootCAs.AddCert(server.Certificate())
		}
		if r := client.exchange(attempt(t, server.URL)); r.Sent != trusted || r.Lasting == trusted || (seen.Load() == 1) != trusted {
			t.Errorf("trusted %t: the server has seen %d requests: %+v", trusted, seen.Load(), r)
		}
	}
}
