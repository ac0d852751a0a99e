# Retiring a dead group

**The problem.** `retire` needed the group's word that it held no call, so a dead group stayed in the grid for ever, and the others
kept their streams to it. That it owns no service is not enough to drop those. After a move the old owner forwards calls and
outcomes, and it may have died with some. The caller then waits for ever, and so do all its later calls to that callee, since each
names the one before.

| option | |
|---|---|
| Drop the streams | In the story of a source that dies during a freeze, a caller still waited for 3,320 outcomes a minute later. |
| Send what is on the streams to the new owners | The dead group may have forwarded a slice whose acknowledgement was lost. In the story of that, a call ran twice. It also does nothing for what the group had acknowledged. |
| The same, and callees drop numbers that they have run | A callee forgets an idle caller after 30 s, and an operator takes longer. Callers don't keep the bodies of acknowledged calls either. Not tried. |
| Callers give up on their unanswered calls | They can't tell which were lost, and one that was only slow would run after its outcome. Not tried. |
| **Callers ask their callees** | Chosen. The callee knows the last call that it ran, so it can reject the rest truthfully. |

[`host/retire.go`](../internal/statemachine/host/retire.go) has the rules. A model with 3 calls and 2 retirements finds no fault in 30,566
states, and finds one without each of three rules. One of those is that a callee that has rejected a call unseen keeps that
caller's record for ever: the call may be in a third group that is down, and arrive at any time.

**A fourth status.** If the call has run and its outcome is gone, `NoReply` looked good enough. But it says that the call had its
effect, and the lost outcome may have been a reject: the bank example would have reported money as sent that never arrived. So
there is `Lost`. Keeping outcomes until callers confirm them would avoid it, at a cost to every call, for a case in which a whole
group is destroyed.

**Replicas that come back** may still run a service that was deleted while they were down. Groups take nothing from a closed
stream, gateways ignore the group within a second of hearing from the registry, and the replicas stop when they hear from it
themselves. A gateway that can't reach the registry [asks the other groups](bugs/L34-a-retired-group-answers.md).

**A wrong guess.** At first one look decided that the group was down. The end-to-end test then retired as dead a live group that
had just been added, and that the gateway had not yet reached. It is now watched for 5 s.
