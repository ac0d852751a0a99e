# S1300: a page of a copy could go beyond its stripe

**Found by** a model that read the code and had written none of it. It has been shown only in a unit test.


**The cause.** If a checkpoint had no key beyond a stripe's end, all later unwritten changes were added to the page. After another checkpoint the next page would end below its own start, and the receiving replica would fail.

**The fix** ([`store/unwritten.go`](../../internal/storage/store/unwritten.go)). The page ends with its stripe. It costs nothing.

**The test.** `TestUnwrittenRecordsDoNotCarryAPageBeyondItsStripe`, in `store`.
