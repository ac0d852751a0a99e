# One identity for a token, and one time to judge it by

Testers found that a gateway knew a token by its text ([H4200](bugs/H4200-line-breaks-made-new-tokens.md)), its listeners by its subject ([P4325](bugs/P4325-tokens-shared-a-limit-of-listeners.md)),
and its sessions by four of its claims, of which the clients knew one ([L4009](bugs/L4009-a-renewed-token-ran-a-call-twice.md)).
Now a token has one spelling, `token.Identity` owns sessions, and listeners count where calls in flight do. The options below were weighed by reading, and only the chosen ones were built.

## How a client learns that its sessions have changed

| option | |
|---|---|
| one space of sessions for all tokens of a subject | A user could then read or block the sessions of a grid's token with its subject, and tokens for two instances would end each other's leases. |
| the gateway names the space in its answers | That was the first plan. It works for a pipeline, whose 101 comes before any call. Over plain HTTP the answer comes after the resend has run, so each request would have to name the space that it expects. A gateway of the last release would ignore that. |
| refuse any renewed token with another identity | Safe, but a program that changes its kind of token between calls would stop for good. |
| **the client reads the token** | It needs no change of the protocol, and works with every gateway. Go uses the gateway's own function. TypeScript has a copy of one line. |

The first plan also ended at "the calls in doubt are unknown". But unknown promises "not after a later call", and nothing can withdraw a call of the old identity.
A gateway may hold that call for minutes while its group is down, and a later call could pass it through another gateway. So a session's calls to that service are refused until the old one is too old to run: 5 minutes, and 1 for a clock that is ahead.
A new session is served at once. So is the old one in Go, if a later call's outcome has shown that the call had begun.

## Which time

| option | |
|---|---|
| a gateway whose clock differs from the groups' answers `unavailable` | A grid with one gateway would stop for one wrong clock, and its operator couldn't ask why. |
| the registry's time | A gateway must work while the registry is down. |
| **the median of the groups' times** | Leaders already tell it in their answers to probes, once a second, and the gateway carries it on by its monotonic clock. Its own clock only breaks a tie. |

A leader's word can only be late, as after a pause of the gateway. So the time goes forward at once, and back by over a second only after 3 s.

The price: while most groups' time is behind, tokens last longer, as deadlines do. And a gateway that has heard no leader since its start has no such time. It holds requests for the first 2 s, and then answers `unavailable`.
Doing that to every token would have locked operators out of a grid with no leader, just when they need `status` and `trust-disks`. So tokens with no tenant and a role above `call` are then judged by the gateway's clock.
One of those that has expired gets in if the gateway restarts, has a clock that is behind, and reaches no leader, all at once.

## What a restore brings back

A restored grid can't know what was ended after its backup. The rule is that **nothing gets in or out until somebody acts.**

| ended after the backup | after a restore |
|---|---|
| a token, or a tenant's tokens | The token key is new. |
| a key for users | It was in force again ([H4203](bugs/H4203-a-restore-brought-back-a-removed-key.md)). Now all are suspended. Dropping them was simpler, but the grid may have the only copy of a public key that an operator can reach. |
| a secret | It can't be opened with the new token key. |
| an allowed host | Nothing is sent until `egress resume`, whose help says to look at the list first. |
| an origin | It lets in nobody without a token. |
| a service, or its being open to another tenant | It is back, as its data is, and the other tenant's services can call it at once. Closing all would reject the calls that were on their way at the backup, which a restore promises to finish. |
