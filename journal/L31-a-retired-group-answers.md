# L31: a retired group that came back answered from a stale copy

**How it showed.** It was first found by reading. On real processes: a service of a dead group is deleted, the group is retired, and all nodes are
killed. Then only that group and a gateway start. The deleted counter replied 6.

**The cause.** Neither can reach the registry, so the group doesn't learn that it is retired, and the gateway has only what it had saved.
Since [H12](H12-a-replicas-key.md) a node saves the retired groups. But it did so only when it next asked for the directory, up to 90 s after its router had
heard, and a restarted router was not told of the saved ones.

**The fix.** The gateway that retires a group saves that before it answers, and the others when they next read the registry's groups, which is once a second. Each gives the list to its router when it starts.

**Open: a gateway that never heard.** If it was down or cut off from the retirement until the group came back, or has an old disk, it is still answered.
To it, that is a grid whose registry is down, and calls must go on then. Two things are left to try:

- `delete --dead` and `retire --dead` succeed only once every gateway has saved the news, or has been replaced. A dead gateway then holds them up, and an old disk still forgets.
- A gateway that starts sends no call until the registry has answered it. That covers old disks, and gives up calls through a restarted gateway while the registry is down.

**The tests.** In `internal/e2e`: `TestARestartedGatewayRemembersThatAGroupIsRetired`, and `TestAGatewayThatMissedARetirementIsNotAnsweredByThatGroup`, which is expected to fail.

**What it costs.** One small file is written sooner. No format changes.
