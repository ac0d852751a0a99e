# S1846: deletions on an heir kept a revival from ending

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** Someone deployed and deleted a service on group 0 every 5 s. Each `revive 1 --yes` failed, since group 0 had "yet to compile the module".

**The cause.** The registry sends an heir the module when it condemns the lost group, and retires that some seconds later. Any deletion or upgrade on the heir in between took the module back as unused.

**The fix.** The modules of a condemned group's services count as in use on every group.

**What it costs.** A group that has such a module, and is no heir, keeps it until its first deletion or upgrade after the revival.

**The test.** `TestAnHeirKeepsTheModuleOfAPlannedRevival`, in `registry`.
