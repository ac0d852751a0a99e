package replica

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/cpus"
	"meridian/internal/replica/handover"
)

// Each replica measures, in the same way, how long calls would wait for it if it led. Package handover compares those delays.
//
//	CPU       how late its ticks come. That shows a quota, a hypervisor, a neighbour and swapping alike. See also handover.Denial.
//	disk      how long its log's flushes take, or a probe is overdue.
//	network   its round trip to a majority. Replicas ping each other only while their leader is in trouble.
//	apply     for how much of the time it has entries to run. All run the same ones, so that tells their speeds: see succession.go.
//	store     how long its checkpoints take: see storespeed.go.
//	host      what part of its machine's time a hypervisor takes.

const (
	// wakeUps is how often a call waits for its leader to be run: as it arrives, is committed, and is confirmed.
	wakeUps = 3
	// deniedBy is how many times SlowBy the delay of a tick must be, to count toward a denial.
	deniedBy = 4
	// fullUse is the part of its cores' time from which a leader's late ticks are its load's doing, and would be any leader's.
	fullUse = 0.6
	// staleWindows of DelayWindow is the age at which a flush or a round trip no longer says anything.
	staleWindows = 2
	// pingsPerWindow is how often a slow leader pings. Followers ping each other half as often.
	pingsPerWindow = 10
	// usualWindows is over how many a replica's usual delay is averaged.
	usualWindows = 10
)

// delays belongs to the control lane.
type delays struct {
	world    world.World
	self     grid.NodeID
	replicas int
	window   *limits.Duration

	meter     handover.Meter
	usual     handover.Delay
	denial    handover.Denial
	cpus      cpus.Meter
	use       float64       // of its cores, in the last few ticks
	cpuTime   time.Duration // at the last tick
	tickedAt  time.Duration
	flushed   uint64 // the log's last durable index
	flushedAt time.Duration
	pingedAt  time.Duration
	owed      int64 // the leader's last ping, if our answer had no round trip to a majority
	owedTerm  uint64
	pongs     [grid.MaxReplicas]pong
	answered  [grid.MaxReplicas]int64 // when the last ping that each has answered was sent, also one of tryLinks
	gaveWay   gaveWay
	unrest    handover.Unrest
	store     storeSpeed

	busy      handover.Meter // as Apply, the time of each window; as CPU, the delay of those ticks that its load has made late
	busySince time.Duration  // 0 while it has no entry to run
	busyFor   time.Duration  // since the last tick
}

// A pong is a peer's last answer to a ping.
type pong struct {
	sentAt, roundTrip     time.Duration
	delay                 handover.Delay // the peer's
	busy, checkpoint      time.Duration
	hasState, roomy       bool
	reaches, reachesRoomy handover.Set // the peer's own answers
}

// measureDelay is called at the start of each tick.
func (r *Replica) measureDelay() {
	d, now := &r.delays, r.world.Elapsed()
	interval, used := now-d.tickedAt, world.CPUTime(r.world)-d.cpuTime
	if d.tickedAt, d.cpuTime = now, d.cpuTime+used; r.ticks == 0 {
		return
	}
	late, use := wakeUps*max(0, interval-r.tickInterval()), handover.Use(used, interval, world.Cores(r.world))
	if r.limits.SlowBy.Reached(late / deniedBy) {
		d.denial.Note(late, interval, use)
	} else {
		d.denial = handover.Denial{}
	}
	if flushed := r.log.Flushed(); flushed != d.flushed || r.node.FlushingFor() > 0 {
		d.flushed, d.flushedAt = flushed, now
	}
	disk := r.probes.Overdue()
	if d.fresh(d.flushedAt) {
		disk = max(disk, r.node.FlushTime())
	}
	network, _ := d.majorityRoundTrip()
	d.cpus.Tick(now, r.log.Last() != r.lastAtTick, func() world.CPUs { return world.ReadCPUs(r.world) })
	sample := handover.Delay{handover.CPU: late, handover.Disk: disk, handover.Network: network, handover.Host: handover.HostDelay(d.cpus.Stolen)}
	d.meter.Add(sample, interval, d.window.Use())
	window := d.window.Get()
	if d.busySince != 0 {
		d.busyFor, d.busySince = d.busyFor+now-d.busySince, now
	}
	var byLoad time.Duration
	if d.use += (use - d.use) / 2; max(use, d.use) > fullUse {
		byLoad = late
	}
	applying := float64(d.busyFor) / float64(max(interval, d.busyFor, 1))
	d.busy.Add(handover.Delay{handover.Apply: time.Duration(applying * float64(window)), handover.CPU: byLoad}, interval, window)
	d.busyFor = 0
	for c, wait := range d.mean() {
		d.usual[c] += time.Duration(float64(min(wait, window)-d.usual[c]) * float64(min(interval, window)) / float64(usualWindows*window))
	}
}

// noteBusy is told whether the machine lane has entries to run, whenever that may have changed.
func (d *delays) noteBusy(busy bool) {
	if busy && d.busySince == 0 {
		d.busySince = d.world.Elapsed()
	} else if !busy && d.busySince != 0 {
		d.busyFor, d.busySince = d.busyFor+d.world.Elapsed()-d.busySince, 0
	}
}

func (d *delays) busyTime() time.Duration { return d.busy.Mean(d.window.Get())[handover.Apply] }

// burdenOfLeading returns the delay that a leader's load would give any replica. The lane whose ticks it makes late also times
// the flushes and the pings.
func (d *delays) burdenOfLeading() handover.Delay {
	late := d.busy.Mean(d.window.Get())[handover.CPU]
	return handover.Delay{handover.CPU: late, handover.Disk: late / wakeUps, handover.Network: late / wakeUps}
}

func (d *delays) fresh(at time.Duration) bool {
	return at != 0 && d.world.Elapsed()-at < staleWindows*d.window.Get()
}

func (d *delays) mean() handover.Delay { return d.meter.Mean(d.window.Get()) }

func (d *delays) majorityRoundTrip() (time.Duration, bool) {
	times := make([]time.Duration, 1, grid.MaxReplicas+1) // its own is 0
	for _, p := range d.pongs {
		if d.fresh(p.sentAt) {
			if p.sentAt < d.pingedAt { // the way may have become longer
				p.roundTrip = max(p.roundTrip, d.world.Elapsed()-d.pingedAt)
			}
			times = append(times, p.roundTrip)
		}
	}
	if slices.Sort(times); len(times) < grid.Majority(d.replicas) {
		return 0, false
	}
	return times[grid.Majority(d.replicas)-1], true
}

func (d *delays) report() *control.Delay {
	mean := d.mean()
	return &control.Delay{CpuNanos: int64(mean[handover.CPU]), DiskNanos: int64(mean[handover.Disk]), HostNanos: int64(mean[handover.Host])}
}

// offer is what a replica promises as a successor. That is no better than it usually does: on a crowded machine, some
// follower has always just had a good second.
func (d *delays) offer(tick time.Duration) *control.Delay {
	now := d.report()
	now.CpuNanos = max(now.CpuNanos, int64(d.denial.Latest), int64(wakeUps*(d.world.Elapsed()-d.tickedAt-tick)))
	network, _ := d.majorityRoundTrip() // its mean is too low until pings have gone on for a whole window
	var host int64
	if d.cpus.Settled() {
		host = max(1, now.HostNanos, int64(handover.HostDelay(d.cpus.Stolen)), int64(d.usual[handover.Host]))
	}
	return &control.Delay{
		CpuNanos: max(now.CpuNanos, int64(d.usual[handover.CPU])), DiskNanos: max(now.DiskNanos, int64(d.usual[handover.Disk])), NetworkNanos: int64(network),
		HostNanos: host, BusyNanos: int64(d.busyTime()), CheckpointNanos: int64(d.store.checkpointTime(d.world.Elapsed())),
	}
}

func delayOf(d *control.Delay) handover.Delay {
	return handover.Delay{
		handover.CPU: time.Duration(d.GetCpuNanos()), handover.Disk: time.Duration(d.GetDiskNanos()), handover.Network: time.Duration(d.GetNetworkNanos()),
		handover.Host: time.Duration(d.GetHostNanos()),
	}
}

// pingPeers does nothing if it has done so within the gap.
func (d *delays) pingPeers(gap time.Duration) {
	now := d.world.Elapsed()
	if d.pingedAt != 0 && now-d.pingedAt < gap {
		return
	}
	d.pingedAt = now
	d.pingAll(now)
}

// tryLinks pings the peers for an operator, who asks again to see which have answered.
func (d *delays) tryLinks() *control.Links {
	now := d.world.Elapsed()
	d.pingAll(now)
	return &control.Links{TriedAt: int64(now), Answered: slices.Clone(d.answered[:d.replicas])}
}

func (d *delays) pingAll(now time.Duration) {
	for i := range d.replicas {
		if i != int(d.self.Index) {
			d.send(i, &control.Ping{SentAt: int64(now)})
		}
	}
}

// send goes round the entries that are on their way. Those would queue for any leader.
func (d *delays) send(to int, ping *control.Ping) {
	frame := control.Append([]byte{byte(grid.FrameStatus)}, &control.ReplicaStatus{Ping: ping})
	d.world.Send(grid.NodeID{Group: d.self.Group, Index: uint16(to)}, grid.Pulse, frame)
}

// answering reports whether a peer has answered the last round of pings, or the next may yet be on its way.
func (d *delays) answering(index int) bool {
	p := &d.pongs[index]
	return p.sentAt != 0 && d.world.Elapsed()-p.sentAt-p.roundTrip < d.window.Get()*3/4
}

// reachOf returns whom a peer has last said that it reaches.
func (d *delays) reachOf(index int) (all, roomy handover.Set) {
	if !d.answering(index) {
		return 0, 0
	}
	return d.pongs[index].reaches, d.pongs[index].reachesRoomy
}

func (r *Replica) onPing(from int, ping *control.Ping) {
	d, sentAt, now := &r.delays, time.Duration(ping.SentAt), r.world.Elapsed()
	if ping.Answer != nil && sentAt <= now {
		d.answered[from] = max(d.answered[from], ping.SentAt)
	}
	switch {
	case ping.Answer == nil:
		r.answerPing(from, ping.SentAt)
	case sentAt >= d.pongs[from].sentAt && sentAt <= d.pingedAt:
		roundTrip := max(now-sentAt, 1)
		if sentAt == d.pongs[from].sentAt { // a second answer
			roundTrip = d.pongs[from].roundTrip
		}
		d.pongs[from] = pong{
			sentAt: sentAt, roundTrip: roundTrip, delay: delayOf(ping.Answer),
			busy: time.Duration(ping.Answer.BusyNanos), checkpoint: time.Duration(ping.Answer.CheckpointNanos),
			hasState: ping.HasState, roomy: ping.Roomy, reaches: handover.Set(ping.Reaches), reachesRoomy: handover.Set(ping.ReachesRoomy),
		}
		if _, known := d.majorityRoundTrip(); known && d.owed != 0 && d.owedTerm == r.known.Term && r.known.Known {
			r.answerPing(int(r.known.Index), d.owed)
		}
	}
}

// answerPing has a follower ping its own peers. It can't succeed its leader until those have answered, and then tells it so at once.
func (r *Replica) answerPing(to int, sentAt int64) {
	d := &r.delays
	answer := &control.Ping{SentAt: sentAt, Answer: d.offer(r.tickInterval()), HasState: !r.state.restoring, Roomy: r.node.Trusted() && roomy(r.disk.credit)}
	for i, p := range d.pongs[:d.replicas] {
		if p.hasState && d.answering(i) {
			if answer.Reaches |= 1 << i; p.roomy {
				answer.ReachesRoomy |= 1 << i
			}
		}
	}
	if d.send(to, answer); r.known.Known && to == int(r.known.Index) {
		if d.owed = 0; answer.Answer.NetworkNanos == 0 {
			d.owed, d.owedTerm = sentAt, r.known.Term
		}
		d.pingPeers(2 * d.window.Get() / pingsPerWindow)
	}
}
