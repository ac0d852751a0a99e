package gauge

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const perCall = 0.001 // seconds

func calls(n int) Use { return Use{Busy: perCall * float32(n), Calls: float32(n)} }

func poisson(r *rand.Rand, mean float64) (n int) {
	for at := r.ExpFloat64(); at < mean; at += r.ExpFloat64() {
		n++
	}
	return n
}

// overrating returns how many times their real load the services are given that seem to have the top third of it.
func overrating(rates []float64, seconds int) float64 {
	r, gauges := rand.New(rand.NewPCG(1, 2)), make([]Gauge, len(rates))
	estimates, order := make([]Estimate, len(rates)), make([]int, len(rates))
	var quiet Use
	var all, promised, real float64
	for i := range gauges {
		for range seconds {
			gauges[i].Add(calls(poisson(r, rates[i])))
		}
		if estimates[i], order[i] = gauges[i].Estimate(), i; estimates[i].Quiet {
			quiet.Busy += gauges[i].Latest().Busy
		}
		all += perCall * rates[i]
	}
	Settle(estimates, quiet)
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(estimates[b].Busy, estimates[a].Busy) })
	for _, i := range order {
		if promised < all/3 {
			promised, real = promised+estimates[i].Busy, real+perCall*rates[i]
		}
	}
	return promised / real
}

func TestTheServicesThatSeemBusiestAreNotMuchOverrated(t *testing.T) {
	for name, rate := range map[string]func(i int) float64{
		"equal and rare": func(int) float64 { return 0.13 },
		"equal":          func(int) float64 { return 2 },
		"skewed":         func(i int) float64 { return 5 * math.Pow(float64(i+1), -0.6) },
		"half idle":      func(i int) float64 { return 0.2 * float64(i%2) },
	} {
		rates := make([]float64, 1500)
		for i := range rates {
			rates[i] = rate(i)
		}
		for _, seconds := range []int{30, 600} {
			if times := overrating(rates, seconds); times > 1.4 || times < 0.75 {
				t.Errorf("%s, after %d s: %.2f times their load", name, seconds, times)
			} else {
				t.Logf("%s, after %d s: %.2f times their load", name, seconds, times)
			}
		}
	}
}

func TestASurgeAndItsEndShowAtOnce(t *testing.T) {
	for name, surge := range map[string]Use{"many calls": calls(500), "long calls": {Busy: 0.5, Calls: 2}} {
		var g Gauge
		after := func(seconds int, u Use) float64 {
			for range seconds {
				g.Add(u)
			}
			return g.Estimate().Busy
		}
		after(600, Use{})
		if busy := after(2, surge); busy < 0.37 {
			t.Errorf("%s: 2 s of a surge give %v", name, busy)
		}
		after(600, surge)
		if busy := after(4, Use{}); busy > 0.04 {
			t.Errorf("%s: 4 s after its end it has %v", name, busy)
		}
	}
}

func TestBusyServicesAreNotOverratedEither(t *testing.T) {
	if times := overrating(slices.Repeat([]float64{12}, 60), 30); times > 1.08 || times < 0.92 {
		t.Errorf("%.2f times their load", times)
	} else {
		t.Logf("%.2f times their load", times)
	}
}
