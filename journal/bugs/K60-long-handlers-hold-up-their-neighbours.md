# K60: handlers that nobody knew to be long hold up their neighbours

**Found by** the trials of [hostile services](../hostile-services.md).

**How it shows.** Fourteen services of one tenant each get a call that uses all its fuel. Six of those handlers run in the first entry, one in each shard, and the group's other calls wait for them.

**The cause.** A group runs handlers on trial only after it has had a long one.

**Tried.** The group always ran them on trial. The test then passed. But every handler of over 0.2 ms ran twice or more, in a grid with no hostile service too: in one test 120 runs did the work of 30.
It would not shorten the wait for one long handler, or for a step over many records. It was undone.

**The test.** `TestOnlyOneHandlerThatNobodyKnewToBeLongRunsInAnEntry` in `host`, which is expected to fail.
