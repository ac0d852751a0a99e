# P1464: `node --init` refuses a mounted `log` or `state`

**This bug is open,** and has no test yet.

**How it showed.** With an empty mount at either, `--init` says that the data folder is not empty. It works to found first, and then copy the folder onto its mount.

**The cause.** `isEmpty` counts the empty mount points.

**A way to mend it.** No fix has been tried. That check is not all: `finishFounding` removes both folders, and `cloneState` renames onto `state`. Neither works on a mount. `spendPermit` uses the same check.

**Found by** a model that tested S1240's fix and had written none of the code, on real processes.
