package localgrid

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
)

// Ports lie below the range from which the kernel gives outgoing connections theirs, so that none is
// taken while its node is down.
const (
	firstPort = 16384
	lastPort  = 32767
	portsSpan = 2048 // left above a grid's first port
)

// chooseAddress picks where a new grid's nodes talk to each other. All of 127/8 is loopback on Linux, so
// each grid draws an address of its own: its ports then stay free however many grids start at once, and
// however long it is down. Elsewhere it has only the luck of the port.
func chooseAddress() (host string, port int) {
	host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	if !canListen(host + ":0") {
		host = "127.0.0.1"
	}
	return host, firstPort + rand.IntN(lastPort-firstPort-portsSpan)
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		listener.Close()
	}
	return err == nil
}

// claims hold the gateways' public ports, which are on 127.0.0.1, from when they are found free until the
// gateways listen. A claim is the UDP port of the same number, so other grids see it and no crash leaves one.
type claims struct {
	mu   sync.Mutex
	held []net.PacketConn
}

// claim returns a free address: with the wanted port, or else the last one, or else any.
func (c *claims) claim(wanted int, last string) (string, error) {
	var choices []string
	if wanted != 0 {
		choices = append(choices, "127.0.0.1:"+strconv.Itoa(wanted))
	}
	if strings.HasPrefix(last, "127.0.0.1:") {
		choices = append(choices, last)
	}
	for range 100 {
		choices = append(choices, "127.0.0.1:"+strconv.Itoa(firstPort+rand.IntN(lastPort-firstPort)))
	}
	for _, address := range choices {
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if canListen(address) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.held = append(c.held, claim)
			return address, nil
		}
		claim.Close()
	}
	return "", errors.New("found no free port on 127.0.0.1 for a gateway")
}

func (c *claims) release() {
	for _, claim := range c.held {
		claim.Close()
	}
}
