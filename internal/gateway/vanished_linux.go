package gateway

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// endIfUnacknowledged has the kernel break a connection whose peer has been cut off for longer than this. It would else try for minutes.
// The kernel counts from the last packet that came, and an idle connection has none until it is probed. So that time is added.
func endIfUnacknowledged(conn net.Conn, after time.Duration) {
	const idle, interval = 8 * time.Second, time.Second
	after += idle + 2*interval
	if socket, ok := conn.(*net.TCPConn); ok {
		socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idle, Interval: interval, Count: int(after / interval)})
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds()))
			})
		}
	}
}

// limitUnsent keeps a socket from taking much more than it can send. A writer would else see no progress until a third of
// a buffer of some MiB had gone. What is sent and not yet acknowledged doesn't count, so a long path stays full.
func limitUnsent(conn net.Conn, bytes int) {
	if socket, ok := conn.(*net.TCPConn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
		}
	}
}
