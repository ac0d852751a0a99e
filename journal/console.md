# A console with no build step, and the waits beside a move

## Plain modules

The console has to work from one binary, with no network, and `go build` has to be the whole build. We reasoned about
three ways, and built the last:

| option | why not, or why |
|---|---|
| a framework, with its bundle committed | a generated file that nobody reads, and Node to change a line |
| pages rendered by the gateway | a second set of endpoints, with cookies, and so cross-site requests to defend against |
| plain ES modules that call the public API | no endpoint of its own; what it can do is exactly what its token can |

The one thing that we missed from a framework was updating the page in place: replacing a table twice a second loses the
focus and any click in progress. `dom.js` does that in thirty lines. It builds only text nodes, and the policy requires
trusted types and allows none, so the browser refuses any string as HTML. The browser test checks that it does.

Searching is left to the registry. The page holds the 50 services that it shows, whether the grid has 50 or 30,000.

## The history of waits

A receipt says how long a service was frozen, which is the platform's own word. An operator wants to see what the callers
saw, before as well as during the move. But a gateway doesn't know that a service is about to move. Only the last of these
was built:

| option | cost |
|---|---|
| a histogram for each service in Prometheus | a label with 30,000 values, and too coarse in time for a freeze of 5 ms |
| a ring for each service | a minute of tenths of a second, for 30,000 services, is 18 million cells |
| record from the order on | nothing to compare with |
| one ring for all, linked by service; keep a tenth of a second if the service was busy, has moved or is watched | 8 MiB; 4.5 to 5.3 ns a call in three runs of `BenchmarkRecordAWait` |

It sees only clients' calls, and only at one gateway. The chart says so.

## What we got wrong

- We coloured groups by CPU alone. On a crowded machine, a group with 75,000 calls waiting showed 60%, and looked like its
  neighbour at 55%, which had none: it spent the rest of its time waiting for its log. A group that is more than a second's
  calls behind is now marked `queueing`, and gets the hottest colour.
- The first chart of an overload had a flat top at 10.1 s. That is when the Go client gives up on an attempt and resends, so
  the gateway starts its clock again. Longer waits are understated; `bench` measures them from the caller's side.
- The browser test first used its own binary as the grid's program, told apart by a variable in the environment. One step
  of starting a grid didn't pass that on, so each node ran the test again, browser and all. It now builds the real program.
