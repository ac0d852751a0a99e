package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"meridian/internal/token"
)

func TestALargePoolIsToldWhichOfItsConnectionsEnd(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	request := fmt.Sprintf("POST /v1/call/s/add HTTP/1.1\nHost: grid\nAuthorization: Bearer %s\nContent-Length: %d\n\n%s",
		g.token(token.Claims{Role: token.Call}), mostWeight/2, strings.Repeat("x", mostWeight/2))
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
