package host

import (
	"cmp"
	"time"

	"meridian/internal/sandbox"
)

// What one service may use.
const (
	maxEffectBytes = 8 << 20 // that one handler writes, overwrites and sends
	maxEffects     = 1024    // calls, replies and timers of one handler
	maxTimers      = 1024
	maxTimerBytes  = 4 << 10 // of a timer's name, method and body
	maxNoteBytes   = 4 << 10 // of a call's outcome handler and context
	maxTickets     = 1 << 16 // replies that it has put off
	maxSessions    = 1 << 17
	maxSavedBytes  = 256 << 20 // of outcomes kept for clients

	maxCallsToOne = 4096 // unanswered, from one caller to one callee
	maxBytesToOne = 16 << 20
	// Past manyCalls, a caller's remaining room is kept for callees that are answering, so that stuck ones
	// can't use it all.
	manyCalls = 16384
	fewCalls  = 256
	maxCalls  = 65536
	stalled   = time.Second // a stream whose oldest slice is this old
)

// What a group holds for others.
const (
	maxGroupCallsToOne = 1 << 17 // unanswered, from all its services to one callee
	maxGroupBytesToOne = 64 << 20
	smallReplyBytes    = 4 << 10 // a reply this small always has room: its call reserved that

	// Clients' calls are refused while this much waits for their service, or in the whole group.
	maxMailboxMessages = 1 << 16
	maxMailboxBytes    = 32 << 20
	maxWaitingBytes    = 128 << 20

	longMailbox     = 1024      // messages
	maxRepliesBytes = 256 << 20 // with this much in its mailbox, a caller gets no large replies

	minFreeBytes = 256 << 20 // with less on the disk, no service may grow but by an outcome
	reserveBytes = 64 << 20  // and with less than this, none may make a call, and so get more outcomes
)

// DefaultWork is how long, by their fuel, the handlers of one entry may run. A leader may allow more.
const DefaultWork = 3 * time.Millisecond

// How that is shared, in fuel.
const (
	turnWork = 100 * sandbox.FuelPerMicrosecond // for one service before the next has its turn
	stepWork = 1 * sandbox.FuelPerMicrosecond   // charged for each message beside its handler
)

// roundBytes is what a crew may send before its round ends. Until then no limit of the group's knows of it.
const roundBytes = 256 << 10

// How a move is paced.
const (
	changesBytes   = 256 << 10 // of one Changes message, and so of what is sent in a freeze
	changesPerMs   = 16        // keys of old journal that a group sends, beyond keeping up with new writes
	beginRecords   = 1024      // that one entry spends on beginning moves: an order of hundreds is spread over many
	maxJournalKeys = 1 << 21
	paceInterval   = 250 * time.Millisecond // between looks at whether the journal is shrinking
	maxSlowdown    = 10                     // steps, each of which halves a service's share
	lingerTime     = 35 * time.Second       // that an old copy is kept for replicas that missed it
)

// Limits are those that a grid may set. All replicas must have the same. Zero means the default.
type Limits struct {
	// StoredBytes is the most that one service may store.
	StoredBytes int64
	// SmallBytes is the size up to which a service moves through the logs, with no bulk copy.
	SmallBytes int64
	// BacklogBytes is the backlog toward one group at which new calls to it are refused.
	BacklogBytes int
	// WindowBytes is the backlog toward a destination at which its Changes are held back.
	WindowBytes int
	// WindowCalls is how many unanswered calls any service may have while its group is behind.
	WindowCalls int
	// ForgetAfter is how long an ordering record lies idle before its caller is asked about it.
	ForgetAfter time.Duration
}

func (l Limits) withDefaults() Limits {
	return Limits{
		StoredBytes:  cmp.Or(l.StoredBytes, 8<<30),
		SmallBytes:   cmp.Or(l.SmallBytes, 48<<10),
		BacklogBytes: cmp.Or(l.BacklogBytes, 32<<20),
		WindowBytes:  cmp.Or(l.WindowBytes, 2<<20),
		WindowCalls:  cmp.Or(l.WindowCalls, 64),
		ForgetAfter:  cmp.Or(l.ForgetAfter, 30*time.Second),
	}
}
