package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"meridian/internal/node/program"
	"meridian/internal/platform/process"
)

// A successor is why a node has stopped, if its process is to go on with another program.
type successor struct {
	path      string
	ordered   program.Sum // empty if it follows only because the wrong program was started
	sharesLog bool        // it has this build's formats, so the group goes on serving
}

func (s *successor) Error() string { return "switching to " + s.path }

// successorOf returns the successor for which a context has ended, or nil.
func successorOf(ctx context.Context) *successor {
	next, _ := errors.AsType[*successor](context.Cause(ctx))
	return next
}

// listenOrInherit goes on with the socket that the last program has listened on, if it has handed that over. Whoever has
// connected meanwhile has only waited.
func (n *node) listenOrInherit(name, address string) (net.Listener, error) {
	if file := n.inherited.Files[name]; file != nil {
		defer file.Close()
		return net.FileListener(file)
	}
	// The stand-in of a gateway that has just been killed may hold the port for a moment longer.
	for began := time.Now(); ; time.Sleep(admissionPoll) {
		if listener, err := listen(name, address); err == nil || !n.isGateway() || !n.programs.Reserved() || time.Since(began) > handBackTimeout {
			return listener, err
		}
	}
}

// keepListening keeps a socket open for the successor, if there is one.
func (n *node) keepListening(ctx context.Context, name string, listener net.Listener) {
	if successorOf(ctx) == nil {
		return
	}
	if file, err := program.Duplicate(listener.(syscall.Conn)); err != nil {
		n.log.Warn("can't keep a socket open for the next program", "for", name, "error", err)
	} else {
		n.handover.Files[name] = file
	}
}

// succeed starts the successor of a node that has stopped. It returns only if that fails, or ctx ends first.
func (n *node) succeed(ctx context.Context, next *successor) error {
	if n.standsIn() { // its owner takes over, and switches
		return nil
	}
	n.handover.Program = next.ordered
	if n.forward != nil && ctx.Err() == nil {
		if err := n.forwardToStandIn(ctx, next.path); err != nil {
			n.log.Error("can't start a stand-in, so the open connections are lost", "error", err)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	if next.ordered != "" {
		logStep(n.log, "exec")
	} else {
		n.log.Info("starting the program that this node's disk needs", "path", next.path)
	}
	n.handover.Switched, n.handover.Files[program.FileLock] = next.ordered != "", n.lock
	return n.handover.Exec(next.path)
}

// A gateway's connections would not survive an exec. So it first starts the new program as a child, its stand-in, which takes
// the listening sockets and the gateway's place in the grid. The owner forwards to that until its own connections have ended, and
// then execs. The new program takes the sockets back, and the stand-in forwards in its turn, and exits. So the process that
// systemd watches, and that holds the folder's lock, is the same throughout.
//
// The owner writes one of these bytes to its stand-in, and they are frozen. If the owner dies, so does the stand-in.
const (
	standInStop     = 's' // as on SIGTERM
	standInHandBack = 'h' // it leaves the network, and answers with the same byte
	// Either end may write this one, to the end that forwards: the next rollout waits for its connections.
	forwardNoLonger = 'e'
)

const (
	handBackTimeout = 2 * time.Second
	// leastStandIn keeps the second change of hands out of the time for which calls wait for the groups.
	leastStandIn = 3 * time.Second
	// lastCallsTime is how long calls from before one rollout may hold up the next. A long poll may last for an hour.
	lastCallsTime = 30 * time.Second
)

var errHandBack = errors.New("handing the gateway back to its own process")

func (n *node) standsIn() bool { return n.inherited.Files[program.FileOwner] != nil }

func (n *node) forwardToStandIn(ctx context.Context, path string) error {
	syscall.ForkLock.RLock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), program.FileStandIn), os.NewFile(uintptr(pair[1]), program.FileOwner)
	n.handover.Files[program.FileOwner] = theirs
	child := &exec.Cmd{Path: path, Args: os.Args, Stdout: os.Stdout, Stderr: os.Stderr}
	n.handover.Attach(child)
	err = child.Start()
	delete(n.handover.Files, program.FileOwner)
	if theirs.Close(); err != nil {
		return errors.Join(err, ours.Close())
	}
	n.handover.StandIn, n.handover.Files[program.FileStandIn] = child.Process.Pid, ours
	logStep(n.log, "forwarding")

	alive, ended := context.WithCancel(context.Background())
	go func() {
		_ = child.Wait() // it has logged why
		ended()
	}()
	defer context.AfterFunc(ctx, func() { ours.Write([]byte{standInStop}) })()
	began := time.Now()
	forwarding, stop := context.WithCancel(alive)
	defer stop()
	go func() {
		if awaitWord(ours, forwardNoLonger) {
			time.AfterFunc(lastCallsTime, stop)
		}
	}()
	n.forward(forwarding)
	if process.Sleep(alive, leastStandIn-time.Since(began)); ctx.Err() != nil {
		<-alive.Done()
	}
	return nil
}

// relieveStandIn returns once no other process acts as this gateway.
func (n *node) relieveStandIn() {
	link := n.inherited.Files[program.FileStandIn]
	if link == nil {
		return
	}
	child, _ := os.FindProcess(n.inherited.StandIn) // which never fails on Unix
	hung := time.AfterFunc(handBackTimeout, func() { child.Kill() })
	defer hung.Stop()
	if _, err := link.Write([]byte{standInHandBack}); err == nil {
		awaitWord(link, standInHandBack)
	}
	n.standInLingers.Store(true)
	go func() {
		child.Wait()
		n.standInLingers.Store(false)
		link.Close()
	}()
}

// awaitWord reports false if the other process ends first.
func awaitWord(link *os.File, wanted byte) bool {
	for word := make([]byte, 1); word[0] != wanted; {
		if _, err := link.Read(word); err != nil {
			return false
		}
	}
	return true
}

// endForwarding has the other process of this gateway end the calls that it still has, after lastCallsTime.
func (n *node) endForwarding() {
	n.endingForwarding.Do(func() {
		cmp.Or(n.inherited.Files[program.FileOwner], n.inherited.Files[program.FileStandIn]).Write([]byte{forwardNoLonger}) // or it has ended
	})
}

// obeyOwner runs in a stand-in.
func (n *node) obeyOwner(stop func(error)) {
	for word := make([]byte, 1); ; {
		if _, err := n.inherited.Files[program.FileOwner].Read(word); err != nil {
			fmt.Fprintln(os.Stderr, "meridian: the gateway's own process has ended, and its stand-in ends with it")
			os.Exit(1)
		}
		switch word[0] {
		case standInStop:
			stop(nil)
		case standInHandBack:
			stop(errHandBack)
		case forwardNoLonger:
			time.AfterFunc(lastCallsTime, n.stopLingering)
		}
	}
}

// handBack ends a stand-in that has left the network.
func (n *node) handBack() error {
	_, err := n.inherited.Files[program.FileOwner].Write([]byte{standInHandBack})
	if n.forward != nil {
		n.forward(n.lingering) // the owner gives the calls their time when it stops
	}
	return err
}
