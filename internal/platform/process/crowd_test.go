package process

import (
	"runtime"
	"testing"
	"time"
)

func TestWorkIsSpreadUnlessOthersFillTheCPUs(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name    string
		times   cpuTimes
		worked  time.Duration
		threads int
	}{
		{"a machine that it fills itself", cpuTimes{4 * s, 0, 4 * s, 0}, s, 4},
		{"that, with figures that don't add up", cpuTimes{4 * s, 2 * s, 4 * s, 0}, s / 2, 4},
		{"a shared one that is nearly idle", cpuTimes{32 * s, 28 * s, s, 0}, s / 2, 4},
		{"one with room", cpuTimes{32 * s, 16 * s, s, 0}, s / 2, 3},
		{"a busy one", cpuTimes{32 * s, 10 * s, s, 0}, s / 2, 2},
		{"a crowded one", cpuTimes{32 * s, 4 * s, s, 0}, s / 2, 1},
		{"that, if it can't keep up", cpuTimes{32 * s, 4 * s, s, 0}, s, 4},
		{"a full one", cpuTimes{32 * s, s, s, 0}, s, 1},
		{"one that others have to themselves", cpuTimes{32 * s, 0, 0, 0}, s, 1},
		{"no figures", cpuTimes{}, s, 4},
	} {
		crowd := crowd{looked: cpuTimes{all: 1}, worked: c.worked}
		if crowd.look(s, func() cpuTimes { return c.times }); maxParallelism-crowd.forgone != c.threads {
			t.Errorf("%s: it gives up %d threads", c.name, crowd.forgone)
		}
	}
	if times := readCPUTimes(); runtime.GOOS == "linux" && (times.own <= 0 || times.idle > times.all) {
		t.Errorf("this machine has %+v", times)
	}
}
