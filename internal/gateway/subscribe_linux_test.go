package gateway

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"meridian/internal/identity/token"
)

// H4212, P5024: a write that is blocked counts as a client that doesn't read. That is true only if the socket takes little more than it can send.
func TestAListenersSocketShowsASlowReadersProgress(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	gateway.listen(g.token(token.Claims{Role: token.Call}), "quiet", false)
	gateway.listeners.mu.Lock()
	defer gateway.listeners.mu.Unlock()
	for _, own := range gateway.listeners.byAccount {
		v := own.Front().Value.(*listener).ctx.Value(visitorKey{}).(*visitor)
		raw, err := v.Conn.(*net.TCPConn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		limit := 0
		raw.Control(func(fd uintptr) { limit, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) })
		if err != nil {
			t.Skip(err)
		} else if limit <= 0 || limit > 256<<10 {
			t.Errorf("the socket's limit of unsent bytes is %d", limit)
		}
	}
}
