package process

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// touchedBytes is the smallest size of a page.
const touchedBytes = 4 << 10

// Touch serves world.Touch.
//
// A virtual machine takes 10 ms for a huge page that it has never used. That can't be divided into stints, but the kernel can interrupt it.
// So it is left to a thread with a low priority, which never has a processor of Go's, and so can hold up no goroutine.
// See journal/fresh-memory.md.
func (*World) Touch(memory []byte) {
	if t := theToucher(); t != nil && len(memory) > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.memory = memory
		if _, err := t.asks.Write(t.token[:]); err == nil {
			_, _ = t.answers.Read(t.token[:])
		}
		t.memory = nil
	}
}

// A toucher is the thread that serves Touch. A byte through one pipe wakes it, and a byte through another says that it is done.
type toucher struct {
	mu            sync.Mutex
	memory        []byte
	token         [1]byte
	asks, answers *os.File
}

// theToucher returns nil if the process has no files to spare. Whoever uses the memory then touches it.
var theToucher = sync.OnceValue(func() *toucher {
	var asks, answers [2]int
	if unix.Pipe2(asks[:], unix.O_CLOEXEC) != nil || unix.Pipe2(answers[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil
	}
	t := &toucher{asks: os.NewFile(uintptr(asks[1]), "touch"), answers: os.NewFile(uintptr(answers[0]), "touched")}
	go func() {
		runInSpareTime()
		t.serve(uintptr(asks[0]), uintptr(answers[1]))
	}()
	return t
})

// serve never returns, and to Go's scheduler it is one long system call.
//
//go:nosplit
//go:norace
func (t *toucher) serve(asks, answers uintptr) {
	entersyscallblock()
	for {
		if n, _, _ := syscall.RawSyscall6(syscall.SYS_READ, asks, uintptr(unsafe.Pointer(&t.token)), 1, 0, 0, 0); n != 1 {
			continue // a signal has interrupted it
		}
		for at := 0; at < len(t.memory); at += touchedBytes {
			t.memory[at] = 0
		}
		_, _, _ = syscall.RawSyscall6(syscall.SYS_WRITE, answers, uintptr(unsafe.Pointer(&t.token)), 1, 0, 0, 0) // the pipe is empty
	}
}
