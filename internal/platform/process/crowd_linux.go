package process

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"meridian/internal/platform/world"
)

// statTick is the unit of /proc/stat on every architecture that Go has.
const statTick = 10 * time.Millisecond

// niced says that this process was started with a low priority, so that others which have one need not yield to it.
var niced = func() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err != nil || attr.Nice > 0
}()

// The columns of /proc/stat.
const (
	statUser = iota
	statNice
	statSystem
	statIdle
	statDiskWait
	statInterrupt
	statSoftInterrupt
	statSteal
	statColumns
)

// readStat adds up the columns for the CPUs that this process may use. They are zero if the system doesn't say.
func readStat() (sums [statColumns]time.Duration) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return sums
	}
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return sums
	}
	defer stat.Close()
	for lines := bufio.NewScanner(stat); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); {
		fields := strings.Fields(lines.Text())
		if cpu, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed.IsSet(cpu) {
			continue
		}
		for i, field := range fields[1:min(len(fields), 1+statColumns)] {
			ticks, _ := strconv.ParseInt(field, 10, 64)
			sums[i] += time.Duration(ticks) * statTick
		}
	}
	return sums
}

func usedIn(stat [statColumns]time.Duration) time.Duration {
	return stat[statUser] + stat[statNice] + stat[statSystem] + stat[statInterrupt] + stat[statSoftInterrupt]
}

// readCPUTimes leaves stolen time out.
func readCPUTimes() (t cpuTimes) {
	var own unix.Timespec
	stat := readStat()
	if usedIn(stat) == 0 || unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own) != nil {
		return t
	}
	t.idle, t.own = stat[statIdle]+stat[statDiskWait], time.Duration(own.Nano())
	if t.all = usedIn(stat) + t.idle; !niced {
		t.yielding = stat[statNice]
	}
	return t
}

// ReadCPUs serves world.ReadCPUs.
func (*World) ReadCPUs() world.CPUs {
	stat := readStat()
	return world.CPUs{Used: usedIn(stat), Idle: stat[statIdle] + stat[statDiskWait], Stolen: stat[statSteal]}
}
