# P4317: a follower that was cut off forgot its history, and fetched the whole state

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A follower was cut off for 65 s at a quiet moment, and then fetched all 300 MiB. One that was killed for as long fetched under 1 MiB.

**The cause.** A replica keeps its history while some log is behind. The last figures that this one had heard said that all were level, so it forgot its steps after 35 s. A delta needs both histories.

**The fix.** A replica that knows no leader forgets nothing, for up to the same ten minutes. That also holds just after its start, or after it has dropped a service.

**What it costs.** While it is cut off, its history may keep the bytes of a service that left just before, within an eighth of its spare space.

**The tests.** `catchup`: `TestAFollowerThatIsCutOffKeepsItsLastChanges`. `sim`: `TestAFollowerThatWasCutOffForMinutesIsSentOnlyWhatHasChanged`.
