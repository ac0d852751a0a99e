package transfer

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/statemachine/host"
	"meridian/internal/storage/store"
)

// A Verifier reads copies back from the replica's own disk, and compares them with the sums that their sources
// claim for them. That checks the whole path: the source's checkpoints, every page, the ingests and the changes.
type Verifier struct {
	Store     *store.Store
	Lane      world.Lane
	Limits    *limits.Transfer
	StepBytes int // that it reads before it lets other work have the lane

	read atomic.Int64
}

// BytesRead returns how much it has ever read. It may be called from any lane.
func (v *Verifier) BytesRead() int64 { return v.read.Load() }

// Verify checks claims against a snapshot of the disk, smallest first, and then closes
// the snapshot. It may be called from any lane, and calls done on its own. If the store fails or is replaced
// meanwhile, done is not called.
func (v *Verifier) Verify(snapshot *store.Snapshot, claims []host.Claim, done func(claim host.Claim, matches bool)) {
	slices.SortStableFunc(claims, func(a, b host.Claim) int { return cmp.Compare(a.Sum.Bytes, b.Sum.Bytes) })
	var total store.Sum
	var from []byte
	var changed map[string]store.Sum
	var step func()
	step = func() {
		claim := claims[0]
		if from == nil {
			changed, total = sumChanges(claim.Changes)
		}
		sum, next, err := snapshot.Sum(claim.Space, from, v.stepBytes(claim), changed)
		v.read.Add(sum.Bytes)
		if total, from = total.Plus(sum), next; err == nil && next == nil {
			done(claim, total == claim.Sum)
			if total == claim.Sum && v.Limits.RememberVerifiedBytes.Exceeded(total.Bytes) {
				_ = snapshot.MarkVerified(claim.Space) // without the mark, a restart only costs another reading
			}
			claims = claims[1:]
		}
		if err != nil || len(claims) == 0 {
			snapshot.Close()
			return
		}
		v.Lane.Do(step)
	}
	v.Lane.Do(step)
}

// stepBytes lengthens the steps if they would be too many, since each waits for its turn on the lane.
func (v *Verifier) stepBytes(claim host.Claim) int {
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
