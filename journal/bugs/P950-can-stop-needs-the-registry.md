# P950: `can-stop` gave no answer while the registry was down

**How it showed.** `can-stop 0/1` waited for its whole timeout, though group 0 was healthy.

**The cause** was [H807's fix](H807-options-dropped-by-an-older-grid.md). It read the gateway's formats from the response to a listing, which needs the registry.

**The fix** ([`cli/older.go`](../../internal/cli/older.go)) reads them from a refusal that the gateway gives by itself. **It costs** nothing more.

**The test.** `TestAnOperatorSeesWhichZonesTheGridCanLose` now asks while the registry has no majority.

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.
