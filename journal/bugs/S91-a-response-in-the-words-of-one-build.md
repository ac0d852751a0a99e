# S91: a response in the words of one build

**How it showed.** By reading. It takes a malformed command, which no sound gateway sends, and then an upgrade.

**The cause.** The registry refused such a command with protobuf's own error, whose text is made to differ between builds. Since [L32](L32-a-diverged-replica-is-believed.md) responses are in the trace, so
a replica of the other build that ran the entry would take itself to have diverged. If all were upgraded at once, all would.

**The fix.** The words are the registry's own. Any change to the words of an answer is a change to what an entry does, and raises `entryFormat`.

**The test.** `TestAMalformedCommandIsRefusedInTheSameWordsByEveryBuild` (`registry`). Two builds were not run side by side.

**What it costs.** Nothing.

**Attacked.** It held. 20,000 random commands, a tenth of them damaged, drew 129 different reasons. Two builds in which protobuf does use other words gave the same responses, byte for byte.

**Found by** a developer, in the way that is told above.
