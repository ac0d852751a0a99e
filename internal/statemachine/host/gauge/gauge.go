// Package gauge estimates what each of a group's services will use next, from what it has used. Nothing here affects the state.
//
// A busy service's last seconds say all, and its surge must show at once. A service that is called every ten seconds looks either
// idle or ten times too busy in that time, and a plan would pick those that have just had a call. So each service is judged over
// the shortest window that holds enough of its calls. journal/one-planner.md has the figures.
package gauge

import (
	"math"

	"meridian/internal/platform/luck"
)

// Use is what a service has used in each second of some time.
type Use struct {
	Busy  float32 // the share of its group's time
	Work  float32 // the same, by the prices of its fuel
	Log   float32 // bytes
	Calls float32
}

// windows are over how many samples each average is, which come a second apart.
var windows = [...]float32{2, 16, 128}

// A Gauge is one service's averages. The zero value has seen nothing.
type Gauge struct {
	averages [len(windows)]Use
	samples  float32
}

// Add takes a sample.
func (g *Gauge) Add(u Use) {
	g.samples = min(g.samples+1, windows[len(windows)-1])
	for i, window := range windows {
		// A window that has not been filled yet averages what there is. The shortest lags as its group's load does.
		weight := 1 / max(min(window, g.samples), windows[0])
		a := &g.averages[i]
		blend(&a.Busy, u.Busy, weight)
		blend(&a.Work, u.Work, weight)
		blend(&a.Log, u.Log, weight)
		blend(&a.Calls, u.Calls, weight)
	}
}

// negligible is where an average stops fading, before it reaches the tiny numbers on which processors are slow.
const negligible = 1e-12

func blend(average *float32, sample, weight float32) {
	if *average += weight * (sample - *average); *average < negligible {
		*average = 0
	}
}

// Latest returns the average over the shortest window.
func (g *Gauge) Latest() Use { return g.averages[0] }

// Price returns how many times what its fuel is priced at the service has lately taken, or 0.
func (g *Gauge) Price() float64 {
	const leastWork = 1e-5
	if u := g.Latest(); u.Work >= leastWork {
		return float64(u.Busy / u.Work)
	}
	return 0
}

// A window is enough if it should hold so many calls, or does hold so many seconds of the group's time.
const (
	enoughCalls = 16
	enoughTime  = 0.25
)

// surging reports whether more calls were seen than chance explains.
func surging(seen, expected float32) bool {
	const fewest, deviations = 8, 4
	return seen >= fewest && seen > expected+deviations*float32(math.Sqrt(float64(expected)))
}

// An Estimate is what a service may be expected to use.
type Estimate struct {
	Busy, Log float64
	Quiet     bool    // it is from a longer window than the shortest
	calls     float64 // on which it rests
}

// Estimate goes by the shortest window that shows a surge, or would hold enough if the service still did as in a longer one. So it
// also shows at once when a busy service falls silent.
func (g *Gauge) Estimate() Estimate {
	i := 0
	for i < len(windows)-1 && !g.tells(i) {
		i++
	}
	u := g.averages[i]
	return Estimate{float64(u.Busy), float64(u.Log), i > 0, max(float64(u.Calls*g.seconds(i)), 1)}
}

// seconds is the length of a plain average that has as much noise as a window's.
func (g *Gauge) seconds(window int) float32 { return min(2*windows[window]-1, max(g.samples, 1)) }

func (g *Gauge) tells(window int) bool {
	u, seconds := g.averages[window], g.seconds(window)
	var longer Use
	for _, l := range g.averages[window+1:] {
		longer.Calls, longer.Busy = max(longer.Calls, l.Calls), max(longer.Busy, l.Busy)
	}
	return longer.Calls*seconds >= enoughCalls || surging(u.Calls*seconds, longer.Calls*seconds) || max(u.Busy, longer.Busy)*seconds >= enoughTime
}

// leastTrust keeps the order among services whose differences seem to be all chance.
const leastTrust = 0.05

// Settle corrects the estimates of all of a group's services, given what the quiet ones have lately used together.
//
// The busiest of many services are partly the luckiest, which is discounted. Even a long window has few of a quiet service's calls, and
// each has a window of its own. So those are drawn toward their mean, by the part of their variance that chance explains. Then they are
// scaled to their sum, which is not in doubt.
func Settle(estimates []Estimate, quiet Use) {
	var calls []float64
	for _, e := range estimates {
		if !e.Quiet {
			calls = append(calls, e.calls)
		}
	}
	luck.Discount(calls)
	for i := range estimates {
		if e := &estimates[i]; !e.Quiet {
			times := calls[0] / e.calls
			e.Busy, e.Log, calls = e.Busy*times, e.Log*times, calls[1:]
		}
	}
	settle(estimates, float64(quiet.Busy), func(e *Estimate) *float64 { return &e.Busy })
	settle(estimates, float64(quiet.Log), func(e *Estimate) *float64 { return &e.Log })
}

func settle(estimates []Estimate, total float64, rate func(*Estimate) *float64) {
	var n, sum, squares, chance float64
	for i := range estimates {
		if e, x := &estimates[i], *rate(&estimates[i]); e.Quiet && x > 0 {
			n, sum, squares, chance = n+1, sum+x, squares+x*x, chance+x*x/e.calls
		}
	}
	if n == 0 {
		return
	}
	mean, trust := sum/n, leastTrust
	if variance := squares - sum*mean; variance > 0 {
		trust = max(1-chance/variance, leastTrust)
	}
	for i := range estimates {
		if x := rate(&estimates[i]); estimates[i].Quiet && *x > 0 {
			*x = (mean + trust*(*x-mean)) * total / sum
		}
	}
}
