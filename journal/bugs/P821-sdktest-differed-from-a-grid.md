# P821: sdktest and a grid gave different outcomes

**How it showed.** Six calls ended differently: a reply after 65 s, 1,100 timers, 9 MiB of writes, a long reason, a stored `nil`, and `time.Now()`.

**The cause.** Package `sdktest` is a second copy of the rules, since it can't import the host. Nothing compared the two.

**The fix.** One set of cases now runs in `sdktest`, and on a simulated grid with a real Go module and a real Rust one. `sdktest` got the missing limits, the order of
[timers for past times](S931-a-timer-for-the-time-0-starves-others.md), and the rule that a deferred reply's time stands still while it waits for an outcome.

Only a `synctest` bubble can set the time that `time.Now()` gives, so each handler runs in one. If the test has a bubble of its own, that one's clock is moved.
Asking every test to make a bubble would have left the fault in all that exist. Moving the clock a nanosecond for each handler would have ordered timers as a grid does, but broken tests that compare times. So it counts entries instead.

**What it costs.** Tests that passed only beyond a grid's limits now fail. A handler runs on a goroutine of its own, and a channel that it makes can't be used once it has returned.

**What still differs.** A grid doesn't count the old values of up to 32 small writes toward the 8 MiB, so `sdktest` may stop a handler up to 128 KiB sooner. The package's comment lists the rest.

**The tests.** `TestTheSDKCasesInSDKTest` and `TestTheSDKCasesOnAGrid` in `internal/testing/sim`; `TestTimeNowIsTheGridsTime` and `TestLimitsAreTheGroups` in `sdktest`.

**Found by** a model that tested the sandbox and the SDKs, and had written none of the code, on real processes.
