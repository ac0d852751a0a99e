# S57: small modules pushed a neighbour's compiled code out of the cache

**How it showed.** `TestTinyModulesDoNotStarveANeighbourThatHasBeenIdle` failed on busy machines, with earlier builds too: the neighbour's first call waited 2 to 4 s. On idle cores it waited 1.9 s, against a limit of 2.

**The cause.** The cache of compiled modules on the disk kept the newest 128, whatever their size. So 400 modules of 200 bytes removed the neighbour's, which every replica then had to compile again.

**The fix.** Small modules are counted apart (`prune`, in `sandbox/cache.go`).

**The tests.** `TestSmallModulesPushNoLargeOneOutOfTheCache`, and that one, unchanged.

**What it costs.** Up to 128 more small folders in the cache. 128 modules of over 256 KiB still push one out, and its next load then takes a second or two.

**Attacked.** It held: a module of 2.5 MB outlasted 450 small ones that three loaders compiled side by side. A neighbour whose own module is small is still pushed out, and is quick to compile.

**Found by** a developer, in the way that is told above.
