package process

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadDelays reads how long threads have been runnable without getting a CPU. It keeps each thread's file
// open, so that a reading is one system call. It belongs to one lane.
type threadDelays struct {
	files  map[int]*os.File // nil for a thread whose figures can't be read
	buffer [80]byte
}

// read returns the calling thread and its delay so far, or a thread of 0 if the kernel doesn't say.
func (d *threadDelays) read() (thread int, delay time.Duration) {
	thread = syscall.Gettid()
	file, known := d.files[thread]
	if !known {
		d.forgetEnded()
		if file, _ = os.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", thread)); d.files == nil {
			d.files = map[int]*os.File{}
		}
		d.files[thread] = file
	}
	if file == nil {
		return 0, 0
	}
	// The read can't block. Telling Go's scheduler of it would wake the scheduler's monitor, which costs far more.
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, file.Fd(), uintptr(unsafe.Pointer(&d.buffer)), uintptr(len(d.buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, 0
	}
	_, rest, _ := bytes.Cut(d.buffer[:n], []byte(" "))
	field, _, _ := bytes.Cut(rest, []byte(" "))
	nanos, err := strconv.ParseInt(string(field), 10, 64)
	if err != nil {
		return 0, 0
	}
	return thread, time.Duration(nanos)
}

// forgetEnded closes the files of threads that have gone, as one does with each background lane.
func (d *threadDelays) forgetEnded() {
	for thread, file := range d.files {
		if _, err := os.Stat(fmt.Sprint("/proc/self/task/", thread)); err != nil {
			file.Close()
			delete(d.files, thread)
		}
	}
}

func (d *threadDelays) close() {
	for _, file := range d.files {
		file.Close()
	}
}

// ThreadTime returns the CPU time that the calling thread has used. Like the read above, it goes past Go's scheduler.
func ThreadTime() time.Duration {
	var t syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // the clock exists
	return time.Duration(t.Nano())
}
