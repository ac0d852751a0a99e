package localgrid

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

const (
	stopTimeout = 21 * time.Second // for a clean stop, which a node ends by itself after 20 s, and again for a kill
	exitPoll    = 5 * time.Millisecond
)

// A Node is a replica or a gateway, through all the processes that play it. Doing to it what has been
// done already, such as killing a dead node or restarting a live one, is no error.
type Node struct {
	ID grid.NodeID

	grid       *Grid
	folder     topology.Folder
	data       string
	generation uint32
	cpus       []int
	volume     *volume    // nil unless the disk is bounded; guarded by changes
	changes    sync.Mutex // held while the node is started or ended, or its disk is touched

	mu     sync.Mutex
	admin  string
	child  *child // the last process that this program started
	spent  Usage  // by children that have ended
	paused bool
}

type child struct {
	process *os.Process
	ended   chan struct{}
}

func (c *child) running() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.ended:
		return false
	default:
		return true
	}
}

// Admin returns the URL of the node's /healthz, /readyz, /metrics and /debug/pprof.
func (n *Node) Admin() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.admin
}

// DataDir returns where a replica keeps its log and state. A gateway has neither.
func (n *Node) DataDir() string { return n.data }

// LogPath returns the file that holds the node's output.
func (n *Node) LogPath() string {
	if logs := n.grid.options.Logs; logs != "" {
		return filepath.Join(logs, topology.FolderName(n.ID)+".log")
	}
	return n.folder.Path(topology.LogFile)
}

func (n *Node) command() []string {
	return []string{n.grid.binary(), "node", string(n.folder)}
}

// PID returns the id of the node's process, or 0 if it has none.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pid()
}

func (n *Node) pid() int {
	if n.child.running() {
		return n.child.process.Pid
	}
	pid, _ := n.folder.Holder()
	return pid
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.PID() != 0 }

func (n *Node) signal(s syscall.Signal) error {
	if pid := n.PID(); pid > 0 {
		if err := syscall.Kill(pid, s); !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}

// Restart starts the node if it isn't running. It doesn't wait for it to be ready.
func (n *Node) Restart() error {
	if err := n.launch(); err != nil {
		return err
	}
	return n.grid.writeManifest()
}

func (n *Node) launch() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if n.Running() {
		return nil
	}
	output, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	o, args := n.grid.options, n.command()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(os.Environ(), o.Env...)
	if o.Cores > 0 && n.ID.Group != grid.Gateways {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(o.Cores))
	}
	if err := spawn(cmd, n.cpus, o.Detach); err != nil {
		return err
	}
	c := &child{process: cmd.Process, ended: make(chan struct{})}
	n.mu.Lock()
	n.child, n.paused = c, false
	n.mu.Unlock()
	go n.reap(cmd, c)
	return nil
}

func (n *Node) reap(cmd *exec.Cmd, c *child) {
	_ = cmd.Wait() // why it ended is in its log
	n.mu.Lock()
	defer n.mu.Unlock()
	if state := cmd.ProcessState; state != nil {
		n.spent.CPU += state.UserTime() + state.SystemTime()
	}
	close(c.ended)
}

// Kill ends the node's process at once, and returns when it is gone.
func (n *Node) Kill() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	return n.end(syscall.SIGKILL)
}

// Stop asks the node to hand over and end, and kills it if it doesn't.
func (n *Node) Stop() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if err := n.end(syscall.SIGTERM); err != nil {
		return n.end(syscall.SIGKILL)
	}
	return nil
}

// end waits only for the present process, since a rollout may start the next at once.
func (n *Node) end(s syscall.Signal) error {
	n.Usage() // the peak is lost with the process
	pid := n.PID()
	if err := errors.Join(n.signal(s), n.Resume()); err != nil {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); pid != 0 && n.PID() == pid || dying(pid); time.Sleep(exitPoll) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d has not ended %v after the signal %q", pid, stopTimeout, s)
		}
	}
	return nil
}

// Pause freezes the node's process, whose connections stay open. The signal wakes one thread, which then stops the
// others, and on a busy machine those can serve whole calls meanwhile. So Pause waits until all have stopped.
func (n *Node) Pause() error {
	if err := n.setPaused(true, syscall.SIGSTOP); err != nil {
		return err
	}
	if pid := n.PID(); pid > 0 {
		return awaitStopped(pid)
	}
	return nil
}

// Resume undoes Pause.
func (n *Node) Resume() error { return n.setPaused(false, syscall.SIGCONT) }

func (n *Node) setPaused(paused bool, s syscall.Signal) error {
	n.mu.Lock()
	n.paused = paused
	n.mu.Unlock()
	return n.signal(s)
}

// Cut makes the node silently lose all frames to and from the given groups, or all its peers if none is
// given. It replaces any earlier cut, and outlasts a restart.
func (n *Node) Cut(from ...grid.GroupID) error {
	return n.setCut(topology.Cut{All: len(from) == 0, Groups: from})
}

// Heal undoes Cut.
func (n *Node) Heal() error { return n.setCut(topology.Cut{}) }

func (n *Node) setCut(cut topology.Cut) error { return n.setFault(topology.CutFile, cut) }

// SetClock steps the node's wall clock to this far ahead of the machine's, or behind it if offset is
// negative. Zero puts it right. The offset outlasts a restart, and the machine's own clock is not touched.
func (n *Node) SetClock(offset time.Duration) error {
	return n.setFault(topology.ClockFile, topology.ClockOffset{Millis: offset.Milliseconds()})
}

// DelayFlushes makes each flush of the replica's log take longer, as on a slow disk. Zero ends that.
func (n *Node) DelayFlushes(delay time.Duration) error {
	return n.setFault(topology.FlushFile, topology.FlushDelay{Millis: delay.Milliseconds()})
}

// setFault writes one of the fault switch's files, and has the node read it.
func (n *Node) setFault(file string, setting any) error {
	if err := topology.WriteJSON(n.folder.Path(file), setting); err != nil {
		return err
	}
	// A process that has not taken its lock isn't ready for the signal, and has yet to read the file.
	pid, err := n.folder.Holder()
	if pid > 0 {
		if err = syscall.Kill(pid, syscall.SIGUSR1); errors.Is(err, syscall.ESRCH) {
			return nil
		}
	}
	return err
}

// Usage is what a node has used, over all the processes that this program started for it.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes
}

// Usage returns what the node has used so far.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	var live Usage
	if pid := n.pid(); pid > 0 {
		live = usageOf(pid)
	}
	n.spent.PeakRSS = max(n.spent.PeakRSS, live.PeakRSS)
	return Usage{CPU: n.spent.CPU + live.CPU, PeakRSS: n.spent.PeakRSS}
}

// Resident returns the bytes of memory that the node's process has now, or 0 if that can't be told.
func (n *Node) Resident() int64 { return residentOf(n.PID()) }

// Usage returns the CPU time of all nodes, gateways included, and the peak memory of the largest replica.
func (g *Grid) Usage() Usage {
	var all Usage
	for _, n := range g.Nodes() {
		u := n.Usage()
		all.CPU += u.CPU
		if n.ID.Group != grid.Gateways {
			all.PeakRSS = max(all.PeakRSS, u.PeakRSS)
		}
	}
	return all
}
