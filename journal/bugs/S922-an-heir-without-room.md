# S922: `revive` never ended when an heir was low on disk

**How it showed.** A group with nearly full disks was given some of the lost services. It rejected their pages at every run, though another group had room.

**The cause.** Heirs were chosen by their number of services, and the choice was final.

**The fix.** The gateway tells the registry which groups have no room, and those are passed over. If a service turns out not to fit, `revive` moves it to the next group, and loads it there.
The same loop loads a service again if somebody's upgrade has overtaken the revival's own, for which the command used to fail (U10).

**What it costs.** Such a service is read from the backup once for each group that is tried. If none has room, the command says so, and must be run again.

**The tests.** `e2e/fulldisk`: `TestARevivalDoesWithoutAnHeirThatLacksRoom`. `e2e`: `TestAnUpgradeDoesNotStopARevival`.

**Found by** a model that tested the operator's tools and had written none of the code.
