# How a move's changes reach the destination

**The problem.** 4 GB can't be copied during a freeze, so the copy is made while the service writes, and something has to
repair it. Each of seven destination replicas ends its copy at a different moment.

**Options.** Compared by argument; the third was built.

1. *Rounds outside the log.* Each replica pulls the keys that changed since its last round, until a round is small. This
   was the starting plan. Every replica is then at its own source index, each round needs a consistent read of a moving
   state, the journal needs an index for each key, and the seal must cover the slowest. Whether it converges depends on the
   slowest disk, and the destination's cache is cold at the commit.
2. *Stream every write from Begin on, as an overlay over the copy.* No rounds at all. But the copy's ingest races with the
   overlay for the same keys, and the digest can't be kept without reading everything again.
3. *Copy once, then drain the journal through the logs.* The copy is fuzzy and touches nothing else. When all live replicas
   have it, the source sends journaled keys with their present values, a little in each entry. The seal is simply the last
   such batch.

**Why the third.** After the copy, all destination replicas are in the same state at the same index, so there is nothing
per replica left to reason about. Applying changes reads and writes exactly the keys that the service is using, which
warms the cache with no separate step. A small service needs no special path: its journal starts with all its keys. The
cost is log traffic at the destination equal to the service's rate of distinct keys written, which is about what it will
carry after the move anyway.

It also made the pinned sealed image unnecessary. Any read of the source between Begin and the freeze is a valid base,
the frozen state included. A replica that was down fetches its copy late, from the source's old copy, and replays the same
changes. Only if that is gone does it need the whole group's state.

**Large spaces are served from checkpoints** (small ones [no longer are](quiet-moves.md)). The plan was to read through the write-back cache. That would put the copy on the
state machine's lane. Instead a source replica makes one checkpoint when it is first asked, and then serves from Pebble on
a background lane. The leader declines unless nobody else will.

**A wrong guess.** I first had replicas compare digests only at the seal. If the source's digest were wrong, all seven would
find out after the decision, with nothing to fall back on. So there is one more exchange before the freeze (`Ready`,
checked), and a copy that doesn't match never gets as far as a commit.

**Rejected: let the destination decide.** If applying the seal were the commit, the freeze would last one commit instead of
three. But a destination that lost its majority at that instant would leave the source frozen with nobody able to abort, and
for a moment the registry's table would be wrong. Both are promises.
