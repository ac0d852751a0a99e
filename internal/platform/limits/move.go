package limits

// Move holds the limits of a move's two ends.
type Move struct {
	// SmallBytes is the size up to which a service moves through the logs, with no bulk copy. Each pair counts for 64 bytes more.
	// Beyond it, sending the service to each follower costs the destination's leader more than a copy's files do.
	SmallBytes DiskBytes `default:"640KiB" draw:"1B.."`
	// RoundsAboveBytes is the size above which a service is copied in rounds before its mirror starts. It is also
	// the most that may be left to copy when the rounds end, as long as they shrink.
	RoundsAboveBytes DiskBytes `default:"32MiB" draw:"1B.."`
	// KeptChangesBytes is how much of its checkpoints' changes a source keeps for such a service, unless the
	// service is larger than that.
	KeptChangesBytes DiskBytes `default:"512MiB" draw:"1B.."`
	// StartBytes is the work that one entry spends on starting mirrors, in bytes read and sent, so that an order of hundreds
	// of moves is spread over many entries.
	StartBytes DiskBytes `default:"384KiB" draw:"1B.."`
	// BusyPermille is the share of a core, in thousandths and by their fuel, from which a group's calls make it busy.
	BusyPermille Count `default:"150" draw:"1..1000"`
	// BusyBytesPerMs is how fast a large order spends such work if one of its groups is busy, which is about a twentieth of a core.
	// With half of that load it goes four times as fast.
	BusyBytesPerMs DiskBytes `default:"6KiB" draw:"64B.."`
	// PauseForOne is the most of that rate's time that one service may take. A larger one is copied, in the time that calls leave.
	PauseForOne Duration `default:"25ms" draw:"1ms.."`
	// LongestPause is how long a move waits for that at most. It is well under Registry.HaltingAfter, from which more would be begun.
	LongestPause Duration `default:"500ms" draw:"1ms..500ms"`
	// NoteRecordsTime is how long a mirror that can't send yet only notes which of its service's records change. It bounds those notes.
	NoteRecordsTime Duration `default:"3s" draw:"1ms.."`
	// BatchBytes is the size at which a batch of a mirror's writes is closed.
	BatchBytes Bytes `default:"48KiB" draw:"1B.."`
	// WindowBytes is the backlog toward a destination at which its Changes are held back.
	WindowBytes Bytes `default:"2MiB" draw:"1KiB.."`
	// WindowRoundTrip is the round trip for which that is enough. With a longer one, the window grows in proportion.
	WindowRoundTrip Duration `default:"12ms" draw:"100us.."`
	// HeldCopyBytes is how much of a frozen service's held messages is copied to the destination before the commit.
	HeldCopyBytes Bytes `default:"128KiB" draw:"1B.."`
	// CreditWindows is how many times WindowBytes a service's writes may run ahead of what is sent, before it is slowed.
	CreditWindows Count `default:"16" draw:"1.."`
	// DrainBytesPerMs is how fast a group sends its mirrors' backlogs at most, beyond keeping up with new writes.
	// A move takes its backlog divided by this, so with less the backlog of a few seconds would take minutes.
	DrainBytesPerMs DiskBytes `default:"48KiB" draw:"64B.."`
	// DrainTime is over how long a backlog is spread, if that is slower.
	DrainTime Duration `default:"2s" draw:"1ms.."`
	// DrainBurst is how much time's worth of that rate one entry may send.
	// Much less than the time between entries would lower the rate.
	DrainBurst Duration `default:"8ms" draw:"2ms.."`
	// DrainInterval is the longest time between entries while there is such a backlog, and room to send it.
	DrainInterval Duration `default:"2ms" draw:"100us..20ms"`
	// WaveInterval is the time between two waves of freezes, and in a large order between two of beginnings. It is also the longest
	// between entries while a move waits only for an answer from the registry and the destination.
	WaveInterval Duration `default:"25ms" draw:"1ms.."`
	// HurryInterval is the least time between two entries that run no handlers because they carry a seal.
	HurryInterval Duration `default:"25ms" draw:"5ms.."`
	// ReportInterval is the time between a source's reports to the registry.
	ReportInterval Duration `default:"250ms" draw:"5ms.."`
	// MirrorBytes is the backlog at which a move is aborted, unless its service is larger than that.
	MirrorBytes DiskBytes `default:"512MiB" draw:"1KiB.."`
	// FollowTime is how long a move may take to send its backlog, and then, once its copies are verified, to freeze
	// its service. After that it is aborted.
	FollowTime Duration `default:"2m" draw:"10ms.."`
	// LingerTime is how long an old copy is kept for replicas that missed it.
	LingerTime Duration `default:"35s" draw:"1ms.."`
}

// Transfer holds the limits of copies between replicas.
type Transfer struct {
	// MaxPulls is how many copies a replica fetches at a time, unless they are so small that PagesAhead would hold them all.
	MaxPulls Count `default:"4" draw:"1.."`
	// PagesAhead is how many pages those copies may have in flight together, beyond one each. With pages of 1 MiB and a round
	// trip of 80 ms, it allows about 100 MiB a second. A copy with a second sender may have as many from that.
	PagesAhead Count `default:"12" draw:"1.."`
	// StripesAhead is how many stripes a replica's copies ask its peers for together, beyond those that they are writing. Each may ask for one.
	StripesAhead Count `default:"3" draw:"1..6"`
	// PassedBytes is how much a replica keeps of the pages that it has fetched for its peers.
	PassedBytes DiskBytes `default:"48MiB" draw:"1B.."`
	// KeepPassedTime is how long it keeps a stripe that nobody asks for. It must outlast PeersTimeout.
	KeepPassedTime Duration `default:"5s" draw:"2500ms.."`
	// LeadStripes is how many stripes it fetches for a peer that the majority has yet to reach.
	LeadStripes Count `default:"3" draw:"1.."`
	// PeersTimeout is how long such a peer waits for the majority, before it fetches the rest of its copy alone.
	PeersTimeout Duration `default:"2s" draw:"1ms..2s"`
	// LoneBytes is how much must be left of a copy for it not to be passed on, once its source has no other, and as much spare time as the destination.
	LoneBytes DiskBytes `default:"64MiB" draw:"1B.."`
	// FarPasser is the round trip to most passers from which such a copy is not passed on, however little is left.
	FarPasser Duration `default:"20ms" draw:"1ms.."`
	// MaxPagers is for how many of its receivers' windows a sender keeps tables open between two pages.
	MaxPagers Count `default:"16" draw:"1.."`
	// MirrorLead is how long the rest of a copy may be expected to take when its mirror starts.
	MirrorLead Duration `default:"100ms" draw:"1ms.."`
	// UnwrittenBytes is how much of a moving service a replica may have unwritten, before a round makes it write a checkpoint.
	// The last round has the mirror running, and waits for one only beyond twice as much.
	UnwrittenBytes DiskBytes `default:"8MiB" draw:"1B.."`
	// StagedInterval is the time between the rounds that keep a staged copy fresh.
	StagedInterval Duration `default:"1s" draw:"20ms.."`
	// StagedRounds is how many of those a replica takes in that time. With more copies, each is refreshed less often.
	StagedRounds Count `default:"32" draw:"4.."`
	// FetchTimeout is the silence after which another replica is asked for a page. It doubles as they all fail,
	// or as pages are seen to take longer.
	FetchTimeout Duration `default:"500ms" draw:"100ms.."`
	// LagTimeout is how long a sender is given to reach the start of a small copy's mirror, before another is asked.
	LagTimeout Duration `default:"100ms" draw:"1ms.."`
	// RetryInterval is the time before a fetch that was refused is tried again.
	RetryInterval Duration `default:"10ms" draw:"1ms.."`
	// CheckpointTimeout is how long one replica is given to write the checkpoint that a page needs.
	// It doubles as they all fail, and must then outlast Replica.HashTimeout, which may hold a state back.
	CheckpointTimeout Duration `default:"3s" draw:"1500ms.."`
	// SharedImageTimeout is how long a catch-up waits for the followers to pin an image together, which takes a
	// commit. After that, one peer's own checkpoint will do.
	SharedImageTimeout Duration `default:"1s" draw:"1ms.."`
	// RewindTimeout is how long a catch-up waits for its sender, if no other peer can go on without sending some
	// pages again. Without it, a sender that is only slow could keep a large space from ever being finished.
	RewindTimeout Duration `default:"2s" draw:"1s.."`
	// ImageTimeout is how long a half-read image is kept while no peer serves it.
	ImageTimeout Duration `default:"15s" draw:"3s.."`
	// SpaceInterval is the least time between tries at a copy for which the disk has no space.
	SpaceInterval Duration `default:"1s" draw:"10ms.."`
	// UnavailableAfter is the time without a page after which a replica that is waiting for a copy takes a peer's
	// state instead, if its group no longer needs its own.
	UnavailableAfter Duration `default:"5s" draw:"100ms.."`
	// StatusInterval is the time between a copy's reports of its progress.
	StatusInterval Duration `default:"200ms" draw:"1us.."`
	// AccountInterval is the time between a large copy's lines in the log.
	AccountInterval Duration `default:"5s" draw:"50ms.."`
	// ImageLease is how long an image stays pinned with nobody reading it.
	ImageLease Duration `default:"40s" draw:"5s.."`
	// RenewInterval is the time between a catch-up's renewals of its image's lease on all peers.
	RenewInterval Duration `default:"1s" draw:"50ms.."`
	// MaxImages is how many images a replica pins.
	MaxImages Count `default:"16" draw:"2.."`
	// VerifySteps is in how many steps a copy is read back, if steps of one page would be more.
	VerifySteps Count `default:"1024" draw:"1.."`
	// LongVerifyStepBytes is the most to which a step is lengthened for that. Other work waits for a step, and the
	// move for all of them, so it must be more than the smallest pages.
	LongVerifyStepBytes Bytes `default:"1MiB" draw:"1KiB.."`
	// ScrubStepBytes is how much of a copy is checked for damage before other work may have the lane. Tables are read whole, and this is the size of one.
	ScrubStepBytes DiskBytes `default:"32MiB" draw:"4KiB.."`
	// RereadInterval is the least time between two readings of a verified copy whose move has yet to commit.
	RereadInterval Duration `default:"500ms" draw:"10ms.."`
	// RereadPause is how many times as long as a reading the time until the next is, if that is more.
	RereadPause Count `default:"4" draw:"1.."`
	// ReadBackBytes is the size up to which a copy is verified by reading all of it, which costs no more than keeping it as it was fetched.
	ReadBackBytes DiskBytes `default:"128KiB" draw:"1B.."`
	// RememberVerifiedBytes is the size above which it is recorded on disk that a copy has been verified. A smaller one is read back after a restart.
	RememberVerifiedBytes DiskBytes `default:"16MiB" draw:"1B.."`
}

// Budget holds the limits of a group's time for work other than calls: see package budget.
type Budget struct {
	// Interval is the time over which idle time and entries' waits are measured, and between two changes of a share.
	Interval Duration `default:"100ms" draw:"1ms.."`
	// UnnoticedWait is how much longer than usual entries may always take before the share falls.
	UnnoticedWait Duration `default:"500us" draw:"1us.."`
	// LeastMiBTime is charged for each MiB that is fetched, for its time on the link and in the kernel, which no lane sees.
	LeastMiBTime Duration `default:"250us" draw:"1us..20ms"`
}
