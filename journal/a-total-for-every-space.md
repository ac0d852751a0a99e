# A total for every space

## The problem

Only services' spaces had totals. A delta kept any other large space if neither history showed a change, and took the state's hash from its sender. So a wrong state looked right, answered queries and spread
([L4000](bugs/L4000-a-delta-left-a-tenants-record-stale.md), [L4001](bugs/L4001-an-emptied-history-spoiled-a-peer.md)). A whole state was not checked in those spaces either.

The rule now: every space but a copy has a total in every checkpoint, and no delta or restore ends a space with another sum. A space with no total must be empty.

## Who keeps the totals

| | |
|---|---|
| Nobody: what has no total is sent whole | Safe against both bugs, but every delta would have all modules ([P4316](bugs/P4316-one-deploy-sent-all-modules.md)), and a sender's wrong disk would still pass. |
| Each writer, as for services | About twenty places, and the next new space would be forgotten. Each write would need the old pair, which may mean a read of the disk between two calls. |
| **The checkpoint: the last total, less what it replaces, plus what it writes** | Chosen ([`census.go`](../internal/storage/store/census.go)). It runs on the writer's lane, needs no list of spaces, and covers long streams and moves' backlogs too. |

Only the last was built. A checkpoint of format 27 is read once for the totals that it lacks. The store's layout is the same but for more totals and one key that says they are complete, so its number stays.

A copy of an arriving service has no total, since each replica's differs. It is sent whole or not at all, so no history can spoil it. The saved state has a sum too. At first it didn't, and `FuzzReceiver` installed one that was cut short within three seconds.

## What the hash covers

A total is worth as much as the writes that it sums, and the hash left out a host's writes to its own spaces and the registry's deletions. The store now digests every write to those spaces, and each entry mixes that in.
That replaces the registry's own hashing. Tenants' records are written only with a checkpoint, so a tenant's count is mixed in whenever it is charged.

Still left out is what a host keeps only in its saved state, such as the order of its queues. A difference there shows in the first result that it changes.

## States that are wrong already

The first entry after a rollout mixes in a digest of the group's own spaces. So a replica that the last release has left wrong is outvoted and rebuilt, before it writes a checkpoint.
On real processes, L4000 was brought about on 409739d9, and the grid was then rolled out. Just that follower was rebuilt, and the longest call took 0.58 s. Without totals the digest reads those spaces: 32 to 57 ms for 200 MiB in the page cache.

| what it can't do | |
|---|---|
| A majority is wrong alike | Nothing says so, and the sound replica is rebuilt from theirs. |
| No majority agrees, as when one is wrong and one is down | The group waits in a dispute. A third replica could only copy one of the two and vote with it, so neither is given away, and [the operator chooses](../docs/runbook.md#a-disputed-state). |

A wrong guess was to count every tenant's bytes afresh at the rollout, which would mend L4000 even in a majority. But a group is charged what was added there, and not what it holds. While some groups had recounted and others
had not, a service that had moved would count twice, and its calls could be rejected.

## What it costs

Old and new alternately, on a crowded machine.

| | before | after |
|---|---|---|
| `BenchmarkCalmCall`, leading, with a tenant: CPU for a call | 2.47, 2.28, 2.99, 3.29 µs | 2.41, 2.51, 2.71, 2.90 µs |
| `BenchmarkCensus`: a checkpoint of 3,000 services, and 10 changed keys in another space | 1.0, 1.1, 1.1 ms | 1.7, 2.2, 2.2 ms |
| The same with 10,000 such keys | 6.8, 7.1, 7.5 ms | 40, 47, 53 ms |

So a call costs the same, within the noise. A checkpoint's lane pays about 4 µs for each changed key that is no service's, which in practice is the registry's.

## Why the simulation missed it

Its tables were smaller than a page, and so were always sent whole. Only a quarter of its seeds had tenants, and none damaged a history. Now no size decides how a space is sent, every seed that seeks deltas has tenants, and a third of those empty histories.
