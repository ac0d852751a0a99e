package replica

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// backups is a replica's part in the backups that are being taken. It belongs to the machine lane.
//
// A backup names two followers of each group before it has the cut logged (machine/cuts.go). Each writes a checkpoint of its
// state at the cut, pins that, and serves its pages. The other replicas do nothing. A snapshot is offered only once the entry
// after it is verified too: until then that entry may be a deposed leader's, and the real cut may come later.
type backups struct {
	a      *applier
	wanted []*cutSnapshot
	reader world.Lane // made for the first backup
	salt   uint64     // see store.Snapshot.Version

	waitsSince atomic.Int64 // when a cut last began to wait for a checkpoint, or 0: see giveWay
}

// A cutSnapshot is the state at a cut, from when it is asked for until it is released.
type cutSnapshot struct {
	cut         uint64
	askedAt     time.Duration
	reader      world.Lane
	waits       bool                 // the machine is at the cut, and an earlier checkpoint is still being written
	checkpoints int                  // that have been written since it was asked for
	description *apiv1.GroupSnapshot // nil until the machine has reached the cut
	pinned      *store.Snapshot      // nil until its checkpoint is on disk
}

func isLeadersStep(q *apiv1.SnapshotRequest) bool {
	switch q.GetStep() {
	case apiv1.SnapshotRequest_STEP_HOLD, apiv1.SnapshotRequest_STEP_CUT, apiv1.SnapshotRequest_STEP_RESUME:
		return true
	}
	return false
}

// onSnapshotRequest is called on the control lane.
func (r *Replica) onSnapshotRequest(q *apiv1.SnapshotRequest, done func(*control.Report)) {
	switch {
	case isLeadersStep(q) && r.leader == nil:
		done(notLeading())
	case isLeadersStep(q):
		r.leader.stepCut(q, done)
	case !r.node.Trusted() && q.Step <= apiv1.SnapshotRequest_STEP_PREPARE:
		done(catchingUp())
	case q.Step == apiv1.SnapshotRequest_STEP_UNSPECIFIED:
		done(&control.Report{Snapshot: &apiv1.SnapshotResponse{Leads: r.leader != nil, Unready: !r.Health().GetReady()}})
	default:
		r.applier.lane.Do(func() { r.applier.backups.serve(q, done) })
	}
}

func (c *streamSender) hearOfCut(number uint64) { c.cut = max(c.cut, number) }

func (b *backups) serve(q *apiv1.SnapshotRequest, done func(*control.Report)) {
	i := slices.IndexFunc(b.wanted, func(s *cutSnapshot) bool { return s.cut == q.Cut })
	if i < 0 && q.Step == apiv1.SnapshotRequest_STEP_PREPARE {
		done(b.prepare(q))
		return
	} else if i < 0 {
		done(&control.Report{Error: "this replica has no snapshot of the cut"})
		return
	}
	s, m := b.wanted[i], b.a.machine
	s.askedAt = b.a.r.world.Elapsed()
	switch pinned := s.pinned; {
	case q.Step == apiv1.SnapshotRequest_STEP_RELEASE:
		b.release(s)
		done(new(control.Report))
	case m == nil || s.description == nil && m.LastCut() >= s.cut:
		b.release(s)
		done(&control.Report{Error: "this replica has missed the cut"})
	case pinned == nil || m.LastCut() < s.cut || q.Step == apiv1.SnapshotRequest_STEP_PREPARE:
		done(b.progress(s, q))
	case q.Step == apiv1.SnapshotRequest_STEP_READ:
		b.reader.Do(func() {
			began := world.SpareClock(b.a.r.world)
			report := b.read(pinned, q)
			b.a.r.chargeBackup(began, report.Snapshot)
			done(report)
			(&store.Page{Pairs: report.Snapshot.GetPairs()}).Release()
		})
	default:
		b.a.onceVerified(done)(&control.Report{Snapshot: &apiv1.SnapshotResponse{Snapshot: s.description}})
	}
}

func (b *backups) prepare(q *apiv1.SnapshotRequest) *control.Report {
	a, r, cut := b.a, b.a.r, q.Cut
	switch {
	case a.machine == nil:
		return catchingUp()
	case a.machine.LastCut() >= cut:
		return &control.Report{Error: "a later backup has overtaken this one"}
	case r.limits.MaxBackups.Reached(len(b.wanted)):
		return &control.Report{Error: "too many backups are being taken"}
	case b.reader == nil:
		b.reader, b.salt = r.world.NewLane("backup", world.Background), r.world.Random()
	}
	b.wanted = append(b.wanted, &cutSnapshot{cut: cut, reader: b.reader, askedAt: r.world.Elapsed()})
	a.needCheckpoint(a.machine.Index()) // so that the one at the cut is small, and no other is due just then
	return &control.Report{Snapshot: &apiv1.SnapshotResponse{Busy: true}}
}

// awaitedCheckpoints are the one that was being written when a backup began, and the one that it has asked for. A replica
// that is still busy after those writes one after another, and would never be found at rest.
const awaitedCheckpoints = 2

// progress answers for a snapshot that is not pinned. A read must fail, or its range would be taken for empty.
func (b *backups) progress(s *cutSnapshot, q *apiv1.SnapshotRequest) *control.Report {
	if q.Step == apiv1.SnapshotRequest_STEP_READ {
		return &control.Report{Error: "this replica has lost its snapshot"}
	}
	return &control.Report{Snapshot: &apiv1.SnapshotResponse{Busy: (b.a.writing || b.a.tidying) && s.checkpoints < awaitedCheckpoints}}
}

// waitsForCut is asked before each entry. It has the state saved if that is wanted, and reports true while it can't be yet.
func (b *backups) waitsForCut(entry machine.Opened) bool {
	a := b.a
	for _, s := range b.wanted {
		index := a.machine.Index()
		if s.cut <= a.machine.LastCut() || s.cut > entry.Observations.GetCut() || s.description.GetIndex() == index {
			continue
		}
		waited := s.waits
		switch s.unpin(); {
		case a.starved || a.rerun.target.index != 0:
			continue
		case a.writing:
			a.r.cfg.Event("cut waited for a checkpoint")
			if s.waits = true; !waited {
				b.waitsSince.Store(int64(a.r.world.Elapsed()))
			}
			return true
		}
		if s.description = b.describe(); a.saved == index {
			b.onSaved(index)
		} else {
			a.cut()
		}
	}
	return false
}

func (b *backups) describe() *apiv1.GroupSnapshot {
	a := b.a
	d := &apiv1.GroupSnapshot{Index: a.machine.Index()}
	for _, u := range a.machine.Streams() {
		d.Streams = append(d.Streams, &apiv1.StreamPosition{Peer: uint32(u.Peer), Sent: u.Acked + uint64(len(u.Slices)), Acknowledged: u.Acked, Received: u.Received})
	}
	if a.host != nil {
		d.Spaces, d.Deleted = a.host.ServiceSpaces()
		d.Revivals, d.Unloaded = a.host.Revivals()
	} else {
		d.Groups, _ = a.registry.Membership()
		d.Revivals = a.registry.Revivals()
	}
	return d
}

// splitBytes is the size from which a range of keys is worth reading beside the others.
const splitBytes = 8 << 20

// onSaved follows each checkpoint.
func (b *backups) onSaved(index uint64) {
	for _, s := range b.wanted {
		description := s.description
		if s.checkpoints++; description.GetIndex() != index {
			continue
		}
		b.a.pin(func(snapshot *store.Snapshot) {
			splits := snapshot.Splits(splitBytes)
			b.a.lane.Do(func() {
				if s.description != description || s.pinned != nil || snapshot.Index() != index {
					snapshot.Close()
					return
				}
				b.a.r.cfg.Event("cut pinned")
				s.pinned, description.Splits = snapshot, splits
			})
		})
	}
}

// maxBackupPageBytes leaves a page far smaller than a frame.
const maxBackupPageBytes = 8 << 20

// read is called on the reader's lane.
func (b *backups) read(snapshot *store.Snapshot, q *apiv1.SnapshotRequest) *control.Report {
	if len(q.KnownVersion) > 0 {
		if version, err := snapshot.Version(b.salt, q.From, q.End); err == nil && bytes.Equal(version, q.KnownVersion) {
			return &control.Report{Snapshot: &apiv1.SnapshotResponse{Unchanged: true, Version: version}}
		}
	}
	page, err := snapshot.ReadRange(q.From, q.End, int(min(q.MaxBytes, maxBackupPageBytes)))
	response, end := &apiv1.SnapshotResponse{Pairs: page.Pairs, Next: page.Next}, q.End
	if page.Next != nil {
		end = page.Next
	} else if len(q.KnownHash) == sha256.Size && sha256.Sum256(page.Pairs) == [sha256.Size]byte(q.KnownHash) {
		response.Unchanged, response.Pairs = true, nil
		page.Release()
	}
	if err == nil {
		response.Version, err = snapshot.Version(b.salt, q.From, end)
	}
	if err != nil {
		return &control.Report{Error: "the snapshot can't be read: " + err.Error()}
	}
	return &control.Report{Snapshot: response}
}

// everySecond ends leases. It also gives up a cut that waits for a checkpoint which is not verified: the word that it is may be
// in the entries that wait.
func (b *backups) everySecond() {
	a := b.a
	for _, s := range slices.Clone(b.wanted) {
		if s.waits && a.held != nil || a.r.limits.BackupLease.Reached(a.r.world.Elapsed()-s.askedAt) {
			b.release(s)
		}
	}
}

// giveWay is called on the control lane, while the leader's callers wait for the hash of an entry that this replica has yet to run. A backup names no
// more followers than a whole group can do without, so others are down or slow. A cut that has waited a while for a checkpoint is then given up.
func (b *backups) giveWay() {
	r, since := b.a.r, b.waitsSince.Load()
	if since == 0 || !r.limits.MaxCutWait.Reached(r.world.Elapsed()-time.Duration(since)) || !b.waitsSince.CompareAndSwap(since, 0) {
		return
	}
	b.a.lane.Do(func() {
		for _, s := range slices.Clone(b.wanted) {
			if s.waits && b.waitsSince.Load() == 0 { // otherwise it is a later wait
				r.cfg.Event("cut given up for calls")
				b.release(s)
			}
		}
	})
}

// drop follows the machine's. A snapshot doesn't outlast that, nor does a checkpoint that is yet to be written.
func (b *backups) drop() {
	for _, s := range b.wanted {
		s.unpin()
	}
	b.wanted = nil
}

func (b *backups) release(s *cutSnapshot) {
	s.unpin()
	b.wanted = slices.DeleteFunc(b.wanted, func(other *cutSnapshot) bool { return other == s })
	b.a.lane.Do(b.a.run)
}

// unpin makes s as it was before the cut. Closing waits for a page that is being read, so it is left to the reader's lane.
func (s *cutSnapshot) unpin() {
	if s.pinned != nil {
		s.reader.Do(s.pinned.Close)
	}
	s.description, s.pinned, s.waits = nil, nil, false
}
