# S5000: one deploy stops the registry, if its links are slow

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** In groups of 7 with 100 Mbit/s, a module of 14 MiB needs 7 s to reach six followers. Its deploy failed after a minute, and the registry answered nothing for 55 to 95 s. The gateway sent 114 MiB, and the registry's replicas 780. A module of 1.8 MiB did the same at 10 Mbit/s. That was so in 7 runs of 7. At 1,000 Mbit/s the module was logged twice, and its deploy ended.

**The cause.** `tend` in `router/exchange.go` sends a whole command again after 1, 2, 4, 4... s, whatever its size. `onSubmit` in `replica/inputs.go` logs every copy, though the first is still in the log. Copies come faster than they can be replicated.

**No fix was built.** The leader could drop a command whose id is in its queue or its unapplied log, and say that it has it. The gateway could then ask by id before it sends a large body again. Or a module could be sent in parts, with a window.

**The test.** `TestADeployIsLoggedOnceOnSlowLinks` (`sim`) is expected to fail. It counts the copies that each follower is sent.
