# L57: a resend was told `expired` because of another attempt's stamp

**How it showed.** In the check from outside, seed 93004. A client sent a call with its clock an hour ahead, and hung up. It sent it again through another gateway with the right time, and it ran once.
A resend to the first gateway was then told `expired`, though the outcome was kept. Nothing was lost or run twice.

**The cause.** A gateway joins calls with the same session and number, whatever their stamps. The first attempt was still held there by a freeze, so the resend was told what came of that one.
Since the fix of [P11](P11-where-the-documents-promised-less.md)'s W5, a service takes stamps that are over 5 minutes apart for different calls.

**The fix.** So does the gateway (`stampsApart`, in `router/call.go`). It refuses the later one as `unavailable` until the earlier has ended, and clients retry that.

**The test.** `TestAResendIsNotToldWhatCameOfACallWithAnotherStamp`, in `router`.

**What it costs.** After its clock was put right, a client may wait for its own earlier attempt to end.

**Attacked.** Broken by stamps that are under 5 minutes apart, of which only the first is too old or too far ahead: the resend was still told `expired` or `bad_stamp`. Now whoever joins a call with another stamp is told
`unavailable` in place of those two, and tries again with its own (`TestAResendIsNotRefusedForTheNearbyStampOfAnother`). By reading, a reply carries no stamp. So a client that uses one name for two calls, and sends both to one gateway
within a round trip, can be given the earlier one's.
