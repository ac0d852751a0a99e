//go:build !linux

package gateway

import (
	"net"
	"time"
)

func endIfUnacknowledged(net.Conn, time.Duration) {}

func limitUnsent(net.Conn, int) {}
