package transport

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// star connects a hub to peers that answer each frame with a small one.
func star(b *testing.B, size int) (hub *peer, spokes []*peer) {
	authority := newAuthority()
	hub = newPeer(b, authority, 0, peerOptions{})
	answer := noise(32)
	for i := range size {
		p := newPeer(b, authority, uint16(i+1), peerOptions{})
		p.receive.Store(new(func(from grid.NodeID, _ []byte) { p.Send(from, grid.Urgent, answer) }))
		hub.know(p.member)
		hub.Send(p.id(), grid.Urgent, answer)
		hub.next(b)
		spokes = append(spokes, p)
	}
	return hub, spokes
}

// BenchmarkRound is a leader's round: a frame to each peer, and each one's answer. The CPU is both ends'.
func BenchmarkRound(b *testing.B) {
	for _, c := range []struct {
		peers, bytes int
		pause        time.Duration // between rounds, in which threads go to sleep
	}{{1, 200, 0}, {6, 200, 0}, {6, 200, time.Millisecond}, {6, 16 << 10, time.Millisecond}, {6, 256 << 10, 0}} {
		b.Run(fmt.Sprintf("peers=%d/bytes=%d/pause=%v", c.peers, c.bytes, c.pause), func(b *testing.B) {
			hub, spokes := star(b, c.peers)
			frame, before, waited := noise(c.bytes), cpuTime(), time.Duration(0)
			for b.Loop() {
				began := time.Now()
				for _, p := range spokes {
					hub.Send(p.id(), grid.Urgent, frame)
				}
				for range spokes {
					<-hub.inbox
				}
				waited += time.Since(began)
				time.Sleep(c.pause)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N*c.peers), "cpu-µs/exchange")
			b.ReportMetric(float64(waited.Microseconds())/float64(b.N), "µs/round")
		})
	}
}

// BenchmarkIdle holds 110 connections, as many as a busy replica has, through a round of pings.
func BenchmarkIdle(b *testing.B) {
	const peers = 110
	authority := newAuthority()
	hub := newPeer(b, authority, 0, peerOptions{})
	var spokes []*peer
	for i := range peers {
		spokes = append(spokes, newPeer(b, authority, uint16(i+1), peerOptions{}))
		hub.know(spokes[i].member)
	}
	empty := heldBytes()
	for _, p := range spokes {
		hub.Send(p.id(), grid.Urgent, noise(200))
		p.next(b)
	}
	held, before := heldBytes()-empty, cpuTime()
	for b.Loop() {
		time.Sleep((pingSweeps + 2) * sweepInterval)
	}
	b.ReportMetric(100*float64(cpuTime()-before)/float64(b.Elapsed()), "%core/all-ends")
	b.ReportMetric(float64(held)/(2*peers)/1024, "KiB/end")
}

func heldBytes() uint64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return m.HeapAlloc + m.StackInuse
}
