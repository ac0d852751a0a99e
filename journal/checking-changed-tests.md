# Checking the tests that two redesigns changed

The stable index and the shared pools changed the subjects of many tests. Someone who wrote none of that went through each test, checker and
mutant that was changed or deleted after `f5dafe7`. Where there was doubt, the rule was taken out of the code, to see whether the test failed.

| test | what was found | what was done |
|---|---|---|
| `TestAFullWindowStillLetsAClientInEachSecond` | Its successor covered only a callee that falls silent. The rule itself was gone: in two scripts a client waited for the whole minute. | The rule is back, with a test for each script. |
| `TestLargeRepliesDoNotPileUpInAMailbox` | It passed because replies were dropped, where they had been refused. | They are refused again, and the test counts the outcomes. |
| `TestALeaderWithNoStateGivesWayToFollowersThatLackACopy` | It passed with a leader that never gives way. | It checks who leads. |
| `TestEarlyCallsDoNotSlowTheGatewaysOfACrowdedService` | It passed without its rule: 31 s against 12, and it allowed 60. | It allows 20 s. |
| `TestALongStepOfMostClocksCostsOnlyTime` | The old test was wrong, since the second group may find the time up to 1.6 s after the first. The new one allowed about 8 s. | It allows 2 s. |
| the host's tests that overlook `Taken` | No test of the host looked at those answers. | Two do. |

The others are as strict as before. The consensus model tolerates more faults than it did, and so asks more.

What is weaker by design: a seed that lowers `WaitingBytes` may now see calls between services rejected for memory, and the reply that is
never dropped is 128 bytes, where it was 4 KiB.

## The mutants

`take-over-with-a-wrong-copy` survived 1,000 seeds, for two reasons. An audit soon finds a diverged replica, so hardly any copy came from one.
And the wrong key was never read, so a replica that had it still agreed with its group. About one seed in thirteen now begins with such a move, and each
call copies that key to another.

`leave-client-records-behind` had stopped compiling, which its test didn't notice. That test now builds each mutant.

At `536818b`, where the unbroken system passes seeds 1 to 1,000, 24 of the others were caught within 60 seeds. These took longer: `judge-a-deadline-by-the-calendar` 285, `expire-calls-by-an-unsettled-clock` 253, `wall-time-never-goes-back` 194, `scribe-speaks-alone` 188, `truncate-beyond-the-stable-index` 162, `rebase-at-the-commit` 126.
`leader-ignores-its-followers-commit` still survives 1,000. `TestACommitThatOnlyReplicasWithoutAStateKnowIsShared` no longer fails with it, since a replica is now
rebased at the stable index, but `TestTwoStatesOneEntryApartCanVouchForEachOther` does.

## A second reading

Someone else then read each change to the tests of `sim`, `e2e`, `promises` and `consensus` from `f5dafe7` to `af9ff86`, with the changes above. Only those with a figure were run.

| change | is it as strict as before? |
|---|---|
| the hostile case of late replies, with 32 KiB for 1 MiB | **It was not.** Three seconds of those are 38 MiB, far below the limit that the case is about. Both sizes are now in the ordinary tests. The larger takes 30 s. |
| the hostile case of timers that never rest, with 1 service for 24 | **No.** The original is in `TestMore`, which is skipped unless it is asked for, and it still fails: a move was aborted after it had waited 30 s for its source. It stays there until the system passes it. |
| `536818b`: the three stories in the first table | Stricter. The story of a long step still gives the second group 2 s that it didn't have at `f5dafe7`, and the guarantees allow those. |
| `536818b`: seeds that begin with a wrong copy, and the key that each call copies | Yes for the faults. But any divergence excuses every wrong digest of its run, and that is now 102 seeds in 1,000. |
| `c93b384`: each mutant is built | Stricter. The mended one is caught by seed 1. |
| `c31277a`, `998f8b9`: a move with damaged copies that is resumed may end either way | Yes, together. The first dropped the demand for an abort. The second put it back for a move that stays paused, and checks what an abort leaves. |
| `b4a4474`: a replica whose log has caught up counts as having stayed up | Stricter. Seeds lose machines in more states. |
| `b4a4474`, `ef223e4`: two large searches of the model have each replica count at once | Yes. They search what they did before, and leave out only the new stage. |
| `0017c5a`, `29fc3cf`: a story steps the gateways' clocks too, and healing puts those right | Yes. The story now checks its premise. |
| `4af0c16`, `bb72645`: the check from outside gains scenarios, and takes `overloaded` as a refusal | Yes. No old scenario or limit changed, and such a call must still end in an outcome. |
| `852247b`: a hostile case deploys its services in one request | Yes. |
| `8ea95dc`: the test of a copy's rests is deleted | The rests are gone. |
| `abd53ff`, in `host`: 205 MiB may wait in a flood, where 64 might | No, by design: memory is now lent. The order of the rejects is still checked. |

## A third reading

The second reader changed two tests, and someone who wrote neither change read and ran them.

| change | is it as strict as before? |
|---|---|
| `5a80f5b`: late replies of 1 MiB move from `TestMore` to the ordinary tests | Stricter. The calls, their number and size, the groups and the length of the attack are the same, and it is no longer skipped. It passed in 18 s, and a replica took 801 MiB. |
| `48b4d2c`: a scribe that is made to diverge stores another wrong value than the others | Yes, for all that is promised. Seeds lose two cases. A leader and its scribe that go wrong alike are an exception in the guarantees. A scribe and another follower that do so are not. But the leader doesn't vouch for that scribe, so the group is left as by any two followers, and seeds still have those. With the old fault, the new story failed for one pair of ten, and passed for those with the scribe and a follower. |

**The wide excuse is narrower.** A wrong digest is now judged when it is found. It is excused only if, by then, a replica has diverged in a group that has begun a move to the group that found it.
The event doesn't name its move, so such a divergence still excuses that destination's other moves.
