# H30: one replica's stolen key speaks for any service

**How it showed.** By reading, among the siblings of [H16](H16-a-replicas-key-draws-calls.md), and then against one group: it ran a call that group 2 sent in the name of a service of group 1. An outcome or a notice of a backlog is believed likewise.
The key can't draw or read calls between services, since groups take routes only from the registry.

**The cause.** A service's old owners pass on what still reaches them, so a message may rightly come from a group that owns neither end. A group knows only who owns a service now.

**Open.** A message is right only if its group has at some time owned its sender or its receiver. To check that, each row would have to list its past owners, since a group that is far behind is sent only the latest.
Each message would have to carry its sender's epoch, and wait until the receiver's table has that. A service that had just moved could then not call a group that is cut off from the registry.

**Tried.** Each group saved, with each row, the owners that it had seen. A call or an outcome from a group that had owned neither end waited until a row said otherwise. The forged call then didn't run, and 150 seeds passed. It was not kept, for two reasons.
A group that had been sent only the latest row held an honest call from the owner before that for good: it had not run after an hour. And the forged call is, byte for byte, the honest call of a service that has just moved to that group,
before the receiver's table has the move. So calls between live groups would stop while the registry is down, which is promised not to happen. The first takes past owners in the registry's rows. The second takes a route that the registry
has signed, and that travels with the message. That is left to try.

**The test.** `TestAnotherGroupCannotSpeakForAService`, which is expected to fail.

**Found by** a developer, in the way that is told above.
