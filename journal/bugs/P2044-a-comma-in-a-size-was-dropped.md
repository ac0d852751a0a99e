# P2044: a size with a decimal comma was taken for ten times as much

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** `modules --budget 1,5GiB` set 15 GiB.

**The cause.** The library that reads sizes drops all commas.

**The fix.** Every flag for a size refuses a comma.

**What it costs.** `1,000MiB` must be written `1000MiB`.

**The test.** `TestACommaInASizeIsNotDropped`, in `cli`.
