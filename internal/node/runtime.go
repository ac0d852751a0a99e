package node

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

const (
	// A replica has a handful of lanes. More processors only add threads that spin, and their caches.
	replicaProcessors = 4
	timeSlice         = 500 * time.Microsecond

	replicaHeapSlack = 80 << 20
	gatewayHeapSlack = 256 << 20
	// wantedCycle is the time between collections that the slack is set for. On two cores one delays a leader by 10 to 20 ms,
	// and a call that fans out waits for the slowest of many leaders.
	wantedCycle = 4 * time.Second
	// rateWindow is the least time over which allocation is averaged. Compiling a module is not a load.
	rateWindow = 2 * time.Second
	// A node is idle if it has allocated less than idleRate a second for idleWindow. Go collects at least every two minutes.
	idleWindow = 100 * time.Second
	idleRate   = 128 << 10
	// smallestHeap is what Go takes the live heap to be at least, when it applies its percentage.
	smallestHeap = 4 << 20
	// largeHeap is the size beyond which a heap may no longer double, but grow by that much or by half. Only a
	// backlog makes it so large, and doubling would double every limit on memory.
	largeHeap = 192 << 20
)

// tuneRuntime fits Go's defaults to a node, wherever the environment hasn't chosen.
func tuneRuntime(ctx context.Context, config *topology.Config) {
	shortenTimeSlices()
	go growDescriptorTable()
	slack := gatewayHeapSlack
	if config.ID().Group != grid.Gateways {
		slack = replicaHeapSlack
		if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > replicaProcessors {
			runtime.GOMAXPROCS(replicaProcessors)
		}
	}
	if os.Getenv("GOGC") == "" {
		p := &pacer{ctx: ctx, most: cmp.Or(config.Tuning.HeapSlackBytes, slack), since: time.Now()}
		p.collected()
	}
}

// A pacer sets how much garbage may gather. Go allows as much as there is live data, so a small heap
// that passes hundreds of MiB of frames a second is collected many times a second; and a large fixed
// allowance would be filled, in time, by every idle replica. So the allowance follows the load.
type pacer struct {
	ctx         context.Context
	slack, most int
	since       time.Time // the start of the window
	allocated   uint64    // until then
}

func (p *pacer) collected() {
	if p.ctx.Err() != nil {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	now, allocated := time.Now(), heap[1].Value.Uint64()
	if p.idle(now, allocated) {
		go debug.FreeOSMemory() // or Go would keep room for garbage that never comes
	}
	debug.SetGCPercent(p.percent(now, int(heap[0].Value.Uint64()), int(heap[2].Value.Uint64()), allocated))
	runtime.AddCleanup(new(*byte), (*pacer).collected, p) // garbage already, so this runs after the next collection
}

func (p *pacer) idle(now time.Time, allocated uint64) bool {
	window := now.Sub(p.since)
	return window >= idleWindow && float64(allocated-p.allocated) < idleRate*window.Seconds()
}

// percent is given how much of the live heap has pointers. A collection costs by that, so a cache's index and blocks needn't double.
func (p *pacer) percent(now time.Time, live, scanned int, allocated uint64) int {
	if window := now.Sub(p.since); window >= rateWindow {
		p.slack = min(int(float64(allocated-p.allocated)*float64(wantedCycle)/float64(window)), p.most)
		p.since, p.allocated = now, allocated
	}
	live = max(live, smallestHeap)
	return 100 * max(p.slack, min(max(scanned, smallestHeap), largeHeap), live/2) / live
}
