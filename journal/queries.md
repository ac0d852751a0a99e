# Queries

**The problem.** Every read was a call. All seven replicas ran it, and it waited for a flush. So a service that is hot from reads had one replica's worth, and a move could not help it.

A read that one replica runs must still see every call that was confirmed before it. Four things here make that harder than in plain Raft:
replicas run entries before they are committed, a result waits for verification, a replica may be on an old disk, and the store has one thread.

## The read index

| design | round trips from the gateway | why not |
|---|---|---|
| an entry for each batch of reads, as `replica/confirm.go` has | 2 and a flush | that is a call's wait |
| a lease | 1 | no answer may depend on a clock |
| Raft's read index, asked for by the replica that runs the query | 2 at the leader, 3 at a follower | the leader would take part in every round of seven replicas, and its heartbeats would need the rules of `trust.go` too |
| **the gateway asks a majority where their logs end** | 2, or **1** in a quiet group | |

The last needs nothing new in consensus. It uses the property on which elections rest, and `router/readindex` has the argument. The others were rejected by counting, and not built.

In a group whose log has not changed between two rounds, the gateway sends a query beside its round, with the last floor. Each result names its state's index, and the gateway believes it only if that reaches the new floor.
So safety is in one comparison at the gateway. That a replica waits for the floor only saves a second try.

The model of consensus checks that no majority gives too low an index (up to 191,913 states), and finds the harm in 138 states if a recovering replica is believed. It takes all answers at one moment.
That they may come at different moments rests on step 2 of the argument.

## The state that a query reads

| design | why not |
|---|---|
| on the machine lane, between entries | a query that loops would hold up entries for 20 ms, on any number of cores |
| on a checkpoint, as exports do | it is up to 20 s old |
| on the live state, and again if that has changed | a service that is written in every entry would never finish a long query |
| a second cache, fed by each entry | every write would pay, and a scan that misses would start again and again |
| **a view that is left the old value of each key that is written while it is open** | |

A view is open for one stint of 250 µs, or one query. A write pays one comparison with nil while there is none. The machine lane holds a lock during each of its functions, and the desk takes it for one read at a time.
The view is of the latest state, which may be tentative. Its results wait in the gate that holds calls' answers.

## What else had to be kept

- **Backups.** Leaders hold answers during a cut, so that no client carries its later side to a group that has yet to cut. Followers know nothing of that. So a result names its state's last cut, and the gateway holds it until the leader has opened that.
- **Migrations.** An instance that has missed one could run it in a scratch copy. But a migration may use the time or chance, so the reader would see what the instance will never have. The gateway makes a real call, `$migrate`, and asks again.
- **Old modules.** One that ignores the kind of a message would take a query for something else, and its return value would be sent as a reply. So a module says that it knows queries, by an export.
- **Private services.** A query finds its service by a question for an era, so it meets the decoys and lookups of a call, and shows no more.
- **Loops.** A short trial before the full fuel would run every honest long query twice. Instead the service rests for three times what a query took beyond 2 ms.

## Figures

All are from four cores of a machine that others kept busy, so they are rough. **Seven replicas with a core each have not been measured.** `workloads/hot-reads.toml` is for that.

| 200 reads a second, a group of 7, three runs in turn | median, ms | CPU of the group, cores |
|---|---|---|
| as calls | 2.14, 2.93, 1.94 | 0.6 |
| as queries | 0.75, 0.70, 0.73 | 0.14 |

In a group of 3 that was 1.06 and 0.55 ms. One gateway and three replicas answered 100,000 empty queries a second, with half a core each and none refused.

| reads of 200 µs beside 500 writes a second; 3 replicas with a core each; one run | reads a second | writes' median; p99, ms | the leader's core |
|---|---|---|---|
| no reads | | 1.1; 5.5 | 0.23 |
| 7,000 offered as calls | 4,151 | 245; 565 | 0.99 |
| 8,000 as queries, of which the leader's counted eightfold; stints of 250 µs | 8,000 | 3.0; 9.5 | 0.64 |
| 8,000 as queries, none at the leader; stints of 100 µs | 6,864, and the rest refused | 2.1; 8.3 | 0.24 |

So a follower answers about 0.8 of what a replica runs as calls, since the writes take it 0.15 of its core. Six would give 4.7 times, and the writes' p99 is about 1.5 times.
The leader now takes one query at a time once all followers have queues, to make up the rest. That was not measured, nor was the shorter stint by itself.

**A wrong guess.** A lock for each read seemed to be enough, and on one core it was. With more cores, a machine lane that is never idle takes the lock back at once, and left the desk one read for each entry.
The lane now waits an eighth as long as the desk has had to.

| 2,000 queries a second to a neighbour, on one replica that calls have filled | answered a second | their median | calls a second |
|---|---|---|---|
| a lock alone | 299, 106 | 215, 274 ms | 4,245, 4,280 |
| with that wait | all, all | 6.0, 5.7 ms | 4,029, 4,156 |

**What stands in the way.** In an overload every query that is answered has waited the whole 250 ms, since a line is served in order. A replica has one lane for queries, however many cores it has.

## Two tests that proved nothing at first

Mutants survived the scenarios of a former leader and of an uncommitted entry. In the first, the writer's call had also reached the old leader's log, so the floor was too high for any stale answer.
In the second, no query had to go to the leader. Both now catch theirs.
