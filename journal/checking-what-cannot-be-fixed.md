# Checking the arguments that no fix is possible

A model that had written none of them read each. Of the fixes below, only [the page in memory](restarts-that-keep-their-memory.md) has been tried. It lost confirmed calls, and was undone. [L18's page](bugs/L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-the-services-own-group) has its own verdict.

| | what holds | what is left to try |
|---|---|---|
| [L31](bugs/L31-a-full-pool-and-a-wrong-clock.md) | A call with no era can't be told from a forgotten one, in finite space | A client with eras, whose first refusal is lost, could fetch an era before its first call. Requiring an era of every call would end the rest, and break old clients |
| [P11](bugs/P11-a-frozen-service-and-a-silent-registry.md) | Once the destination has sent `Prepared`, only the registry knows the decision | The source waits from the seal, which is earlier. And an end that has the decision could prove it to the other, if the registry first gave both the hashes of two secrets |
| [A live majority that waits](recovery.md) | After a power cut with a dead machine, no replica can tell that its disk is current | If only the process restarted, a page in the machine's memory could vouch for its disk. The registry could record that a replica is out. Each admission could name all that are admitted |
