package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian/internal/identity/token"
)

// An endless connection always has more to be read.
type endless struct{ net.Conn }

func (endless) Read(p []byte) (int, error) { return len(p), nil }
func (endless) Close() error               { return nil }

func TestAStrangerIsReadSlowlyUntilItShowsATokenOrIsClosed(t *testing.T) {
	s := newStrangers()
	began := time.Now()
	if io.CopyN(io.Discard, s.meet(endless{}), 102*helping); time.Since(began) < 50*helpingTime {
		t.Errorf("a stranger's 100 helpings took %v", time.Since(began))
	}

	s.turn <- struct{}{} // and no other turn ever comes
	for _, release := range []func(*visitor){func(v *visitor) { v.recognise(&bearer{account: new(account)}, false) }, func(v *visitor) { v.Close() }} {
		v := s.meet(endless{})
		io.CopyN(io.Discard, v, helping)
		go release(v)
		io.CopyN(io.Discard, v, 100*helping)
	}
}

// A flood can keep a turn from coming for longer than headers may take. The token is in the first bytes, but a record
// of TLS has to be read whole, and the server reads ahead.
func TestALargeFirstRequestNeedsNoTurn(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	g := newTestGrid(t)
	gateway := g.open(0, Config{TLS: &tls.Config{Certificates: source.TLS.Certificates}})
	gateway.strangers.turn <- struct{}{}
	secret, body := g.token(token.Claims{Role: token.Call}), strings.Repeat("x", 60<<10)
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())

	t.Run("HTTP/1, in full records", func(t *testing.T) {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(gateway.url, "https://"), &tls.Config{RootCAs: roots, DynamicRecordSizingDisabled: true})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(2 * headerTimeout))
		go fmt.Fprintf(conn, "POST /v1/call/s/add HTTP/1.1\nHost: grid\nAuthorization: Bearer %s\nContent-Length: %d\n\n%s", secret, len(body), body)
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusOK {
			t.Error(response, err)
		}
	})
	t.Run("HTTP/2", func(t *testing.T) {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		request, _ := http.NewRequest(http.MethodPost, gateway.url+"/v1/call/s/add", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := (&http.Client{Transport: transport, Timeout: 2 * headerTimeout}).Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK || response.ProtoMajor != 2 {
			t.Error(response)
		}
	})
}

// overOneConnection returns a function that makes a call over HTTP/2, and the connection that it uses.
func overOneConnection(t *testing.T, gateway *testGateway, secret string) (func(body string), net.Conn) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client, err := transport.NewClientConn(t.Context(), "http", conn.RemoteAddr().String()) // a pool may dial twice, and close the spare
	if err != nil {
		t.Fatal(err)
	}
	return func(body string) {
		request, _ := http.NewRequest(http.MethodPost, gateway.url+"/v1/call/s/add", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := client.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		io.Copy(io.Discard, response.Body)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatal(response)
		}
	}, conn
}

func TestATokensPingsAreReadSlowly(t *testing.T) {
	g := newTestGrid(t)
	call, conn := overOneConnection(t, g.open(0, Config{}), g.token(token.Claims{Role: token.Call}))
	call("")
	const helpings = 200
	answer := append([]byte{0, 0, 8, 6, 1, 0, 0, 0, 0}, make([]byte, 8)...) // to a ping, since the client expects none itself
	began := time.Now()
	if _, err := conn.Write(bytes.Repeat(answer, (maxCredit+helpings*helping)/len(answer))); err != nil {
		t.Fatal(err)
	}
	if call(""); time.Since(began) < helpings/2*helpingTime {
		t.Errorf("%d helpings of pings took %v", helpings, time.Since(began))
	}
}

func TestATokensCallsNeedNoTurn(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	b, err := gateway.bearers.check("Bearer "+secret, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	b.turn <- struct{}{} // and no other ever comes
	call, _ := overOneConnection(t, gateway, secret)
	for range 4 {
		call(strings.Repeat("x", 1<<20))
	}
}
