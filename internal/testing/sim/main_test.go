package sim

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"testing"
)

// sharedCache is shared by the scenarios that run real modules.
var sharedCache string

func TestMain(m *testing.M) {
	flag.Parse()
	debug.SetGCPercent(400) // as in meridian sim: a grid is small, and makes much garbage
	debug.SetMemoryLimit(int64(4+runtime.GOMAXPROCS(0)/2) << 30)
	if flag.Lookup("test.memprofile").Value.String() == "" {
		runtime.MemProfileRate = 0
	}
	// On a large machine, go test runs this package beside all those that judge time, and it could use every core for a minute.
	// On a small one it has few neighbours, and needs its share to end within go test's ten minutes.
	if whole := flag.Lookup("test.run").Value.String() == ""; whole && runtime.GOMAXPROCS(0) >= 8 {
		lowerPriority()
	}
	var err error
	if sharedCache, err = os.MkdirTemp("", "meridian-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(sharedCache)
	m.Run()
}

// lowerPriority is nice(1) for this process. On Linux each thread has its own priority, which new ones inherit.
func lowerPriority() {
	threads, _ := os.ReadDir("/proc/self/task") // it is only a hint, so every error is ignored
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, 10)
	}
}
