//go:build slow

package hostile

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// awaitMemory lets an attack run for a time, but ends early once a node has twice the memory that it may have.
func (r *trial) awaitMemory(attack time.Duration, nodes []*localgrid.Node) {
	r.Helper()
	peak, began := int64(0), time.Now()
	for ; time.Since(began) < attack && peak < 2*mostResident; time.Sleep(100 * time.Millisecond) {
		for _, n := range nodes {
			peak = max(peak, n.Resident())
		}
	}
	if r.Logf("%d MiB after %.0f s", peak>>20, time.Since(began).Seconds()); peak > mostResident {
		r.Errorf("a node took %d MiB of memory", peak>>20)
	}
}

// One token with the role call asks for replies of 1 MiB over HTTP/2, and reads only their headers.
func TestRepliesThatAreNotReadDoNotFillAGateway(t *testing.T) {
	for _, read := range []bool{true, false} {
		t.Run(map[bool]string{true: "control that reads", false: "unread"}[read], func(t *testing.T) {
			r := besiege(t)
			protocols := new(http.Protocols)
			protocols.SetUnencryptedHTTP2(true)
			c := http.Client{Transport: &http.Transport{Protocols: protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}}
			stamp, replies, requests := time.Now().UnixMilli(), new(atomic.Int64), new(atomic.Int64)
			for session := range 8 {
				r.loads.Go(func() {
					for r.load.Err() == nil {
						request, _ := http.NewRequestWithContext(r.load, http.MethodPost, r.grid.Gateways()[0]+"/v1/call/calm/fetch", strings.NewReader(strconv.Itoa(grid.MaxBodyBytes)))
						request.Header = http.Header{"Authorization": {"Bearer " + r.hostile}, "Meridian-Call": {fmt.Sprintf("s%d/1/%d", session, stamp)}}
						response, err := c.Do(request)
						if requests.Add(1); err != nil {
							continue
						} else if response.StatusCode == http.StatusOK {
							replies.Add(1)
						}
						if read || response.StatusCode != http.StatusOK {
							io.Copy(io.Discard, response.Body)
							response.Body.Close()
						}
					}
				})
			}
			r.awaitMemory(25*time.Second, r.grid.Group(grid.Gateways))
			for requests.Load() < 3000 && !t.Failed() { // a slow machine sends as much
				r.awaitMemory(time.Second, r.grid.Group(grid.Gateways))
			}
			t.Logf("%d replies", replies.Load())
		})
	}
}

// A message that is not copied keeps its whole log entry in memory for as long as it
// waits. Here the offenders wait because they have more modules than stay loaded. Each gets one call of no bytes, which
// shares its entry with large calls to a service that keeps up.
func TestSmallCallsThatWaitDoNotKeepTheirEntriesInMemory(t *testing.T) {
	for _, c := range []struct {
		name    string
		modules int
	}{{"control that does not wait", 1}, {"waiting", 600}} {
		t.Run(c.name, func(t *testing.T) {
			const offenders, sinks = 6000, 8
			r := besiege(t)
			services := r.addOffenders(offenders)
			r.probe("calm") // keeps its module in use
			for i := range c.modules {
				r.must(r.deployCode(bareModule(1<<16, fmt.Sprint(i), nil, nil), services[i*offenders/c.modules:(i+1)*offenders/c.modules]))
			}
			r.crowd()
			session, next := r.dial(r.hostile, waitLimit).NewSession(), new(atomic.Int64)
			for i := range sinks {
				sink := fmt.Sprint("sink-", i)
				r.deploy(0, sink)
				r.loads.Go(func() {
					for body := padded(grid.MaxBodyBytes / 2); r.load.Err() == nil; {
						session.Go(r.offender(int(next.Add(1)*7919%offenders)), "x", nil, func(client.Reply, error) {})
						session.Call(r.load, sink, "count", body)
					}
				})
			}
			r.awaitMemory(40*time.Second, r.grid.Group(0))
			t.Logf("%d small calls", next.Load())
		})
	}
}

// No service goes beyond the 16 KiB of timers that each may always have in a smaller group.
func TestServicesWithinTheirReservesDoNotFillAReplica(t *testing.T) {
	const offenders, batch = 100_000, 20_000
	r := besiege(t)
	for services := range slices.Chunk(r.addOffenders(offenders), batch) {
		r.deployAll(services)
	}
	next, body := new(atomic.Int64), padded(3000, 5, 3600, "again")
	for range 64 {
		r.loads.Go(func() {
			for i := next.Add(1); i <= offenders && r.load.Err() == nil; i = next.Add(1) {
				r.operator.Call(r.load, r.offenders[i-1], "arm", body)
			}
		})
	}
	r.awaitMemory(time.Minute, r.grid.Group(0))
	t.Logf("%d services were called", min(next.Load(), offenders))
}
