//go:build slow

package misuse

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAFloodOfPingsDoesNotHoldUpANewConnection(t *testing.T) {
	const settings, ping = 4, 6
	hello := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, nil)...)
	pings := bytes.Repeat(frame(ping, 0, 0, make([]byte, 8)), 1000)
	s := openWith(t, 1)
	s.repeat(2000, func() {
		conn, err := new(net.Dialer).DialContext(s.load, "tcp", s.address())
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(s.load, func() { conn.Close() })()
		conn.(*net.TCPConn).SetWriteBuffer(32 << 10) // which spares the machine's memory
		go io.Copy(io.Discard, conn)
		for _, err = conn.Write(hello); err == nil; {
			_, err = conn.Write(pings)
		}
	})
	s.http.Transport.(*http.Transport).DisableKeepAlives = true
	for range 50 {
		s.wait(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		status, text := s.post(ctx, s.grid.Token(), "/v1/call/far/count", nil)
		if cancel(); status != http.StatusOK {
			t.Fatal("a call on a new connection:", status, text)
		}
	}
}
