# L8: a timer or an outcome was destroyed when its handler failed

**How it showed.** The example bank, at its limit of stored bytes, lost a refund. A service whose neighbours filled the pool of records lost 390 of
its 600 repeating timers. Nobody was told.

**The cause.** The host took the timer or the unanswered call away before it ran the handler, and put it back only on full disks.

**The fix** ([`host/retries.go`](../../internal/statemachine/host/retries.go)). A run now has a verdict. Only success or the handler's own reject ends a timer or an outcome.

- A reject that follows `ErrNoRoom` is not the handler's own: `return c.Call(...)` is the usual way to write it, and neighbours can cause it.
- The SDK traps on a timer or an outcome whose handler it doesn't know, so an upgrade that renames one loses nothing. A module that was built with an
  older SDK rejects it with `unknown method`, and so does the example in C. The sandbox takes those very words for a trap (`TestAnOlderModulesUnknownTimerOrOutcomeTraps`).
  If a handler of such a module returns them, with its own name, it is kept and named in `status` too. The SDK now puts other words in front of a handler's own error.
- A failed timer stays in its table, with the failure. A failed outcome becomes a record of its own in the service's space, with its body in the store, and
  its call is no longer unanswered. Both move with the service, and go when it is deleted.
- They are tried again after 1 s, doubling to a minute, and at once after an upgrade, a move, or the end of full disks. `status` names the service, the handler
  and the error, as a remark: one service's bug doesn't make its group unhealthy.
- A timer's handler may always use the room of the timer that has fired.
- Kept outcomes count against their service's calls and stored bytes. An outcome's first call is exempt, or kept outcomes that each make a call would wait for each other.

**The tests.** `internal/statemachine/host/failed_continuations_test.go`; `TestABankThatHasReachedItsLimitOfStoredBytesLosesNoRefund` and `TestARefundThatIsKeptMovesWithItsBank`
in `sim`, where `TestSeedsWithHandlersThatTrap` also runs whole seeds with handlers that trap now and then; `TestNeighboursCannotMakeAServiceLoseItsTimersAndOutcomes` on real processes; `TestAnUnknownTimerOrOutcomeTraps` in `sandbox`.

**What it costs.** A handler that always fails runs once a minute for each timer or outcome, at its service's expense. A service whose kept outcomes fill its share,
and whose handlers each need two calls or more, stays so until it is upgraded. A service's records, transcripts, and what an entry does have all changed: `savedFormat`,
`entryFormat` and the protocol's version.

**Attacked.** It held. `TestTwinsThatRestartAllTheTimeAgreeAndLoseNoOutcome` gives each of three groups three replicas: one never restarts, one reads transcripts, and one runs its crews
side by side and restarts every ten entries. They are compared after each entry, among trapping handlers, full disks, small pools, moves through the log, deletions, jumps of the clock and
retirements. In over 1,000 seeds none differed, and each outcome and timer was handled once.

**The older SDK's `unknown method`, attacked** only by reading. It errs toward keeping: a module from that SDK whose outcome handler has the name of the callee's method, and returns the callee's `unknown method` as its own error, is tried again until it is upgraded.

**Found by** the independent reviews of `f65167d`.
