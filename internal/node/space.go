package node

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/storage/diskspace"
)

const spacePoll = 500 * time.Millisecond

// errStoppedWaiting means that the node was told to stop while it waited for disk space.
var errStoppedWaiting = errors.New("stopped while waiting for disk space")

// whenSpace repeats a step of the node's start for as long as that finds the disk full. Even a folder takes space.
func (n *node) whenSpace(ctx context.Context, step func() error) error {
	defer n.lacksSpace.Store(false)
	for {
		err := step()
		if !diskspace.Full(err) {
			return err
		}
		if !n.lacksSpace.Swap(true) {
			n.log.Warn("waiting for disk space", "error", err)
		}
		if !process.Sleep(ctx, spacePoll) {
			return errStoppedWaiting
		}
	}
}

func healthWithoutSpace() *control.Health {
	return &control.Health{Role: "recovering", WaitingFor: "disk space, without which it can't start: " + replica.SpaceRemedy}
}

// answerWithoutSpace answers a question about its health for a replica that can't open, so that status says why.
func (n *node) answerWithoutSpace(from grid.NodeID, frame []byte) {
	if grid.FrameKind(frame[0]) != grid.FrameAsk {
		return
	}
	q := new(control.Question)
	if id, body, err := grid.DecodeExchange(frame[1:]); err == nil && proto.Unmarshal(body, q) == nil && q.GetHealth() {
		report := &control.Report{Health: healthWithoutSpace()}
		n.transport.Send(from, grid.Urgent, control.Append(grid.AppendExchange(nil, grid.FrameResponse, id, nil), report))
	}
}
