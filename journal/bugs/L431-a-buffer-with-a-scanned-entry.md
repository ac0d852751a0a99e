# L431: after a scan, a buffer held the last entry

**How it showed.** A handler scanned its keys, and replied with `c.Buffer(24)[:24]`. The reply held the last key and value. With `make`, under `sdktest`, or without the scan, it is zeros. So a record of fixed size could pass its tests, and be stored with another's bytes in it.

**The cause.** The SDK has the host write each entry into its free space, and copies it out. `Buffer` hands out the same space, and takes it to be zero.

**The fix** ([`sdk/guest_wasm.go`](../../sdk/guest_wasm.go)). The scan clears what it has used. Every other write there is claimed. A service gets the fix when it is built again.

**The test.** `TestABufferIsZeroAfterAScan`, in `internal/sandbox`.

**What it costs.** A little fuel for each entry that is scanned.

**Attacked.** On real processes the first case gives zeros. In 1,000 calls that mixed puts, gets, scans and buffers of up to 70 KB, no buffer was dirty and no value was overwritten, against 894 dirty with the old SDK.

**Found by** a model that had written none of the code, on real processes.
