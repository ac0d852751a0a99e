package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"meridian/internal/identity/token"
)

func TestALargePoolIsToldWhichOfItsConnectionsEnd(t *testing.T) {
	callOverALargePool(t, "/v1/call/s/add", strings.Repeat("x", mostWeight/2))
}

func TestALargePoolOfTheAPIIsToldWhichOfItsConnectionsEnd(t *testing.T) {
	callOverALargePool(t, "/meridian.v1.Grid/Call", `{"address": "s", "method": "add", "body": "`+strings.Repeat("x", mostWeight/2)+`"}`)
}

func callOverALargePool(t *testing.T, path, body string) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	request := fmt.Sprintf("POST %s HTTP/1.1\nHost: grid\nAuthorization: Bearer %s\nContent-Type: application/json\nContent-Length: %d\n\n%s",
		path, g.token(token.Claims{Role: token.Call}), len(body), body)
	call := func(conn net.Conn) (kept bool) {
		io.WriteString(conn, request)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal("a connection was closed without a word:", err)
		}
		io.Copy(io.Discard, response.Body)
		want(t, response.Status, "200 OK")
		return !response.Close
	}
	const room = maxNewcomers * leastWeight / mostWeight
	var pool []net.Conn
	for range room + 50 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if call(conn) {
			pool = append(pool, conn)
		}
	}
	if len(pool) < room/2 {
		t.Errorf("only %d connections were kept", len(pool))
	}
	for _, conn := range pool {
		call(conn)
	}
}

func TestACallWithNoIdentityRunsThoughItsServiceHasLostTheLentSession(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	gateway.do("POST", "/v1/call/s/echo", secret, "before")
	g.change(func() { clear(g.byAddress["s"].sessions) })
	_, body := gateway.do("POST", "/v1/call/s/echo", secret, "after")
	want(t, body, "after")
}
