package process

import (
	"runtime"
	"testing"
	"time"
)

func TestWorkIsSpreadUnlessOthersFillTheCPUs(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name   string
		times  cpuTimes
		worked time.Duration
		alone  bool
	}{
		{"a machine that it fills itself", cpuTimes{4 * s, 0, 4 * s, 0}, s, false},
		{"a shared one with room", cpuTimes{32 * s, 16 * s, s, 0}, s / 2, false},
		{"a crowded one", cpuTimes{32 * s, 4 * s, s, 0}, s / 2, true},
		{"that, if it can't keep up", cpuTimes{32 * s, 4 * s, s, 0}, s, false},
		{"a full one", cpuTimes{32 * s, s, s, 0}, s, true},
		{"no figures", cpuTimes{}, s, false},
	} {
		crowd := crowd{looked: cpuTimes{all: 1}, worked: c.worked}
		if crowd.look(s, func() cpuTimes { return c.times }); crowd.alone != c.alone {
			t.Errorf("%s: alone is %v", c.name, crowd.alone)
		}
	}
	if times := readCPUTimes(); runtime.GOOS == "linux" && (times.own <= 0 || times.idle > times.all) {
		t.Errorf("this machine has %+v", times)
	}
}
