# S400: a line that is kept long keeps forgotten replies from ending

**How it shows.** A service keeps asking for more large replies than it can take, so that its calls always wait in a line for over a second. That needs no fault. A service can do the same with a timer or an outcome that keeps failing for want of room, or says that it does. For as long as it lasts, a reply that any service in the grid has put off and forgotten doesn't end:
its caller waits, and its ticket counts against the share of the service that forgot it. Replies that are given are not delayed.

**The cause** is [L301's fix](L301-a-call-back-that-is-set-aside.md). Any call in that line may be the one that leads to a call back. Before, the time ran, and a reply that was on its way could end as `no_reply`. That is a wrong answer, and this is a wait, so the fix stays.

**Open.** Nothing ties a call to the ticket that it will serve, so the grid sees the same in both cases. A bound on the time that lines may excuse would end this, and bring L301 back for waits beyond it.

**The test,** which is expected to fail, is `TestAForgottenReplyEndsBesideALongLineThatIsAlwaysRefilled`, in `internal/statemachine/host`.

**Attacked.** It was shown on real processes with a timer that only panics with the words for a lack of room. That lasted for 50 s, and a forgotten reply in another group ended after 175 s instead of 120.

**Found by** reading the fix of L301.
