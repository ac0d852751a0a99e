# Cool before refusing

**The problem.** In release 4810e2f4 the autopilot gave its order 0.6 to 0.8 s after a surge began, and gateways began to refuse after 0.5 s.
So every surge cost calls, even on a grid with room for all of them: 3 to 6% in `cool-unrefused`, and 0.9% in `surge`.

## The design

1. A leader already says, in its answer to a call, that the call or its onward calls will wait for over 50 ms. The router notes the group, and the autopilot reads that note every 10 ms.
2. It then looks at that group every 25 ms. Four new peaks of the backlog, over at least 100 ms in which the group does more work than usual, are a surge (`balance.Surge`).
3. It gives the order at once if moves with little to copy would let the group keep up. Otherwise the slower rule decides, as before.
4. It tells its router which groups it expects to relieve. Their overloads are put off until a call has really waited for 1 s (`router/relief.go`).
5. A plan that shows no quick relief withdraws that word, and the verdict that was put off comes at the next sample.
