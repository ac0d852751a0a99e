package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/blackbox/testservice"
)

// This file has the scenarios in which replicas of a move's destination lack its copy, or have a damaged one.

// copyScenarios each use up one service of kindMover.
var copyScenarios = []fault{
	{"holders-wiped", wipeLastHolder},
	{"holders-cut", func(t *target) { cutHoldersInTurn(t, true) }},
	{"holders-cut-early", func(t *target) { cutHoldersInTurn(t, false) }},
	{"flip-early", func(t *target) { flipWhileCopying(t, 50) }},
	{"flip-late", func(t *target) { flipWhileCopying(t, 85) }},
	{"flip-verified", flipVerified},
	{"flip-last", flipCommitted},
	{"flip-minority-down", flipWithMinorityDown},
}

const (
	moverBytes = 64 << 20              // which is copied in rounds
	moverRate  = 8 << 20               // bytes a second, so that a fault can be timed within the copy
	moverGap   = 10 * time.Millisecond // between two writes to it

	// lateVerification allows for a group that waits 10 s for late replicas after each of two rounds. It is
	// less than the 30 s after which a move that makes no progress is aborted.
	lateVerification = 26 * time.Second

	keptLogBytes = 256 << 20 // that a group keeps by default for a replica that lags
	carryBytes   = 256 << 10 // of each call that is made to lengthen a log
)

// An arrival is the move of a service to a scenario's target, which has never had a copy of it.
type arrival struct {
	*target
	address string
	source  *target
	move    *apiv1.Move
}

// prepareArrival fills an unused service on the next group, and starts writing to it. It returns nil if that fails.
func (t *target) prepareArrival() *arrival {
	source, address := t.targets[(int(t.id)+1)%t.Groups], t.byKind[kindMover][t.moversUsed]
	t.moversUsed++
	t.awaitMove(t.orderMove(address, source.id), nil) // the order is refused if it is there already
	s := t.record.Services[address]
	t.write(func(*Record) { s.Blocks = moverBytes / testservice.BlockSize })
	if err := t.endow(address, s); err != nil {
		t.broken(Progress, "with no fault, %s can't be filled: %v", address, err)
		return nil
	}
	t.startLoad(load{service: address, window: 4, gap: moverGap, script: always("note", "")})
	return &arrival{target: t, address: address, source: source}
}

// copyUpTo orders the move, unless that has been done, and returns when this percentage has been copied.
func (a *arrival) copyUpTo(percent int64) {
	if a.move == nil {
		a.move = a.orderMoveAt(a.address, a.id, moverRate)
	}
	a.move = a.awaitMove(a.move, func(m *apiv1.Move) bool { return m.Copied > 0 && m.Copied >= m.Bytes*percent/100 })
}

// pauseAt pauses the move when this percentage has been copied. The rate halves whenever the rest has, so that the end of
// the copy is always seconds away. It is as before once the move is resumed.
func (a *arrival) pauseAt(percent int64) {
	pace := func(rate int64) {
		_, err := invoke(a.alive, a.run, apiv1connect.GridClient.Steer, &apiv1.SteerRequest{Ids: []uint64{a.move.GetId()}, BytesPerSecond: &rate})
		a.must(err)
	}
	for rest := int64(50); 100-rest < percent; rest /= 2 {
		a.copyUpTo(100 - rest)
		pace(moverRate * rest / 100)
	}
	a.copyUpTo(percent)
	a.setPaused(true)
	pace(moverRate)
}

func (a *arrival) setPaused(paused bool) {
	resp, err := invoke(a.alive, a.run, apiv1connect.GridClient.Steer, &apiv1.SteerRequest{Ids: []uint64{a.move.GetId()}, Paused: &paused})
	if a.must(err); paused && len(resp.GetMoves()) == 0 && a.alive.Err() == nil {
		a.broken(Progress, "%s shows nothing: its move has ended before its fault: %v", a.fault, resp.GetRefusals())
	}
}

// verifyUnfrozen lets the destination fetch and verify the whole copy, and keeps the source from freezing until
// allowFreeze is called. A source doesn't freeze while it can't reach the registry.
func (a *arrival) verifyUnfrozen(verification time.Duration) (allowFreeze func()) {
	a.copyUpTo(0)
	a.cutFrom([]grid.GroupID{grid.Registry}, a.source.nodes()...)
	heard := a.source.unheard()
	a.copyUpTo(85)
	sleep(a.alive, verification) // the source can't tell the registry when that has ended
	return func() {
		a.heal(a.source.nodes()...)
		heard()
	}
}

// verifyPaused is verifyUnfrozen for a scenario that takes long: the registry aborts no paused move.
func (a *arrival) verifyPaused(verification time.Duration) (allowFreeze func()) {
	heal := a.verifyUnfrozen(verification)
	a.setPaused(true)
	return func() {
		a.setPaused(false)
		heal()
	}
}

// reaches reports whether the move gets as far as a phase, or ends, within the limit.
func (a *arrival) reaches(phase apiv1.Phase, limit time.Duration) bool {
	deadline := a.now() + limit
	a.move = a.awaitMove(a.move, func(m *apiv1.Move) bool { return m.Phase >= phase || a.now() > deadline })
	a.logf("%s:   the move is %v %s%s", a.name, a.move.GetPhase(), a.move.GetWaitingFor(), a.move.GetAbortReason())
	return a.move.GetPhase() >= phase
}

// commitUnheard cuts the links from the registry to the destination, and lets the move commit.
func (a *arrival) commitUnheard(allowFreeze func()) {
	a.cutLinks(a.grid.Group(grid.Registry), a.nodes())
	allowFreeze()
	if a.reaches(apiv1.Phase_PHASE_COMMITTED, a.limit(outcomeLimit)); a.move.GetPhase() != apiv1.Phase_PHASE_COMMITTED && a.alive.Err() == nil {
		a.broken(Progress, "%s shows nothing: its move was not committed: %v", a.fault, a.move)
	}
}

// expectEnd expects the move to end, either way.
func (a *arrival) expectEnd(limit time.Duration) {
	if !a.reaches(apiv1.Phase_PHASE_DONE, limit) && a.alive.Err() == nil {
		a.broken(Recovery, "%s: the move hasn't ended within %v: %v", a.fault, limit, a.move)
	}
}

// verifyOnBareMajority takes a move as far as its verified copies, which only the leader and the laggards have. The
// others are cut off from the source, and stay so.
//
// The operators order nothing meanwhile: a replica that missed their moves too would fetch a peer's state, with this copy.
func (t *target) verifyOnBareMajority() (a *arrival, leader *node, laggards []*node, allowFreeze func()) {
	t.stopOperators()
	if a = t.prepareArrival(); a == nil {
		return nil, nil, nil, nil
	}
	leader, followers := t.roles()
	lacking, laggards := followers[:t.minority()], followers[t.minority():]
	t.cutFrom([]grid.GroupID{a.source.id}, lacking...)
	allowFreeze = a.verifyPaused(lateVerification)
	t.awaitApplied(leader, lacking...)
	return a, leader, laggards, allowFreeze
}

// wipeLastHolder cuts off or pauses all holders of the copy but one, until they are behind the log. It lets the
// move commit, and wipes that one's disk.
func wipeLastHolder(t *target) {
	a, leader, laggards, allowFreeze := t.verifyOnBareMajority()
	if a == nil {
		return
	}
	for _, n := range laggards {
		pick(t.rng, []func(...*node){t.cut, t.pause})(n)
	}
	t.outrunLog()
	allowFreeze()
	a.reaches(apiv1.Phase_PHASE_COMMITTED, t.limit(outcomeLimit))
	sleep(t.alive, 50*time.Millisecond+upTo(t.rng, 50*time.Millisecond)) // for the group to hear of the commit
	t.wipe(leader)
	a.expectHealing(a.expectEnd)
}

// cutHoldersInTurn harms no process and no disk. The move is committed, and its destination doesn't hear of that. All holders but
// one then fall behind the log, and catch up while that one is cut off. It returns, and falls behind too before its group hears.
//
// Unless committed is set, the source may freeze only once that one has returned, and the move may end either way.
func cutHoldersInTurn(t *target, committed bool) {
	a, last, laggards, allowFreeze := t.verifyOnBareMajority()
	if a == nil {
		return
	}
	var heard func()
	if committed {
		heard = t.unheard()
		a.commitUnheard(allowFreeze)
	}

	t.cut(laggards...)
	t.outrunLog()
	t.cut(last)
	others := slices.DeleteFunc(slices.Clone(t.nodes()), func(n *node) bool { return n == last })
	t.heal(others...)
	t.awaitApplied(last, others...)
	t.heal(last)
	t.awaitApplied(others[0], last)
	t.hold(spell) // in which it may be asked to lead again

	if !committed {
		heard = t.unheard()
		t.cutLinks(t.grid.Group(grid.Registry), t.nodes())
		allowFreeze()
		a.reaches(apiv1.Phase_PHASE_COMMITTED, t.limit(outcomeLimit))
	}
	t.cut(last)
	t.outrunLog()
	t.grid.HealLinks(t.grid.Group(grid.Registry), t.nodes())
	heard()
	t.hold(spell)
	a.expectHealing(a.expectEnd)
}

// awaitApplied waits until the nodes have applied all that the first has now. If that takes too long the scenario goes
// on without it, since a replica may have reason to wait.
func (t *target) awaitApplied(first *node, nodes ...*node) {
	ctx, cancel := context.WithTimeout(t.alive, t.limit(2*outcomeLimit))
	defer cancel()
	applied := func(n *node) uint64 {
		health, _ := n.Health(ctx)
		return health.GetApplied()
	}
	for index := applied(first); slices.ContainsFunc(nodes, func(n *node) bool { return applied(n) < index }); {
		if !sleep(ctx, 50*time.Millisecond) {
			t.logf("%s:   not all of %v have applied entry %d", t.name, nodeIDs(nodes), index)
			return
		}
	}
}

// outrunLog sends the group more than it keeps of its log, in calls that store nothing of their payload.
func (t *target) outrunLog() {
	service, calls := t.byKind[kindBulk][t.id], (keptLogBytes+keptLogBytes/2)/carryBytes
	if t.tightlyTuned() {
		calls /= 16
	}
	defer t.startLoad(load{service: service, window: 16, script: always("carry", fmt.Sprint(carryBytes))})()
	outrun := t.awaitCall(t.limit(healingLimit), func(c *Call, _ *Attempt) bool { return c.Service == service && c.Number >= uint64(calls) })
	t.logf("%s:   the log has grown by %d MiB: %v", t.name, calls*carryBytes>>20, outrun)
	t.aimed(outrun, "the log has not been outrun")
}

// flipWhileCopying damages every replica's copy when this percentage of it has arrived.
func flipWhileCopying(t *target, percent int64) {
	a := t.prepareArrival()
	if a == nil {
		return
	}
	a.pauseAt(percent)
	a.flipCopies(a.nodes())
	a.setPaused(false)
	a.expectHealing(a.expectEnd)
}

// flipVerified damages every replica's copy after it has been verified, and some seconds before the freeze.
func flipVerified(t *target) {
	a := t.prepareArrival()
	if a == nil {
		return
	}
	allowFreeze := a.verifyPaused(2 * spell)
	a.flipCopies(a.nodes())
	sleep(t.alive, spell)
	allowFreeze()
	a.expectHealing(a.expectEnd)
}

// flipCommitted damages every replica's copy when the move has been committed, just before the group hears of that.
// The move is not paused: a copy that was slow to end would stay so, since the group doesn't hear that it is resumed.
func flipCommitted(t *target) {
	a := t.prepareArrival()
	if a == nil {
		return
	}
	a.commitUnheard(a.verifyUnfrozen(2 * spell))
	a.flipCopies(a.nodes())
	t.grid.HealLinks(t.grid.Group(grid.Registry), t.nodes())
	a.expectHealing(a.expectEnd)
}

// flipWithMinorityDown kills a minority, and damages the copies of all the others. Those are a majority only if each still counts
// after it has repaired its disk. The move must end, and every call have its outcome, before any of the dead returns.
func flipWithMinorityDown(t *target) {
	a := t.prepareArrival()
	if a == nil {
		return
	}
	a.copyUpTo(50)
	a.setPaused(true)
	nodes := t.shuffled()
	t.kill(nodes[:t.minority()]...)
	a.flipCopies(nodes[t.minority():])
	flipped := t.now()
	a.setPaused(false)
	a.expectEnd(t.limit(healingLimit))
	t.expect(Deadline{Name: t.fault + ": calls end without it", From: flipped, Limit: healingLimit})
	t.logf("%s:   the wait for the move and the calls took %v", t.name, (t.now() - flipped).Round(time.Millisecond))
}

// flipCopies flips one bit of the arriving copy on each of these running replicas, in the same block of ballast if they all have it.
func (a *arrival) flipCopies(nodes []*node) {
	first, bit := 100+a.rng.IntN(100), byte(1)<<a.rng.IntN(8)
	a.strike("flip a bit of the copy on", nodes, func(n *node) error {
		for block := first; block < first+8; block++ { // a block may have been rewritten before it was copied
			if flipped, err := flipInTables(n.DataDir(), testservice.Block(a.address, block, 0), bit); flipped || err != nil {
				return err
			}
		}
		a.broken(Progress, "%s shows nothing: the disk of %v has no copy to damage, in %v", a.fault, n.ID, a.move)
		return nil
	})
}

// flipInTables flips a bit in the middle of a value, in each of the store's tables that has it. The files stay in place,
// since the replica has them open.
func flipInTables(dir string, value []byte, bit byte) (flipped bool, err error) {
	err = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || filepath.Ext(path) == ".segment" {
			return nil // a file may be gone by now, and the log has no copy
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		data := make([]byte, info.Size())
		n, _ := file.ReadAt(data, 0)
		if at := bytes.Index(data[:n], value); at >= 0 {
			at += len(value) / 2
			flipped = true
			_, err = file.WriteAt([]byte{data[at] ^ bit}, int64(at))
		}
		return err
	})
	return flipped, err
}
