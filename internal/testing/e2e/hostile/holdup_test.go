//go:build slow

package hostile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/wasm"
)

const (
	ringBytes = 64 << 20
	// linkAt is the place of the link in each line of 64 bytes.
	linkAt = 60
	// A lap is 32 dependent loads, and costs about 105 fuel.
	lapsOfAHandler = 900_000
	// With its misses, a lap costs about 6,700.
	paidLapsOfAHandler = 14_000
	paidLapsOfAStart   = 64_000
	lapsOfAStart       = 4_400_000
)

// linkRing links the lines of the memory into a ring, in an order that no processor guesses.
var linkRing = wasm.Code{}.Op(wasm.Loop).Get(1).Get(1).I32(1664525).Op(wasm.I32Mul).I32(12345*64).Op(wasm.I32Add).I32(ringBytes-1).Op(wasm.I32And).
	Op(wasm.LocalTee, 1).Access(wasm.I32Store, linkAt).Get(1).Op(wasm.BrIf, 0).Op(wasm.End)

func chase(laps int) wasm.Code {
	return repeat(laps, slices.Concat(wasm.Code{}.Get(1), slices.Repeat(wasm.Code{}.Access(wasm.I32Load, linkAt), 32)).Op(wasm.LocalSet, 1))
}

// spin uses as much fuel as chase would if it missed nothing, without touching memory.
func spin(laps int) wasm.Code {
	return repeat(laps, slices.Concat(wasm.Code{}.Get(1), slices.Repeat(wasm.Code{}.I32(1).Op(wasm.I32Add), 48)).Op(wasm.LocalSet, 1))
}

func (r *trial) addOffenders(n int) []*apiv1.NewService {
	for i := range n {
		r.offenders = append(r.offenders, fmt.Sprint("offender-", i))
	}
	return placed(0, r.offenders...)
}

// docs/security.md says that a service must not be able to hold up its group.
func TestAHandlerThatMissesTheProcessorsCacheDoesNotHoldUpItsGroup(t *testing.T) {
	r := besiege(t)
	r.must(r.deployCode(bareModule(ringBytes, "offender-0", linkRing, chase(lapsOfAHandler)), r.addOffenders(1)))
	calm := r.probe("calm")
	_, err := r.operator.Call(t.Context(), r.offenders[0], "x", nil)
	t.Log("the call:", err) // running out of fuel would be right
	r.judge(calm, "beside one call")
}

// One offender gets one call. Its handler uses most of its fuel, and sees to it that it runs again. Such a handler
// could once last for seconds.
func TestAHandlerThatLastsForSecondsDoesNotStopItsGroupForGood(t *testing.T) {
	for _, c := range []struct {
		name   string
		handle wasm.Code
	}{
		{"control", slices.Concat(callItself("offender-0"), spin(lapsOfAHandler))},
		{"timer", slices.Concat(timerAtOnce, chase(lapsOfAHandler))},
		{"call to itself", slices.Concat(callItself("offender-0"), chase(lapsOfAHandler))},
		// Those now run out of fuel, and so don't run again. This one does.
		{"call to itself, paying for its misses", slices.Concat(callItself("offender-0"), chase(paidLapsOfAHandler))},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := besiege(t)
			r.must(r.deployCode(bareModule(ringBytes, "offender-0", linkRing, c.handle), r.addOffenders(1)))
			r.outlast(r.offenders[0], "x", "")
		})
	}
}

// outlast calls an offender once. It demands that a neighbour is served meanwhile, and after the offender's deletion.
func (r *trial) outlast(offender, method, body string) {
	const attack, recovery = 40 * time.Second, 40 * time.Second
	calm, term := r.probe("calm"), r.term(0)
	r.dial(r.hostile, time.Second).NewSession().Go(offender, method, []byte(body), func(client.Reply, error) {})
	time.Sleep(attack)
	longest, text := calm.take()
	if r.Logf("%s; %d elections; %s", text, r.term(0)-term, r.progress(0)); longest > attack/2 {
		r.Errorf("the neighbour has waited for %.0f s", longest.Seconds())
	}

	_, err := r.operator.Grid().Delete(r.Context(), connect.NewRequest(&apiv1.DeleteRequest{Address: offender}))
	r.Logf("the deletion: %v", err)
	ctx, cancel := context.WithTimeout(r.Context(), recovery)
	defer cancel()
	if _, err := r.operator.Call(ctx, "calm", "count", nil); err != nil {
		r.Errorf("after the deletion: %v; %s", err, r.progress(0))
	}
}

// progress says how far a group's replicas have got.
func (r *trial) progress(group grid.GroupID) string {
	var commit, applied uint64
	for _, health := range r.healths(group) {
		commit, applied = max(commit, health.Commit), max(applied, health.Applied)
	}
	return fmt.Sprintf("%d entries are committed, and %d applied", commit, applied)
}

// None of them is known to be slow before. The neighbour once waited for a handler of each.
func TestACrowdOfLongHandlersDoesNotHoldUpANeighbour(t *testing.T) {
	r := besiege(t)
	r.must(r.deployCode(bareModule(ringBytes, "offender-0", linkRing, chase(paidLapsOfAHandler)), r.addOffenders(140)))
	calm, c, began := r.probe("calm"), r.dial(r.hostile, 10*waitLimit), time.Now()
	var calls sync.WaitGroup
	for _, offender := range r.offenders {
		calls.Go(func() {
			if _, err := c.Call(t.Context(), offender, "x", nil); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	took := time.Since(began)
	longest, text := calm.take()
	if r.Logf("the crowd took %v; %s", took, text); longest > took/4 {
		r.Errorf("the neighbour has waited for %v", longest)
	}
}
