package localgrid

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	firstPort = 16384
	lastPort  = 65535
	portsSpan = 2048 // left above a grid's first port
)

type portRange struct{ first, last int }

func (r portRange) size() int { return r.last + 1 - r.first }

// quietPorts lie outside the range from which the kernel gives outgoing connections theirs, so that none is
// taken before its node listens, or while it is down.
var quietPorts = sync.OnceValue(func() portRange {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	return portsOutside(string(setting))
})

// portsOutside returns the wider side of a range, or the usual ports if that is unknown or leaves no room.
func portsOutside(outgoing string) portRange {
	var first, last int
	_, err := fmt.Sscan(outgoing, &first, &last)
	wider := portRange{firstPort, first - 1}
	if above := (portRange{max(firstPort, last+1), lastPort}); above.size() > wider.size() {
		wider = above
	}
	if err != nil || wider.size() <= portsSpan {
		return portRange{firstPort, 32767}
	}
	return wider
}

// portTick is how long each quiet port is on offer to new gateways.
const portTick = 50 * time.Millisecond

// portAt returns the port that is on offer at a time. A gateway that is down holds nothing, so a port that was drawn
// by lot could be given to another grid meanwhile. The clock comes back to one only when it has offered all the others.
func portAt(t time.Time) int {
	return quietPorts().first + int(t.UnixNano()/int64(portTick)%int64(quietPorts().size()))
}

// chooseAddress picks where a new grid's nodes talk to each other. All of 127/8 is loopback on Linux, so
// each grid draws an address of its own: its ports then stay free however many grids start at once, and
// however long it is down. Elsewhere it has only the luck of the port.
func chooseAddress() (host string, port int) {
	host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	if !canListen(host + ":0") {
		host = "127.0.0.1"
	}
	return host, quietPorts().first + rand.IntN(quietPorts().size()-portsSpan)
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
	const tries = 600 // grids that start at once take turns
	if address := "127.0.0.1:" + strconv.Itoa(wanted); wanted != 0 && c.take(address) {
		return address, nil
	}
	if strings.HasPrefix(last, "127.0.0.1:") && c.take(last) {
		return last, nil
	}
	for range tries {
		if address := "127.0.0.1:" + strconv.Itoa(portAt(time.Now())); c.take(address) {
			return address, nil
		}
		time.Sleep(portTick)
	}
	return "", errors.New("found no free port on 127.0.0.1 for a gateway")
}

// take claims an address, if it is free.
func (c *claims) take(address string) bool {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	if !canListen(address) {
		claim.Close()
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, claim)
	return true
}

func (c *claims) release() {
	for _, claim := range c.held {
		claim.Close()
	}
}
