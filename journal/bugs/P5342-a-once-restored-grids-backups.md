# P5342: `restore` took a once-restored grid's backups for a drill's

**Found by** a model that tested the latest fixes on real processes, and had written none of the code.

**How it showed.** A grid of 409739d9 was lost, restored, and backed up again. The new `restore` asked for `--id`, "as when a restored grid has run beside the first". None had, and the changelog didn't name this case.

**The cause.** A manifest before format 28 doesn't say what its grid was restored from. So the place looks the same as one in which a drill of an older backup has the last word, and taking the newest would bring [L4011](L4011-a-drill-pruned-the-real-backups.md) back.

**The fix.** The refusal stays. Its message now gives the true reason and says which backup is the latest. The changelog and the manual name the case.

**What it costs.** Such a place needs `--id` while its newest backup is of that release.

**The test** is `TestARestoreSaysWhyItAsksAboutARestoredGridOfAnEarlierRelease` in `backup`.
