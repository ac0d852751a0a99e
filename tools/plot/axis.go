package main

import (
	"math"
	"strconv"
)

// An axis maps values onto [0, 1]. Its ends are always ticks.
type axis struct {
	title  string
	log    bool
	bytes  bool // on a log axis: ticks at powers of two, labelled KiB, MiB and so on
	millis bool // labelled ms or s
	ticks  []float64
}

// shows reports whether v has a place on the axis.
func (a *axis) shows(v float64) bool {
	return !math.IsNaN(v) && !math.IsInf(v, 0) && (v > 0 || !a.log)
}

// fit chooses round ticks that enclose low and high. A linear axis always includes zero.
func (a *axis) fit(low, high float64) {
	switch {
	case a.bytes:
		a.ticks = powers(2, low, high, []float64{1, 2, 5, 10}, []float64{1})
	case a.log && high/low < 200:
		a.ticks = powers(10, low, high, []float64{1}, []float64{1, 2, 5})
	case a.log:
		a.ticks = powers(10, low, high, []float64{1, 2, 3}, []float64{1})
	default:
		a.ticks = multiples(min(low, 0), max(high, 0))
	}
}

const maxSteps = 8

func multiples(low, high float64) (ticks []float64) {
	if low == high {
		high++
	}
	step := math.Pow(10, math.Floor(math.Log10((high-low)/maxSteps)))
	for _, factor := range []float64{2, 2.5, 2} { // to 2, 5 and 10 times the power of ten
		if (high-low)/step > maxSteps {
			step *= factor
		}
	}
	for i := math.Floor(low / step); i <= math.Ceil(high/step); i++ {
		ticks = append(ticks, i*step)
	}
	return ticks
}

// powers returns the factors' multiples of powers of base, with the first stride in the exponent that
// leaves few enough.
func powers(base, low, high float64, strides, factors []float64) (ticks []float64) {
	from, to := math.Log(low)/math.Log(base), math.Log(high)/math.Log(base)
	var stride float64
	for _, stride = range strides {
		if (to-from)/stride <= maxSteps {
			break
		}
	}
	for e := (math.Floor(from/stride) - 1) * stride; ; e += stride {
		for _, factor := range factors {
			tick := factor * math.Pow(base, e)
			if tick <= low {
				ticks = ticks[:0]
			}
			if ticks = append(ticks, tick); tick >= high && len(ticks) > 1 {
				return ticks
			}
		}
	}
}

func (a *axis) place(v float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		return math.Log(v/low) / math.Log(high/low)
	}
	return (v - low) / (high - low)
}

func (a *axis) label(v float64) string {
	base, units := 1000.0, []string{"", "k", "M", "G"}
	if a.bytes {
		base, units = 1024, []string{" B", " KiB", " MiB", " GiB", " TiB"}
	} else if a.millis {
		units = []string{" ms", " s"}
	} else if a.ticks[len(a.ticks)-1] <= 10_000 {
		units = units[:1]
	}
	for ; math.Abs(v) >= base && len(units) > 1; units = units[1:] {
		v /= base
	}
	return strconv.FormatFloat(v, 'g', 6, 64) + units[0]
}
