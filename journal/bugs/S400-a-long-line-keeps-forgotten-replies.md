# S400: a line that is kept long keeps forgotten replies from ending

**Fixed** in format 27: [a deferred reply has no time limit](../deferred-replies.md). The rest of this page is about the rule before that.

**How it shows.** A service keeps asking for more large replies than it can take, so that its calls always wait in a line for over a second. That needs no fault. A service can do the same with a timer or an outcome that keeps failing for want of room. For as long as it lasts, a reply that any service in the grid has put off and forgotten doesn't end:
its caller waits, and its ticket counts against the share of the service that forgot it. Replies that are given are not delayed.

**The cause** is [L301's fix](L301-a-call-back-that-is-set-aside.md). Any call in that line may be the one that leads to a call back. Before, the time ran, and a reply that was on its way could end as `no_reply`. That is a wrong answer, and this is a wait, so the fix stays.

**Why it stayed open.** Nothing ties a call to the ticket that it will serve, so the grid sees the same in both cases. A bound on the time that lines may excuse would end this, and bring L301 back for waits beyond it.

**The test,** which is expected to fail, is `TestAForgottenReplyEndsBesideALongLineThatIsAlwaysRefilled`, in `internal/statemachine/host`.

**Attacked.** It was shown on real processes with a timer that only panics with the words for a lack of room. That lasted for 50 s, and a forgotten reply in another group ended after 175 s instead of 120. That way is closed: [H902](H902-a-panics-words-stop-others-deferred-replies.md).

**Found by** reading the fix of L301.

**Three fixes that were weighed on paper, and not built.** Each lets a reply that is on its way end as `no_reply`, which [guarantees.md](../../docs/guarantees.md) rules out.

| | a forgotten reply ends | what breaks |
|---|---|---|
| A second counts each time that all lines have turned over | after 120 turnovers | a call back that passes more than about 60 lines. A timer that keeps failing still stops the time |
| A ticket that is due waits for the calls that are in lines then, a fixed number of times | after that many turnovers | a call back that passes more lines than that |
| A line stops only the tickets of tenants that its service may call | at once, for other tenants | a call back that comes through a client |

A line that is always refilled looks the same as one chain of calls that passes it again and again. So a fix needs calls to carry the tickets that they serve, also
through clients, or a weaker promise. A service that needs its reply to end on time has `DeferUntil`.

**No rule of the group can end it while D20 stands.** `TestADeferredReplyWaitsForAChainThatPassesALineAgainAndAgain` gives a group the same log as this bug's test, for all of that test's six minutes. Then the line's last call makes the call back.
D20 demands that this client has been told nothing by then, and the bug's test that it has been told `no_reply`. A group is a function of its log, so at most one of the two can pass.

**Carrying tickets in calls would not help,** though the paragraph above guessed so. A call back need not descend from the handler that deferred: a service may defer until some event, which any later call can bring.
Calls that carry tickets could only prove that a call does serve one, and never that it doesn't.

So the choice is between two promises. The third row is the smallest loss, and would keep one tenant from delaying another's `no_reply`. It would add a tenant to each answer to the roll, and lose the call back that comes through a client of two tenants.

**That was also run.** With lines left out of the roll call, this bug's test passed, and five tests of L301 failed, the chain's among them.
