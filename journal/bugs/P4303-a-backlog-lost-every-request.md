# P4303: under a steady backlog, every request to a healthy server was sent and then `Lost`

With a quarter more requests than the quota let through, none was `Replied` after 20 s.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** The timeout ran in the queue, and a request began with whatever was left. One that is cut short frees its place early, so the queue settled where none had enough.

**The fix.** A request may wait for its timeout, and gets all of it again at its first attempt. So its outcome may take twice the timeout. Rejecting one that has waited for half would still lose all requests to a server that needs more than the other half.

**The tests.** `egress`: `TestInABacklogEveryRequestIsAnsweredOrNotSent`.
