# H30: one replica's stolen key speaks for any service

**How it showed.** By reading, among the siblings of [H16](H16-a-replicas-key-draws-calls.md), and then against one group: it ran a call that group 2 sent in the name of a service of group 1. An outcome or a notice of a backlog is believed likewise.
The key can't draw or read calls between services, since groups take routes only from the registry.

**The cause.** A service's old owners pass on what still reaches them, so a message may rightly come from a group that owns neither end. A group knows only who owns a service now.

**Open.** No fix was built. A message is right only if its group has at some time owned its sender or its receiver. To check that, each row would have to list its past owners, since a group that is far behind is sent only the latest.
Each message would have to carry its sender's epoch, and wait until the receiver's table has that. A service that had just moved could then not call a group that is cut off from the registry.

**The test.** `TestAnotherGroupCannotSpeakForAService`, which is expected to fail.
