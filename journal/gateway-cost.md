# What a gateway and its client cost

`go test ./internal/gateway -run XXX -bench 'Sizes|Pipeline'` echoes bodies through a real gateway and a scripted group, in one process. The figures are µs of CPU for a call, for all three together. They are
single runs on four cores of a busy machine, so differences under a tenth mean nothing.

| body | Go client: before | after | plain HTTP: before | after | gRPC: before | after |
|---|---|---|---|---|---|---|
| 32 B | 18 | 17 | 89 | 89 | 306 | 294 |
| 1 KiB | 24 | 23 | 92 | 94 | 327 | 318 |
| 16 KiB | 92 | 83 | 169 | 157 | 546 | 539 |
| 128 KiB | 526 | 490 | 560 | 455 | 4,959 | 1,733 |
| 1 MiB | 5,651 | 4,165 | 3,296 | 2,713 | 41,565 | 10,968 |

| change | what it gained |
|---|---|
| A reply over gRPC or Connect is not compressed. Those clients accept gzip unless told otherwise | most of the last two rows for gRPC. A reply that would compress well now takes more of the network, as over plain HTTP |
| A batch has a buffer for each frame. One for all was copied whenever it grew | with the next, 13 copies of a large body became 7 |
| The router hands over a large frame, and doesn't copy it | one copy |
| A body of known length is read into a buffer of that size | with the last, 6 copies became 4 |
| A service's first flow, and a flow's highest call, need no table. Slices of calls are reused | 7 allocations became 4, and 9.8 µs became 8.3, for pipelined calls to 30,000 services |

**What is left.** The gateway's side of a small call over HTTP is about 45 µs. Half of that is outside our handler, in `net/http` and its system calls, and setting deadlines takes 4 µs. Only a server of our own
for HTTP/1 would remove much, and it would have to repeat every defence against strangers. It was not built.

On a quiet machine, two short runs of `tools/peer` gave 24,028 and 21,361 calls/s over plain HTTP from service to service, at 197 and 223 µs. The Go client gave 82,938 and 64,787.

**Wrong guess.** Requests of HTTP come one by one, so I expected a frame for each to be dear. A gap of 300 µs between a busy router's frames (the branch `experiment/router-flush-gap`) gained nothing in `tools/peer` on
three cores: 13,690 calls/s at 198 µs from service to service, against 13,940 at 188.

## The router's timers and probes

Timeouts for a group now count only the time beyond the measured round trip to its leader. A survey probes the leader and one follower in turn, and all replicas only if the last probe had no answer. By count, that is 13 probes in
7 s for a group of seven, not 49. A new leader may then have an old reading of the gateway's clock, so it is probed as soon as it is known.
