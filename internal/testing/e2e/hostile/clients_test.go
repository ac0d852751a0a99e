package hostile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"meridian/client"
	"meridian/internal/protocol/pipeline"
)

// padded returns a body of some words, filled up to a size.
func padded(size int, words ...any) []byte {
	body := fmt.Appendln(nil, words...)
	body[len(body)-1] = ' '
	return append(body, make([]byte, max(0, size-len(body)))...)
}

func (r *trial) offender(i int) string { return r.offenders[i%len(r.offenders)] }

// flood calls the offenders in turn through the Go client, and ignores what becomes of the calls.
func (r *trial) flood(rate int, timeout time.Duration, method string, body []byte) {
	session := r.dial(r.hostile, timeout).NewSession()
	r.atRate(rate, func(i int) { session.Go(r.offender(i), method, body, func(client.Reply, error) {}) })
}

// forge sends calls that the Go client never would, on a pipeline of its own, and discards their outcomes. Each call
// begins as number 1 of the session "s", to the next offender.
func (r *trial) forge(rate int, method string, body []byte, change func(i int, c *pipeline.Call)) {
	stamp := uint64(time.Now().UnixMilli())
	conn, err := r.openPipeline()
	r.must(err)
	var batch pipeline.Batch
	r.atRate(rate, func(i int) {
		c := pipeline.Call{
			Tag: uint64(i), Address: []byte(r.offender(i)), Method: []byte(method), Body: body, Session: []byte("s"), Number: 1, FirstSent: stamp,
		}
		change(i, &c)
		if batch.AddCall(&c); i%(rate/1000+1) == 0 && batch.Flush(conn) != nil {
			if again, err := r.openPipeline(); err == nil {
				conn = again
			}
		}
	})
}

// openPipeline returns a connection that lasts until the load ends, or the gateway closes it.
func (r *trial) openPipeline() (net.Conn, error) {
	gateway := r.grid.Gateways()[0]
	conn, err := net.Dial("tcp", strings.TrimPrefix(gateway, "http://"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(r.load, func() { conn.Close() })
	request, _ := http.NewRequest(http.MethodGet, gateway+pipeline.Path, nil)
	request.Header = http.Header{"Authorization": {"Bearer " + r.hostile}, "Connection": {"Upgrade"}, "Upgrade": {pipeline.Protocol}}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(conn, 1<<20)
	if response, err := http.ReadResponse(in, request); err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("the gateway answered %s", response.Status)
	}
	r.loads.Go(func() { io.Copy(io.Discard, in) })
	return conn, nil
}
