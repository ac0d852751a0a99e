package transfer

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A Verifier reads copies back from the replica's own disk, and compares them with the sums that their sources
// claim for them. That checks the whole path: the source's checkpoints, every page, the ingests and the changes.
//
// A copy is summed while it is written (store/keptsum.go). Unless it is tiny, or the replica has restarted, only the keys that have changed since are read.
type Verifier struct {
	Store     *store.Store
	Lane      world.Lane
	Limits    *limits.Transfer
	StepBytes int // that it reads before it lets other work have the lane
	Event     func(name string)

	read    atomic.Int64
	awaited atomic.Uint64 // see SetAwaited

	mu      sync.Mutex
	fetched map[store.SpaceID]*fetched
}

// fetched is a copy as it was when its last page had landed.
type fetched struct {
	snapshot *store.Snapshot
	sum      store.Sum
}

// Remember keeps a copy that has just been fetched as it is, for a while, since a checkpoint may add to it before it is verified.
func (v *Verifier) Remember(space store.SpaceID, at store.Progress) {
	if stale := v.take(space); stale != nil {
		stale.snapshot.Close()
	}
	if !at.HasSum || !v.Limits.ReadBackBytes.Exceeded(at.Sum.Bytes) {
		return
	}
	snapshot, err := v.Store.PinSpace(space)
	if err != nil {
		return
	}
	_ = snapshot.OpenTables(at.Sum) // the store keeps its failure
	f := &fetched{snapshot, at.Sum}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.fetched == nil {
		v.fetched = map[store.SpaceID]*fetched{}
	}
	v.fetched[space] = f
	v.Lane.After(v.Limits.ImageTimeout.Get(), func() {
		snapshot.Close()
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.fetched[space] == f {
			delete(v.fetched, space)
		}
	})
}

func (v *Verifier) take(space store.SpaceID) *fetched {
	v.mu.Lock()
	defer v.mu.Unlock()
	f := v.fetched[space]
	delete(v.fetched, space)
	return f
}

// addsUp reports whether a claim is true by what was summed while its copy was fetched. If not, only reading all of it can tell.
func (v *Verifier) addsUp(claim host.Claim) bool {
	f := v.take(claim.Space)
	if f == nil {
		return false
	}
	defer f.snapshot.Close()
	changed, added := sumChanges(claim.Changes)
	replaced, err := f.snapshot.SumOfKeys(claim.Space, slices.Sorted(maps.Keys(changed)))
	return err == nil && claim.Whole && f.sum.Plus(added).Minus(replaced) == claim.Sum
}

// Scrub reads every block of a copy of so many bytes, and calls done on its own lane if none is damaged. It may be called from any lane.
func (v *Verifier) Scrub(space store.SpaceID, bytes int64, done func()) {
	scrub := &store.Scrub{Store: v.Store, Space: space, Bytes: bytes}
	var step func()
	step = func() {
		if more, err := scrub.Step(v.Limits.ScrubStepBytes.Use()); more {
			v.Lane.Do(step)
		} else if err == nil {
			done()
		}
	}
	v.Lane.Do(step)
}

// BytesRead returns how much it has ever read. It may be called from any lane.
func (v *Verifier) BytesRead() int64 { return v.read.Load() }

// A Verdict says whether a claim is true.
type Verdict struct {
	host.Claim
	Matches bool
}

// Verify checks claims against a snapshot of the disk, smallest first, and then closes
// the snapshot. It may be called from any lane, and calls done on its own, for several small claims at a time. If the store fails or is replaced
// meanwhile, done is not called.
func (v *Verifier) Verify(snapshot *store.Snapshot, claims []host.Claim, done func([]Verdict)) {
	slices.SortStableFunc(claims, func(a, b host.Claim) int { return cmp.Compare(a.Sum.Bytes, b.Sum.Bytes) })
	var total store.Sum
	var from []byte
	var changed map[string]store.Sum
	var verdicts []Verdict
	var untoldBytes int64
	conclude := func(matches bool) {
		claim := claims[0]
		verdicts, untoldBytes = append(verdicts, Verdict{claim, matches}), untoldBytes+claim.Sum.Bytes
		if len(claims) == 1 || v.Limits.LongVerifyStepBytes.Exceeded(int(untoldBytes+claims[1].Sum.Bytes)) {
			done(verdicts)
			verdicts, untoldBytes = nil, 0
		}
		if matches && v.Limits.RememberVerifiedBytes.Exceeded(claim.Sum.Bytes) {
			_ = snapshot.MarkVerified(claim.Space) // without the mark, a restart only costs another reading
		}
		claims = claims[1:]
	}
	read := func(claim host.Claim) error {
		if from == nil {
			changed, total = sumChanges(claim.Changes)
		}
		sum, next, err := snapshot.Sum(claim.Space, from, v.stepBytes(claim), changed)
		v.read.Add(sum.Bytes)
		if total, from = total.Plus(sum), next; err == nil && next == nil {
			conclude(total == claim.Sum)
		}
		return err
	}
	var step func()
	step = func() {
		var err error
		if from == nil && v.addsUp(claims[0]) {
			v.Event("copy verified by its changes alone")
			conclude(true)
		} else {
			err = read(claims[0])
		}
		if err != nil || len(claims) == 0 {
			snapshot.Close()
			return
		}
		v.Lane.Do(step)
	}
	v.Lane.Do(step)
}

// SetAwaited says, from any lane, at which move's takeover the state machine has stopped, or 0.
func (v *Verifier) SetAwaited(move grid.MoveID) { v.awaited.Store(uint64(move)) }

// stepBytes lengthens the steps if they would be too many, since each waits for its turn on the lane. A copy for which the state
// machine has stopped takes the longest: until it is verified the replica isn't ready, and falls behind with the next moves.
func (v *Verifier) stepBytes(claim host.Claim) int {
	if uint64(claim.Move) == v.awaited.Load() {
		return max(v.StepBytes, v.Limits.LongVerifyStepBytes.Use())
	}
	steps := v.Limits.VerifySteps.Clamp(int(claim.Sum.Bytes)/v.StepBytes + 1)
	return max(v.StepBytes, v.Limits.LongVerifyStepBytes.Clamp(int(claim.Sum.Bytes)/steps))
}

// sumChanges returns the sum of each changed key's last pair, and of all of them.
func sumChanges(batches [][]byte) (changed map[string]store.Sum, total store.Sum) {
	changed = map[string]store.Sum{}
	for _, batch := range batches {
		_ = store.EachChange(batch, func(key, value []byte, present bool) error { // what is malformed makes the sum wrong
			var sum store.Sum
			if present {
				sum = store.SumOf(key, value)
			}
			total = total.Plus(sum).Minus(changed[string(key)])
			changed[string(key)] = sum
			return nil
		})
	}
	return changed, total
}
