package limits

// Consensus limits a replica's part in replicating the log.
type Consensus struct {
	// TickInterval is the time between a replica's ticks. A leader sends a heartbeat every one or two, so three must
	// fit in any ElectionTimeout.
	TickInterval Duration `default:"50ms" draw:"20ms..60ms"`
	// MaxMessageBytes is how many bytes of entries one append carries, if it has more than one.
	MaxMessageBytes Bytes `default:"1MiB" draw:"1B.."`
	// MaxInflight is how many appends may be unacknowledged by one follower.
	MaxInflight Count `default:"256" draw:"1.."`
	// MaxInflightBytes is the same in bytes. It is raised to MaxMessageBytes if it is less.
	MaxInflightBytes Bytes `default:"8MiB" draw:"1B.."`
	// PulseBytes is how much of the log a follower may lack before it is also sent heartbeats that pass the entries.
	PulseBytes DiskBytes `default:"256KiB" draw:"1B.."`
	// TransferTicks is the number of heartbeats after which a hand-over that hasn't happened is given up. Raft needs
	// more than one.
	TransferTicks Count `default:"10" draw:"2.."`

	// Elections.

	// LeastElectionTimeout is the silence after which a follower campaigns, if its leader has had steady work and has been punctual.
	LeastElectionTimeout Duration `default:"90ms" draw:"60ms..200ms"`
	// ElectionTimeout is the same for a leader that is idle or new. One that has been late gets up to half as much again.
	// A leader steps down after its followers have been silent for twice as long.
	ElectionTimeout Duration `default:"300ms" draw:"200ms..1s"`
	// MaxRoundTrip is the longest round trip of the network by which these timers are lengthened.
	MaxRoundTrip Duration `default:"500ms" draw:"1us.."`
	// ElectionSpread is the most that is added to that at random. Below a round trip and a flush, votes would split
	// for ever.
	ElectionSpread Duration `default:"150ms" draw:"50ms..500ms"`
	// RankGap is the time between the campaigns of replicas that learn at the same moment that the leader is gone.
	RankGap Duration `default:"15ms" draw:"1us..100ms"`
	// CommitTimeout is how long a leader that some peer doesn't answer may commit nothing, before a follower gets to try.
	// It must outlast a hand-over.
	CommitTimeout Duration `default:"3s" draw:"2s.."`
	// SlowCommit is the longest that a slow disk or link is given for one commit. Only then does a leader that is answered by
	// enough replicas to commit let a follower try, and stop sending the heartbeats that pass the entries.
	SlowCommit Duration `default:"20s" draw:"2s.."`
	// VetoTime is how long a replica with a newer log has to object to an election that relies on OldDisks.
	VetoTime Duration `default:"150ms" draw:"1ms.."`

	// Recovery.

	// Patience is how long a group waits for more replicas before it relies on OldDisks, or on an operator's word.
	Patience Duration `default:"2s" draw:"1ms..4s"`
	// CaughtUpEntries is how far a replica's state may trail its log for it to count as caught up. A follower of a
	// busy group always trails by a few.
	CaughtUpEntries Entries `default:"256" draw:"4.."`
	// BackfillRate is how many bytes a second a busy leader's lagging followers are sent together, beyond what follows from its log's growth.
	BackfillRate Bytes `default:"16MiB" draw:"64KiB.."`
	// HelperReview is the time in which such a follower must gain while another sends it those entries, or the leader sends them itself.
	HelperReview Duration `default:"1s" draw:"50ms.."`
	// HelperBackoff is how often the time for which it does that is doubled, as one helper fails after another.
	HelperBackoff Count `default:"6" draw:"1.."`

	// Batched appends.

	// BatchInterval is the longest that entries are held back from a follower that no commit waits for.
	BatchInterval Duration `default:"20ms" draw:"1us..100ms"`
	// BatchBytes is the size at which such a batch is sent. A larger entry costs mostly for its bytes, so every follower gets it
	// at once, and the commit waits only for the quickest.
	BatchBytes Bytes `default:"16KiB" draw:"1B.."`
	// BatchEntries is the number of entries at which it is.
	BatchEntries Count `default:"64" draw:"1.."`
	// HedgeEntries is the number of entries that wait for a majority at which nothing is held back.
	HedgeEntries Entries `default:"4" draw:"1..16"`
	// FarBy is by how much a follower's round trip must exceed twice a majority's, for it to be the first to get batches.
	FarBy Duration `default:"1ms" draw:"1us.."`
	// BusyBytes is how much the log must grow in a tick for followers to pass entries on, and for old entries to be rationed.
	BusyBytes DiskBytes `default:"64KiB" draw:"1B.."`
	// HashWait is how long a follower's acknowledgement may be expected to wait for the hash that would share its packet.
	HashWait Duration `default:"6ms" draw:"1us..20ms"`
	// BusyEntries is the number of entries in one tick from which a leader batches.
	BusyEntries Entries `default:"5" draw:"1.."`
}
