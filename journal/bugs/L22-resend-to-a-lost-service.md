# L22: a resend to a service that was lost with its group was told "no effect"

**How it showed.** A call ran, its group died, and the operator deleted the service and retired the group. The resend was rejected, though the first run may have paid another bank.

**The cause.** The stand-in for such a service has no sessions, and began as one that had forgotten none.

**The fix.** It begins with everything forgotten up to the latest stamp that the dead group could have accepted: the wall time, and `MaxStampLead`.

**The test.** `TestAResendToAServiceThatWasLostWithItsGroupIsNotRejected`.

**What it costs.** For a minute after the retirement, new calls to those services are `expired` too, instead of rejected. `entryFormat` changes.

**Attacked.** It held against a reading: the gateway never answers for a deleted service by itself, and the stand-in keeps what it has forgotten through a move. Its test fails without the fix.
On real processes, calls were resent to three services of a retired group: one that had moved in, one deleted before the group died, whose call was stamped 55 s ahead, and one that had always been there. All were told `expired`, at two
gateways: while the dead group ran again, after the stand-ins' groups had been killed, and after a drain. A service that had left in time gave its saved reply.

**Found by** the independent reviews of `f65167d`.
