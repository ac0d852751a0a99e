# P85: `status --json` panics while any call is being refused

**How it showed.** In [the check from outside](../docs/promises.md#the-last-runs), seed 93004, `meridian status --json` ended with `panic: type mismatch: cannot convert map to message`. Some calls had just missed their deadlines.
So a script loses the status when the grid is overloaded, which is when it needs it (D60).

**The cause.** `plain`, in `internal/cli/json.go`, knows lists and single fields, and takes a map for a single message. The API has one map, `Refusals.by_cause`, in a group's load and in a service's, so `top --json` has it too. It is there only in a second in which calls were refused.

**Open.** It needs a case for maps.

**The test.** `TestJSONHasTheCausesOfRefusals`, in `internal/cli`.
