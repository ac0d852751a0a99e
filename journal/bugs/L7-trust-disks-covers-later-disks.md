# L7: `trust-disks` vouched for any disk that started in the next 30 s

**How it showed.** An operator vouched truthfully, and the group healed. Within 30 s a minority was rolled back while the other holder of a call
was out of touch. The old disks were taken on their own word, and confirmed calls were lost.

**The cause.** The word was a deadline. Until it passed, any restarted life counted as a good disk.

**The fix.** The word names lives. A replica takes it only if its own life is named, and then says in each message that it is vouched for, until that
life ends. A majority that is steady or vouched for is enough, after the usual wait and with the usual veto by a newer log. The word needs no expiry: a life
that began on a current disk has forgotten nothing.

The lives come from the client. `trust-disks` first asks for them, and then sends them. Had the gateway looked them up, a copy of the request that waited
in a paused gateway would have vouched for whatever ran when it woke. A late copy of the first request changes nothing, and one of the second names lives that are over.

**Tests.** `sim`: `TestTrustDisksDoesNotVouchForADiskThatStartsLater`, now also with a late copy. `e2e`: `TestTrustDisksDoesNotCoverADiskThatIsRolledBackAfterwards`.
`consensus`: `TestAnOperatorsWordIsOnlyForTheLivesThatItNames`. The model has the word as a step, and finds the harm if it holds for a later life or for another replica.
Seeds now have an operator who vouches truly, and whose request comes again. The mutant is `vouch-for-any-life`.

**What it costs.** A replica that starts after the command needs the command again. The API's `TrustDisks` takes two requests, and one with no lives vouches for nothing.
The envelope of consensus has one more flag, and the question another form, which changes the protocol. `Consensus.VouchTime` is gone.

**Attacked.** It held in the seeds of L2's attack, in which an operator often vouches among power cuts and rewound disks. The story with a late copy and the test of `consensus` catch the mutant.
The ordinary seeds 1 to 379 don't; [wide ones](../wide-seeds.md) do.

**Found by** the independent reviews of `f65167d`.
