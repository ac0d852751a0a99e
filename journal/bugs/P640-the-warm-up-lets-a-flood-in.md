# P640: one resend lifts the cap on a flood

Fixed. No answer was wrong.

**How it showed.** The commit that gave rising traffic [1.3 s to warm up](../slow-spells.md#later-a-cold-start-and-patience-that-was-spent), `2afbe7d0`, also changed the test of [H550](H550-every-call-claims-to-be-old.md).
That had allowed another subject's resends 500 ms, from 2 to 4 s into a flood. It now allowed 1.25 times their wait beside a flood with no marks. Both waits had grown, so it passed.

**The wrong guess** was that `Router.WarmUp` is the cause, since a flood at an idle group looks at first like traffic that will soon be carried. These are the longest waits of that test, in ms, with only that limit changed:

| the flood | warm-up | seed 1 | 2 | 3 |
|---|---|---|---|---|
| has no marks | 1 ms | 145 | 143 | 355 |
| | 1.3 s | 552 | 1,421 | 471 |
| is marked as in doubt | 1 ms | 138 | 137 | 532 |
| | 1.3 s | 555 | 617 | 1,198 |

The tests run seed 1. With seed 3 the ratio would have failed too, and the marked flood is over 500 ms even with no warm-up.

**The cause.** A trace of each interval showed that the first backlog had gone after 2 s. The long waits came later, in growing waves, and no call was under the cap.
A client had resent a call that had waited long. Its group answered from the record, and named no crowded group, since no handler had run. The gateway took that for a call that leads elsewhere, and lifted the cap for the rest of the overload.
The warm-up only made the first waits long enough for clients to resend.

| option | |
|---|---|
| Take the warm-up out | It hides the fault. Traffic that begins at once near the capacity was then refused 23,000 calls, in one run of two. |
| Put the cap back after a while | Rare calls that do lead elsewhere would be refused. Not built. |
| Ignore calls with old timestamps | So would those of a client with a slow clock. Not built. |
| **The answer says whether the handler has just run** | Chosen: `grid.Answer.ShowsLead`. The encoding is the same. A reject for a deadline no longer lifts the cap either. |

With the warm-up, the longest waits of the seeds 1 to 6 fell from 349 to 1,421 ms, to 111 to 164. In marked floods they fell from 416 to 1,197 ms, to 132 to 156. As many calls were answered as before.
