# How a gateway counted its limits in 4810e2f4

The manual once had all of this. [It now has](../docs/limits.md#a-gateway) the numbers that users meet.

## Limits

Each gateway applies these limits by itself. The first two count each token alone. For the others, all of a tenant's tokens count as one.

| | for one token | for the gateway |
|---|---|---|
| calls and requests a second | as the token says; none by default | |
| calls without an outcome | as the token says; 524,288 by default | |
| memory for those calls: each counts its size and up to 256 bytes more, and an API request four times its size | 256 KiB, or a quarter of what is free if that is more: 307 MiB when it is alone | 1.5 GiB, and each token's 256 KiB |
| open at once | 16,384 calls over HTTP, or 1,024 API requests, or 256 pipelines, scrapes and profiles | |
| connections of HTTP/2 that have requests open | 256 | |
| idle connections | 16,384, or as few as 1,024 if each has sent 11 KiB or more. Beyond that the oldest is closed | |
| outcomes and responses that its clients have not read | 4 MiB, or a quarter of what is free: 256 MiB when it is alone | 1.25 GiB, and each token's 4 MiB |
| pipelined calls that the gateway is reading, or has read and not yet routed | 64 MiB, of which frames of over 32 KiB that are still arriving may take 56. It routes 32,768 at a time, and further ones wait | |
| one request | 128 headers of 16 KiB in all, sent within 10 s. A call's body has 1 MiB, sent within 30 s | |
| one request of the API | 2 MiB, or 29 MiB if the token may deploy, sent within 2 minutes. Its lists have 50,000 items, its names 256 bytes, and it has 400,000 values in all | |
| one response | 30 s for each MiB | |
| one frame of a pipeline, either way | 30 s for each 32 KiB, or the pipeline is closed. So each connection of a Go client needs about 9 kbit/s, and the gateway may need several times that to see it read | |

Connections can't use up a node's files. Clients' connections may take 5/8 of its limit of open files. Peers' unfinished handshakes may take 1/8, and connections to a replica's health port 1/16, but neither more than 512 files.
Beyond that a new one takes the place of the one that has been idle longest. A gateway first closes those that have shown no token, and never one that has a request open.

A request counts toward these limits until the gateway has finished with it, even if its client has hung up. When a token's unread
responses reach half of their limit, its calls over HTTP are refused. Near the limit, a pipeline for which 4 MiB already wait answers `timeout` in place of a further reply of over 4 KiB. At the limit itself half a MiB is enough for that, and the gateway breaks off a response, or closes a pipeline for which over 128 KiB of smaller outcomes wait, if the token has over 4 MiB of those. A
resend with the same identity then gets the outcome.

When a client of HTTP/1 is near its limit of connections, its responses say `Connection: close`. So the gateway doesn't have to close a connection on which a call may be on its way.

Traffic that no accepted request accounts for is limited too:

| | limit |
|---|---|
| requests that are refused, or that need no token | 15 s for each, and 2,048 at once. Beyond that the oldest loses its connection |
| connections that have never shown a token | as many as one token's idle connections, of which 128 may be busy with HTTP/2. Beyond that the oldest is closed |
| bytes read from such a connection | 4 KiB at once, and one record of TLS more if it speaks only HTTP/1. Then 256 bytes a second, and a further 1 MiB a second that all of them share |
| pings and other bytes outside accepted requests, on a token's connection of HTTP/2 | 64 KiB, and 4 KiB more for each request. Beyond that the token's connections share 1 MiB a second |

On a connection of HTTP/2 that has shown a valid token, the gateway reads and drops the body of a request before it refuses it, since a proxy's other clients may be behind it. Those bytes don't count toward the last row.

A grid has 1,048,576 addresses, which are never used again, and room for 32 GiB of modules that are in use. A tenant, or a subject that is no operator, may take only a part of what the others have left:
a sixteenth of the addresses, a quarter of those 32 GiB, and [a part](../docs/sizing.md#modules) of each group's memory for modules.

A token's default limits suit a trusted, busy client. Give one that you don't trust lower ones, with `--rate` and `--in-flight` of `token create`.

### Sharing the API

A request of the API counts against its token's tenant or, with none, its subject. Operators have room of their own.

| | for one tenant |
|---|---|
| requests under way at a gateway, other than calls | 16. Others wait in order, and after 10 s are refused as `rate_limited`. One that has been under way for a second no longer counts |
| a gateway's places for checking modules, `Explain`, `SlowCalls` and `Usage` | each that is free goes to the tenant that holds fewest |
| a replica's time for lists, `top`, `status`, logs and the like | tenants take turns, and together have a quarter of it. Entries of the log run between any two answers |
| checkpoints that exports read, in a group | any of the 16 that are free. When none is, the newest export of the tenant that reads most is ended for another's |
| changes that wait for a group | a quarter of what is free of 3,072 |
| answers that are kept for resends (100,000 or 64 MiB), and records of the audit trail (100,000) | when those are full, the tenant that has most loses its oldest. Operators lose theirs only beyond half. If no tenant has a sixteenth, any that are over an hour old go first |

In the audit trail a tenant loses records of the action that it has most of, so repeating one request can't erase its exports or deletions.
