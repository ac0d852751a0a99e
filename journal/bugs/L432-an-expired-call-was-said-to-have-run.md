# L432: an expired call was given a group and an epoch

**How it showed.** A call that never had a turn was answered `expired`, with `Meridian-Group` and `Meridian-Epoch`. The documents say that those tell where a call ran.

**The cause.** A group's refusal names the present owner, for the router's sake, and the router passed that on.

**The fix.** An outcome has a route only if its code says that the call ran.

**The test.** `TestAnExpiredCallIsNotSaidToHaveRunAnywhere`, in `internal/gateway/router`.

**What it costs.** Nothing.

**Attacked.** Over HTTP on real processes, an expired call has no group or epoch, whether it was too old or had been acknowledged. Replies and rejects keep theirs, and a resend after a move still names the group where the call ran.

**Found by** a model that had written none of the code, on real processes.
