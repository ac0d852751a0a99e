package process

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyWorkInSpareTimeHasALowPriority(t *testing.T) {
	nice := func() int32 {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil || attr.Policy != unix.SCHED_NORMAL && attr.Nice == 0 {
			return -1
		}
		return attr.Nice
	}
	if runtime.GOMAXPROCS(0) == 1 || nice() != 0 {
		t.Skip("it needs two processors, and the usual priority")
	}
	w := New(nil, new(Clock))
	defer w.Stop()
	spread := func(want int32) {
		w.Spread(8, func(int) {
			if got := nice(); got != want {
				t.Errorf("a job ran at nice %d, and not %d", got, want)
			}
		})
	}
	for range 100 {
		w.InSpareTime(func() { spread(spareNice) })
		spread(0)
	}
}
