# Metrics for each method

**The problem.** The metrics said that a group was slow or refused calls, and `top` named the service. Nothing said which of its methods failed or waited, and calls by the Go client were not timed at all.
No label took its value from a client, since a million instances, or one client with random methods, would fill any store of metrics.

## Where to count

| option | for | against |
|---|---|---|
| in the group | sees calls between services too | A state machine has no clock, and sees neither the wait before the log nor a call that was refused or timed out. Counts would jump with each move and each new leader |
| **in the gateway's router** | the wait and the ending that a client sees, by every door. Moves and elections don't touch the counts | calls between services are not seen |

So a service that only other services call has no series. That is the next step, and needs a mark in its row, and counts that a leader reports.

On a busy machine, finding a call's series took 29 ns and counting it 80 more (`go test -bench . ./internal/gateway/methods`, one run). With no name on the list, a call costs one atomic load.

## Who names the services

| option | |
|---|---|
| a key in each gateway's `node.json` | a restart for each change, and gateways may differ |
| a parameter of the scrape | no state, but any viewer could use up the places, and the first scrape is empty |
| **a list in the registry** | one command, audited, and in backups. Gateways get it with the revoked tokens, for which they ask anyway |

## The bound

A module doesn't list its methods, so the names come from calls. If the first 32 names got the places, one misspelt client could take them all. If only names with a reply did, a method that always fails would be hidden, and that is the one to see.
So a name without a reply gets a place while fewer than 8 such have one. Each place has 20 series: one for calls, three for errors, and sixteen for the histogram. With two places for all other methods, that is 32 × 34 × 20 = 21,760. A test fills them.
