# P803: an ordered move waits behind a slow staging

**Found by** a model that tested moves and had written none of the code.

**How it showed.** Ten services of 29 MiB were staged at 100 KiB a second. The move of an empty one was still queued after a minute.

**The cause.** Small staged copies shared a room with small moves, and the next of them reserved what was left. Also, a large move that names a rate didn't hold a large staged copy back.

**The fix.** Small staged copies have a room of their own. Any large move holds a large staged copy back.

**What it costs.** A group may copy a roomful of small staged services beside its other moves.

**The test.** Two new cases of `TestRules` in `schedule`.
