package host

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"
	"time"

	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

// BenchmarkCalmCall shows the host's own part of a client's call, in entries of 50 calls to as many services.
func BenchmarkCalmCall(b *testing.B) {
	const services, first = 50, 10
	for i := range 4 {
		leading, tenant := i%2 == 1, []string{"", "acme"}[i/2]
		b.Run(fmt.Sprint("leading=", leading, ",tenant=", tenant), func(b *testing.B) {
			g, hash := newBench(b), sha256.Sum256([]byte("code"))
			for id := range uint32(services) {
				g.rows(&control.Row{Service: first + id, Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:], Access: &control.Access{Tenant: tenant}})
			}
			g.setQuota(&control.Quota{Bytes: 1 << 30, Millicores: 1000})
			key := []byte("k")
			g.handler = func(h sandbox.Host, m *sandbox.Message) error {
				h.Get(key)
				_ = h.Put(key, m.Body)
				return h.Reply(m.Body)
			}
			if g.machine.Lead(leading); leading {
				g.host.Time(func() Stopwatch { return new(process.Stopwatch) })
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			c, began := grid.ClientCall{Epoch: 1, Caller: grid.NewCaller(tenant, "checkout", false), Body: make([]byte, 64)}, process.ThreadTime()
			for b.Loop() {
				g.now = g.now.Add(time.Millisecond)
				c.Received, c.Number, c.FirstSent = c.Number, c.Number+1, g.now
				var calls []byte
				for c.To = first; c.To < first+services; c.To++ {
					calls = wire.Bytes(calls, c.Append(nil))
				}
				g.apply(machine.Inputs{}.Calls(calls))
				g.answers = g.answers[:0]
			}
			b.ReportMetric(float64(process.ThreadTime()-began)/float64(b.N*services), "cpu-ns/call")
		})
	}
}
