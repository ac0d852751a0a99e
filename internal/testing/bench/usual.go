package bench

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
	"meridian/internal/tracing/stall"
)

// The worst waits say little of the median. So the first burst of each slot at the end of the traffic is explained too.
const (
	usualSlots = 128
	usualSlot  = 20 * time.Millisecond
)

// usualBursts holds those, the last slot first.
type usualBursts [usualSlots]traced

// offer takes a burst that has been answered, and for how long the traffic lasts.
func (u *usualBursts) offer(f *history.Flight, wait, late, duration time.Duration) {
	slot := (duration - f.Due) / usualSlot
	if slot < 0 || slot >= usualSlots || u[slot].callees != nil && u[slot].due < f.Due {
		return
	}
	u[slot] = traced{due: f.Due, wait: wait, late: late, caller: f.Caller, depth: f.Depth}
	for _, c := range f.Calls {
		u[slot].callees = append(u[slot].callees, uint32(c.Callee))
	}
}

func (r *recorder) usualCalls(plan *workload.Plan) (calls []*SlowCall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range r.usual {
		if b.callees != nil {
			calls = append(calls, slowCallOf(plan, b))
		}
	}
	return calls
}

// A UsualWait is the mean of a sample of calls that are alike.
type UsualWait struct {
	Driven  bool    `json:"driven"` // they were calls between services, with their drive call
	Sampled int     `json:"sampled"`
	Wait    Millis  `json:"wait_ms"`
	Shares  []Share `json:"shares"` // the largest first, over all nodes and groups
}

var groupName = regexp.MustCompile(`group \d+`)

// usualWaits averages the driven calls, and the others.
func usualWaits(calls []*SlowCall) (waits []UsualWait) {
	for _, driven := range []bool{true, false} {
		w := UsualWait{Driven: driven}
		for _, c := range calls {
			if len(c.Onward) > 0 == driven {
				w.add(c)
			}
		}
		if w.Sampled == 0 {
			continue
		}
		w.Wait /= Millis(w.Sampled)
		for i := range w.Shares {
			w.Shares[i].Time /= Millis(w.Sampled)
		}
		slices.SortStableFunc(w.Shares, func(a, b Share) int { return cmp.Compare(b.Time, a.Time) })
		waits = append(waits, w)
	}
	return waits
}

func (w *UsualWait) add(c *SlowCall) {
	w.Sampled, w.Wait = w.Sampled+1, w.Wait+c.Wait
	for _, s := range c.Shares {
		detail := groupName.ReplaceAllString(s.Detail, "a group")
		if strings.HasPrefix(detail, stall.HandlerOf) {
			detail = stall.HandlerOf + "a service"
		}
		i := slices.IndexFunc(w.Shares, func(sum Share) bool { return sum.Stage == s.Stage && sum.Detail == detail })
		if i < 0 {
			i, w.Shares = len(w.Shares), append(w.Shares, Share{Stage: s.Stage, Detail: detail})
		}
		w.Shares[i].Time += s.Time
	}
}

// summariseUsual gives the largest shares of the first kind of call that there is.
func summariseUsual(line func(label, format string, args ...any), waits []UsualWait) {
	if len(waits) == 0 {
		return
	}
	w := waits[0]
	line("usual wait", "%s, the mean of %d bursts at the end of the traffic", durationText(w.Wait), w.Sampled)
	for _, s := range w.Shares {
		if s.Time >= w.Wait/25 {
			line("", "  %8s  %v", durationText(s.Time), s)
		}
	}
}
