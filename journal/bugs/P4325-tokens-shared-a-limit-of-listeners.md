# P4325: a token's first subscription was refused for what other tokens had open

Of four tokens with one subject and `--in-flight 2`, two could open none.

**Found by** a model that tested events and had written none of the code.

**The cause.** Listeners were counted by tenant and subject, and held against the newcomer's own limit.

**The fix.** They are counted where calls in flight are: for each of the grid's tokens, and for each user.

**The tests.** `gateway`: `TestListenersCountForEachTokenOrUser`.
