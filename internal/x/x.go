// Package x holds switches that are drawn anew every two seconds of the wall clock, so that one run on separate machines measures each.
package x

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A Variant is a setting of the switches.
type Variant struct {
	FramePause, GatewayPause, Slice, Budget, BusyPercent time.Duration
	NoAckWait, Alone, Batch, NoCadence, Yield            bool
}

const us, ms = time.Microsecond, time.Millisecond

// Now returns the present variant.
func Now() Variant {
	h := uint64(time.Now().Unix()/2) * 0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb >> 40
	return Variant{
		FramePause:   [...]time.Duration{300 * us, 150 * us, 220 * us, 420 * us}[h&3],
		GatewayPause: time.Duration(1+h>>2&1) * 150 * us,
		NoAckWait:    h>>3&1 == 1,
		Slice:        time.Duration(1-h>>4&1) * 500 * us,
		Budget:       time.Duration(1 + 2*(h>>5&1)),
		BusyPercent:  time.Duration(100 - 60*(h>>6&1)),
		Alone:        h>>7&1 == 1 && h>>9&1 == 1,
		NoCadence:    h>>10&1 == 1,
		Yield:        h>>11&1 == 1,
		Batch:        h>>8&1 == 1,
	}
}

// Counts of the last second.
var Entries, Hurried, Bytes, Cost, Pause, Busy, Applied, Longest, Backlogged, Frames atomic.Int64

// Log reports them, with the machine's.
func Log(setSlice func(time.Duration)) {
	field := func(path, prefix string, nth int) string {
		data, _ := os.ReadFile(path)
		var out []string
		for line := range strings.Lines(string(data)) {
			if f := strings.Fields(line); strings.Contains(f[0], prefix) && len(f) > nth {
				out = append(out, strings.Join(f, " "))
			}
		}
		return strings.Join(out, "|")
	}
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		setSlice(Now().Slice)
		gc := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
		metrics.Read(gc)
		line := strconv.FormatInt(time.Now().Unix()-1, 10)
		leads := Entries.Load() > 0
		for _, c := range []*atomic.Int64{&Entries, &Hurried, &Bytes, &Cost, &Pause, &Busy, &Applied, &Longest, &Backlogged, &Frames} {
			line += fmt.Sprint(" ", c.Swap(0))
		}
		if line += fmt.Sprint(" ", gc[0].Value.Uint64()); leads {
			line += " |" + field("/proc/net/dev", ":", 10)
		}
		fmt.Fprintln(os.Stderr, "SWEEP", line)
	}
}
