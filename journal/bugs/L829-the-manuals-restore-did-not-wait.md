# L829: the manual's restore let a lost call run again

**How it showed.** The commands of the manual's example were run as printed. A client whose clock was 30 s ahead resent a lost call, and it ran again.

**The cause.** The example gave `--no-wait` a second after `down`, against the rule in the next paragraph.

**The fix.** The example waits.

**What it costs.** The test of that page takes a minute longer. The flag itself was made safe with [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md).

**The tests.** `e2e`: `TestNoExampleRestoresWithoutWaiting`.

**Found by** a model that tried suspected losses and had written none of the code.
