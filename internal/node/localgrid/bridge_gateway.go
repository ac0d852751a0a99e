package localgrid

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
)

const (
	// settleTime is how long the leaders are paused before a gateway closes its port. It is well below an election's timeout.
	settleTime = 80 * time.Millisecond
	// noticeTime is how long d62a20c's gateway keeps its port after SIGTERM, if it takes itself to be behind a load balancer.
	noticeTime = 8 * time.Second
	// lastCallsTimeout is how long it may then go on with its open calls, while all new ones wait.
	lastCallsTimeout = 1500 * time.Millisecond
)

// cycleKeepingPort restarts a gateway that can't hand its socket over, and that drops a request which comes just as it stops.
// So the groups' leaders are paused for that moment: busy clients are then waiting for outcomes, and not sending. This process takes
// the port as soon as it is free, and gives it to the new gateway. See journal/rolling-out.md.
func (n *Node) cycleKeepingPort(ctx context.Context) error {
	pid, leaders := n.PID(), n.grid.leaders(ctx)
	var signalled time.Time
	listener := n.takePort(leaders, func() {
		_, signalled = errors.Join(n.signal(syscall.SIGTERM), n.Resume()), time.Now() // if that fails, so does cycle
	})
	if listener == nil {
		listener = n.listenBy(signalled.Add(noticeTime-2*settleTime), time.Millisecond)
	}
	if listener == nil {
		listener = n.takePort(leaders, func() {})
	}
	if listener == nil {
		return n.cycle(ctx)
	}
	socket, err := program.Duplicate(listener.(syscall.Conn))
	if listener.Close(); err != nil {
		return n.cycle(ctx)
	}
	for began := time.Now(); dying(pid) && time.Since(began) < lastCallsTimeout; time.Sleep(exitPoll) {
	}
	err = errors.Join(n.Kill(), n.launchWith(program.Handover{Files: map[string]*os.File{program.FileClients: socket}}))
	if err := errors.Join(err, socket.Close(), n.grid.writeManifest()); err != nil {
		return fmt.Errorf("node %v: %w", n.ID, err)
	}
	return waitReady(ctx, []*Node{n})
}

// takePort returns nil unless the gateway closes its port soon after stop.
func (n *Node) takePort(leaders []*Node, stop func()) net.Listener {
	defer each(leaders, (*Node).Resume)
	_ = each(leaders, (*Node).Pause) // it only lowers the odds of a failed call
	time.Sleep(settleTime)
	stop()
	return n.listenBy(time.Now().Add(2*settleTime), 0)
}

func (n *Node) listenBy(deadline time.Time, pause time.Duration) net.Listener {
	for ; time.Now().Before(deadline); time.Sleep(pause) {
		if listener, err := net.Listen("tcp", strings.TrimPrefix(n.Admin(), "http://")); err == nil {
			return listener
		}
	}
	return nil
}

func (g *Grid) leaders(ctx context.Context) (leaders []*Node) {
	for _, group := range g.plan.Grid.Groups() {
		if leader := g.findLeader(ctx, group); leader != nil && grid.Minority(g.plan.Grid.Replicas) > 0 { // this process may die while it is paused
			leaders = append(leaders, leader)
		}
	}
	return leaders
}
