# The registry's state, clock and readers

The commit of a move is an entry in the registry's log, and a frozen service waits for it. So whatever else the
registry does has to stay out of that entry's way. Figures are from `BenchmarkWith30000Services`, with 48 groups: single
runs on a 32-core machine that was doing other work too.

## State

Saving all state at each checkpoint would be simplest, but the pause would grow with the table (reasoned, not built).
Instead each record is written to the store as it changes, and the table and the moves under way are mirrored in
memory. The pause for a checkpoint is 0.05 ms, a restart 33 ms, an idle entry while 500 moves run 0.05 ms, and 500
whole moves 59 ms. Founding a grid and deploying 30,000 services takes 0.7 s, the test's decoding of 48 tables included.

The risk of a mirror is that it drifts from the store. So every story, the interleaving test and the fuzzer run a second
replica that is restarted from its checkpoint, and must keep the first one's trace.

The table's history and the modules are never trimmed. Modules are refused beyond 1 GiB; history costs one row on disk
for each change. All else has a bound in `limits.go`.

## Time

Timeouts taken from the entries' stamps would all fire at once after a jump of the leader's clock, or after an outage of
the registry itself, in which no group could have reported progress. The registry's own clock therefore counts at most
1 s for each entry, and it asks for an entry every 250 ms while any deadline runs. Saved responses are bounded by number
and not by age for the same reason: a jump must not let a repeated command run twice.

## Watchers

`bench` and the console follow hundreds of moves, whose phases last milliseconds. A watch kept in the state machine
would cost a log entry for every poll, ahead of commits (reasoned, not built). Instead each move carries the index of
the entry that last changed it, and the gateway asks the leader every 3 ms, outside the log. A poll that finds nothing
first cost 278 µs, nearly all of it a scan of the store for ended moves; remembering the latest such index made it 9 µs.
The timeline in each move has the phases that fall between two polls.

## A wrong guess

A deleted service keeps an owner, to reject its calls, so a group can't retire while it has any. The first version just
gave those rows a new owner, as "they have no state". They have: ordering records, and clients' saved outcomes. A drain
now orders ordinary moves for them.

## Can the tests fail?

Rules were broken one at a time against `TestAnyInterleaving`, at its default of 100 cases. It caught no abort for the
destination (case 11), an upgrade or delete during a move (case 2), and no memory of repeated commands (case 1). It did
not catch a move that begins before the destination has compiled, nor a release sent ahead of the commit's rows; the
stories `races` and `overtaking` spell those two out.
