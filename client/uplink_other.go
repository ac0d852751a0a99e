//go:build !linux

package client

import "net"

func uplinkOf(net.Conn) func() uplinkState { return nil }
