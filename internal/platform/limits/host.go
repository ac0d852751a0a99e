package limits

// Host limits the state machine of a group that runs services.
type Host struct {
	// What one handler may do.

	// MaxEffectBytes is how much it may write, overwrite and send. The simulation's service needs
	// 2 KiB to record an outcome.
	MaxEffectBytes Bytes `default:"8MiB" draw:"2KiB.."`
	// MaxEffects is how many calls, replies and timers it may make, of each.
	MaxEffects Count `default:"1024" draw:"2.."`
	// MaxTimerBytes is the size of a timer's name, method and body.
	MaxTimerBytes Bytes `default:"4KiB" draw:"8B.."`
	// MaxNoteBytes is the size of a call's outcome handler and context.
	MaxNoteBytes Bytes `default:"4KiB" draw:"8B.."`

	// ErasedKeys is how many keys of a destroyed instance are erased with each of its handlers. A timer goes on with the rest.
	ErasedKeys Count `default:"256" draw:"1.."`

	// What one service, or one instance of a class, may hold.

	// CachedBytes is the size of its data beyond which its handlers pay for every key as if it were read from the disk.
	CachedBytes DiskBytes `default:"384MiB" draw:"1B.."`
	// StoredBytes is how much it may store.
	StoredBytes DiskBytes `default:"8GiB" draw:"4KiB.."`
	// MaxTimers is how many timers it may have.
	MaxTimers Count `default:"1024" draw:"1.."`
	// MaxPassingTimers is how many of them may be set for past times ahead of one that is due. The last handler's may be more.
	MaxPassingTimers Count `default:"32" draw:"1.."`
	// MaxSavedBytes is how many bytes of outcomes it keeps for clients. Further calls are refused. Replies that were put
	// off may take as much again, and all of it has to be copied when the service moves.
	MaxSavedBytes DiskBytes `default:"128MiB" draw:"1B.."`
	// HistoryBytes is how much it keeps on disk of outcomes that have had their time, and again of the marks of idle sessions. With
	// more than this in copies of the outcomes that it has sent to services, it asks those which they lack.
	HistoryBytes DiskBytes `default:"16MiB" draw:"1B.."`
	// StampSpans is in how many spans it keeps the stamps that it has seen, and again those whose marks had no room.
	StampSpans Count `default:"24" draw:"1.."`
	// RetainedOutcomes is at how many copies for one caller it asks too. An inquiry reads them all.
	RetainedOutcomes Count `default:"16384" draw:"1.."`
	// InlineOutcomesBytes is how much of those copies may be in their caller's record. A move sends that whole record with each
	// entry that changes it.
	InlineOutcomesBytes Bytes `default:"1KiB" draw:"1B.."`
	// ReceivedSearch is how many of its earlier calls it looks at, with each new one, to tell the callee which copies may go.
	ReceivedSearch Count `default:"64" draw:"1.."`
	// MaxHeldAttempts is how many attempts at one client's call it holds while it waits for a lower number.
	MaxHeldAttempts Count `default:"8" draw:"1.."`
	// HeldOutcomeBytes is the size up to which an outcome waits in memory for a checkpoint, which it will usually not
	// live to see.
	HeldOutcomeBytes Bytes `default:"1KiB" draw:"1B.."`
	// HeldOutcomesBytes is the memory that one shard has for those. Further ones go to the store at once.
	HeldOutcomesBytes Bytes `default:"2MiB" draw:"1B.."`
	// QueuedWrites is how many writes of handlers are stored together.
	QueuedWrites Count `default:"32" draw:"1.."`
	// QueuedWriteBytes is the largest pair that may wait for that. A service that has stored a larger value queues none.
	QueuedWriteBytes Bytes `default:"4KiB" draw:"1B.."`
	// MaxUnsavedRecords is how many of its records may wait for a checkpoint. With more they are written back at once.
	MaxUnsavedRecords Count `default:"8192" draw:"1.."`
	// ForgetAfter is how long an ordering record lies idle before its caller is asked about it.
	ForgetAfter Duration `default:"30s" draw:"50ms.."`

	// Memory, which the services share by the rule of admission.Pool.

	// WaitingBytes is the memory for messages that wait to be handled.
	WaitingBytes Bytes `default:"256MiB" draw:"1B.."`
	// RecordBytes is the memory for unanswered calls, deferred replies, sessions, callers and timers.
	RecordBytes Bytes `default:"128MiB" draw:"1B.."`
	// ReserveBytes is what each service may always have of its waiting messages, and of each kind of record. It must hold a session.
	ReserveBytes Bytes `default:"16KiB" draw:"128B.."`
	// ReservedServices is how many services have all of that. More divide as much between them.
	ReservedServices Count `default:"2048" draw:"64.."`

	// Backlogs.

	// LongWait is the expected wait in a mailbox from which its outcomes say so.
	LongWait Duration `default:"50ms" draw:"1us.."`
	// LongestClientsWait is the expected wait beyond which clients' calls are turned back to their gateways.
	LongestClientsWait Duration `default:"2s" draw:"100us.."`
	// KeptClients is how many of a service's are never turned back. A gateway that is refused goes on sending Router.FirstWindow.
	KeptClients Count `default:"16" draw:"1.."`
	// MaxTurnedBack is how many one entry turns back.
	MaxTurnedBack Count `default:"1024" draw:"1.."`
	// NoticeTTL is how long a group goes by what a callee has said, at most.
	NoticeTTL Duration `default:"1s" draw:"1ms.."`
	// BacklogMemory is for how long after that it tells gateways which of their calls lead to that callee.
	BacklogMemory Duration `default:"3s" draw:"1ms.."`
	// TrailTime is for how long all calls to a callee must have led on to one group's backlog, before that is expected of the next.
	TrailTime Duration `default:"250ms" draw:"1us.."`
	// LongestWait is the expected wait from which a call is refused in its caller's handler, though it has no deadline.
	LongestWait Duration `default:"10s" draw:"1us.."`
	// UnansweredCalls is the pool of a group's unanswered calls. A caller begins no client's call while those of its
	// calls that wait long are over its share.
	UnansweredCalls Count `default:"8192" draw:"1.."`
	// RecheckInterval is how soon such a caller gets another turn, if it has no outcome before.
	RecheckInterval Duration `default:"50ms" draw:"100us.."`
	// LongestHold is the time after which it begins one client's call all the same.
	LongestHold Duration `default:"1s" draw:"1ms.."`
	// ReserveCalls is how many of UnansweredCalls each caller may always have.
	ReserveCalls Count `default:"4" draw:"1.."`

	// Streams.

	// StreamShareBytes is how much of a service's messages may wait for a long stream before it sits out its turns.
	StreamShareBytes Bytes `default:"256KiB" draw:"1B.."`
	// Stalled is how long a group may acknowledge none of a stream before it is taken not to be answering. If it does answer,
	// and yet a slice has waited as long, gateways are told of that wait.
	Stalled Duration `default:"1s" draw:"1ms.."`
	// BacklogBytes is the backlog toward such a group at which new calls to it are refused. Toward one that answers, only
	// those of callers with over StreamShareBytes unanswered are. Large replies wait from twice that backlog. In a large grid
	// calls are refused sooner, so that what all groups hold for one fits in its WaitingBytes.
	BacklogBytes Bytes `default:"32MiB" draw:"1B.."`
	// CreditTTL is for how long after a group's last acknowledgement calls to it are not refused sooner for the size of the grid.
	CreditTTL Duration `default:"250ms" draw:"1us.."`
	// RoomInterval is how often a service looks whether the replies of the calls that it has set aside have room.
	RoomInterval Duration `default:"50ms" draw:"5ms.."`
	// SmallReplyBytes is the size of a reply that doesn't wait for room, and is not refused for a full disk.
	SmallReplyBytes Bytes `default:"4KiB" draw:"64B.."`

	// Timers and outcomes whose handlers fail.

	// TimerRetry is how long one waits after its first failure, and all of a service's timers after one for full disks.
	TimerRetry Duration `default:"1s" draw:"10ms.."`
	// LongestRetry is the wait at which that stops doubling.
	LongestRetry Duration `default:"1m" draw:"10ms.."`

	// Sharing an entry's time, as measured by fuel.

	// DefaultWork is how long the handlers of one entry may run. A leader may allow more.
	DefaultWork Duration `default:"3ms" draw:"1us.."`
	// TurnWork is how long one service runs before the next has its turn.
	TurnWork Duration `default:"100us" draw:"1us.."`
	// MaxTurns is how many turns in a row a service gets, if its backlog is far above the average.
	MaxTurns Count `default:"64" draw:"1.."`
	// RoundBytes is what a shard may send before its round ends. Until then no limit of the group's knows of it.
	RoundBytes Bytes `default:"256KiB" draw:"1B.."`
	// CPUBurst is how far ahead of its quota of CPU a tenant may be before its clients are refused. At twice that, its services wait.
	CPUBurst Duration `default:"1s" draw:"10ms.."`
	// QuotaReport is the least time between a group's reports of one tenant's bytes and CPU.
	QuotaReport Duration `default:"100ms" draw:"1ms.."`
	// QuotaGrace is how far timers, outcomes and services' calls may go beyond a quota of bytes, if that is more than an eighth of it.
	QuotaGrace DiskBytes `default:"1MiB" draw:"1B.."`
	// LookupWait is how long a service waits for the registry to say whether an address exists. It allows for an election.
	LookupWait Duration `default:"1s" draw:"10ms.."`
	// RestTime is how soon a service that has work, and is being held back, gets another turn.
	RestTime Duration `default:"1ms" draw:"100us..20ms"`

	// LongStep is the charge beyond which one step makes its service count as slow.
	LongStep Duration `default:"3ms" draw:"1us.."`
	// SlowSteps is for how long it does: this many times the step's charge.
	SlowSteps Count `default:"100" draw:"1.."`
	// Crowd is how many services may wait, while one counts as slow, before the others' handlers run on trial.
	Crowd Count `default:"8" draw:"1.."`
	// LeastOvertime is how much time a service must have taken beyond twice its charge, for the leader to log that.
	LeastOvertime Duration `default:"5ms" draw:"10us.."`
	// FactorHalfLife is the time after which the factor that overtime puts on a service's charges is halved.
	FactorHalfLife Duration `default:"1s" draw:"1ms.."`
	// HoldUp is the overtime from which a service also rests: for as long again, for each HoldUp in that. Beyond four, only those in its longest step count.
	HoldUp Duration `default:"100ms" draw:"20ms.."`
	// LongHoldUp is the overtime that every replica remembers until it is logged, in case the leader changes first.
	LongHoldUp Duration `default:"1s" draw:"20ms.."`
	// LongestRest is how long it rests at most.
	LongestRest Duration `default:"1m" draw:"1ms.."`

	// Sharing the disk's time, while checkpoints are behind.

	// KiBWriteTime is what a service is charged for each KiB that it writes, which sets the rate that it may always have.
	KiBWriteTime Duration `default:"4ms" draw:"1us..1s"`
	// WriteBurst is how much of that it may owe, and still take its turns.
	WriteBurst Duration `default:"1s" draw:"1ms.."`

	// Housekeeping.

	// TaskWork is the charge at which a step stops dropping outcomes, or copying a deleted service's records.
	TaskWork Duration `default:"2ms" draw:"1us.."`
	// SweepGrain is what the times of sweeps are rounded to. They share entries, so an idle group makes few.
	SweepGrain Duration `default:"100ms" draw:"1us..1s"`
	// SweepRest is the time between the sweeps of one service, each of which reads all its records.
	SweepRest Duration `default:"2s" draw:"1ms.."`
	// SweepItems is how many records of one kind a sweep deals with before it lets calls run.
	SweepItems Count `default:"1024" draw:"1.."`
	// TidyRecords is how many records are written back in one step before a checkpoint.
	TidyRecords Count `default:"1024" draw:"1.."`
	// ModuleBudget is the memory for a group's modules, unless an operator has set another. A Go module counts for about
	// 10 MiB. With too little, nothing could be deployed: the simulated operator sets the smaller ones.
	ModuleBudget Bytes `default:"8GiB" draw:"256MiB.."`
	// ManyModules is the number of modules from which a group keeps the services of each in one shard, and runs them in a row.
	ManyModules Count `default:"24" draw:"1.."`
	// ServicesTogether is how many services of one module it keeps so.
	ServicesTogether Count `default:"12" draw:"1.."`
	// MaxPrograms is how many idle instances of modules are kept. Others are made again when needed.
	MaxPrograms Count `default:"4096" draw:"1.."`
	// ProgramBytes is the memory that modules and their instances may hold beyond what they count for in the budget.
	ProgramBytes Bytes `default:"384MiB" draw:"1B.."`
	// ModuleIdle is how long a module must have been unused to be unloaded before one that is in use.
	ModuleIdle Duration `default:"10s" draw:"1ms.."`
	// ModuleTurn is how long a module stays loaded at least, while others wait for its place.
	ModuleTurn Duration `default:"100ms" draw:"1ms.."`
	// MaxLoans is how many instances a shard holds at once.
	MaxLoans Count `default:"32" draw:"1.."`
}
