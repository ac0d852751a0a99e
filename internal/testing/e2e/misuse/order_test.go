//go:build slow

package misuse

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// forge sends calls on a pipeline of their own, which lasts until the load ends. Each begins as number 1 of the
// session "s" to "calm". It gives seen each outcome's code.
func (s *site) forge(token string, calls int, change func(i int, c *pipeline.Call), seen func(outcome.Code)) {
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	context.AfterFunc(s.load, func() { conn.Close() })
	request, _ := http.NewRequest(http.MethodGet, s.grid.Gateways()[0]+pipeline.Path, nil)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Connection": {"Upgrade"}, "Upgrade": {pipeline.Protocol}}
	s.must(request.Write(conn))
	in := bufio.NewReaderSize(conn, 1<<20)
	response, err := http.ReadResponse(in, request)
	if s.must(err); response.StatusCode != http.StatusSwitchingProtocols {
		s.Fatal("the gateway answered ", response.Status)
	}
	s.loads.Go(func() {
		for {
			frame, err := pipeline.ReadFrame(in)
			if err != nil {
				return
			}
			for r := wire.Read(frame); r.More(); {
				var o pipeline.Outcome
				o.Read(&r)
				seen(o.Code)
			}
		}
	})
	s.loads.Go(func() {
		var batch pipeline.Batch
		stamp := uint64(time.Now().UnixMilli())
		for i := range calls {
			c := pipeline.Call{Tag: uint64(i), Address: []byte("calm"), Method: []byte("count"), Session: []byte("s"), Number: 1, FirstSent: stamp}
			change(i, &c)
			if batch.AddCall(&c); (i%1000 == 999 || i == calls-1) && batch.Flush(conn) != nil {
				return
			}
		}
	})
}

// One token sends 500,000 empty calls of one session, which is within its limits. Another subject calls a service of
// another group through the same gateway.
func TestTheOrderOfOneTokensNumbersDoesNotStallTheGateway(t *testing.T) {
	const calls = 500_000
	for _, order := range []struct {
		name   string
		number func(i int) int
	}{
		{"rising", func(i int) int { return i + 2 }},
		{"falling", func(i int) int { return calls + 1 - i }},
		{"scattered", func(i int) int { return i*300_007%calls + 2 }},
	} {
		t.Run(order.name, func(t *testing.T) {
			s := open(t)
			call := func() error {
				status, text := s.post(t.Context(), s.grid.Token(), "/v1/call/far/count", nil)
				if status != http.StatusOK {
					return fmt.Errorf("%d %s", status, text)
				}
				return nil
			}
			s.must(call())
			s.forge(s.token("mallory", "call"), calls, func(i int, c *pipeline.Call) { c.Number = uint64(order.number(i)) }, func(outcome.Code) {})
			longest, err := s.slowest(45*time.Second, call)
			t.Logf("the neighbour's longest wait was %v (%v); %s", longest, err, s.peaks())
			if err != nil || longest > 5*time.Second {
				t.Fail()
			}
		})
	}
}
