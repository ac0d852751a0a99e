// Package budgets counts what services use of their group: time, disk space, and memory for records.
//
// Each shard has a [Ledger], and each of its services an [Account] in it. Budgets decide the order of turns and what is refused,
// so nothing that differs between replicas may go into them.
package budgets

import (
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// The prices of the host's work, in fuel.
const (
	StepWork      = 1 * sandbox.FuelPerMicrosecond  // each message, beside its handler
	OutcomeWork   = 1 * sandbox.FuelPerMicrosecond  // reading or dropping a saved outcome
	RecordWork    = 2 * sandbox.FuelPerMicrosecond  // making a record that lasts, or ending or copying one
	ReviewWork    = sandbox.FuelPerMicrosecond / 16 // looking at a record
	ReadByteWork  = 2
	UndoByteWork  = 4  // of a value that a handler replaces: it is read, summed, kept, and maybe put back
	WriteByteWork = 10 // that is stored or sent
)

// Pools say how full the group was when the round began. The shards may run side by side, so none sees what the others take meanwhile.
type Pools struct {
	Records    admission.Pool // without the stranded calls: see Account.Stranded
	AllRecords admission.Pool
	Disk       diskspace.Usage
}

// A Ledger adds up what the services of one shard use.
type Ledger struct {
	Env    *machine.Env
	Limits *limits.Host
	Pools  *Pools

	Charged int64 // fuel, in the step at hand, beside its handler's
	Written int64 // bytes added to the store in this round

	RecordBytes int // of the accounts, when each was last settled
	Unanswered  int // calls that its services have made
}

// Charge adds to the cost of the step at hand.
func (l *Ledger) Charge(work, byteWork int) { l.Charged += int64(work + byteWork) }

// TasksDone reports whether the step at hand should leave the rest of its housekeeping to a later one.
func (l *Ledger) TasksDone() bool {
	return l.Limits.TaskWork.Reached(time.Duration(l.Charged / (sandbox.FuelPerMicrosecond / int64(time.Microsecond))))
}

// DiskAllows reports whether the disks have space for a rank, after what this shard has written in its round.
func (l *Ledger) DiskAllows(rank diskspace.Rank) bool { return l.Pools.Disk.Spare(rank) >= l.Written }

// HistoryBytes returns how much disk a service may fill with each kind of record that it keeps only in case somebody asks
// again. That shrinks before the disks refuse anything.
func (l *Ledger) HistoryBytes() int64 {
	if l.Pools.Disk.Low() {
		return l.LeastHistoryBytes()
	}
	return l.Limits.HistoryBytes.Get()
}

// LeastHistoryBytes is HistoryBytes on disks that are nearly full.
func (l *Ledger) LeastHistoryBytes() int64 {
	return min(l.Limits.HistoryBytes.Get(), int64(l.Limits.ReserveBytes.Get()))
}
