# P822: a handler could get only half of the promised keys

**How it showed.** A Go handler ran out of fuel after 2,074 gets of 100 bytes.

**The cause.** `Get` offered the host only what was left of the SDK's 64 KiB. Once that was used up, each get asked twice, for the size and for the value, and paid twice. Rust did so for every value over 1 KiB.

**The fix.** In Go, 16 KiB follow that space and are never given out. A value that lands there is moved to the heap, as a scan's entries are. In Rust, a value that doesn't fit raises the room that the rest of the handler offers, up to 64 KiB. A scan there also makes two allocations for each key, not four, without which 3,000 keys did not fit.

**What failed.** A fixed buffer of 1 MiB in Rust never asks twice. But each value must then be copied out of it, which made small values dearer than before.

**What it costs.** 16 KiB of a Go module's memory. A module must be built again to get the fix. Larger values than those sizes may still be asked for twice, but their bytes cost more than the asking.

**The test.** The last two cases of `TestTheSDKCasesOnAGrid`, in `internal/testing/sim`.

**Found by** a model that tested the sandbox and the SDKs, and had written none of the code, on real processes.
