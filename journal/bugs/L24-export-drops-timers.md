# L24: an export dropped timers without a word

**How it showed.** A lock that frees itself by a timer stayed locked for ever in its imported copy. The export had said only `1 key, 12 B`.

**The cause.** An export holds a service's own keys, and nothing counted what else the service had.

**The fix.** The first page counts, in the same checkpoint, the service's timers, the calls whose outcomes it has yet to handle, and the
replies that it has put off. If there is any, the export is refused and names them, unless it is given `--data-only`. The file then
records the counts, and both `export` and `import` print them. Calls and replies can't be carried to another address, since
others hold the old one.

**The tests.** `TestAnExportDoesNotDropTimersSilently`, `TestAnExportLeavesOutTimersOnlyIfItIsToldTo`.

**What it costs.** A script that backs up a service with timers, or one that is calling others, needs `--data-only`. The API and the
protocol have new fields. Older files are read as before.

**Attacked.** It held for the outcomes and timers that [L8](L8-failed-handlers-lose-timers-and-outcomes.md) keeps, which had no test: `TestAnExportCountsTheOutcomesAndTimersThatAreKept`.

**Found by** the independent reviews of `f65167d`.
