# L5562: a live schedule of backups hid a dead one

**Found by** a model that read the code of backups, and [listed it](../suspicions-about-backups.md).

**How it showed.** One schedule was killed, and another went on in another place. `status` never said `OVERDUE`.

**The cause.** The registry had one limit and one last backup.

**The fix.** A backup's requests name its place. The registry also watches each place that a schedule has named, by itself. Any backup to that place counts. Only operators are told its name.

**What it costs.** A schedule that is ended or moved on purpose is `OVERDUE` until one backup is given `--max-age 0`. That ends all watches, as it always did, and each live schedule begins its own again with its next backup. A restore ends them too.

**What is left.** Backups that cron starts still share one limit. Such a job may name a new place each time, and each of those would soon be overdue. Two machines that use the same path count as one place.

Backups also still share files, so one that rots can spoil several. That gives no wrong answer: each backup [reads what it shares](L811-one-flipped-bit-spoiled-every-later-backup.md), and a damaged one is never restored. The only cure is to store everything twice, which `--full` or a second schedule does.

**The tests.** `TestALiveScheduleHidesNoDeadOne` in `e2e`, and `TestEachScheduleIsWatchedByItself` in `registry`.
