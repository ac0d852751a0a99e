# P550: the first calls of a flood wait for seconds

Open. A flood is recognized after about half a second, and all that has come by then is run. At five times the capacity those calls wait for 3 s.

## Where they wait

These are single runs of `throughput` with two groups of three, on five cores of a busy machine. They carry about 110,000 calls/s, and were offered 500,000.
When the overload began, 1,500 clients' calls had been begun, 4,800 were in mailboxes or on their way, and 560 at the gateway. So most could still have been refused. But an attempt names the groups to avoid when it is sent.

## Options

| | |
|---|---|
| Recognize it sooner | A burst looks the same until it ends, and bursts must not be refused. |
| Refuse what the gateway holds | That is under a tenth here. It would do for a flood at a single service. Not built. |
| Have the gateway recall the calls in mailboxes, and send them again | Built, in commit eb13d947. |

| | longest wait | that of the third second's calls |
|---|---|---|
| as it is | 3.8 s; 3.1 s | 0.6 s; 0.7 s |
| with the recall | 2.0 s | 1.0 s |

It was not kept. It needs a new kind of message, and new calls filled much of the room that it made: the cap starts at the length of the queue, and takes seconds to come down.
The next try should also start the cap at what the group serves in the tolerated wait. The router's tests don't know that message yet.
