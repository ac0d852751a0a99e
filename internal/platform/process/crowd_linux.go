package process

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// statTick is the unit of /proc/stat on every architecture that Go has.
const statTick = 10 * time.Millisecond

// niced says that this process was started with a low priority, so that others which have one need not yield to it.
var niced = func() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err != nil || attr.Nice > 0
}()

func readCPUTimes() (t cpuTimes) {
	var allowed unix.CPUSet
	var own unix.Timespec
	if unix.SchedGetaffinity(0, &allowed) != nil || unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own) != nil {
		return t
	}
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return t
	}
	defer stat.Close()
	for lines := bufio.NewScanner(stat); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); {
		// After the name: user, nice, system, idle, waiting for a disk, and two kinds of interrupt. Stolen time is left out.
		fields := strings.Fields(lines.Text())
		if cpu, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed.IsSet(cpu) || len(fields) < 8 {
			continue
		}
		for i, field := range fields[1:8] {
			ticks, _ := strconv.ParseInt(field, 10, 64)
			if t.all += time.Duration(ticks) * statTick; i == 3 || i == 4 {
				t.idle += time.Duration(ticks) * statTick
			} else if i == 1 && !niced {
				t.yielding += time.Duration(ticks) * statTick
			}
		}
	}
	t.own = time.Duration(own.Nano())
	return t
}
