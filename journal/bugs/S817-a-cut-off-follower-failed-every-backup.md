# S817: one follower that was cut off made every backup fail

**How it showed.** The follower that backups read lost its peers, and not the gateway. Each backup waited nine minutes, and failed.

**The cause.** That replica offered itself though it had no leader. The command waited only for it, and chose it again for each cut.

**The fix.** A replica says whether it is ready, and one that isn't is chosen last. After 5 s the command takes the spare, if that has its snapshot. One that hasn't reached a cut in two minutes is chosen last for the next.

**What it costs.** Another replica must read all its pairs to tell what is unchanged. In a group of three, one that seems ready and isn't still delays each backup by two minutes.

**The tests.** `backup`: `TestAReplicaThatNeverReachesTheCutIsPassedOver`. `sim`: `TestABackupReadsNoFollowerThatIsCutOff`.

**Found by** a model that tested backups and had written none of the code.
