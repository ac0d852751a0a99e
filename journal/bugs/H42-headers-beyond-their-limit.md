# H42: headers of 19 KiB were let in

**How it showed.** security.md allows a request 16 KiB of headers. A call with 19,500 bytes of them ran.

**The cause.** Go's server reads one buffer of 4 KiB beyond the limit that it is given.

**The fix.** The gateway adds up their sizes where it counts them.

**The test.** `TestHeadersAreHeldToTheirLimit`, in `internal/gateway`.

**What it costs.** Nothing that can be measured.

**Attacked.** `Host` and `Trailer` of 19,000 bytes were still let in, since the server takes them out of the headers. They count now, and the same test shows it.

**Found by** a developer, in the way that is told above.
