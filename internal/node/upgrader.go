package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"meridian/internal/identity/pki"
	"meridian/internal/node/program"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/upgrade"
)

// programPoll is how often a node that has been ordered to switch looks for a program that it lacks.
const programPoll = 250 * time.Millisecond

// An upgrader gives a node's upgrade.Agent a disk and a network, and carries out its decision to switch.
//
// Each step is logged as "upgrade", in this order: staged, rehearsed, reserved, ordered, switching, marked, forwarding (only by
// a gateway), exec, and then by the new program started and opened.
type upgrader struct {
	node        *node
	credentials *pki.Credentials
	world       *process.World
	agent       atomic.Pointer[upgrade.Agent] // frames may come before there is one
	orders      chan *upgrade.Order           // holds the latest that is due
	trouble     atomic.Pointer[error]         // why that has not been obeyed
	logged      uint64                        // the last order that save has seen
}

func newUpgrader(n *node, credentials *pki.Credentials) *upgrader {
	return &upgrader{node: n, credentials: credentials, orders: make(chan *upgrade.Order, 1)}
}

func logStep(log *slog.Logger, step string) { log.Info("upgrade", "step", step) }

// start needs the node's transport.
func (u *upgrader) start() {
	n := u.node
	// A node that has never switched saves reading its program at each start. At worst it switches once to the one that it runs.
	var running program.Sum
	if mark, _ := n.programs.Mark(); mark.Program != "" {
		running, _ = program.OwnSum()
	}
	u.world = process.New(n.transport, &n.clock)
	u.agent.Store(upgrade.NewAgent(upgrade.Config{
		Self: n.self.ID(), Sizes: n.directory.Size, World: u.world, Log: n.log,
		Formats: formats.Current, Program: running.Bytes(), Members: n.memberIDs, Verify: u.verify,
		Saved: n.programs.Saved(), Save: u.save,
		Switch: func(order *upgrade.Order) {
			select {
			case <-u.orders:
			default:
			}
			u.orders <- order
		},
	}))
}

func (u *upgrader) verify(order *upgrade.Order) error {
	return u.credentials.CheckSignature(order.Signed(), order.Signature)
}

// pending returns the order that this node has yet to obey, or nil.
func (u *upgrader) pending() *upgrade.Order { return u.agent.Load().View().Order }

func (u *upgrader) receive(from grid.NodeID, frame []byte) {
	if agent := u.agent.Load(); agent != nil {
		agent.Receive(from, frame)
	}
}

func (u *upgrader) greet(peer grid.NodeID) {
	if agent := u.agent.Load(); agent != nil {
		agent.Greet(peer)
	}
}

func (u *upgrader) save(data []byte) error {
	if err := u.node.programs.Save(data); err != nil {
		return err
	}
	if id := u.pending().GetId(); id > u.logged {
		u.logged = id
		logStep(u.node.log, "ordered")
	}
	return nil
}

// reserve sets aside the room on disk that an order needs.
func (u *upgrader) reserve() error {
	if u.node.programs.Reserved() {
		return nil
	}
	if err := u.node.programs.Reserve(); err != nil {
		return err
	}
	logStep(u.node.log, "reserved")
	return nil
}

// run calls stop with a successor, once the disk says that this is the program to start.
func (u *upgrader) run(ctx context.Context, stop func(error)) {
	var order *upgrade.Order
	for again := (<-chan time.Time)(nil); ; {
		select {
		case order = <-u.orders:
			logStep(u.node.log, "switching")
		case <-again:
		case <-ctx.Done():
			return
		}
		if u.node.isGateway() {
			u.agent.Load().Drained() // its open calls go on through its successor
		}
		path, err := u.mark(order)
		if err == nil {
			logStep(u.node.log, "marked")
			stop(&successor{path: path, ordered: program.SumOf(order.Program), sharesLog: !order.ChangesFormats()})
			return
		}
		if last := u.trouble.Swap(&err); last == nil || (*last).Error() != err.Error() {
			u.node.log.Error("can't switch to the program that the grid has been ordered to run", "sha256", program.SumOf(order.Program), "error", err)
		}
		again = time.After(programPoll)
	}
}

func (u *upgrader) mark(order *upgrade.Order) (path string, err error) {
	programs, mark := u.node.programs, program.Mark{Program: program.SumOf(order.Program), From: formats.Current, To: versions.Of(order.To)}
	if err := programs.Obtain(mark.Program); err != nil {
		return "", err
	}
	return programs.Path(mark.Program), programs.SetMark(mark)
}
