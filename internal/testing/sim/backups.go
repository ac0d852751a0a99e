package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// backups is the operator's `meridian backup`, with the real code of package backup. It is a backup.Grid.
type backups struct {
	s     *simulation
	place *place.Memory
	until time.Duration // after which it asks the grid nothing more
	tries int
	last  *takenBackup

	onRead        func(*member)                // may be nil
	onStep        func(*apiv1.SnapshotRequest) // likewise
	restoreOn     build
	restorersSkew time.Duration // of the clock of the machine that restores
	restoredAfter time.Duration // more than a second after the old grid's end, by the new grid's clocks
	unvouched     bool          // nobody says at the restore that the clocks are right
	noWait        bool          // the new grid starts before the old one's last stamps have passed
	restoredAt    grid.Time     // by the clock of the machine that restores
}

// A takenBackup is a finished one, with what had been confirmed when it began.
type takenBackup struct {
	*backup.Manifest
	outcomes, services, moves int
}

func (s *simulation) newBackups() *backups { return &backups{s: s, place: new(place.Memory)} }

// takeDuring lets time pass, and takes backups meanwhile. Faults may keep any of them from finishing.
func (b *backups) takeDuring(d time.Duration) {
	s := b.s
	for end := s.Now() + d; s.Now() < end; {
		s.pass(min(s.Between(10*time.Millisecond, d/2), end-s.Now()))
		if err := b.take(end - s.Now()); err != nil {
			s.say("a backup has failed: %v", err)
			s.count("backup failed")
		}
	}
}

func (b *backups) take(within time.Duration) error {
	s := b.s
	b.until, b.tries = s.Now()+within, b.tries+1
	taken := &takenBackup{outcomes: len(s.clients.outcomes), services: len(s.services), moves: len(s.operator.accepted)}
	var err error
	taken.Manifest, err = backup.Take(context.Background(), b, b.place, backup.Options{
		Workers: 1, ChunkBytes: 8 << 10, Nonce: fmt.Sprint("n", b.tries), Note: func(err error) { s.say("a backup's setback: %v", err) },
		WithTimeout: withoutTimeout,
	})
	if errors.Is(err, backup.ErrInconsistent) {
		s.fail("%w", err)
	} else if taken.Manifest != nil {
		s.say("backup %s is finished", taken.ID)
		s.count("backup taken")
		b.last = taken
	}
	return err
}

// withoutTimeout keeps the real clock out of a backup. Its waits end at backups.until.
func withoutTimeout(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

var errBackupsOver = errors.New("the time for the backup has run out")

func (b *backups) Sleep(_ context.Context, d time.Duration) error {
	if b.s.Now() >= b.until {
		return errBackupsOver
	}
	b.s.pass(min(d, b.until-b.s.Now()))
	return nil
}

func (b *backups) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	var refusal error
	response, answered := new(apiv1.BackupResponse), false
	b.s.command(&request.Command{Kind: &request.Command_Backup{Backup: q}}, response, func(err error) { refusal, answered = err, true })
	for !answered {
		if err := b.Sleep(ctx, time.Millisecond); err != nil {
			return nil, err
		}
	}
	response.Replicas, response.Formats = uint32(b.s.setup.replicas), b.s.gateways[0].installed.build.set().String()
	response.HoldsAnswers = true
	for i, id := range response.Groups {
		response.GroupReplicas[i] = uint32(b.s.setup.sizeOf(grid.GroupID(id)))
	}
	return response, refusal
}

// Snapshot goes past the network. A page's version names Pebble's files, which differ from one replay to the next.
func (b *backups) Snapshot(ctx context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	if _, timed := ctx.Deadline(); timed {
		b.s.fail("a backup's %v has a deadline on the real clock, so the run may not replay", q.Step)
	}
	g, toLeader := b.s.group(grid.GroupID(q.Group)), q.Step == apiv1.SnapshotRequest_STEP_CUT
	toLeader = toLeader || q.Step == apiv1.SnapshotRequest_STEP_HOLD || q.Step == apiv1.SnapshotRequest_STEP_RESUME
	for b.s.Now() < b.until || q.Step == apiv1.SnapshotRequest_STEP_RELEASE {
		if b.onStep != nil {
			b.onStep(q)
		}
		m := g.members[q.Replica]
		if leader := g.leader(); toLeader && leader != nil {
			m = leader
		}
		if b.onRead != nil && q.Step == apiv1.SnapshotRequest_STEP_READ {
			b.onRead(m)
		}
		report := m.ask(&control.Question{Kind: &control.Question_Snapshot{Snapshot: q}})
		// The other groups are often to hear of the cut from this one.
		if q.Step == apiv1.SnapshotRequest_STEP_CUT || toLeader && report.GetSnapshot() == nil {
			_ = b.Sleep(ctx, b.s.Between(time.Millisecond, 100*time.Millisecond))
		}
		if report != nil && report.Error == "" {
			return cmp.Or(report.Snapshot, new(apiv1.SnapshotResponse)), nil
		} else if !toLeader {
			return nil, fmt.Errorf("replica %v: %s", m.id, cmp.Or(report.GetError(), "no answer"))
		}
	}
	return nil, errBackupsOver
}

// checkRestore restores the last backup in a universe of its own, runs a plot there, and concludes. The audit then finds any call that
// was confirmed before the backup and is missing, any call between services that is lost or repeated, and any timer that doesn't fire once.
func (b *backups) checkRestore(plot func(restored *simulation)) {
	old := b.s
	old.say("RESTORING backup %s", b.last.ID)
	s := newSimulation(old.seed, old.log)
	s.setup, s.coverage, s.reached, s.interruption, s.load = old.setup, old.coverage, old.reached, old.interruption, old.load
	s.setup.weather, s.setup.groups, s.origin = simworld.Calm, b.last.GroupNumbers(), b
	s.web, s.audience = old.web, old.audience
	s.Leap(old.TrueTime().Sub(s.TrueTime()) + time.Second + b.restoredAfter)
	if b.restoredAt = s.TrueTime().Add(b.restorersSkew); !b.unvouched && !b.noWait {
		s.Leap(old.shared.Client.MaxStampLead.Get())
	}
	result := s.play(func() {
		s.inherit(old)
		s.boot()
		s.inheritServices(old, b.last)
		plot(s)
		if len(s.quotas.lastUnder) > 0 { // the backup may have a lowered quota, and the operator who would raise it is in the old universe
			s.setByteQuota(ampleBytes, func() {})
		}
		s.conclude()
	})
	if old.count("backup restored"); result.Err != nil {
		old.fail("in the grid that was restored from backup %s, %w", b.last.ID, result.Err)
	}
}

// trustClocks is the operator's word for the true time. It returns how long it takes until calls with no era can run.
func (s *simulation) trustClocks() time.Duration {
	b := &backups{s: s, until: s.Now() + waitLimit}
	now := timestamppb.New(time.Unix(0, int64(s.TrueTime())))
	trusted, err := b.Backup(context.Background(), &apiv1.BackupRequest{Step: &apiv1.BackupRequest_TrustClocks{TrustClocks: now}})
	if err != nil {
		s.fail("the clocks can't be vouched for: %v", err)
	}
	return trusted.Wait.AsDuration()
}

// callAll is the plot of a seed's restored grid.
func (s *simulation) callAll() {
	s.await(waitLimit, s.unreadyReplicas)
	for _, c := range s.services {
		s.perform(s.newSession(c), testservice.Task{Path: []string{pick(s.Rand, s.services...).address}, Fan: 1})
	}
}

// format makes a founder's disk.
func (s *simulation) format(m *member) error {
	b := s.origin
	if b == nil {
		return replica.Format(m.config())
	}
	i := slices.IndexFunc(b.last.Groups, func(g backup.Group) bool { return g.Group == m.id.Group })
	if i < 0 { // it was still being added
		return replica.Format(m.config())
	}
	m.installed.build = b.restoreOn
	index, err := backup.Restore(context.Background(), b.place, b.last.Manifest, b.last.Groups[i], m.config(), machine.Restore{At: b.restoredAt, Vouched: !b.unvouched})
	if err != nil {
		return err
	}
	m.held = held{base: index, flushed: index, checkpoint: index, newest: index}
	return replica.FormatAt(m.config(), index)
}

// inherit gives the checks of a restored grid what they must know of the old one's past.
func (s *simulation) inherit(old *simulation) {
	s.steppedAt, s.mayLead, s.diskShort, s.clients.forgot = old.steppedAt, old.mayLead, old.diskShort, old.clients.forgot
	s.operator.commands, s.operator.created, s.operator.prefixes = old.operator.commands, old.operator.created, old.operator.prefixes
	s.deadlines, s.quotas = old.deadlines, old.quotas
	for _, c := range old.services {
		s.setbacks[c.address] = old.setbacks[c.address] + 1
	}
	for id, m := range old.watch.moves {
		s.watch.moves[id] = &sighting{move: id, source: m.source, destination: m.destination, inLog: m.inLog}
	}
	for range old.clients.sessions { // so that no name is given twice
		s.clients.sessions = append(s.clients.sessions, new(session))
	}
}

// inheritServices holds the restored grid to what had been confirmed when the backup began. Any other call of the old grid's may have run.
func (s *simulation) inheritServices(old *simulation, taken *takenBackup) {
	heirs := map[*service]*service{}
	for i, c := range old.services {
		list := new(apiv1.ListServicesResponse)
		s.query(&request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{Addresses: []string{c.address}}}}, list)
		listed := len(list.Services) > 0
		if !listed && !c.doomed && i < taken.services {
			s.fail("%s was deployed before the backup, and is not in it", c.address)
		}
		// One that came later may not have been opened to the others yet, and then nobody has called it.
		if i < taken.services || listed && (len(s.operator.prefixes) < 2 || list.Services[0].Audience.GetAll()) || c.doomed && s.resolves(c) {
			heirs[c] = &service{address: c.address, born: c.born, doomed: c.doomed}
			s.services = append(s.services, heirs[c])
		}
	}
	for _, o := range old.clients.outcomes[:taken.outcomes] {
		confirmed := *o
		confirmed.callee = heirs[o.callee]
		s.clients.outcomes = append(s.clients.outcomes, &confirmed)
	}
	for _, from := range old.clients.sessions {
		for number := uint64(1); number <= from.numbers && heirs[from.service] != nil; number++ {
			s.clients.outcomes = append(s.clients.outcomes, &outcome{callID: callID{from.name, number}, callee: heirs[from.service], status: grid.Expired, mayExpire: true})
		}
	}
	s.operator.accepted = slices.Clone(old.operator.accepted[:taken.moves])
}

// resolves reports whether the registry has a service, even a deleted one.
func (s *simulation) resolves(c *service) (known bool) {
	s.await(waitLimit, func() string {
		var report *control.Report
		if leader := s.registry.leader(); leader != nil {
			report = leader.ask(&control.Question{Kind: &control.Question_Resolve{Resolve: &control.Addresses{Addresses: []string{c.address}}}})
		}
		known = len(report.GetRows().GetRows()) > 0
		return unless(report.GetRows() != nil, "the registry resolves no address")
	})
	return known
}
