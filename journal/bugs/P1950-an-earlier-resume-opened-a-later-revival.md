# P1950: a waiting `revive --resume` opened the services of a later revival

**Found by** a model that attacked [L1891's](L1891-an-earlier-revival-loaded-a-later-one.md) fix and had written none of the code, on real processes.

**How it showed.** `revive 1 --resume` waited for group 2, an heir that had died. After `revive 2 --yes` it resumed those services, which were to wait for `revive 2 --resume`.

**The cause.** Only pages and upgrades said which revival they were for. The inspection that [P1443](P1443-a-quota-of-cpu-fails-a-repeated-revive.md) added made the race likelier.

**The fix.** Every step carries the service's count of revivals, and its group refuses another count.

**What it costs.** Three bytes in a step.

**The test.** `TestTheResumeOfAnEarlierRevivalDoesNotOpenALaterOne`, in `e2e`.
