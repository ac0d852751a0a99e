# The TypeScript client's cost

**The problem.** The client had never been timed. `tools/peer -kinds` now runs it from one process of Node 20, and it was the worst gap by far: 630 to 750 small calls a second, where plain HTTP from Go made 21,000 on the same grid.
Node had a full core, so a call cost it about 1.4 ms. In a profile the client's own code had under a tenth of that. The rest was `fetch`: its requests, web streams and abort signals, and their garbage.

These are single runs on four cores of a busy machine, of which the generator had one. There are 256 callers, or 8 for the largest body.

| echoes a second | 32 B | 16 KiB | 1 MiB |
|---|---|---|---|
| by `fetch` | 634, 749 | 505 | 88 |
| **by `node:http`, with no abort signal** | 4,119 | 1,531 | 96 |
| that, in three later runs of 1.5 s | 2,663, 3,382, 2,615 | 1,867, 1,586, 1,687 | 96, 87, 98 |

**The choice.** In Node the client sends by `node:http`, behind the few members of a response that it uses. So resending, timeouts and the checks of a reply are written once, for both ways.
`process.getBuiltinModule` finds the module, so a bundler sees no import, and Node before 20.16 keeps `fetch`. The abort signal was 6% of the old profile, and is now made only for `fetch`. It was not timed by itself.

| not chosen | |
|---|---|
| asking for it by an option | Nobody would know to |
| using `fetch` if somebody has replaced the global one | A dispatcher can't be noticed, so the option `fetch` would be needed too |
| the Go client's pipeline | It needs a second copy of the rules for sessions, and a browser's `fetch` can't stream both ways |

**What it costs.** A program that has given `fetch` a proxy or a certificate must say so. The model of the client plays only `fetch`, so `sockets.mjs` takes both ways through faults of real connections.

**What stands in the way.** The client sends one call at a time to a service. The busiest service here gets a tenth of the calls, and a call takes 2.4 ms, which allows 4,100 a second in all.
A body of 16 KiB also costs a second request, for its acknowledgement, whenever no call follows it soon.
