package gateway

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// endIfUnacknowledged has the kernel break a connection whose peer has acknowledged nothing for so long. It would else try for minutes.
func endIfUnacknowledged(conn net.Conn, after time.Duration) {
	if socket, ok := conn.(*net.TCPConn); ok {
		socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: after / 3, Interval: after / 6}) // so that there is something to acknowledge
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds()))
			})
		}
	}
}
