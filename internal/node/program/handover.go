package program

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"meridian/internal/platform/process"
)

// A Handover is what a node's program gives the next. It never reaches a disk, and is read once.
type Handover struct {
	// Files are open files, by the names below.
	Files map[string]*os.File `json:"-"`
	// Program is the one that is started, if it is known. It then needn't read itself while its group waits.
	Program Sum `json:"program,omitempty"`
	// Switched says that the program was started for an order, and not because the wrong one had been.
	Switched bool `json:"switched,omitempty"`
	// Memory is a replica's: see replica.Memory.
	Memory []byte `json:"memory,omitempty"`
	// StandIn is the id of the child process at the other end of FileStandIn.
	StandIn int `json:"stand_in,omitempty"`
}

// The files of a Handover. Each may be absent.
const (
	FileLock    = "lock"     // of the node's folder
	FilePeers   = "peers"    // the socket that listens for them
	FileClients = "clients"  // likewise
	FileOwner   = "owner"    // a gateway's stand-in has this socket to the process that holds the lock,
	FileStandIn = "stand_in" // and that process has this end
)

const handoverVariable = "MERIDIAN_HANDOVER"

type encodedHandover struct {
	Handover
	From        int            `json:"from"` // the process that has written it
	ToChild     bool           `json:"to_child,omitempty"`
	Descriptors map[string]int `json:"descriptors"`
}

func (h Handover) encode(descriptors map[string]int, toChild bool) string {
	text, _ := json.Marshal(encodedHandover{h, os.Getpid(), toChild, descriptors}) // these types always encode
	return handoverVariable + "=" + string(text)
}

// Inherit returns what this process was handed, if anything.
func Inherit() Handover {
	var h encodedHandover
	err := json.Unmarshal([]byte(os.Getenv(handoverVariable)), &h)
	os.Unsetenv(handoverVariable)
	from := os.Getpid()
	if h.ToChild {
		from = os.Getppid()
	}
	if err != nil || h.From != from && !h.isOrphans() { // someone has copied another process's environment
		h = encodedHandover{}
	}
	own.Lock()
	own.sum = cmp.Or(own.sum, h.Program)
	own.Unlock()
	h.Files = map[string]*os.File{}
	for name, fd := range h.Descriptors {
		syscall.CloseOnExec(fd)
		h.Files[name] = os.NewFile(uintptr(fd), name)
	}
	return h.Handover
}

// isOrphans reports whether the handover is to this process, though its parent has died since. It has then been handed sockets, whose
// ports it could not listen on afresh. A stand-in finds the one to its owner closed, and ends.
func (h encodedHandover) isOrphans() bool {
	for _, fd := range h.Descriptors {
		var file syscall.Stat_t
		if syscall.Fstat(fd, &file) != nil || file.Mode&syscall.S_IFMT != syscall.S_IFSOCK {
			return false
		}
	}
	return h.ToChild && len(h.Descriptors) > 0
}

// Exec runs another program in this process, with the same arguments. It returns only if that fails.
func (h Handover) Exec(path string) error {
	descriptors := map[string]int{}
	for name, file := range h.Files {
		descriptors[name] = int(file.Fd())
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFD, 0); err != nil {
			return fmt.Errorf("handing over the file %q: %w", name, err)
		}
	}
	signal.Ignore(syscall.SIGUSR1) // whoever sees the lock may send it, and the next program reads the fault switch anyway
	signal.Ignore(syscall.SIGHUP)
	process.Stderr.Flush()
	signal.Reset(syscall.SIGTERM, os.Interrupt)
	runtime.LockOSThread()
	keepDeathSignal()
	err := syscall.Exec(path, os.Args, append(os.Environ(), h.encode(descriptors, false)))
	runtime.KeepAlive(h.Files)
	return fmt.Errorf("starting %s: %w", path, err)
}

// Attach gives the handover to a child process that is about to be started.
func (h Handover) Attach(child *exec.Cmd) {
	descriptors := map[string]int{}
	for name, file := range h.Files {
		descriptors[name] = syscall.Stderr + 1 + len(child.ExtraFiles)
		child.ExtraFiles = append(child.ExtraFiles, file)
	}
	child.Env = append(child.Environ(), h.encode(descriptors, true))
}

// Duplicate returns a file that keeps a socket open. Unlike those of package net, handing it over doesn't make the socket
// blocking under the other processes that use it.
func Duplicate(socket syscall.Conn) (file *os.File, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var copied int
	if failure := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); failure != nil {
		return nil, failure
	} else if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(copied), "socket"), nil
}
