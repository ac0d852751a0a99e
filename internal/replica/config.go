package replica

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/consensus"
	"meridian/internal/replica/formats"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/convert"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
	"meridian/internal/tracing/timeline"
	"meridian/internal/upgrade"
)

// Config is all that a replica is told at its start. It learns the rest from its disk and its log.
type Config struct {
	Self     grid.NodeID
	Replicas int // in its own group
	// Sizes is asked only about other groups. If it is nil, they are as large as this one.
	Sizes grid.Sizes
	// OldDisks is how many old disks a group tolerates when most of its replicas restart at once.
	OldDisks int
	// Authority, if set, is what the registry asks about each replacement and retirement.
	Authority grid.SignatureCheck
	// Zone names the machines that can fail together with this one. Preferred says that leaders should be in it.
	Zone      string
	Preferred bool
	// LeaderZone is only reported, so that new nodes can be given it.
	LeaderZone string

	// Secret, if set, is logged by each term's first entry. It keys the services' random bytes.
	Secret []byte

	FS  vfs.FS
	Dir string
	// Home, if set, is the node's folder, which records its current log: see wal.Options.
	Home string
	// Generation is that of the node: see wal.Options.
	Generation uint64
	// Route is that of the log: see wal.Options.
	Route  string
	Mounts diskspace.Mounts
	// Ballast, if set, holds the disk's reserve against other programs.
	Ballast diskspace.Ballast
	// UnrankedCompactions and Lockstep are for a simulation: see store.Options.
	UnrankedCompactions bool
	Lockstep            func(n uint64) uint64
	// Load compiles a module. It is called from more than one lane.
	Load func(code []byte) (sandbox.Program, error)
	// Cached, if set, returns a module that this machine has compiled before, or else nil. It too is called from any lane.
	Cached func(hash [32]byte) sandbox.Template
	// NewStopwatch, if set, lets a leader time its services. It is called for each shard.
	NewStopwatch func() host.Stopwatch
	Log          *slog.Logger
	// Stopped is called once, from any goroutine, when the replica can't go on: a write has failed, a
	// checksum is wrong, or its state has to be rebuilt. The owner then ends its world, calls Close, and
	// unless errors.Is(err, ErrFormat) opens it again, which heals it from its peers.
	Stopped func(err error)
	// Memory, if set, is written by Close and read by the next Open, so that a replica whose log is sound goes on counting.
	// The owner keeps one for as long as its process runs.
	Memory *Memory
	// Upgrade, if set, is the process's agent, with which the replica takes part in rollouts.
	Upgrade *upgrade.Agent
	// Formats, if set, take the place of this build's, the first of them that of its entries, and Convert that of its converter.
	// So a simulation plays later builds.
	Formats versions.Set
	Convert machine.Converter
	Reloads bool // see machine.Build
	// AuditsDeltas is for a simulation: see catchup.Sender.
	AuditsDeltas bool

	Limits *limits.Set // nil for the defaults
	Tuning

	// Timeline, if set, records where the replica's time goes.
	Timeline *timeline.Recorder
	Observer Observer // may be nil
	// Event, if set, is told the name of each rare thing that happens, from any lane.
	Event func(name string)
}

// An Observer follows a replica's state. Its methods are called from more than one lane.
type Observer interface {
	// Executed is told each entry's index, the state's hash after it, and its wall time. So it is of a state that has been opened anew.
	Executed(index, hash uint64, wall grid.Time)
	// Committed says that those up to an index are committed, so replicas must agree on them.
	Committed(index uint64)
	// Dropped says that the state is gone, and with it the others.
	Dropped()
}

type noObserver struct{}

func (noObserver) Executed(uint64, uint64, grid.Time) {}
func (noObserver) Committed(uint64)                   {}
func (noObserver) Dropped()                           {}

// Memory is what a process remembers of its replica while that is closed.
type Memory = consensus.Memory

// DecodeMemory reads what Memory.Encode gave the program that this process ran before. Anything else is the zero Memory.
func DecodeMemory(encoded []byte) Memory { return consensus.DecodeMemory(encoded) }

// sizeOf is exact for the replica's own group, whatever it has been told since.
func (c *Config) sizeOf(group grid.GroupID) int {
	if group == c.Self.Group || c.Sizes == nil {
		return c.Replicas
	}
	return c.Sizes(group)
}

// mayHave reports whether a group may have a replica of some index. Another group may be larger than is known.
func (c *Config) mayHave(node grid.NodeID) bool {
	return node.Group <= grid.Registry && node.Index < grid.MaxReplicas && (node.Group != c.Self.Group || int(node.Index) < c.Replicas)
}

func (c *Config) build() *machine.Build {
	if c.Formats == nil {
		return &machine.Build{Formats: formats.Current, Convert: convert.State, Reloads: c.Reloads}
	}
	return &machine.Build{Formats: c.Formats, Convert: c.Convert, Reloads: c.Reloads, EntryFormat: byte(c.Formats[0])}
}

// Tuning holds the sizes that change a replica's speed and footprint, and never its answers.
type Tuning struct {
	CacheBytes      int  // of the write-back cache
	BlockCacheBytes int  // of the store's cache of disk blocks
	SegmentBytes    int  // of one file of the log
	MaxPile         int  // tables that may pile up while compactions wait for space; 0 for the store's default
	Direct          bool // write the log past the page cache

	CheckpointBytes int64         // of log, after which a checkpoint is due
	CheckpointAge   time.Duration // after which any change is due for one
	KeepLogBytes    int64         // kept behind the checkpoint for replicas that lag
	HistoryBytes    int64         // of past checkpoints, kept for those too, or as much as the state if that is more; with 0, a follower always runs the log

	// SpreadAbove is the work of a round that is worth waking other cores for. Zero means that none is.
	SpreadAbove time.Duration

	PageBytes          int   // of a copy's first page; the others are up to 16 times as large
	CopyBytesPerSecond int64 // the most that a replica takes in for moves that name no rate, or 0 for no limit
}

// DefaultTuning suits a replica with a core or two and 1 GiB of memory.
func DefaultTuning() Tuning {
	return Tuning{
		CacheBytes:      512 << 20,
		BlockCacheBytes: 64 << 20, // Pebble divides a smaller one into only four shards, whose locks the shards fight for
		SegmentBytes:    4 << 20,
		Direct:          true,
		CheckpointBytes: 24 << 20,
		CheckpointAge:   20 * time.Second,
		KeepLogBytes:    256 << 20,
		HistoryBytes:    256 << 20,
		SpreadAbove:     400 * time.Microsecond,
		PageBytes:       256 << 10,
	}
}
