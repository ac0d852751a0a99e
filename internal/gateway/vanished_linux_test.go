package gateway

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/testing/slow"
)

// S1125. A filter on the client's socket drops all that comes, as if its machine were gone.
func TestThePipelineOfAClientThatHasVanishedIsClosed(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Operate})
	conn, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", pipeline.Path, secret, pipeline.Protocol)
	await := func(open int) {
		eventually(t, fmt.Sprint(open, " pipelines are open"), func() bool {
			_, metrics := gateway.do(http.MethodGet, "/metrics", secret, "")
			return strings.Contains(metrics, fmt.Sprintf("_pipelines %d\n", open))
		})
	}
	await(1)
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
	if err != nil {
		t.Fatal(err)
	}
	await(0)
}

// S1523: a cut may begin just before a probe, and end just after one.
func TestAnIdleConnectionIsProbedAgainAfterTheLongestCut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const cut = 30 // seconds
	endIfUnacknowledged(conn, cut*time.Second)
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	option := func(name int) (value int) {
		raw.Control(func(fd uintptr) { value, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name) })
		return value
	}
	idle, interval, limit := option(unix.TCP_KEEPIDLE), option(unix.TCP_KEEPINTVL), option(unix.TCP_USER_TIMEOUT)/1000
	if idle+cut+interval >= limit {
		t.Errorf("it is probed after %d s and then every %d s, and given up after %d s", idle, interval, limit)
	}
}

// H4212, P5422.
func TestASocketTakesAWholeReplyButLittleOfAStream(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	all := newStrangers()
	conn, err := door{listener, &all}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, _ := conn.(*visitor).Conn.(*net.TCPConn).SyscallConn()
	expect := func(when string, least, most int) {
		var limit int
		raw.Control(func(fd uintptr) { limit, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) })
		if limit < least || limit > most {
			t.Errorf("%s its limit of unsent bytes is %d", when, limit)
		}
	}
	const reply = grid.MaxBodyBytes * 3 / 2
	expect("at first", reply, 2<<20)
	endFirst, endSecond := conn.(*visitor).stream(), conn.(*visitor).stream()
	endFirst()
	expect("with a stream", 1, 256<<10)
	endSecond()
	expect("after its streams", reply, 2<<20)
}
