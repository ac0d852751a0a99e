# L827: after a restore, a lost call's resend was told `bad_stamp`

**How it showed.** A call that the old grid had confirmed after the backup was refused as `bad_stamp`, and not told `expired`.

**The cause.** A restore takes each service's clock back, and with it its era. A call with a later era was refused before anybody asked whether it was from before the restore.

**The fix.** `Judge` asks that first. Such a call, like one that is too old, expires whatever its era, and the service records that, so it also holds after a move.
A revived service has no such fault: its clock begins 90 days ahead.

**What it costs.** A watermark for each session that resends a lost call.

**The tests.** `sim`: `TestALostCallExpiresThoughItsEraIsNewerThanTheBackup`.

**Found by** a model that checked its record of clients' requests and had written none of the code.
