# S1662: the autopilot staged copies that low disks refused

**Found by** a model, by reading.

**How it showed.** In a test of `admin`, the autopilot planned copies to and from groups that would drop them. By reading, it does so every 3 s, and pays each time, until half of its budget of bytes is gone. It has not been tried on real processes.

**The cause.** A plan went by the space that services may grow into. A group keeps a staged move, as either end, only with one more reserve than that.

**The fix** ([`balance/prepare.go`](../../internal/gateway/balance/prepare.go)). A group reports that difference with its load. The autopilot stages nothing from a group that is low, and only as much on a group as that would take.

**The cost.** One more field in a load. A copy that fails for another reason is still tried again, and paid for again.

**The test.** `TestNothingIsStagedThatLowDisksWouldRefuse`, in `admin`.
