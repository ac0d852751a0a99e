# P973: a call of the API with over 2 MiB was left in doubt

**Found by** a model that tested the clients and had written none of the code.

**The cause.** Connect refused it by itself. That error has no `Meridian-Kind`, so a client had to take the outcome for unknown.

**The fix.** The gateway notices the size first, and answers `too_large`.

**The cost.** None is known. A compressed request that passes 2 MiB only when it is unpacked still gets Connect's error.

**The test.** `TestAVeryLargeCallOfTheAPIIsARefusal`, in `internal/gateway`.
