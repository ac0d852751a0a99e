package node

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"meridian/internal/grid"
	"meridian/internal/topology"
)

const (
	// A replica has a handful of lanes. More processors only add threads that spin, and their caches.
	replicaProcessors = 4

	minHeapSlack     = 8 << 20
	replicaHeapSlack = 96 << 20
	gatewayHeapSlack = 256 << 20
	// The slack doubles if collections come closer together than busyCycle, and halves beyond quietCycle.
	busyCycle  = 500 * time.Millisecond
	quietCycle = 5 * time.Second
	// smallestHeap is what Go takes the live heap to be at least, when it applies its percentage.
	smallestHeap = 4 << 20
)

// tuneRuntime fits Go's defaults to a node, wherever the environment hasn't chosen.
func tuneRuntime(ctx context.Context, config *topology.Config) {
	slack := gatewayHeapSlack
	if config.ID().Group != grid.Gateways {
		slack = replicaHeapSlack
		if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > replicaProcessors {
			runtime.GOMAXPROCS(replicaProcessors)
		}
	}
	if os.Getenv("GOGC") == "" {
		p := &pacer{ctx: ctx, slack: minHeapSlack, most: cmp.Or(config.Tuning.HeapSlackBytes, slack), last: time.Now()}
		p.collected()
	}
}

// A pacer sets how much garbage may gather. Go allows as much as there is live data, so a small heap
// that passes hundreds of MiB of frames a second is collected dozens of times a second; and a large fixed
// allowance would be filled, in time, by every idle replica. So the allowance follows the load.
type pacer struct {
	ctx         context.Context
	slack, most int
	last        time.Time
}

func (p *pacer) collected() {
	if p.ctx.Err() != nil {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(p.percent(int(live[0].Value.Uint64()), time.Since(p.last)))
	p.last = time.Now()
	runtime.AddCleanup(new(*byte), (*pacer).collected, p) // garbage already, so this runs after the next collection
}

func (p *pacer) percent(live int, cycle time.Duration) int {
	switch {
	case cycle < busyCycle:
		p.slack = min(2*p.slack, p.most)
	case cycle > quietCycle:
		p.slack = max(p.slack/int(cycle/quietCycle+1), min(minHeapSlack, p.most))
	}
	return max(100, 100*p.slack/max(live, smallestHeap))
}
