# L57: a resend was told `expired` because of another attempt's stamp

**How it showed.** In the check from outside, seed 93004. A client sent a call with its clock an hour ahead, and hung up. It sent it again through another gateway with the right time, and it ran once.
A resend to the first gateway was then told `expired`, though the outcome was kept. Nothing was lost or run twice.

**The cause.** A gateway joins calls with the same session and number, whatever their stamps. The first attempt was still held there by a freeze, so the resend was told what came of that one.
Since the fix of [P14](P14-where-the-documents-promised-less.md)'s W5, a service takes stamps that are over 5 minutes apart for different calls.

**The fix.** The gateway keeps them apart too (`stampsApart`, in `router/call.go`). It refuses the later one as `unavailable` until the earlier has ended, and clients retry that.

**The test.** `TestAResendIsNotToldWhatCameOfACallWithAnotherStamp`, in `router`.

**What it costs.** After its clock was put right, a client may wait for its own earlier attempt to end.

**Attacked.** It broke for stamps that are under 5 minutes apart, which still joined. A resend with the right time was told `bad_stamp` or `expired` because the first attempt's was 2 minutes ahead, or had just grown too old.
Now calls join only if their stamps are equal, or one is an acknowledgement. The same test shows it.

**Equal stamps, attacked.** It held on real processes. A plain client that hung up on an early call, and sent it again with fresh stamps, was refused only while that attempt waited, and then got its outcome. A refused resend doesn't prolong the attempt.

**Found by** whoever ran the check from outside, who had written none of the code.
