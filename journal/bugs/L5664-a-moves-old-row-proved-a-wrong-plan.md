# L5664: a move's old row proved a wrong plan

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** Under 409739d9, a class was moved, took A back, and returned to a module with A after 34 more upgrades. Going back one release then kept A in force, which that release never had.

**The cause.** A row that named A was taken to prove that the rows had no gap since. But a move's row is kept for good.

**The fix.** Only the rows after the last gap prove anything. Otherwise the grid asks.

**The test** is `TestModelAMovesRowHidesNoGap` in `registry`.
