package limits

// Registry limits the state machine that decides where services run. Its times are on its own clock.
type Registry struct {
	// TickEvery is the time between entries while any deadline runs.
	TickEvery Duration `default:"250ms" draw:"10ms.."`
	// MaxTick is the most that one entry moves the clock. With less than TickEvery the clock would run slow.
	MaxTick Duration `default:"1s" draw:"250ms.."`
	// SilentAfter is how long a group may acknowledge nothing before it is given no new work.
	SilentAfter Duration `default:"2s" draw:"1ms.."`
	// StuckAfter is how long a move may make no progress before the status shows it.
	StuckAfter Duration `default:"5s" draw:"1ms.."`
	// StalledAfter is how long it may before its groups are unhealthy. A majority may wait 10 s for a slow replica.
	StalledAfter Duration `default:"12s" draw:"1ms.."`
	// MaxIdle is how long it may before it is aborted.
	MaxIdle Duration `default:"30s" draw:"1ms.."`
	// MaxFrozen is how long a service may be frozen before its move is aborted.
	MaxFrozen Duration `default:"3s" draw:"1ms.."`
	// MaxCompile is how long a group has to compile a module. With too little, nothing could be deployed.
	MaxCompile Duration `default:"1m" draw:"1s.."`
	// LeftWait is how long a move waits for the source's figure for the freeze before it is done without it.
	LeftWait Duration `default:"1s" draw:"1ms.."`
	// OwnerWait is how long a command waits for an owner to acknowledge its rows. It must outlast a round trip.
	OwnerWait Duration `default:"20s" draw:"500ms.."`
	// OthersWait is how long it waits for all other groups to.
	OthersWait Duration `default:"1s" draw:"1ms.."`

	// What the registry takes in and keeps.

	// MaxBatch is how many services or moves one command or one answer may have.
	MaxBatch Count `default:"50000" draw:"1.."`
	// MaxServices is how many addresses a grid has room for.
	MaxServices Count `default:"1048576" draw:"1.."`
	// MaxGroupServices is how many living services one group may be given. Each takes memory in all its replicas.
	MaxGroupServices Count `default:"131072" draw:"64.."`
	// MaxActiveMoves is how many moves may be under way or queued.
	MaxActiveMoves Count `default:"50000" draw:"1.."`
	// ReviewedPerMs is how many of those make the pause between two waves of beginnings a millisecond longer, up to Move.WaveInterval.
	// An order of more also keeps all but its tiny services out of the logs of busy groups.
	ReviewedPerMs Count `default:"32" draw:"1.."`
	// SweptMoves is of how many queued moves one review asks whether their time is up.
	SweptMoves Count `default:"512" draw:"1.."`
	// MaxEndedMoves is how many ended moves are remembered.
	MaxEndedMoves Entries `default:"100000" draw:"1.."`
	// ForgetMoves is how many more may gather before the oldest are forgotten together.
	ForgetMoves Entries `default:"1000" draw:"1.."`
	// MaxPending is how many commands may wait for their groups.
	MaxPending Count `default:"4096" draw:"1.."`
	// MaxAskers is how many requests for one of those are answered.
	MaxAskers Count `default:"4" draw:"1.."`
	// MaxMemos is how many responses are kept for requests that are sent again, and how many for keys. A command whose response has been
	// forgotten would run twice, so they must outlast any resend.
	MaxMemos Entries `default:"100000" draw:"64.."`
	// MaxMemoBytes is the same in bytes.
	MaxMemoBytes DiskBytes `default:"64MiB" draw:"16KiB.."`
	// MaxAuditRecords is how many records of commands are kept.
	MaxAuditRecords Entries `default:"100000" draw:"1.."`
	// StaleAfter is the age from which a memo or a record of one small account gives way to another's: see record.Ring.
	StaleAfter Duration `default:"1h" draw:"1m.."`
	// MaxMigrationRuns is how many migrations a service is remembered to have run.
	MaxMigrationRuns Count `default:"64" draw:"1.."`
	// MaxTokens is how many tokens are listed. Half of the room is kept for revocations.
	MaxTokens Count `default:"10000" draw:"2.."`
	// MaxTenants is how many tenants a grid has room for, deleted ones included.
	MaxTenants Count `default:"10000" draw:"8.."`
	// MaxModuleBytes is the size of all modules together.
	MaxModuleBytes DiskBytes `default:"32GiB" draw:"32B.."`
	// UnusedModuleBytes is how much of that is kept for modules that no service has any more.
	UnusedModuleBytes DiskBytes `default:"1GiB" draw:"32B.."`
	// MaxGroupModules is how many modules a group's services may have, whatever its budget: each takes a replica two
	// files and a dozen mappings. The simulation's scenarios need a few.
	MaxGroupModules Count `default:"4000" draw:"16.."`

	// Room for moves at each group: see package schedule.

	// SmallMoveBytes is the size up to which a move is small.
	SmallMoveBytes DiskBytes `default:"32MiB" draw:"1B.."`
	// RoomMoves is how many moves of one class leave a group at once, and how many arrive.
	RoomMoves Count `default:"512" draw:"1.."`
	// RoomBytes is their size together, unless there is only one.
	RoomBytes DiskBytes `default:"256MiB" draw:"1B.."`
	// RunningBytes is the same for the small moves that are being copied. A mirror lasts about as long as this takes to copy.
	RunningBytes DiskBytes `default:"32MiB" draw:"1B.."`
	// MaxSlowdown is by how much that is divided at most, and for a group that has yet to name its budget.
	MaxSlowdown Count `default:"20" draw:"1..64"`
	// MoveCostBytes take about as much work to copy as a move's messages and flushes do. They count when moves are ranked or slowed down.
	MoveCostBytes DiskBytes `default:"128KiB" draw:"1B.."`
	// HaltingAfter is how long a move may make no progress before it is no longer among those, and holds no large copy back.
	HaltingAfter Duration `default:"1s" draw:"1ms.."`
	// StagedBytes is how much may be staged on one group.
	StagedBytes DiskBytes `default:"64GiB" draw:"1B.."`

	// Streams to groups.

	// AnnounceAfter is how long the groups' reports of a tenant's bytes and CPU gather before all groups are told their sum.
	AnnounceAfter Duration `default:"50ms" draw:"1ms.."`
	// RowsPerMessage is how many rows one message carries.
	RowsPerMessage Count `default:"4096" draw:"1.."`
	// ModuleWindowBytes is the backlog toward a group beyond which it is sent no more of a module. A move's commit may wait behind that much.
	ModuleWindowBytes Bytes `default:"1MiB" draw:"1B.."`
	// MaxBacklogBytes is the backlog toward a group beyond which it is sent only what it has to act on.
	MaxBacklogBytes Bytes `default:"32MiB" draw:"1B.."`
}
