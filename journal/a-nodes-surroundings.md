# Blocked logs, idle connections, silent gateways and proxies

Local grids log to files, have files to spare and meet no proxy, so they hid four faults of real machines.

## A log that nobody reads

Replicas log from the control lane. With the followers' pipes full, the line "following a new leader" stopped both, and a call had no answer in 15 s.

| | |
|---|---|
| Make standard error non-blocking | The flag is shared with every process that has the pipe, and does nothing for a file on a hung disk. |
| A queue that drops new lines when it is full | It would lose the last words, which say why the node ended. |
| **A queue that drops the oldest, and counts them** | Chosen ([`process/log.go`](../internal/platform/process/log.go)). An exit or an exec waits up to 1 s for it. |

The command's final error has to go through the queue too, or a node that can't start would hang on saying so. A panic is still written by the runtime itself, and can block. To its peers that is a paused process.

## Idle connections

The health port had no bound. The gateway's bounds were on memory, and added up to more than any limit on files. The peers' port stopped accepting at 512 handshakes, so 512 silent
connections kept real peers out for 5 s at a time. A bound that stops accepting only moves the harm, so all three now use [one pool](../internal/platform/connlimit/connlimit.go) that closes the longest idle.
A connection is spared for its first moments, or a crowd of honest peers would close each other's handshakes.

## A paused gateway

Heartbeats now come every 200 ms, not 500, and the client waits 750 ms, not 3 s. A fixed limit that short would never connect over a slow link, so it doubles after each silent gateway, up to the old 3 s.
After a timeout the client reads once more, since it may be the one that was paused. The API's requests keep their longer pings: to give up on one puts a change in doubt.

## Proxies

The client spoke only HTTP/2 for the API. Always speaking HTTP/1.1 would have been simpler, but loses the pings. So TLS negotiates, and without TLS an answer in HTTP/1 to the preface decides.
The test then found a second obstacle: nginx 1.22 offers no TLS 1.3 by default. The client now accepts 1.2, as gateways always have.

Connect makes a code out of any HTTP status, and the client took all such for "may have happened", so a 413 was sent again for a minute. An error without a gateway's JSON is now the proxy's own. Its 4xx is final, and its 5xx stays in doubt.
