# L960: one client's old calls kept others' fresh calls refused

**Found by** reading, as what [eras](../eras.md) had left of L31.

**How it showed.** Clocks were ahead, and the true time has come to stamps that a service has forgotten. One client withdraws an old call every minute. Others' fresh calls were then told `expired`, though they had recent eras.

**The cause.** A service kept one highest era and one highest stamp for all calls that had expired. Each withdrawal raised that era, and so kept a stamp from the wrong time alive.

**The fix** (`host/sessions/eras.go`). Once the wall time has gone back to that stamp, its pair is set apart, and goes stale within 10 minutes. Later calls begin a new pair, whose stamp no fresh call has.

**What it costs.** Up to 20 bytes more at the end of a service's head. A head without them means what it did.

**The test.** `TestOneClientsOldCallsKeepNoOthersFreshOnesRefused`, in `host`.
