// Package record keeps a service's records: tables that live in memory, and are written back to the service's space in the store.
//
// Every call changes four records, and most are gone or changed again within milliseconds. So they reach the store only at a
// checkpoint, or at the end of each entry while the service is being moved. Replicas checkpoint at different moments, so a
// service's space is the same on all of them only just after its tables were saved.
package record

import "meridian/internal/storage/store"

// The first byte of a key in a service's space. The pairs from TagCallee on are also in memory.
const (
	TagRetryBody      = '_' // of an outcome that awaits a retry
	TagRetained       = '`' // the copy of an outcome that was sent to a service
	TagOverdue        = 'a' // a client's outcome that has outlived its TTL
	TagWatermark      = 'b'
	TagWatermarkOrder = 'c'
	TagData           = 'd' // the service's own keys
	TagOutcome        = 'e' // of a client's call
	TagCallee         = 'f'
	TagHead           = 'h'
	TagUsage          = 'i'
	TagMigrated       = 'j' // which alone of these is not in memory
	TagCaller         = 'l'
	TagPending        = 'p'
	TagRequest        = 'q' // to the outside. It has a pending call too
	TagProgress       = 'r' // of that
	TagSession        = 's'
	TagTimer          = 't'
	TagRetry          = 'u'
	TagTimeout        = 'v' // a ticket's timer
	TagTicket         = 'w'
	TagOwner          = 'y' // the instance that has a ticket
	TagCheck          = 'x' // of whether a ticket's client has left
)

// Pairs are those of one service in the store. Each change goes into the service's sum, and to a move that is under way.
type Pairs interface {
	// Get returns a value that is valid until the next use of the store.
	Get(key []byte) ([]byte, bool)
	Scan(from, to []byte, visit func(key, value []byte) bool)
	// Fetch asks the processor for the pairs of some keys.
	Fetch(keys [][]byte)
	// Write replaces a pair whose sum the caller knows, and returns the new sum.
	Write(key, value []byte, old store.Sum) store.Sum
	// Insert is Write for a key that has no value. If it is erased before the next checkpoint, it never reaches the disk.
	Insert(key, value []byte)
	Erase(key []byte, old store.Sum)
	// Tracked reports whether a record that is removed must be erased even if this replica never stored it.
	Tracked() bool
}

// A Space is what all the tables of one service share.
type Space struct {
	Pairs
	*Scratch
	Unsaved int // records that have changed since they were last written
}

// Scratch is for encoding one pair. Services that never run at the same time share one.
type Scratch struct {
	Key, Value []byte
	keys       [store.FetchKeys][]byte
}
