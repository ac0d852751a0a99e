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

	// What one service may hold.

	// StoredBytes is how much it may store.
	StoredBytes DiskBytes `default:"8GiB" draw:"4KiB.."`
	// MaxTimers is how many timers it may have.
	MaxTimers Count `default:"1024" draw:"1.."`
	// MaxTickets is how many replies it may put off.
	MaxTickets Count `default:"65536" draw:"1.."`
	// MaxSessions is how many clients' sessions it keeps. Further ones are refused.
	MaxSessions Count `default:"131072" draw:"1.."`
	// MaxSavedBytes is how many bytes of outcomes it keeps for clients. Further calls are refused.
	MaxSavedBytes DiskBytes `default:"256MiB" draw:"1B.."`
	// MaxHeldAttempts is how many attempts at one client's call it holds while it waits for a lower number.
	MaxHeldAttempts Count `default:"8" draw:"1.."`
	// HeldOutcomeBytes is the size up to which an outcome waits in memory for a checkpoint, which it will usually not
	// live to see.
	HeldOutcomeBytes Bytes `default:"1KiB" draw:"1B.."`
	// ForgetAfter is how long an ordering record lies idle before its caller is asked about it.
	ForgetAfter Duration `default:"30s" draw:"50ms.."`

	// Unanswered calls between services.

	// MaxCallsToOne is how many one caller may have to one callee.
	MaxCallsToOne Count `default:"4096" draw:"1.."`
	// MaxBytesToOne is the same in bytes.
	MaxBytesToOne Bytes `default:"16MiB" draw:"1B.."`
	// MaxGroupCallsToOne is how many all of a group's services may have to one callee.
	MaxGroupCallsToOne Count `default:"131072" draw:"1.."`
	// MaxGroupBytesToOne is the same in bytes.
	MaxGroupBytesToOne Bytes `default:"64MiB" draw:"1B.."`
	// ManyCalls is the number past which a caller's remaining room is kept for callees that are answering, so that
	// stuck ones can't use it all.
	ManyCalls Count `default:"16384" draw:"1.."`
	// FewCalls is how many it may then have to each of those.
	FewCalls Count `default:"256" draw:"1.."`
	// MaxCalls is how many it may then have in all.
	MaxCalls Count `default:"65536" draw:"1.."`
	// BacklogBytes is the backlog toward one group at which new calls to it are refused. Large replies are at twice
	// that.
	BacklogBytes Bytes `default:"32MiB" draw:"1B.."`
	// Stalled is the age of a stream's oldest slice at which its group is taken not to be answering.
	Stalled Duration `default:"1s" draw:"1ms.."`

	// Mailboxes.

	// MaxMailboxMessages is how many messages may wait for a service before its clients' calls are refused.
	MaxMailboxMessages Count `default:"65536" draw:"1.."`
	// MaxMailboxBytes is the same in bytes.
	MaxMailboxBytes Bytes `default:"32MiB" draw:"1B.."`
	// MaxWaitingBytes is the same for a whole group.
	MaxWaitingBytes Bytes `default:"128MiB" draw:"1B.."`
	// LongMailbox is the length from which a message is copied, so that it doesn't keep its whole entry in memory.
	LongMailbox Count `default:"1024" draw:"1.."`
	// SmallReplyBytes is the size of a reply that always has room, because its call reserved that.
	SmallReplyBytes Bytes `default:"4KiB" draw:"64B.."`
	// MaxRepliesBytes is the size of a mailbox at which its service gets no larger replies.
	MaxRepliesBytes Bytes `default:"256MiB" draw:"1B.."`

	// Full disks.

	// TimerRetry is how long a service's timers wait after a full disk may have made one fail.
	TimerRetry Duration `default:"1s" draw:"10ms.."`

	// Sharing an entry's time, as measured by fuel.

	// DefaultWork is how long the handlers of one entry may run. A leader may allow more.
	DefaultWork Duration `default:"3ms" draw:"1us.."`
	// TurnWork is how long one service runs before the next has its turn.
	TurnWork Duration `default:"100us" draw:"1us.."`
	// RoundBytes is what a crew may send before its round ends. Until then no limit of the group's knows of it.
	RoundBytes Bytes `default:"256KiB" draw:"1B.."`
	// RestTime is how soon a service that has work, and is being held back, gets another turn.
	RestTime Duration `default:"1ms" draw:"100us..20ms"`

	// Overload.

	// BehindAfter is how long every entry must have left calls waiting for the group to count as behind.
	BehindAfter Duration `default:"100ms" draw:"1us.."`
	// WindowCalls is how many unanswered calls any service may have while its group is behind.
	WindowCalls Count `default:"64" draw:"1.."`
	// WindowLife is the time after which a full window widens.
	WindowLife Duration `default:"1s" draw:"1ms.."`

	// Housekeeping.

	// SweepGrain is what the times of sweeps are rounded to. They share entries, so an idle group makes few.
	SweepGrain Duration `default:"100ms" draw:"1us..1s"`
	// SweepRest is the time between the sweeps of one service, each of which reads all its records.
	SweepRest Duration `default:"2s" draw:"1ms.."`
	// SweepItems is how many records of one kind a sweep deals with before it lets calls run.
	SweepItems Count `default:"1024" draw:"1.."`
	// TidyRecords is how many records are written back in one step before a checkpoint.
	TidyRecords Count `default:"1024" draw:"1.."`
	// MaxPrograms is how many modules' instances are kept. Others are loaded again when needed.
	MaxPrograms Count `default:"96" draw:"1.."`
	// MaxLoans is how many of those a crew holds at once.
	MaxLoans Count `default:"8" draw:"1.."`
}
