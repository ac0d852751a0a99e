# P85: `--json` panicked while a service was being refused

**How it showed.** In the check from outside, `status --json` ended with `cannot convert map to message`, just when a script would need it.

**The cause.** The refusals by cause are the API's only map, and `plain` took every such field for a message.

**The fix.** A map becomes an object.

**The test.** `TestRefusalsCanBeShownAsJSON`, in `internal/cli`.

**What it costs.** Nothing.

**Found by** whoever ran the check from outside, who had written none of the code.
