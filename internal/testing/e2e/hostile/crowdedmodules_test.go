//go:build slow

package hostile

import (
	"fmt"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/sandbox/wasm"
)

// Each offender has a module of 200 bytes, which counts for 2 MiB, and a timer that fires each second. A neighbour that has been idle for
// 10 s loses its module's place. It must not then wait behind all of theirs, nor be the first to be unloaded again
// as the last to be loaded.
func TestTinyModulesDoNotStarveANeighbourThatHasBeenIdle(t *testing.T) {
	for _, c := range []struct {
		name      string
		offenders int
	}{{"control whose modules fit", 80}, {"crowded", 400}} {
		t.Run(c.name, func(t *testing.T) {
			r := besiege(t)
			time.Sleep(10 * time.Second)
			session := r.dial(r.hostile, waitLimit).NewSession()
			inASecond := wasm.Code{}.I32(0).I32(1).I32(0).I64(0).I32(64).Op(wasm.Call, importClock).Op(wasm.Drop).
				I32(64).Access(wasm.I64Load, 0).I64(-int64(time.Second)).Op(wasm.I64Sub).I32(0).I32(1).I32(0).I32(0).Op(wasm.Call, importSetTimer)
			for i, service := range r.addOffenders(c.offenders) {
				r.must(r.deployCode(bareModule(1<<16, fmt.Sprint(i), nil, inASecond), placed(0, service.Address)))
				session.Go(service.Address, "x", nil, func(client.Reply, error) {})
			}
			r.crowd()
			for i := range 3 {
				time.Sleep(time.Second)
				began := time.Now()
				_, err := r.operator.Call(t.Context(), "calm", "count", nil)
				if waited := time.Since(began); waited > toleratedWait || err != nil {
					t.Errorf("call %d waited %.0f s: %v", i+1, waited.Seconds(), err)
				}
			}
		})
	}
}
