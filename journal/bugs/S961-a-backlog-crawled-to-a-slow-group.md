# S961: a backlog crawled to a group that was slow to answer

**Found by** whoever ran the check from outside, as part of [P642](P642-sessions-crawl-after-an-outage.md#what-is-left).

**How it showed.** After a loaded restart, calls of 96 KiB ended at 13 a second. In the simulation, that check's traffic ends 0.1 s after the restart if flushes are quick, after 10.5 s if each takes 100 ms, and after 24 s with 200 ms.

**The cause.** A gateway has two windows, and both took a group's slowness for a queue of the gateway's own making.

- The window for large calls grew only by answers that came within 200 ms. A slower group never had more than the first 256 KiB.
- A service's window shrank at every reported wait of over 100 ms. The mailbox then ran empty long before the next calls could be there.

**The fix** ([`router/answertime.go`](../../internal/gateway/router/answertime.go)). A gateway notes each group's quickest answer of the last second or two, less the wait in the mailbox.
A large call's answer is in time if it takes at most twice that, and 200 ms. A wait that is shorter than that answer, up to 400 ms, shrinks no window.

| seconds until the last outcome, in the simulation | flushes of 100 ms | of 200 ms |
|---|---|---|
| as it was | 10.5 | 24.2 |
| only the window for large calls | 7.0 | 16.2 |
| both, without taking off the wait in the mailbox | 5.7 | 11.2 |
| **both** | 6.2 | 13.7 |

The third is quickest, but it would let a slow service's own queue raise its target. To park resends of calls that had timed out, in place of refusing them, changed none of these times, and was not kept.

**What it costs.** A slow group is sent more at once: up to 400 ms of work for a service, where it was 100, and up to the whole window of large calls. Its other calls can wait behind that.

**What is left** is [S963](S963-a-loaded-restart-outlasts-ten-seconds.md). On real processes whose cores were all busy, this fix gained nothing.

**The tests.** `TestCallsEndWithinTenSecondsOfALoadedRestartOfASlowGroup` (`sim`), `TestTheWindowForLargeCallsGrowsThoughEveryAnswerIsSlow` and `TestAWaitThatIsShorterThanItsGroupsAnswersHoldsNoCallBack` (`router`).
