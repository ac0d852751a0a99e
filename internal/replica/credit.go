package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

// credits is what a leader knows of its replicas' disks.
type credits struct {
	credit    *control.DiskCredit // the last that was logged
	available int64               // on a majority's disks
	// creditInDoubt holds all entries back. The live replicas are too full for services to grow, but a majority
	// would not be with one that was live a moment ago, or that a new leader has yet to hear from.
	creditInDoubt bool

	lastLive []liveCredit // by replica
}

// A liveCredit is the last credit that a replica gave while it was live.
type liveCredit struct {
	credit *control.DiskCredit
	at     time.Duration
}

func newCredits(r *Replica) credits {
	unknown := &control.DiskCredit{Limit: math.MaxInt64 / 2, Available: math.MaxInt64 / 2}
	return credits{lastLive: slices.Repeat([]liveCredit{{unknown, r.world.Elapsed()}}, r.cfg.Replicas)}
}

// reviewCredit logs the highest credit that a majority of the replicas give. Only live ones count, since it
// takes a majority of those to commit. But a short silence should delay calls, and not have them rejected.
func (f *observations) reviewCredit() {
	var live, lately []*control.DiskCredit
	now := f.r.world.Elapsed()
	for i, s := range f.statuses {
		if s.GetDisk() != nil && f.r.node.Live(i) && !f.outdated(s.Disk) {
			live, f.lastLive[i] = append(live, s.Disk), liveCredit{s.Disk, now}
		}
		if !f.r.limits.SpaceTimeout.Reached(now - f.lastLive[i].at) {
			lately = append(lately, f.lastLive[i].credit)
		}
	}
	credit, hoped := f.majorityCredit(live), f.majorityCredit(lately)
	mayWait := f.r.cfg.Self.Group != grid.Registry // services that are frozen wait for the registry
	f.creditInDoubt = mayWait && credit != nil && !usageOf(credit).Allows(diskspace.Growth) && usageOf(hoped).Allows(diskspace.Growth)
	if credit == nil || f.creditInDoubt {
		return
	}
	if f.available = credit.Available; differs(credit, f.credit) {
		f.credit, f.note().Disk = credit, credit
	}
}

// majorityUsage means nothing until a credit has been logged.
func (f *observations) majorityUsage() diskspace.Usage {
	return diskspace.Usage{Available: f.available, Reserve: f.credit.GetReserve()}
}

// outdated reports whether the group has written much since a credit was measured, as when its replica is slow to apply.
// Another program may have taken that disk meanwhile, so no replica is to be filled on its account.
func (f *observations) outdated(c *control.DiskCredit) bool {
	own := f.r.disk.credit
	return own != nil && (own.Limit-own.Available)-(c.Limit-c.Available) > 2*usageOf(c).Batch()
}

// majorityCredit returns the highest credit that a majority of the replicas reach, or nil if too few have given one.
// The majority that has space to grow need not be the one that has space to answer reads, since only growth and
// other writes must leave room for a replica's next compaction.
func (f *observations) majorityCredit(given []*control.DiskCredit) *control.DiskCredit {
	majority := grid.Majority(len(f.statuses))
	if len(given) < majority {
		return nil
	}
	by := func(limit func(*control.DiskCredit) int64) *control.DiskCredit {
		slices.SortStableFunc(given, func(a, b *control.DiskCredit) int { return cmp.Compare(limit(b), limit(a)) })
		return given[majority-1]
	}
	full, grown := by((*control.DiskCredit).GetLimit), by(growthLimit)
	credit := &control.DiskCredit{Limit: full.Limit, Available: full.Available, Reserve: full.Reserve}
	if less := growthLimit(credit) - growthLimit(grown); less > 0 {
		credit.Compaction = usageOf(credit).CompactionShare() + less
	}
	return credit
}

// short reports whether a replica's disk is so much fuller than a majority's that it will soon fall behind.
func (f *observations) short(index int) bool {
	own := f.statuses[index].GetDisk()
	return own != nil && !usageOf(own).Allows(diskspace.LogBacklog) && f.available > 2*max(own.Available, own.Reserve/16)
}

// A need is what an input asks of the disks.
type need struct {
	rank  diskspace.Rank
	bytes int
}

// hasSpaceFor reports whether a majority's disks could take an input, those ahead of it, and all that waits already.
// Each is there twice while a checkpoint is written.
//
// What our own streams have yet to write only has to fit that checkpoint. They drain when a peer takes them, and that peer may be as full,
// and be waiting for us to take its own.
func (l *leader) hasSpaceFor(n need) bool { return l.hasSpaceBeside(n, l.r.disk.streams) }

func (l *leader) hasSpaceBeside(n need, streams int64) bool {
	d := &l.r.disk // the replicas' figures may not show the slices that were taken lately
	usage := diskspace.Usage{Available: l.observations.available - d.taken[0] - d.taken[1], Reserve: l.observations.credit.GetReserve()}
	bytes := 2 * (d.waiting - d.streams + int64(l.queue.bytes+n.bytes))
	return n.rank == diskspace.Essential || l.observations.credit == nil ||
		usage.Spare(n.rank) >= bytes && usage.Spare(diskspace.Message) >= bytes+streams
}
