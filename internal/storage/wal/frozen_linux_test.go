//go:build slow

package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meridian/internal/testing/loopdisk"
)

// S831: a goroutine in a raw system call keeps a collection waiting, and that stops all the others.
func TestAFlushThatHangsLeavesItsProcessRunning(t *testing.T) {
	disk := loopdisk.New(t, "ext4", "defaults")
	l := openReal(t, filepath.Join(disk.Dir, "log"), Options{Direct: true})
	must(t, l.Prepare())
	extend(t, l, 2)
	if theQueue() == nil {
		t.Skip("the kernel has no asynchronous writes")
	}

	// If this process stands still, it takes another to end the hang.
	rescuer := exec.Command("bash", "-c", `read -t 60; fsfreeze -u "$0"`, disk.Dir)
	rescue, err := rescuer.StdinPipe()
	must(t, err)
	must(t, rescuer.Start())
	defer rescuer.Wait()
	defer rescue.Close()
	thaw := disk.Freeze()
	defer thaw()

	l.Append([]Entry{entry(3, 100)})
	flushed := make(chan error, 1)
	go func() { flushed <- l.Pending().Flush() }()
	for !isSubmitting() && len(flushed) == 0 {
		time.Sleep(time.Millisecond)
	}
	runtime.GC()
	if !isSubmitting() {
		t.Error("the collection ended only with the flush")
	}
	thaw()
	must(t, <-flushed)
}

func isSubmitting() bool {
	threads, _ := filepath.Glob("/proc/self/task/*/syscall")
	for _, path := range threads {
		if call, _ := os.ReadFile(path); strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_IO_SUBMIT)+" ") {
			return true
		}
	}
	return false
}
