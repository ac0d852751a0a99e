# H11: a `view` token could call any service, and slow any group

**How it showed.** The token that Prometheus scrapes with made a deposit. At 5 requests a second, a `Top` that named one address 340,000 times held a group's calls up for 4 s.

**The cause.** Each role included all before it. `Top` passed repeated addresses on, and each was answered on the lanes that apply the logs.

**The fix.** `view` no longer includes `call`, and keeps `Where`. `client.Dial` accepts such a token. Addresses are sent on once each, and a list has at most 50,000 ([H8](H8-one-request-stops-the-registry.md)).
A chain of calls in `Explain`, whose work grows with its square, has at most 32.

**The tests.** `TestTheTokenThatScrapesMetricsCannotCall`, `TestAViewTokenCannotKeepAGroupsLeaderBusy`, `TestEveryEndpointNeedsAValidTokenWithItsRole`.
The second used to compare a group's CPU time in two spells of 10 s. On a busy machine that rose by 1.8 s though every request was refused at the gateway, so it now counts the
names that reach the leaders.

**What it costs.** A program that both watches and calls needs two tokens. A large `Explain` still takes seconds of the gateway's CPU, so give a token that you don't trust a rate.

**Attacked.** A `view` token with 1,000 large `Explain`s open took 1.3 GiB, and held up a neighbour's calls for 7 s. A gateway now works on 16 at a time, and that wait was 0.3 s:
`TestOnlyAFewExplanationsAreWorkedOnAtOnce`. Such a token can still make others' explanations wait. The test of `Top` fails if addresses are repeated again.

**Found by** the independent reviews of `f65167d`.
