package limits

// Replica limits the work that a replica does outside its state machine.
type Replica struct {
	// Making entries.

	// EntryBytes is the size at which a batch of inputs is closed.
	EntryBytes Bytes `default:"1MiB" draw:"1B.."`
	// MaxQueuedBytes is how much may wait for an entry. Further inputs are turned away, to be sent again. Clients
	// may always have half as much waiting.
	MaxQueuedBytes Bytes `default:"16MiB" draw:"2B.."`
	// SmallCallBytes is the size up to which a client's call may use a quarter more.
	SmallCallBytes Bytes `default:"4KiB" draw:"1B.."`
	// MaxUncommitted is how many entries may wait for their commit.
	MaxUncommitted Entries `default:"4" draw:"1..16"`
	// MaxUnapplied bounds the entries between a new one and the state machine. Under overload the backlog must wait in
	// mailboxes, where control messages can pass it, and not in the log, where they can't.
	MaxUnapplied Entries `default:"2" draw:"1..16"`
	// MaxFollowerLag is how far a majority may be known to trail in applying, which is a successor's first delay.
	MaxFollowerLag Entries `default:"1024" draw:"1.."`
	// MaxUnverified is how many entries may wait for a majority's hashes, with all that they have produced. It must be
	// less than KeptHashes.
	MaxUnverified Entries `default:"15" draw:"3.."`
	// MaxUnverifiedInBacklog is how many of those may be committed while calls wait in mailboxes. It is to a majority what MaxUnapplied
	// is to the leader: followers that also serve copies are the slower ones, and a move's messages would queue behind their entries.
	MaxUnverifiedInBacklog Entries `default:"4" draw:"3.."`
	// SlightBytes is how much may wait for a strained group's log without counting, while no call waits in a mailbox. A group that is only
	// slow to answer gains nothing from refusals.
	SlightBytes Bytes `default:"256KiB" draw:"1B.."`
	// MinGap is the least time between entries while inputs overlap.
	MinGap Duration `default:"500us" draw:"1us..5ms"`
	// MaxGap is the most.
	MaxGap Duration `default:"40ms" draw:"1us.."`
	// LongGap is the gap from which a late entry shortens the next. Below it, timers are late by as much.
	LongGap Duration `default:"4ms" draw:"1us.."`
	// BusyGap is the gap of a group whose state machine works all the time.
	BusyGap Duration `default:"20ms" draw:"1us.."`
	// MaxTravelling is the most entries that are made in one round trip. They don't count toward MaxUncommitted or MaxUnverified.
	MaxTravelling Entries `default:"32" draw:"1.."`
	// CrowdMemory is how long the gap is kept after inputs last overlapped.
	CrowdMemory Duration `default:"50ms" draw:"1us..1s"`
	// MaxWork is the most handlers' time, by their fuel, that a leader allows one entry.
	MaxWork Duration `default:"48ms" draw:"1us.."`

	// Giving up leadership.

	// SlowBy is how much of a leader's delay a follower must be able to save for the leader to count as slow. A hand-over
	// makes calls wait too, and healthy machines differ by a few milliseconds.
	SlowBy Duration `default:"30ms" draw:"5ms.."`
	// SlowFor is how long a leader must be slow before it gives way, unless earlier hand-overs have been in vain.
	SlowFor Duration `default:"200ms" draw:"50ms.."`
	// StuckAfter is the saving from which it gives way even then.
	StuckAfter Duration `default:"2s" draw:"1500ms.."`
	// DelayWindow is the time over which delays are averaged. It must hold several ticks.
	DelayWindow Duration `default:"1s" draw:"400ms.."`
	// MaxSuccessorLag is how far behind a follower may be, and take over from a leader that could go on. Calls wait for that long.
	MaxSuccessorLag Duration `default:"500ms" draw:"200ms.."`
	// HandOverInterval is the least time between a leader's attempts to hand over.
	HandOverInterval Duration `default:"300ms" draw:"1ms.."`
	// HandOverWait is how long a planned stop waits for a successor.
	HandOverWait Duration `default:"1s" draw:"1ms.."`
	// HandOverPoll is how often it looks for one.
	HandOverPoll Duration `default:"5ms" draw:"1ms..50ms"`
	// DoubtAfter is another group's silence after which a leader has a follower try to reach it, and the time between
	// tries.
	DoubtAfter Duration `default:"200ms" draw:"1ms.."`
	// DoubtTimeout is how long a group that answers a follower has to answer the leader too.
	DoubtTimeout Duration `default:"600ms" draw:"1ms.."`
	// DoubtTTL is how long the leader goes on probing after a follower last heard from the group. It must span two
	// tries.
	DoubtTTL Duration `default:"1s" draw:"500ms..2s"`
	// LeastTenure keeps a group from passing the lead round and round if each replica lacks some link. A leader needs
	// that long to do any work.
	LeastTenure Duration `default:"2s" draw:"200ms.."`
	// PreferredRest is how long a replica in the preferred zone is well before it asks for the lead. See handover.Preference.
	PreferredRest Duration `default:"5s" draw:"200ms.."`

	// Applying entries.

	// FeedEntries is how many entries the machine lane is given at a time, so that what else is asked of it waits
	// little.
	FeedEntries Entries `default:"16" draw:"1.."`
	// FeedBytes is the same in bytes.
	FeedBytes Bytes `default:"1MiB" draw:"1B.."`
	// MaxLaterCopies is how many copies are fetched ahead of a machine that waits at a takeover.
	MaxLaterCopies Count `default:"256" draw:"1.."`
	// RunTime is how long the applier keeps its lane to itself, if it has more entries.
	RunTime Duration `default:"2ms" draw:"1us.."`
	// MaxQuestionCharge is the most time that one answer counts for, against the tenants' share of that lane.
	MaxQuestionCharge Duration `default:"250ms" draw:"1us.."`
	// GiveWayFor is how far a replica that catches up in spare time may fall behind its schedule.
	GiveWayFor Duration `default:"5s" draw:"1ms.."`
	// PressedAfter is how long calls must have been waiting for a group to count as overloaded.
	PressedAfter Duration `default:"1s" draw:"1us.."`
	// MaxDirtyBytes is the unwritten state at which a checkpoint is due, unless a third of the cache is less. A
	// checkpoint for every entry would only make a run slow.
	MaxDirtyBytes Bytes `default:"32MiB" draw:"4KiB.."`
	// WriteRoomBytes is the room for more unwritten state below which writes cost double. They double again each time that it halves.
	WriteRoomBytes Bytes `default:"16MiB" draw:"1KiB.."`
	// MaxWritePrice is the most that their charge is so multiplied.
	MaxWritePrice Count `default:"64" draw:"1.."`
	// ReplayTime is how long a majority of a group may take, after a restart, to apply the entries since their
	// checkpoints. A checkpoint for every entry would only make a run slow.
	ReplayTime Duration `default:"2s" draw:"1ms.."`
	// EarlyReplayBytes is how much of the log may be handed to the machine lane while the rest is still being read. It
	// stays in memory until it has been applied.
	EarlyReplayBytes Bytes `default:"128MiB" draw:"1B.."`
	// ModuleLoaders is how many modules are loaded at a time, and how many are compiled if the cache has lost them.
	ModuleLoaders Count `default:"3" draw:"1.."`
	// ColdRead is what a replay is taken to spend on a key that is not in the cache.
	ColdRead Duration `default:"20us" draw:"1us..100us"`
	// TidyInterval is the time between the steps in which records are written back before a checkpoint.
	TidyInterval Duration `default:"500us" draw:"1us..10ms"`
	// IdleBytes is how little the log must grow in a tick for compactions not to be paced for its sake.
	IdleBytes DiskBytes `default:"8KiB" draw:"1B.."`
	// TailBytes is how much of the log stays in memory, for the entries that are on their way to followers.
	TailBytes Bytes `default:"2MiB" draw:"1B.."`

	// Filling the cache.

	// PrefetchAfter is how many of a service's keys must miss the cache between two checkpoints for all to be read.
	PrefetchAfter Count `default:"2048" draw:"1.."`
	// PrefetchPageBytes is how much of that is added to the cache at a time.
	PrefetchPageBytes Bytes `default:"1MiB" draw:"1B.."`
	// PrefetchPages is how many such pages may be under way, and so come between two long entries.
	PrefetchPages Count `default:"48" draw:"1.."`

	// Disks that hang.

	// DiskProbeInterval is the time between the writes by which a replica tests each of its disks.
	DiskProbeInterval Duration `default:"2s" draw:"100ms.."`
	// DiskTimeout is how long a write may take before its replica says that it isn't ready. It must outlast the writes
	// of a disk that is only slow.
	DiskTimeout Duration `default:"5s" draw:"3s.."`
	// TakeoverWait is how long it may wait for the copy of one service before it does.
	TakeoverWait Duration `default:"1500ms" draw:"1us.."`
	// MaxDiskProofs is how many questions may wait for a disk's next probe.
	MaxDiskProofs Count `default:"64" draw:"1.."`

	// Full disks.

	// ReserveBytes is the size of the disk's reserve, unless both 64 MiB and an eighth of the disk are less. Package diskspace says who
	// may use it. It must hold a few checkpoints, and several segments of the log.
	ReserveBytes DiskBytes `default:"512MiB" draw:"1MiB.."`
	// UnreadableOpenings is through how many openings a file must stay unreadable to be taken for damaged. A node's waits
	// between them make 23 s.
	UnreadableOpenings Count `default:"9" draw:"2.."`
	// SpaceRetry is how long a checkpoint, or a spare segment of the log, waits after it was refused disk space.
	SpaceRetry Duration `default:"250ms" draw:"10ms..1s"`
	// SpaceTimeout is how long a replica that is short of disk space waits for trouble to pass by itself: before it
	// gives up its state, before it unpins an image that nobody is reading, and as a leader before it has writes
	// rejected for the sake of a full replica, because one with space has gone silent. A request to erase a state lasts
	// as long, so it must outlast StatusInterval.
	SpaceTimeout Duration `default:"5s" draw:"2s.."`

	// Sending streams.

	// FrameBytes is the size at which a frame of slices is closed.
	FrameBytes Bytes `default:"512KiB" draw:"1B.."`
	// FlightBytes is how much may be sent to a near group and not acknowledged. It grows with the round trip.
	FlightBytes Bytes `default:"4MiB" draw:"1B.."`
	// FramePause is how long a leader pauses after a round of frames to other groups, for each frame: see pacing.Rounds.
	FramePause Duration `default:"300us" draw:"1us..5ms"`
	// MinPause is the shortest pause between rounds that is worth a timer.
	MinPause Duration `default:"1ms" draw:"1us..10ms"`
	// AckDelay is how long an acknowledgement waits for something to travel with, plus a millisecond for each peer.
	// One for half of Move.WindowBytes doesn't wait.
	AckDelay Duration `default:"8ms" draw:"1us..30ms"`
	// ProbeAfter is the time without an acknowledgement, beyond the round trip, after which a group's leader is polled, and if that is silent,
	// its other replicas are asked who leads.
	ProbeAfter Duration `default:"120ms" draw:"1ms..500ms"`
	// PeersPerTick is how many groups are polled or probed in one tick, if more are late.
	PeersPerTick Count `default:"8" draw:"2.."`
	// HeardLately is how long after its leader's last word a group counts as reachable for a freeze. It must span a
	// round trip and the time to the next entry.
	HeardLately Duration `default:"300ms" draw:"150ms..1s"`

	// Followers that carry frames: see package carriers.

	// ManyPeers is the number of groups in a round from which a leader has carriers.
	ManyPeers Count `default:"24" draw:"1.."`
	// Carriers is how many it then has.
	Carriers Count `default:"3" draw:"1.."`
	// GatherTime is the time between a carrier's bundles for its leader, unless it has a hash to send.
	GatherTime Duration `default:"4ms" draw:"1us..10ms"`
	// CarriedTimeout is the age, beyond the round trip, of the last answered parcel at which frames go directly again.
	CarriedTimeout Duration `default:"100ms" draw:"10ms..500ms"`
	// CarrierTenure is the least time between changes of carriers that are in touch, and between changes to and from having any.
	CarrierTenure Duration `default:"1s" draw:"100ms..4s"`
	// MaxCarriedBytes is how much may be unacknowledged by a group whose frames are carried. They queue with the entries.
	MaxCarriedBytes Bytes `default:"256KiB" draw:"1KiB.."`

	// Replicas' reports to their leader.

	// StatusInterval is the time between a replica's reports.
	StatusInterval Duration `default:"1s" draw:"20ms.."`
	// BusyStatusInterval is the same while the group waits for a copy, a compilation or an index.
	BusyStatusInterval Duration `default:"100ms" draw:"20ms..500ms"`
	// ProgressInterval is the time between the log's records of how far copies have got.
	ProgressInterval Duration `default:"400ms" draw:"10ms.."`
	// ShortGrace is how long a majority that has a copy or a module waits for live replicas that the group can spare.
	ShortGrace Duration `default:"25ms" draw:"1us..1s"`
	// LeaderGrace is how long a large copy waits for its destination's leader alone, before another replica takes the lead.
	LeaderGrace Duration `default:"2s" draw:"100ms.."`
	// CopyGrace is how long it waits for those that the group can't.
	CopyGrace Duration `default:"10s" draw:"1us.."`
	// CompiledAgain is after how long a leader repeats that a module is compiled, if the group still waits for it.
	// A replica that has failed to compile one tries again as often.
	CompiledAgain Duration `default:"10s" draw:"100ms.."`
	// ApplyGrace is how long a majority that has applied an index does.
	ApplyGrace Duration `default:"500ms" draw:"1us.."`
	// ChaseWindow is the time within which a replica that needs a second state from a peer counts as chasing its
	// group.
	ChaseWindow Duration `default:"5m" draw:"1ms.."`
	// ChaseGrace is how long sources keep their copies for such a replica.
	ChaseGrace Duration `default:"3m" draw:"1ms.."`
	// ChaseSilence is its silence after which they no longer are.
	ChaseSilence Duration `default:"3s" draw:"1ms.."`

	// Comparing states.

	// KeptAudits is at how many indices a leader keeps its replicas' hashes.
	KeptAudits Count `default:"64" draw:"1.."`
	// KeptHashes is how many of its own hashes a replica keeps in memory. They must span the entries by which
	// the replicas of a busy group differ.
	KeptHashes Entries `default:"4096" draw:"16.."`
	// CautiousEntries is how many further entries are run only once they are committed, after a state was dropped for want of a
	// commit. With slow disks each would else cause another replay.
	CautiousEntries Entries `default:"256" draw:"1.."`
	// HashTimeout is the silence after which a peer is taken to be out of touch. It must be long beside any delay
	// of a healthy network.
	HashTimeout Duration `default:"2s" draw:"1s..4s"`
	// InquiryTTL is how long a replica goes on asking for its peers' hashes after it last had cause to. It must
	// outlast HashTimeout.
	InquiryTTL Duration `default:"10s" draw:"5s.."`

	// Backups.

	// MaxBackups is how many backups a replica serves at once.
	MaxBackups Count `default:"4" draw:"2.."`
	// BackupLease is how long it keeps a snapshot for a backup that has stopped asking.
	BackupLease Duration `default:"1m" draw:"20s.."`
	// MaxCutWait is how long a follower waits at a cut for an earlier checkpoint, if its group answers nothing without it.
	MaxCutWait Duration `default:"250ms" draw:"10ms.."`
	// MaxCutHold and MaxCutHoldBytes bound the answers that a leader holds back while the groups cut, whatever the backup asks for.
	MaxCutHold      Duration `default:"8s" draw:"2s.."`
	MaxCutHoldBytes Bytes    `default:"256MiB" draw:"1MiB.."`

	// Exports.

	// ExportPageBytes is the size of a page. It leaves room in the body of the call that imports the page.
	ExportPageBytes Bytes `default:"256KiB" draw:"1B.."`
	// ExportWait is how long an export waits for a checkpoint to read.
	ExportWait Duration `default:"10s" draw:"1ms.."`
	// ExportPoll is how often it looks for one.
	ExportPoll Duration `default:"20ms" draw:"1ms.."`
}
