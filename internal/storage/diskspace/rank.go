// Package diskspace decides who may take the last of a replica's disk.
//
// A replica sets part of its disk aside, as files that hold nothing: the reserve. No other program can take
// that space, and the replica gives it up only for a write that would otherwise fail. Every writer has a
// [Rank], which says how much of the available space, the reserve included, it must leave for the ranks above it.
// A writer that is refused waits or gives up, and nothing is damaged. So as a disk fills, its group does less
// and less, and what it does last is what gets the space back: it commits entries and writes checkpoints, which
// is all that deleting or moving a service needs.
//
// Files are held to their ranks by a [Space], as they are written. Services are held to theirs by the state
// machine, which must decide the same on all replicas, and so goes by a figure from the log.
// journal/full-disks.md has the reasons.
package diskspace

// A Rank is the space that a kind of writer must leave available, in sixteenths of the reserve.
type Rank int64

// The ranks, from the first to be refused to the last.
const (
	// KeptLog is the log behind the checkpoint, which spares a lagging replica a copy of the whole state. It only saves
	// time, so it is cut well before any call is rejected.
	KeptLog Rank = 48
	// PinnedCompaction is a compaction's output while an image of the store is pinned. It frees nothing until the
	// image is let go, so it too stops well before any call is rejected.
	PinnedCompaction Rank = 48
	// Growth is a call or a timer that makes a service larger, a move that would bring one in, the writes of a service
	// that is moving in, and a new module.
	Growth Rank = 32
	// Write is any other change that doesn't make a service smaller, since an overwritten value stays on the disk
	// until it is compacted; and a call to a service, whose outcome may bring such a change.
	Write Rank = 16
	// Copy is the tables of a service that is moving in. They leave the reserve alone, unless the group may be waiting
	// for them at the takeover: then they rank as CatchUp.
	Copy Rank = 16
	// CatchUp is the tables of a peer's state, which must fit wherever the peer still answers reads.
	CatchUp Rank = 8
	// LargeReply is a large reply to a client, which is saved in case the call is sent again.
	LargeReply Rank = 8
	// Outcome is an outcome from another group, which is kept until its handler has run. It waits in its stream, and after
	// a while ranks as a SmallOutcome.
	Outcome Rank = 8
	// LogBacklog is more log than one checkpoint should have to cover. Entries then wait for the checkpoint.
	LogBacklog Rank = 8
	// SmallOutcome is one that adds little to the record of its call. It leaves clients' calls their space, except between two
	// groups that wait for each other: there it ranks as a Message.
	SmallOutcome Rank = 5
	// Compaction is a compaction's output. It may go deep into the reserve, as it frees at least as much when it ends.
	Compaction Rank = 4
	// ClientCall is any call from a client. Even a read leaves a record, so that it never runs twice.
	ClientCall Rank = 4
	// Message is a call from another group, which leaves a record even if it is rejected. It too waits in its stream.
	Message Rank = 2
	// Checkpoint is a checkpoint's tables, after which the log can be cut and a dropped service freed.
	Checkpoint Rank = 1
	// Essential is the log and the store's manifest. They are never refused, since a failed write stops the replica. Nor
	// are the registry's rows and the steps of moves, which are how a group gets its space back.
	Essential Rank = 0
)

// A Usage is the state of one disk, in bytes.
type Usage struct {
	Available int64 // free, or held in the reserve
	Reserve   int64 // the reserve's full size
	// Compaction is what the store's next compaction may need, where that is known, and what its next checkpoint needs
	// for the messages that wait.
	Compaction int64
	// StateOnly is what the state's disk has beyond Available, while the log is on another disk, which is low.
	StateOnly int64
}

// Spare returns how much a rank may still take. It is negative if that is less than nothing.
func (u Usage) Spare(r Rank) int64 {
	spare := u.Available - u.share(r)
	if r >= Write {
		// These ranks also leave whatever the next compaction needs beyond its part of the reserve. Otherwise they
		// could fill the disk with tables that there is never space to compact.
		spare -= max(0, u.Compaction-u.CompactionShare())
	}
	return spare
}

// SpareForState is Spare for a whole state or copy, none of which goes to the log's disk.
func (u Usage) SpareForState(r Rank) int64 {
	if !u.Allows(r) {
		return u.Spare(r) // its files would be refused
	}
	return u.Spare(r) + u.StateOnly
}

// Only returns an amount of available space that allows a rank, and none of those before it.
func (u Usage) Only(r Rank) int64 { return u.share(r) + u.share(1)/2 }

// CompactionShare returns the part of the reserve that a compaction may count on.
func (u Usage) CompactionShare() int64 { return u.share(Write - Compaction) }

func (u Usage) share(r Rank) int64 { return u.Reserve / 16 * int64(r) }

// Allows reports whether a rank may take more.
func (u Usage) Allows(r Rank) bool { return u.Spare(r) >= 0 }

// Low reports whether the first rank is refused, which is one reserve before services may no longer grow. A disk that
// is low is watched closely, and whatever can be freed is freed at once.
func (u Usage) Low() bool { return !u.Allows(KeptLog) }

// Batch returns how much log may gather for one checkpoint on a full disk.
func (u Usage) Batch() int64 { return u.Reserve / 8 }

// LargeEntry returns the size above which an entry may be too large for a disk that still takes others.
func (u Usage) LargeEntry() int64 { return u.share(1) }

// LastEntries returns the most that a log may take at once, which includes half of what even a checkpoint must leave.
func (u Usage) LastEntries() int64 { return max(0, u.Spare(Checkpoint)) + u.share(Checkpoint)/2 }

// Entries is LastEntries for a replica with a state. A large entry must leave space for the checkpoint that is to free it.
func (u Usage) Entries() int64 { return max(u.Spare(Message), min(u.LargeEntry(), u.LastEntries())) }

// Room returns how much may be on its way through a group, of each of these kinds: messages in mailboxes, messages on
// streams, the backlogs of mirrors, and the changes that are kept for paused moves. It shrinks before services have to
// stop growing. But it never ends, since a full group needs all four to answer reads and to give a service away.
func (u Usage) Room() int64 { return u.Batch() + max(0, u.Spare(Growth))/4 }

// Table returns the largest size for the store's tables, at which a compaction of a dozen fits in the reserve.
func (u Usage) Table() int64 { return u.Reserve / 16 }
