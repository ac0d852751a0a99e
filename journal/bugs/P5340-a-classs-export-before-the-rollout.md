# P5340: before the rollout, a class's export gave advice that led nowhere

**Found by** a model that tested the latest fixes on real processes, and had written none of the code.

**How it showed.** The new program, asked to export a class from a grid of 409739d9, said to name an instance or a partition. Neither can be exported.

**The cause.** Since [L4015](L4015-a-classs-export-was-of-no-moment.md) the command asks with `whole_class`, which an older gateway ignores.

**The fix.** The command first checks the grid's formats, as before a change, and says to use the grid's own program. Falling back on one partition after another would bring L4015 back.

**What it costs.** Until the rollout, only the grid's own program exports a class.

**The test** is `TestAClassIsNotAskedOfAnOlderGrid` in `cli`.
