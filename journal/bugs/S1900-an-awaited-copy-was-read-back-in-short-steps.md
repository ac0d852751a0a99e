# S1900: a copy was read back in short steps, though its replica waited for it

No answer was wrong. It is one cause of what [S1280](S1280-a-slow-follower-is-never-ready-amid-moves.md) shows.

**Found by** wide seed 510177, at `74e9c836`.

**How it showed.** A follower went from one takeover to the next, and a wait of a minute for all replicas to be ready ran out. It mostly had each copy within half a second, and then took 1 to 3 s to verify it. Seed 310179 was alike.

**The cause.** The verifier reads one page's worth at a step, and each step waits for its turn on the lane. It kept to that while the state machine had stopped for that very copy.
Copies can be fetched ahead of the machine, but not verified, so those times added up.

**The fix** ([`verifier.go`](../../internal/replica/transfer/verifier.go)). The awaited copy is read in the longest steps.

**How much it mends.** Both seeds pass. Their slowest replicas' pages are tiny. With real ones a step only grows from 256 KiB to 1 MiB, and that was not measured on real processes.
Seed 310019 passes too, but it also has S1280's other cause: its followers lose pages, its sources keep an old copy for 1 ms, and so they fetch whole states.
500 new wide seeds, from 1901000, all passed.

**What it costs.** Other copies wait for such a step. And a follower that gets on sooner was sooner waited for, which showed [P1901](P1901-moves-wait-for-a-straggler.md).

**The test.** `TestAFollowerThatWasLeftBehindReadsItsCopiesBackAtOnce`, in `sim`, fails without the fix.
