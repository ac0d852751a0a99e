package budgets

import (
	"errors"

	"meridian/internal/platform/admission"
)

// A Kind is a kind of record.
type Kind uint8

const (
	Calls   Kind = iota // that are unanswered, with their bodies
	Retries             // outcomes whose handlers have failed
	Timers
	Tickets
	Sessions
	Callers
	Callees
	kinds
)

// What each record is charged beyond its own bytes.
const (
	PeerBytes    = 128 // a caller or a callee
	SessionBytes = 128
	TicketBytes  = 128
	TimerBytes   = 128
	RequestBytes = 256 // beside CallBytes, for a call to the outside
	CallBytes    = 256 // it covers a small reply too, which therefore always has room
)

// An Account is the memory that one service holds for records.
type Account struct {
	*Ledger
	total, settled int
	// Siblings counts the services of its tenant in the group. It is nil until the service has joined those.
	Siblings *int
	// StrandedBytes is the charge for its calls that were stranded, when those were last counted.
	StrandedBytes int
	held          [kinds]int
	instances     map[string]Holding // of a partition: those that hold any
}

// Reserve charges bytes for a record. It never refuses: whoever may be refused asks Fits or Allows first.
func (a *Account) Reserve(kind Kind, bytes int) {
	a.held[kind] += bytes
	a.total += bytes
}

// Release gives back what Reserve has charged.
func (a *Account) Release(kind Kind, bytes int) { a.Reserve(kind, -bytes) }

// Held returns the charge for the records of one kind.
func (a *Account) Held(kind Kind) int { return a.held[kind] }

// Total returns the charge for all records.
func (a *Account) Total() int { return a.total }

// Settle brings the ledger up to date with the account.
func (a *Account) Settle() {
	a.RecordBytes += a.total - a.settled
	a.settled = a.total
}

// Close takes the account out of its ledger.
func (a *Account) Close() {
	a.RecordBytes -= a.settled
	a.settled = 0
}

// Fits reports whether the service may have more bytes of one kind.
func (a *Account) Fits(kind Kind, more int) bool { return a.Allows(a.held[kind], a.held[kind], more) }

// Allows reports whether the service may have more bytes of a kind of which it holds some already. Each kind has a reserve of
// its own. Beyond that, no part of the records may take more than half of the service's share, so that its sessions, or its
// calls to one callee that is stuck, leave room for all else that it does.
func (a *Account) Allows(ofKind, part, more int) bool {
	return a.fitsIn(&a.Pools.Records, ofKind, a.total-a.Stranded()+part, more)
}

// AllowsStranded is Allows for a call to a group that doesn't answer, or to an overdue callee.
func (a *Account) AllowsStranded(ofKind, part, more int) bool {
	return a.fitsIn(&a.Pools.AllRecords, ofKind, a.total+part, more)
}

func (a *Account) fitsIn(pool *admission.Pool, ofKind, held, more int) bool {
	if ofKind+more <= pool.Reserve || held < pool.Share() || held+more <= pool.EqualPart() {
		return true
	} else if a.Siblings != nil && held+more <= pool.For(*a.Siblings).EqualPart() {
		return true
	}
	a.Limits.RecordBytes.Use()
	return false
}

// Stranded returns the charge for the service's calls to groups that don't answer, and to the one overdue callee that owes it most.
// They count against further calls of those kinds, and against nothing else. A small call takes far more of the records than of the
// stream, so they could fill the pool before the stream's bound stopped them, and a forgotten reply stays until it is abandoned.
// The records may thus take up to twice as much meanwhile.
func (a *Account) Stranded() int { return min(a.StrandedBytes, a.held[Calls]) }

// ErrNoRoomToReply stops a handler whose large reply its caller can't take yet.
var ErrNoRoomToReply = errors.New("no room for a large reply toward the caller")
