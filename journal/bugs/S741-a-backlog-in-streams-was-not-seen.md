# S741: admission didn't see a backlog that lay in streams

**How it showed.** In [the full grid with faults](../the-full-grid.md#the-fifth-question), 13 million calls came to wait while under a tenth were being refused.

**The cause.** A caller's group learnt of a backlog only from the callee's outcomes, which tell of its mailbox. A group whose handlers keep up with its log, but whose log doesn't keep up with its streams, has empty mailboxes.
That is so when it is short of network or disk. Its calls were then bounded only by the 32 MiB of each stream.

| option | |
|---|---|
| Give handlers less of each entry while inputs are queued, so that the backlog reaches the mailboxes | No help if the log itself is the limit. |
| **Count the age of a stream's oldest slice as a wait** | Chosen. The state already has that age. It counts from 1 s, since acknowledgements alone take up to a few hundred milliseconds, and not while the group is down. |

Only the second was built (`streamWait` in `host/admit.go`). The gateway's rule for an overload is the same as before, so a backlog that drains still refuses nothing.
The price: all services of such a group share its streams, so calls to its quiet ones are refused too.

**The test.** `TestCallsThatWouldWaitLongInAStreamAreRefusedAndOthersAreNot` (`sim`).
