# P800: moves are aborted while their modules wait to be compiled

**Found by** a model that tested moves and had written none of the code.

**How it showed.** Of 45 services with a module each, ordered to one group, about 20 were aborted after exactly a minute, while that group compiled steadily.

**The cause.** A group compiles one module at a time, and `MaxCompile` was counted from the order. So it was the time for the whole queue.

**The fix.** It is counted from the later of the order and the group's last compiled module. The same goes for a deploy or an upgrade.

**What it costs.** A module that never compiles is given up only a minute after its group has finished all others.

**The test.** `TestAModuleMayWaitItsTurnForAsLongAsItsGroupCompilesOthers` in `registry`.
