# A short hot path in the host

**The problem.** At d62a20c a call between groups cost 143 µs over all replicas. The host's bookkeeping was 27.7 of that, copies of outcomes 12.8, and encoding 5.4.
The roofline assumed 1 µs of host work on each replica that executes. `Host`, `shard` and `service` had 456 methods that reached into each other,
so nobody could shorten one path without reading all.

**How it is measured.** `BenchmarkThroughput` in `host` applies entries shaped like those of `throughput.toml` to one replica of each of four groups, on one thread.
Its native guest makes the same reads, writes and calls as the workload's service, so it shows the host and the store alone.

    go test ./internal/statemachine/host -run xxx -bench Throughput -benchtime 1500000x

## What each change gained

These ran side by side on a busy machine, twice each. They rank the changes.

| | µs to apply a call, with both its handlers |
|---|---|
| before | 8.9, 8.5 |
| the parts; a table remembers its last search; pending calls in a ring; calls' contexts share allocations; no transcripts | 8.4, 7.8 |
| small copies of outcomes in the caller's record | 6.7, 6.4 |
| one branch for a step with no timer or sweep due, and one for a small mailbox; an inlined varint; one buffer for a round's local messages; prefetching | 6.1, 5.7 |
| with the store's remembered search and stored digests (another run, in which the row above took 5.7, 5.5) | 5.7, 5.0 |
| the same without prefetching turns | 6.0, 5.4 |

## The parts

[architecture.md](../docs/architecture.md#one-call) lists them. The split was made first, with no change of behaviour: 24 seeds of the host's test of twins gave the same state hashes and the
same bytes written before and after. Nothing that d62a20c stored needs converting.

The scheduler, the reply clock and the questions between groups are still methods of `Host` and `shard`. Each reads routes, streams and several parts at once, and a package for it would need an interface as wide as the type.

## Copies of outcomes

A callee keeps a copy of each outcome until its caller has had it. As a key of the store, a copy cost an insert, a read and a delete, each a search of a cold index, and two digests.

Now up to 1 KiB of copies lie at the end of the caller's record, which the call has just found anyway. An old record is a new one with no copies. Larger copies, and all on full disks, have keys as before.

- **Memory.** A service's inline copies are bounded by what its callers' records are charged already, and one reserve. Charging them to the pool would have let copies get a service refused sessions and calls.
- **Why not a fixed array in the record?** It saves a pointer, but 64 bytes hold only replies as small as the benchmark's. With a slice the usual call only stores to that memory, and doesn't wait for it.
- **Why not more than 1 KiB?** A move sends a whole record with each entry that changes it.
- **Wrong at first.** Inline copies didn't count toward `RetainedOutcomes`, and an inquiry sent them ahead of older stored ones. Three tests of deleting on full disks lost their premise, and now store their copies.
- **Not shown by seeds.** With inline copies dropped too early, 350 wide seeds didn't notice, and eight tests of `host` failed. Its mutant is now [caught by a scenario](strict-checks.md).

## What is left

The host is about 70% of the native benchmark, and the store and its digests 25%. So the assumed 1 µs is not reached. No line of the host is above 2% of the profile. The
largest are first touches of memory: the address table, a service's row, the ring's slot, the entry itself. A callee's turn is usually one message, and reads over a dozen lines of its service.

| tried or weighed | |
|---|---|
| Huge pages for Go's heap, by `MADV_COLLAPSE` | 5.2 and 5.4 µs became 4.9 and 4.9. Not built: it brings back memory that the collector has released, and may stall the process while the kernel compacts |
| Prefetching | Expected to gain a fifth, it gained about 6%. The key that a handler writes can't be foreseen, and that search is the longest wait |
| Timing a turn and not each step | About 2% of a replica. Not built: a service's rest depends on its longest single step |
| Writes that are made later, in a batch | Not built then: a handler's fuel and limits depend on the size of the value that it replaces. [Later](queued-writes.md) it was |
