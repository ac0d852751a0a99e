package replica

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/stream"
)

// A leader that only orders entries takes the reports of a follower's machine, the voice, for those of its own. It keeps no state
// meanwhile, and does none of a move's tasks, so this shows the most that such a leader could gain.

// ordering belongs to the control lane.
type ordering struct {
	ownUpTo uint64 // the last entry that the leader's own machine runs, or 0 if that runs all
	reports []progress
}

// speak sends the leader an entry's results, from the machine lane.
func (a *applier) speak(out *machine.Output, took time.Duration) {
	m, turns, before := a.machine, a.host.Turns(), a.spokenTurns
	a.spokenTurns = turns
	size := 256
	for _, u := range out.Streams {
		size += 64
		for _, s := range u.Slices {
			size += len(s.Data) + 16
		}
	}
	for _, f := range out.Frames {
		size += len(f.Data) + 8
	}
	b := append(make([]byte, 0, size), byte(grid.FrameRoles), frameOutput)
	b = wire.Fixed(wire.Uint(wire.Fixed(wire.Uint(b, m.Index()), m.StateHash()), a.verified.index), a.verified.hash)
	for _, n := range []int64{
		int64(out.Now), int64(m.WallOffset()), int64(a.logged), int64(m.LastCut()), int64(out.Wake), int64(took),
		int64(turns.Work - before.Work), int64(turns.Took - before.Took), turns.Steps - before.Steps,
	} {
		b = wire.Fixed(b, uint64(n))
	}
	b = wire.Uint(b, len(out.Streams))
	for _, u := range out.Streams {
		b = wire.Uint(wire.Bool(wire.Bool(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, u.Peer), u.Waiting), u.Acked), u.Received), u.Urgent), u.Closed), u.Cut)
		b = wire.Uint(b, len(u.Slices))
		for _, s := range u.Slices {
			b = wire.Uint(wire.Bytes(b, s.Data), s.At)
		}
	}
	for _, f := range out.Frames {
		b = wire.Bytes(wire.Uint(b, f.Gateway), f.Data)
	}
	leader := grid.NodeID{Group: a.r.cfg.Self.Group, Index: uint16(a.r.leaderIndex.Load())}
	a.r.world.Send(leader, grid.Urgent, b)
}

func (r *Replica) onVoice(in *wire.Reader) {
	o := &r.keepers.ordering
	if r.leader == nil || r.state.restoring {
		return
	}
	if o.ownUpTo == 0 {
		if !r.keepers.dealt[(int(r.cfg.Self.Index)+1)%r.cfg.Replicas].Voice {
			return
		}
		o.ownUpTo = r.state.fed
		r.cfg.Log.Info("X ordering")
	}
	out := new(machine.Output)
	p := progress{generation: r.state.generation, leader: r.leader, output: out, voiced: true}
	p.entryHash, p.verified = entryHash{in.Uint(), in.Fixed()}, entryHash{in.Uint(), in.Fixed()}
	p.now, p.wallOffset, p.logged, p.cut, out.Wake = grid.Time(in.Fixed()), time.Duration(in.Fixed()), in.Fixed(), in.Fixed(), grid.Time(in.Fixed())
	p.busy, p.turns.Work, p.turns.Took, p.turns.Steps = time.Duration(in.Fixed()), time.Duration(in.Fixed()), time.Duration(in.Fixed()), int64(in.Fixed())
	out.Now, p.replay = p.now, p.busy
	for range in.Count() {
		u := stream.Update{Peer: grid.GroupID(in.Uint()), Waiting: int(in.Uint()), Acked: in.Uint(), Received: in.Uint(), Urgent: in.Bool(), Closed: in.Bool(), Cut: in.Uint()}
		for range in.Count() {
			u.Slices = append(u.Slices, stream.Slice{Data: in.Bytes(), At: grid.Time(in.Uint())})
		}
		out.Streams = append(out.Streams, u)
	}
	for in.More() {
		out.Frames = append(out.Frames, machine.Frame{Gateway: uint16(in.Uint()), Data: in.Bytes()})
	}
	if p.index > o.ownUpTo {
		o.reports = append(o.reports, p)
	}
	r.takeVoiced()
}

func (r *Replica) takeVoiced() {
	for o := &r.keepers.ordering; len(o.reports) > 0 && r.leader != nil && o.reports[0].index == r.state.executed+1; {
		p, last := o.reports[0], r.leader.proposer.allowance.last
		o.reports = o.reports[1:]
		p.busy, p.turns.Work, p.turns.Took, p.turns.Steps = p.busy+last.busy, p.turns.Work+last.turns.Work, p.turns.Took+last.turns.Took, p.turns.Steps+last.turns.Steps
		p.checkpoint = r.state.checkpoint
		r.hashes.add(p.index, p.hash)
		r.onProgress(p)
	}
}

func (r *Replica) stopOrdering() {
	if o := &r.keepers.ordering; o.ownUpTo != 0 {
		*o = ordering{}
		r.recovery.replayFromCheckpoint("it has only ordered entries", rerun{})
	}
}
