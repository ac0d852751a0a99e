# S260: after a group had been killed for over 5 minutes, sessions with a call in doubt stayed shut out

**How it showed.** All replicas of a group were killed for 320 s, with right clocks. A new session was served within a second of their restart. Of 20 old ones, 15 in one run and 4 in another had not been
served ten minutes later. After a pause of the same length all were within 10 s ([S17](S17-session-blocked-after-a-long-outage.md)).

**The cause.** A group that comes back jumps forward. It lets calls expire only by the settled time, which [leaves out that jump](../wrong-clocks.md), but refuses their stamps by the new time. `bad_stamp` ends no doubt, so
the client resent such a call for as long as the outage had lasted, with its later calls behind it. Those that it made meanwhile fell into doubt too, and each blocked in its turn. That did not renew itself for ever:
the first `expired` closes a flow to new calls. So it lasted up to 10 minutes and the outage.

| option | |
|---|---|
| Let calls expire by the new time | A group whose clock is ahead would tell fresh calls `expired`, for good. To the group the two histories are the same. Not built. |
| The client drops an old call | A stray attempt could run after a later call, if the group's clock went back ([L29](L29-a-step-of-the-clients-clock.md)). Not built. |
| A new field for a call's age | Every client of the pipeline would have to change. Not built. |
| **The client withdraws the call** | Chosen. It alone knows that the call is old. |

**The fix.** The first call of a flow, when the Go client has resent it for 5 minutes by its steady clock, goes with the deadline 1 (`grid.Withdrawn`), if its caller has gone or its stamp has been refused. A service judges the age of such
a call by the new time (`tooOld`, in `host/clients.go`). So it leaves a mark and says `expired`, or gives the saved outcome. Safety rests on the mark, as before, and on no clock. If the stamp is in step after all,
the call is rejected for its deadline, which is as final. A stamp that is ahead still leaves no mark.

**A busy session** had a second cause, after a pause too. S17's rule needs a `gap` for the call after one that has expired. With a call in doubt every few seconds or oftener, each was too old by the time that it was
the first, so the session stayed 5 minutes behind until the last of them had expired. Now the attempt at which a service first finds such a call too old, when it still knows that the call has not run, is told of the gap.
The mark is left all the same, and later attempts are told `expired`.

**The tests.** `client`: `TestACallInDoubtIsWithdrawnWhenItIsOldByTheSteadyClock`, `TestOnlyTheFirstCallIsWithdrawn`. `host`: `TestAfterAJumpOnlyAWithdrawnCallExpires`, `TestAnOldCallBehindOneThatHasExpiredIsToldOfTheGapOnce`. `sim`: `TestAWithdrawnCallExpiresAtOnceAfterALongOutage`. Each fails without its part of the fix.
On the finder's script all 20 sessions were served after 10 s, which are S17's two gaps. Four sessions that made from 1 to 50 calls a second were served within 1 s of a restart, and within 11 s of the end of a pause.
Without the rule for busy sessions, two of those had not been 90 s after the pause.

**What it costs.** It changes what an entry does (`entryFormat`), and no encoding. A call that is 5 minutes old and whose caller has gone may now be rejected, where a group with a slow clock would have run it.
Other clients have to [withdraw their calls](../../docs/http.md#identities) themselves, or wait as before. The simulation's random clients don't.

**Attacked.** It held on real processes: 11 outages of 295 to 660 s (kills, pauses and dropped replies, with paused or restarted gateways, broken connections and moves) under 45 Go sessions each. In ledgers of 671,000 calls none ran twice, out of order or after a refusal, and every session was served again. 2,286 HTTP sessions whose stamps turned 5 minutes old while attempts raced, some withdrawn, ran nothing after `expired` or behind the gap that follows it.

**Found by** a model that had written none of the code, on real processes.
