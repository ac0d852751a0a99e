package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// serveName answers one question of DNS after a delay, with the loopback address.
func serveName(conn net.Conn, delay time.Duration) {
	const headerBytes, typeA = 12, 1
	defer conn.Close()
	var size uint16
	_ = binary.Read(conn, binary.BigEndian, &size)
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil || size == 0 {
		return
	}
	end := headerBytes
	for query[end] != 0 {
		end += 1 + int(query[end])
	}
	answer := query[:end+5]
	answer[2], answer[3], answer[11] = 0x81, 0x80, 0
	if answer[end+2] == typeA {
		answer[7] = 1
		answer = append(answer, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, 1)
	}
	time.Sleep(delay)
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

// S810
func TestAPeerIsReachedThoughItsNameTakesLongerThanAConnectionMay(t *testing.T) {
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		ours, servers := net.Pipe()
		go serveName(servers, connectTimeout+200*time.Millisecond)
		return ours, nil
	}}
	a, b := newPair(t, peerOptions{})
	named := b.member
	_, port, _ := net.SplitHostPort(named.Address)
	named.Address = "peer.test.:" + port
	a.know(named)
	eventually(t, "a frame arrived", func() bool {
		a.Send(b.id(), grid.Urgent, []byte{1})
		return len(b.inbox) > 0
	})
}
