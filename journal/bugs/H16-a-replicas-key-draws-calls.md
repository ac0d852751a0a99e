# H16: one replica's stolen key draws other groups' calls

**How it showed.** Against a scripted grid: a replica of group 1 told a gateway that a service of group 0 had moved to it, with a high epoch. The gateway sent it the service's next call. It
would do so until it is restarted, and believe the answers.

**The cause.** A gateway believes any group about any route, in an answer and in a lookup. That keeps the registry off the path of calls, and a move's stall short.

**The fix.** No single group is believed about a service that it doesn't own.

- A route in an answer counts only if it comes from the service's owner, as the gateway knows that. Another group's news only starts a lookup.
- A lookup believes the registry, or two groups that give the same row. A grid's only group is believed alone. An address that one group has is not called unknown without the registry.
- An outcome or a refusal counts only from a group to which the call was sent. Before, any group could answer any call whose session it knew.
- A group drops a client's call that comes on a stream, unless it is a move's held call to the service that moves. Before, any group could call as any client, also `$import`.

**What is left.** A group that has owned a service is believed by a gateway that knew it as the owner, until that has checked its routes ([H60](H60-a-former-owners-key-keeps-calls.md)).
Two stolen keys of different groups agree. And groups believe each other about services: that is [H30](H30-a-replicas-key-speaks-for-any-service.md).

**The tests.** `TestOneReplicasKeyCannotDrawAnotherGroupsCalls`, `TestOneReplicasKeyCannotAnswerAnotherGroupsCalls`, `TestOneReplicasKeyCannotDrawCallsByALookup`, `TestAnAddressThatOnlyOneGroupHasIsNotUnknown`
and, in `internal/statemachine/host`, `TestAnotherGroupCannotSpeakForAClient` and `TestAMovesSourceCannotSpeakForTheClientsOfOtherServices`. `TestAReplyMayComeFromTheNextOwner` demanded that such a reply be believed at once. It now demands that it is not, and that the call gets it without waiting for the last owner.

**What it costs.** A lookup asks three groups. With the registry down, a gateway finds a new address only if two groups answer. If a move's destination answers a held call before the source has named it,
that call takes one more round trip and commit. A stream's entry does less (`entryFormat`).

**A new bug, mended.** With two groups asked and both awaited, a group that had just lost power held up the first call to any address for 300 ms. `TestAGroupDownForTenMinutesLeavesTheOthersBoundedAndUnharmed`
(`sim`) showed it. Three are asked now, and the search ends as soon as two agree.

**Attacked.** It broke, though no answer was wrong. In a grid of three, the last owner and a bystander were cut off from the registry, and agreed on the old route. Every lookup ended with that, so the registry was never asked, and calls
timed out for as long as the cut lasted. Now a service of which two lookups have brought a newer route, that was not believed, is next looked up at the registry (`TestTwoGroupsThatAreBehindDoNotHideAMove`).

**Found by** a developer, in the way that is told above.
