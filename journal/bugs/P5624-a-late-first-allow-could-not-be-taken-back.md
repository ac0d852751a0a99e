# P5624: a late first `egress allow` or `secret set` could not be taken back

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** A proxy held the first `egress allow` of a host. `egress deny` said that the host was not allowed, and then the held request allowed it. So it went with `secret set` and `secret delete`.

**The cause.** The registry kept a command's sequence only if its edit succeeded.

**The fix.** It keeps it in any case, as it does for `user-key remove`. The second command still fails, and the late one is refused.

**The test.** `TestALateFirstAdditionCanBeTakenBack`, in `e2e`.
