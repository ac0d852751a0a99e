# A leader that can't reach another group

**The problem.** On [separate machines](earlier-full-grid.md), a leader whose followers heard it stayed in office though it had lost its links
to other groups. Calls between them waited until the links were back.

**Options.** *Relay the stream through a follower* was only reasoned: it needs a second path for every frame. *Give way at any silence* was only
reasoned too: one dead group would make all the others change leaders. **The choice** is to have a follower try, and to give way only if it gets
through for 600 ms while the leader doesn't. In the simulation a call then waits under 3 s. It has not been run on real processes.

**Wrong guesses.** The first version doubted itself only when it had something to send, so a callee's leader never noticed, and the call waited
28 s. Followers now pass on that they have been asked who leads. The second took that as proof of a working link, and across a one-way cut the
registry went through 28 terms in a minute. Only an answer counts.
