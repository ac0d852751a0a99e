// Package x holds switches that change every three seconds of the wall clock, so that one run on separate machines tries several.
package x

import "time"

// A Variant is a setting of the switches.
type Variant struct {
	CostPercent, BusyMillis, Spare int
	Hedge                          bool
}

var variants = [...]Variant{
	{100, 20, 1, true}, {50, 20, 1, true}, {50, 5, 1, true}, {25, 5, 3, true}, {100, 20, 3, true}, {50, 20, 1, false},
}

// Now returns the present variant.
func Now() Variant { return variants[time.Now().Unix()/3%int64(len(variants))] }
