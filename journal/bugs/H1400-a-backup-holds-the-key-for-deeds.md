# H1400: every backup held the registry's key for deeds

**Found by** a model that attacked the fix of [H30](H30-a-replicas-key-speaks-for-any-service.md), and had written none of the code. That fix caused it.

**How it showed.** The files of a plain backup held that private key, and a restored grid went on with it. Whoever had both a backup and a replica's key could forge any service's calls.

**The cause.** All replicas of the registry must sign alike, so the key is in their state, which a backup copies whole. Nothing ever changed it.

**The fix.** The key that a backup copies has ended before the backup can be read.

- The registry makes a new key in the entry that makes the cut, and in a restored grid's first. It comes from a secret that the leader logs with that entry, and that no state of the registry holds.
- Each group gets the new key behind all rows so far, also those that it has missed. So it needs no earlier deed, and believes none.
- Each key signs the next, and the last 16 such *successions* go with every deed. A group that is cut off from the registry follows them from the key that it has. It doesn't keep the key that they lead to, since it lacks the rows.

The rule for dropping a message is unchanged, so no true one is dropped. The model in `internal/testing/model` has no change of keys.
Leaving the key out of the backup was not tried: a backup copies whole tables, and checks their sums.

**What it costs.** Each cut sends each group up to 1.7 KB, and a deed that is shown grows by as much.
A group that has missed more than 16 cuts' keys keeps a newly moved service's messages until it hears from the registry.

**What is left.** A backup's files still hold the ended key. A group believes that until it hears of the next: at once, unless it is cut off from the registry. `TestAGroupThatIsCutOffBelievesNoKeyFromABackup`, in `host`, is expected to fail.

**The tests.** `TestWhatABackupCopiesOfTheRegistryHasNoKeyThatIsStillBelieved`, `TestARestoredRegistryTakesANewKeyForDeeds` and `TestAGroupLearnsTheRowsThatItMissedBeforeANewKey` in `registry`,
`TestADeedIsBelievedUnlessTheGroupKnowsThatItsKeyHasEnded` in `host`, and `TestAGroupThatHasMissedTheRegistrysNewKeysBelievesATrueCall` in `sim`.
