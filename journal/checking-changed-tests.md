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
