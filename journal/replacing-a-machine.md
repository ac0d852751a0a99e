# Replacing a machine that may not be dead

An operator replaces replica 3/4 because its machine doesn't answer. It may only be cut off. If it comes back, two
processes vote as 3/4, and a term can be won twice. Recovery from an empty disk doesn't cover this: it assumes that the
earlier life has ended.

## Options (reasoned, not measured)

1. **Trust the operator.** Wrong exactly when it matters.
2. **A membership change in the group's log.** Sound, but it gives every layer a changing set of names, where now a
   replica is an index. And gateways and other groups would still have to learn whom to refuse.
3. **The registry says who plays each node.** Then the registry's own machines can't be replaced while it is unwell, and
   a replica that hasn't asked lately still listens to the old machine.
4. **Generations in the certificates.** Chosen. A certificate holds the node, a generation and the address. A peer saves
   the highest generation that it has seen before it welcomes the connection, and refuses lower ones from then on. The
   replacement opens its replica only when a majority of the *other* replicas have welcomed it.

## The first version of 4 was not enough

With 7 replicas, 4 of the other 6 accept. That leaves the old machine and two replicas, S and T, that haven't heard. Three
are no majority, so this looked safe. But S also talks to those that have accepted: it can be elected by itself, T, the
old machine and one of the four, while the new machine votes for someone else in the same term.

So acceptance spreads with the traffic. A node that learns of a replacement in its group puts the news on each of its
connections, ahead of any later frame, and at the start of each new one. Any quorum for S holds a replica that has
accepted, so S has dropped the old machine before it has that replica's pre-vote. The test is
`TestAcceptingAReplacementCutsOffItsPredecessorThroughoutTheGroup`. The simulation doesn't cover this: its network has
no credentials.

Other groups learn the new address the same way, from any replica of the group that they talk to. The registry's
directory is only the fallback, and the way to find a group that has been added.

## What it doesn't cover

One folder copied to two machines: both have the same generation. Peers dial only the address in the certificate, but
either copy can dial them. Use `replace`, never a copy, unless the first machine is known to be off.
