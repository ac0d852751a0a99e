# Deadlines

**The problem.** With 300 calls a second offered to a service that can do 185, and clients that give up after 5 s, replies fell to
about none in 14 s. The service was busy all the while, with calls that had been abandoned.

**When a call is rejected.** In its turn, at the point where its handler would begin (`runCall` in `host/handler.go`). By then the
call has used up its number, so the reject is an ordinary outcome: it is saved, a resend gets it again, and the calls behind it
go on in order. Two other places were considered and not built:

- *On arrival, or by a sweep of the queue.* The caller would hear sooner. But a call between services names the one before it, and a
  session's calls are counted, so the callee would need a record of each gap until its turn came.
- *At the caller or the gateway, by a timer.* Once a call has been sent, neither can know that it has not run.

The cost is that a reject waits as long as the call would have. That wait shrinks by itself, since a rejected call runs no handler.

**Which clock.** A deadline crosses groups and comes from clients, so it is in wall time, the only one that they share. A handler's time
never goes back, and can therefore be hours ahead of its group's [wall time](wrong-clocks.md). Taken as it is, "now and one second"
would be no deadline at all for that long. So the host subtracts the difference when the call is made. A length of time in the ABI
would have avoided that, but a service that makes several calls toward one deadline would then have to work out what is left of it.

`call_by` is a new import beside `call`, so existing modules run as they are.

**How the simulation judges it.** My first plan was to write each handler's time into the diaries, and allow for the error of the
clocks. That allowance would have been seconds in any seed that delays messages, because a leader's median of the clocks is late by the
age of its readings, and hours in any that steps a clock. It would have checked little. Instead each replica tells the simulation the wall time
of each entry. That a call didn't begin late, and that a service's deadline was converted rightly, is then checked to the nanosecond in
every seed. That a reject didn't come early is checked against the latest wall time that any group has had, so it is lenient only after a
clock was stepped forward. Half of all seeds use deadlines.
