//go:build slow

package hostile

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"meridian/internal/sandbox/guestbuild"
)

// A service's share of the memory for records shrinks as its neighbours take theirs, and set_timer is then a trap. A
// timer or an outcome whose handler traps is gone, with all that the handler wrote. The group has 625 services, which
// is the average in the grid of 30,000, and the honest one is within all of its own limits.
func TestNeighboursCannotMakeAServiceLoseItsTimersAndOutcomes(t *testing.T) {
	const services, subscriptions, payments = 625, 1000, 20
	for _, c := range []struct {
		name      string
		offenders int
	}{{"control", 0}, {"beside offenders", 100}} {
		t.Run(c.name, func(t *testing.T) {
			r := besiege(t)
			call := func(address, method, body string) string {
				reply, err := r.operator.Call(t.Context(), address, method, []byte(body))
				r.must(err)
				return string(reply.Body)
			}
			code, err := guestbuild.Dir(t.Context(), "testdata/subscriptions")
			r.must(err)
			r.must(r.deployCode(code, placed(0, "shop")))
			r.deployAll(r.addOffenders(services - 2))
			r.offenders = r.offenders[:c.offenders]
			for i := range subscriptions {
				call("shop", "subscribe", fmt.Sprintf("subscription-%d", i))
			}
			for _, address := range r.offenders {
				for timers := 1000; timers > 0; timers /= 2 {
					if _, err := r.operator.Call(r.Context(), address, "arm", padded(3000, timers, 3600, "again")); err == nil {
						break
					}
				}
			}
			for i := range payments {
				call("shop", "pay", strconv.Itoa(i))
			}
			time.Sleep(5 * time.Second)
			r.deleteOffenders()
			time.Sleep(10 * time.Second)
			if active := call("shop", "active", ""); active != strconv.Itoa(subscriptions) {
				t.Errorf("%s of %d timers are left", active, subscriptions)
			}
			made, _ := strconv.Atoi(call("far", "count", ""))
			if recorded := call("shop", "payments", ""); recorded != strconv.Itoa(made-1) {
				t.Errorf("%d payments were made, and %s of their outcomes were recorded", made-1, recorded)
			}
		})
	}
}
