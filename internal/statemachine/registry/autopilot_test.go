package registry

import (
	"testing"
	"time"
)

// S1661.
func TestAMoveThatIsCommittedToADeadGroupDoesNotHoldUpTheAutopilot(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(4, 3)
	h.want("", `set_autopilot{on:true}`, "")
	h.want("", `order{autopilot_after:0 request{moves{address:"s3" group:3}}}`, "")
	h.apply(h.slice(nil, 2, begun(1, 0)))
	h.acknowledge()
	h.apply(h.slice(nil, 3, prepared(1)))
	h.down[3] = true
	h.apply(h.slice(nil, 2, left(1)))
	const next = `order{autopilot_after:1 request{moves{address:"s1" group:1}}}`
	h.pass(2 * time.Second)
	h.want("", next, "cooling down")
	h.pass(20 * time.Second)
	h.want("", next, "")
	h.apply(h.slice(nil, 3, settled(1))) // that is not the end of the later order
	h.pass(2 * time.Second)
	h.want("", `order{autopilot_after:2 request{moves{address:"s2" group:2}}}`, "cooling down")
}
