package host

import (
	"meridian/internal/platform/prefetch"
	"meridian/internal/statemachine/host/fifo"
	"meridian/internal/statemachine/host/modules"
)

// gatheredTurns is how many services at the front of a queue may change places.
const gatheredTurns = 128

// gatherByModule has the services of one module take their turns in a row, while its code is in the processor's nearest caches.
// Each moves up behind the first of its module. None joins those at the very front, which may be left from the last round: a module
// whose services are woken all the time could otherwise stay there. So every service still gets to the front.
func gatherByModule(q *fifo.Queue[*service]) {
	var services [gatheredTurns]*service
	var ids [gatheredTurns]uint64
	n, placed := min(q.Len(), gatheredTurns), 0
	for i := range n {
		services[i] = *q.At(i)
		prefetch.Value(&services[i].module[0])
	}
	for i := range n {
		ids[i] = modules.ID(services[i].module)
	}
	for placed < n && ids[placed] == ids[0] {
		placed++
	}
	for first := placed; placed < n; first++ {
		if services[first] == nil {
			continue
		}
		for i := first; i < n; i++ {
			if ids[i] == ids[first] {
				*q.At(placed), services[i] = services[i], nil
				placed++
			}
		}
	}
}
