# Checking 300 million calls in a few MiB

**The problem.** The benchmark must catch a lost, repeated, reordered or forked call, and a final state that isn't
whole, from what callers saw. A full run has 300 million calls from generators that can't talk to each other.

**Exactly once, on one history.** Options, of which only the last was built:

- Keep every call and check afterwards, with Porcupine or by sorting. At 24 bytes a call that is 7 GB to gather.
- A bitmap of the positions that each service has answered from. It is 37 MB for each generator, and shows that the
  positions 1..n were each seen once, but not that they belong to one history: a stale copy and the original could
  each supply some.
- Each reply is a link from one (position, hash) to the next, and adds hash(end) - hash(start) to a sum, as in offline
  memory checking. One unbroken path leaves only its two ends. That is one word for each service, and sums from any
  number of generators add. The price: it says that a service's history is broken, not where. So a 64-bit window of
  recent positions names a fork when it happens, if one generator sees both sides.

**Order.** A table of every caller and callee has up to 784 million pairs. But a call that is sent after another's
answer only has to run at a higher position than any seen so far, which is one word for each callee. So a pair needs
state only while it has calls in flight. The first idea, to keep a pair's last few hundred answers, would have gone
blind exactly during a stall, when answers come latest. The eras in `line.go` forget nothing that could still matter,
and a property test holds them against comparing every two calls.

**The final values.** A value is a function of the position that wrote it, so the generator keeps one word for each key.
With several generators a key's last write may be another's. Considered: the service keeps a digest as it writes, but
that adds a read of the old value to every call (14 handlers' worth of cost is charged to the grid) and trusts the grid's
own copy of it; or the generators exchange versions, 30 million of them. Chosen: each generator has its own keys of every
service. That splits a hot key into as many as there are generators, which is a little harder on the cache, never easier.

**Cost.** `BenchmarkGenerator` on `full-grid.toml`: 0.74 µs a call and no allocation, to draw, encode, book and
record it. That leaves out the client and the check of the reply. A third of it is the ledger's cache misses.
