package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
)

// diskFaults need Options.DiskBytes.
var diskFaults = []string{"full-disk", "shrink-disk", "full-minority", "full-retried", "full-restarts", "full-arrival", "full-faults"}

const (
	roomShrunk = 64 << 20 // bytes that are free on each disk once it has shrunk under a move

	hoardBytes   = 1<<20 - 1024     // of a write: the most that a call can carry
	hoardCallers = 4                // for each of two services
	retryTime    = 30 * time.Second // for which the callers go on once their writes are rejected
)

// shrinkDisks leaves so many bytes free on each of the nodes' disks, until the fault ends. With again, it
// also takes what the replicas free beyond that, as another program on their machines might.
func (t *target) shrinkDisks(free int64, again bool, nodes ...*node) {
	var period int
	t.write(func(rec *Record) {
		period, rec.FullDisks = len(rec.FullDisks), append(rec.FullDisks, Period{t.now(), never})
	})
	ctx, cancel := context.WithCancel(t.alive)
	var takers sync.WaitGroup
	t.strike(fmt.Sprintf("leave %d MiB free on", free>>20), nodes, func(n *node) error {
		size := t.DiskBytes
		shrink := func() error {
			smaller := size - max(0, n.FreeBytes()-free)
			err := n.ResizeDisk(smaller)
			if err == nil {
				size = smaller
			}
			return err
		}
		err := shrink()
		takers.Go(func() {
			for again && sleep(ctx, 100*time.Millisecond) {
				_ = shrink() // it fails if the disk has filled meanwhile
			}
		})
		return err
	})
	t.undo = append(t.undo, func() {
		cancel()
		takers.Wait()
		t.strike("restore the disks of", nodes, func(n *node) error { return n.ResizeDisk(t.DiskBytes) })
		t.write(func(rec *Record) { rec.FullDisks[period].To = t.now() + t.limit(outcomeLimit) })
	})
}

// watchDisks records when most disks of a group have under three eighths free, until stop is done. Services may grow until
// an eighth is, or more while compactions are behind.
func (r *run) watchDisks(stop context.Context) {
	latest := map[grid.GroupID]int{} // each group's last shortage
	for before := r.now(); sleep(stop, 50*time.Millisecond); {
		began, short := r.now(), map[grid.GroupID]int{}
		for _, n := range r.grid.Nodes() {
			if n.ID.Group < grid.GroupID(r.Groups) && n.FreeBytes() < r.DiskBytes*3/8 {
				short[n.ID.Group]++
			}
		}
		r.write(func(rec *Record) {
			for id, count := range short {
				if count <= r.Replicas/2 {
					continue
				}
				if i, ok := latest[id]; !ok || rec.Shortages[i].To < before {
					latest[id], rec.Shortages = len(rec.Shortages), append(rec.Shortages, Shortage{Period{From: before}, uint32(id)})
				}
				rec.Shortages[latest[id]].To = r.now() + r.limit(spaceLimit)
			}
		})
		before = began
	}
}

// delete deletes a service, and records when that was asked for and confirmed.
func (r *run) delete(address string) error {
	r.write(func(rec *Record) { rec.Services[address].Doomed = cmp.Or(rec.Services[address].Doomed, r.now()) })
	_, err := invoke(r.alive, r, apiv1connect.GridClient.Delete, &apiv1.DeleteRequest{Address: address})
	if err == nil {
		r.write(func(rec *Record) { rec.Services[address].Deleted = r.now() })
	}
	return err
}

// fullDisk writes 1 MiB a call to two services until that is rejected, and goes on trying. The group must answer
// reads throughout, give one of the services away, delete the other, and then take writes again.
func fullDisk(t *target) {
	kept, deleted := t.byKind[kindHoard][t.hoardsUsed], t.byKind[kindHoard][t.hoardsUsed+1]
	t.hoardsUsed += 2
	for _, address := range []string{kept, deleted} {
		t.awaitMove(t.orderMove(address, t.id), nil) // the order is refused if it is there already
	}
	t.shrinkDisks(t.DiskBytes/4, false, t.nodes()...)
	t.startReader()
	hoard := func(address string) (stop func()) {
		return t.startLoad(load{service: address, window: hoardCallers, script: always("hoard", fmt.Sprint(hoardBytes))})
	}
	stopKept, stopDeleted := hoard(kept), hoard(deleted)
	if !t.awaitCall(waitLimit, func(c *Call, o *Attempt) bool { return c.Method == "hoard" && o.Result == Reject }) {
		t.broken(Progress, "no write to group %s was rejected within %v, so its disks were never seen to be full", t.name, waitLimit)
		return
	}
	t.logf("%s:   the disks are full, with %v MiB free", t.name, t.freeMiB())
	sleep(t.alive, retryTime)
	t.logf("%s:   after the retries %v MiB are free", t.name, t.freeMiB())

	stopKept()
	other := t.targets[(int(t.id)+1)%t.Groups]
	if m := t.awaitMove(t.orderMove(kept, other.id), nil); m.GetPhase() != apiv1.Phase_PHASE_DONE {
		t.broken(Progress, "group %s, whose disks are full, didn't give %s away: %v", t.name, kept, m)
	}
	if err := t.delete(deleted); err != nil {
		t.broken(Progress, "group %s, whose disks are full, didn't delete %s: %v", t.name, deleted, err)
	}
	stopDeleted()
	anchor, freed := t.byKind[kindAnchor][t.id], t.now()
	if !t.awaitCall(t.limit(freeingLimit), func(c *Call, o *Attempt) bool { return c.Service == anchor && c.Method == "note" && o.Result == Reply }) {
		t.broken(Progress, "group %s takes no writes %v after it lost the services that filled it; %v MiB are free", t.name, t.limit(freeingLimit), t.freeMiB())
	}
	t.logf("%s:   %v after the deletion %v MiB are free", t.name, (t.now() - freed).Round(time.Millisecond), t.freeMiB())
	t.expectServed("full-disk: reads are answered", ReadProbe, t.struck, outcomeLimit)
}

// fullMinority writes 1 MiB a call until a minority, whose disks are smaller, can't keep up. With retries it goes on until
// the writes are rejected, and long after. Then the service is deleted, a healthy replica is restarted, and a full one
// is wiped, on a disk that another program fills until it has started. The group must heal with its disks as small as they are.
//
// The operators order nothing meanwhile: a replica that missed a move would drop its state, and so get its space back.
func fullMinority(t *target, retries bool) {
	hoard := t.byKind[kindHoard][t.hoardsUsed]
	t.hoardsUsed++
	t.stopOperators()
	t.awaitMove(t.orderMove(hoard, t.id), nil)
	nodes := t.shuffled()
	full, healthy := nodes[:t.minority()], nodes[t.minority():]
	t.shrinkDisks(t.DiskBytes/8, false, full...)
	t.shrinkDisks(t.DiskBytes*5/8, false, healthy...)
	stop := t.startLoad(load{service: hoard, window: 2 * hoardCallers, script: always("hoard", fmt.Sprint(hoardBytes))})
	keepingUp := slices.Clone(full)
	starved := func(status *apiv1.StatusResponse) bool {
		keepingUp = slices.DeleteFunc(keepingUp, func(n *node) bool {
			return strings.Contains(status.Groups[t.id].Replicas[n.ID.Index].WaitingFor, "disk space, without which")
		})
		return len(keepingUp) == 0
	}
	if !t.awaitStatus(waitLimit, starved) {
		t.broken(HonestStatus, "%s: status never said that %v wait for disk space; %v MiB are free", t.fault, nodeIDs(keepingUp), t.freeMiB())
		return
	}
	if retries {
		if !t.awaitCall(waitLimit, func(c *Call, o *Attempt) bool { return c.Service == hoard && o.Result == Reject }) {
			t.broken(Progress, "no write to group %s was rejected within %v, so its disks were never seen to be full", t.name, waitLimit)
			return
		}
		sleep(t.alive, retryTime)
	}
	t.logf("%s:   before the deletion %v MiB are free", t.name, t.freeMiB())
	if err := t.delete(hoard); err != nil {
		t.broken(Progress, "group %s, whose disks are full, didn't delete %s: %v", t.name, hoard, err)
	}
	stop()
	t.hold(spell)
	t.kill(healthy[0])
	t.restart(healthy[0])
	t.hold(spell)
	t.logf("%s:   after the deletion %v MiB are free", t.name, t.freeMiB())

	t.wipe(full[0])
	t.strike("take every free byte of", full[:1], func(n *node) error { return n.FillDisk(0) })
	t.restart(full[0])
	t.hold(spell)
	t.strike("free", full[:1], (*node).UnfillDisk)
	t.expectHealing(func(limit time.Duration) {
		anchor := t.byKind[kindAnchor][t.id]
		if !t.awaitCall(limit, func(c *Call, o *Attempt) bool { return c.Service == anchor && c.Method == "note" && o.Result == Reply }) {
			t.broken(Progress, "%s: group %s takes no writes after %v; %v MiB are free", t.fault, t.name, limit, t.freeMiB())
		}
	})
	t.logf("%s:   in the end %v MiB are free", t.name, t.freeMiB())
}

// shrinkDisk takes nearly all free space from a group while the largest service is copied to it, and the rest when
// that move has ended, which may be either way. The group must answer reads throughout.
func shrinkDisk(t *target) {
	m, destination := t.moveLargest()
	destination.asPartOf(t, func() {
		destination.startReader()
		m = t.awaitMove(m, func(m *apiv1.Move) bool { return m.Copied > 0 })
		destination.shrinkDisks(roomShrunk, true, destination.nodes()...)
		m = t.awaitMove(m, nil)
		t.logf("%s:   the move is %v (%s), and %v MiB are free", t.name, m.GetPhase(), m.GetAbortReason(), destination.freeMiB())
		destination.strike("take every free byte of", destination.nodes(), func(n *node) error { return n.FillDisk(0) })
		destination.undo = append(destination.undo, func() { destination.strike("free", destination.nodes(), (*node).UnfillDisk) })
		t.hold(4 * spell)
		destination.expectServed("shrink-disk: reads are answered", ReadProbe, destination.struck, outcomeLimit)
	})
}

// fullFaults fills some or all disks of a group again and again, under timers, calls between services and moves, and each time
// kills, pauses or cuts off replicas or links. Before the disks are freed, the group must answer reads again.
func fullFaults(t *target) {
	faults := slices.DeleteFunc(slices.Clone(groupFaults), func(f fault) bool {
		return !slices.Contains([]string{"kill-leader", "pause-leader", "cut-leader", "strand-leader", "hurt-some", "cut-link", "cut-one-way", "pause-minority"}, f.name)
	})
	for _, i := range t.rng.Perm(len(faults)) {
		t.putOffReplies()
		t.startReader()
		full := t.shuffled()[t.rng.IntN(t.minority()+1):]
		t.shrinkDisks(roomShrunk, true, full...)
		t.strike("take every free byte of", full, func(n *node) error { return n.FillDisk(0) })
		whileFull := len(t.undo)
		t.logf("%s:   %s", t.name, faults[i].name)
		t.timed = false
		faults[i].deal(t)
		t.timed = true
		t.undoSince(whileFull)
		t.heal(t.nodes()...)
		t.restart(t.nodes()...)
		healed := t.now()
		t.hold(spell)
		t.expectServed("full-faults: reads are answered after "+faults[i].name, ReadProbe, healed, outcomeLimit)
		t.strike("free", full, (*node).UnfillDisk)
		t.undoSince(0)
		t.expectHealing(func(time.Duration) {})
	}
}

func (t *target) startReader() {
	t.startLoad(load{service: t.byKind[kindAnchor][t.id], client: ReadProbe, window: 1, gap: probeGap, script: always("peek", "")})
}

func (t *target) freeMiB() (free []int64) {
	for _, n := range t.nodes() {
		free = append(free, n.FreeBytes()>>20)
	}
	return free
}

// awaitCall reports whether a call that is sent from now on gets an outcome that meets a condition, within the limit.
func (r *run) awaitCall(limit time.Duration, holds func(*Call, *Attempt) bool) (found bool) {
	var pending []*Call
	var seen int
	r.write(func(rec *Record) { seen = len(rec.Calls) })
	for deadline := r.now() + limit; !found && r.now() < deadline && sleep(r.alive, 50*time.Millisecond); {
		r.write(func(rec *Record) {
			pending, seen = append(pending, rec.Calls[seen:]...), len(rec.Calls)
			pending = slices.DeleteFunc(pending, func(c *Call) bool {
				o := c.outcome()
				found = found || o != nil && holds(c, o)
				return o != nil
			})
		})
	}
	return found
}
