# H4211: one tenant's imported topics held up other tenants' events

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** 32 imported topics each had a page of a million empty events. Another tenant's events came up to 4.6 s late, and the gateway took 1 GiB.

**The cause.** A read returned whole pages, of any size, and was priced by its bytes alone.

**The fix.** A page that is larger than `Publish` can write is malformed. A read ends within a page, each event counts for 16 bytes more than its body, and each has a price. So a read of tiny events has about 4,000, and a listener that is far behind needs more reads. In the same trial the slowest event took 0.03 s, and the gateway 127 MiB.

**Tested by** `TestAReadOfAnImportedPageHasFewEvents` in `topics`.
