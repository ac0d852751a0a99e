# S5006: a moved service answers nothing while its commit waits behind modules

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** A service was moving to a group behind a link of 50 Mbit/s. Half a second later 12 tiny ones were ordered there, each with its own module of 6 MiB. No group ran the first for 13 s, though its receipt said that it was frozen for 10 ms. That was so in 3 runs of 3. With 30 plain Go modules at 100 Mbit/s it was 4 s. If the group had the modules, it was 0.1 s.

**The cause.** Modules and rows share the registry's one stream to a group. A source freezes without regard to that stream's backlog, and once the registry has committed, no time limit applies. The destination hears of the commit only behind the modules.

**The fix** (`registry/deliveries.go`). Modules go in parts, and only while the stream has under 1 MiB unacknowledged. So a commit waits behind little more than that. A receipt still doesn't count that wait as part of the freeze.

**The tests** are `TestAMovesCommitDoesNotWaitBehindModules` (`sim`) and `TestAGroupThatAcknowledgesNothingIsSentLittleOfAModule`.
Four tests of a group that is far behind had made its backlog with one large module. They now widen the window for that, and check what they did.
