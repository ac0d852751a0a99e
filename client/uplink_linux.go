package client

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func uplinkOf(socket net.Conn) func() uplinkState {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil
	}
	return func() (state uplinkState) {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = uplinkState{time.Duration(info.Rtt) * time.Microsecond, int(info.Retransmits)}
			}
		})
		return state
	}
}
