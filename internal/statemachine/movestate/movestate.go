// Package movestate names the states of a move at its two ends, and the steps between them. control.proto has the messages
// that cause those steps, and the packages departure and arrival, under host, take them.
package movestate

import (
	"fmt"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A Source is the state of a move in the group that the service leaves. The registry's abort ends any state, and its commit ends Sealed.
type Source uint8

const (
	// Staging means that the destination is making a copy ahead of the order.
	Staging Source = iota
	// Staged means that it has one, and now fetches only what each checkpoint changes.
	Staged
	// Offering means that the destination's replicas are fetching rounds, if the service is large enough for any.
	Offering
	// Near means that little is left to fetch, and the mirror waits for an entry with time to start it.
	Near
	// Mirroring means that writes are recorded, and held until the copies have reached the mirror's start.
	Mirroring
	// Draining means that the writes which were held are being sent.
	Draining
	// Following means that each entry's writes are sent at once, while the destination compares its copies with the digest.
	Following
	// Verified means that the copies match. A batch that empties the backlog just as the registry has answered is the last.
	Verified
	// Frozen means that the service doesn't run. It is sealed when that entry ends. Only an earlier release has saved this state.
	Frozen
	// Sealed means that the final digest has been sent, so the move may have been committed.
	Sealed
	// Abandoned means that the source has asked the registry to abort, and will never freeze.
	Abandoned
)

var sourceSteps = [...][]Source{
	Staging:   {Staged, Offering, Near, Abandoned}, // the destination may hear first that the move is to be finished
	Staged:    {Offering, Near, Abandoned},
	Offering:  {Near},
	Near:      {Mirroring},
	Mirroring: {Draining, Abandoned},
	Draining:  {Following, Verified, Abandoned},
	Following: {Verified, Abandoned},
	Verified:  {Frozen, Abandoned},
	Frozen:    {Sealed},
	Sealed:    nil,
	Abandoned: nil,
}

// Enter takes a step. It panics if there is no such step.
func (s *Source) Enter(next Source) { enter(s, next, sourceSteps[*s]) }

// IsStaged reports whether the move waits for the order to finish it.
func (s Source) IsStaged() bool { return s <= Staged }

// IsSending reports whether the service runs, and its writes are being sent.
func (s Source) IsSending() bool { return Draining <= s && s <= Verified }

// IsFrozen reports whether the service has stopped.
func (s Source) IsFrozen() bool { return s == Frozen || s == Sealed }

// A Destination is the state of a move in the group that the service goes to. The registry's abort ends any state, and its commit ends Prepared.
type Destination uint8

const (
	// FetchingAhead means that the replicas are making their copies ahead of the order.
	FetchingAhead Destination = iota
	// KeepingFresh means that enough of them have verified one, and now fetch what each of the source's checkpoints changes.
	KeepingFresh
	// Fetching means that they fetch rounds until little is left.
	Fetching
	// AwaitingMirror means that the source has been told so.
	AwaitingMirror
	// FinishingCopy means that they are bringing their copies up to the mirror's start.
	FinishingCopy
	// Verifying means that the source's writes are being applied, and each replica compares its copy with their digest.
	Verifying
	// AwaitingSeal means that enough of the copies match, and the source may freeze.
	AwaitingSeal
	// Prepared means that all writes have come, and the registry has been told that it may commit.
	Prepared
	// Refused means that the registry has been asked to abort.
	Refused
)

var destinationSteps = [...][]Destination{
	FetchingAhead:  {KeepingFresh, Fetching, Refused},
	KeepingFresh:   {Fetching, Refused},
	Fetching:       {AwaitingMirror, Refused},
	AwaitingMirror: {FinishingCopy, Verifying, Refused}, // a small service has no copy: all of it comes as writes
	FinishingCopy:  {Verifying, Refused},
	Verifying:      {AwaitingSeal, Prepared, Refused}, // a seal that comes early must not stop the group: a replica verifies its copy before it uses it
	AwaitingSeal:   {Prepared, Refused},
	Prepared:       nil,
	Refused:        nil,
}

// Enter takes a step. It panics if there is no such step.
func (d *Destination) Enter(next Destination) { enter(d, next, destinationSteps[*d]) }

// IsStaged reports whether the move waits for the order to finish it.
func (d Destination) IsStaged() bool { return d <= KeepingFresh }

// IsFollowing reports whether the source's writes are arriving through the log, or all have.
func (d Destination) IsFollowing() bool { return Verifying <= d && d <= Prepared }

func enter[S ~uint8](state *S, next S, allowed []S) {
	if !slices.Contains(allowed, next) {
		panic(fmt.Sprintf("movestate: a %T has no step from %d to %d", next, *state, next))
	}
	*state = next
}

// InOrder returns the moves of a map in an order that all replicas share.
func InOrder[V any](moves map[grid.MoveID]V) []grid.MoveID {
	if len(moves) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(moves))
}

// GiveUp returns the message by which either end asks the registry to abort a move.
func GiveUp(move grid.MoveID, reason string) *control.Message {
	return &control.Message{Kind: &control.Message_Failed{Failed: &control.Failed{Move: uint64(move), Reason: reason}}}
}
