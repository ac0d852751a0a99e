//go:build slow

package misuse

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// "Floods of connections, from those with no token: they are timed out." Each request announces a body that never comes.
// The longest of a gateway's timeouts is 2 minutes.
func TestAStrangersBodyThatNeverComesIsTimedOut(t *testing.T) {
	t.Parallel() // it mostly waits
	s := open(t)
	replica := strings.TrimPrefix(s.grid.Group(grid.Registry)[0].Admin(), "http://")
	for _, c := range []struct{ name, address, line string }{
		{"a call", s.address(), "POST /v1/call/calm/count"},
		{"healthz", s.address(), "GET /healthz"},
		{"readyz", s.address(), "GET /readyz"},
		{"the console", s.address(), "GET /"},
		{"no such path", s.address(), "POST /v1/nothing"},
		{"a replica's admin port", replica, "GET /healthz"},
	} {
		conn, err := net.Dial("tcp", c.address)
		s.must(err)
		defer conn.Close()
		_, err = io.WriteString(conn, c.line+" HTTP/1.1\r\nHost: grid\r\nContent-Length: 1\r\n\r\n")
		s.must(err)
		s.loads.Go(func() {
			began := time.Now()
			conn.SetReadDeadline(began.Add(150 * time.Second))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s: the connection is still open after %v", c.name, time.Since(began).Round(time.Second))
			} else {
				t.Logf("%s: closed after %v", c.name, time.Since(began).Round(time.Second))
			}
		})
	}
	s.loads.Wait()
}

// frame encodes a frame of HTTP/2.
func frame(kind, flags byte, stream uint32, content []byte) []byte {
	head := []byte{byte(len(content) >> 16), byte(len(content) >> 8), byte(len(content)), kind, flags}
	return append(binary.BigEndian.AppendUint32(head, stream), content...)
}

// askAndNeverRead opens a connection of HTTP/2 whose streams have no window, and asks for a path on 250 of them.
func (s *site) askAndNeverRead(path string) (sent int) {
	const settings, headers, endOfBoth = 4, 1, 5
	out := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, []byte{0, 4, 0, 0, 0, 0})...)
	request := append([]byte{0x82, 0x86, 0x01, 1, 'g', 0x04, byte(len(path))}, path...) // GET, http, the host and the path
	for stream := range uint32(250) {
		out = append(out, frame(headers, endOfBoth, 2*stream+1, request)...)
	}
	conn, err := net.Dial("tcp", s.address())
	if err != nil {
		return 0
	}
	context.AfterFunc(s.load, func() { conn.Close() })
	s.loads.Go(func() { io.Copy(io.Discard, conn) })
	sent, _ = conn.Write(out)
	return sent
}

// A stranger opens 4 connections a second, which is no flood. Were they timed out, the gateway's memory would level off.
func TestAStrangerCannotTakeAGatewaysMemory(t *testing.T) {
	t.Parallel() // it mostly waits
	s := open(t)
	connections, sent := 0, 0
	for ; connections < 800 && s.load.Err() == nil; connections++ {
		if sent += s.askAndNeverRead("/app.js"); connections%120 == 0 {
			t.Logf("%d connections: %d MiB", connections, s.gateway().Resident()>>20)
		}
		s.wait(250 * time.Millisecond)
	}
	t.Logf("%d connections, and %d KiB sent; %s", connections, sent>>10, s.peaks())
}
