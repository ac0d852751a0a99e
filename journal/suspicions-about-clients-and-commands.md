# Suspicions about clients, commands, disks and rollouts

Models that tested the product, and had written none of it, left these with no script. Each was judged by reading today's code. Those about backups and about adding or replacing nodes are not here.

## Mended

| the suspicion | where |
|---|---|
| A linked program is not flushed | [S970](bugs/S970-a-linked-program-was-not-flushed.md) |
| A closed replica reports no free space | [P971](bugs/P971-a-full-disk-ended-its-alert.md) |
| `import` from a pipe | [P972](bugs/P972-an-import-from-a-pipe.md) |
| A `Call` of over 2 MiB | [P973](bugs/P973-a-very-large-call-was-left-in-doubt.md) |
| `canceled` at a handover | [P974](bugs/P974-canceled-at-a-handover.md) |
| A proxy's 404 | [P975](bugs/P975-a-go-proxys-404-passed-for-a-gateways.md), [L891](bugs/L891-a-missing-error-page-is-taken-for-a-refusal.md) |
| `timeoutMs: Infinity` never ends | [S816](bugs/S816-typescript-client-hangs-in-a-silent-reply.md) |
| A session is forgotten soon after a deferred reply | [P890](bugs/P890-a-session-is-forgotten-soon-after-a-deferred-reply.md) |
| The TypeScript client is told `overloaded` for a wait of over 1 s | [S1581](bugs/S1581-a-typescript-call-was-refused-for-a-short-wait.md) |
| Origins are not saved | [P814](bugs/P814-a-restarted-gateway-forgets-the-origins.md) |
| The API's `Call` ignores `Meridian-Received`, and is told of gaps | [S805](bugs/S805-api-calls-are-never-acknowledged.md) |
| A name's third address is never tried | [S810](bugs/S810-one-dead-name-server.md) |
| Nothing names a lack of inodes | [S828](bugs/S828-no-free-inode.md) |
| The install loop is run again, and undoes edits | [L803](bugs/L803-install-loop-run-again.md) |
| A disk from before two rollouts, and a build that can't run | [their page](old-disks-across-rollouts.md) |
| A gateway that is not fenced refuses `--withdraw` | `rolloutStep` lets that through |
| In TypeScript, `text` drops a byte order mark, and half of a character in a method throws `URIError` | `oddText` of `TestTheTypeScriptClientAgainstAModel` |
| `export` fails at once if its token is at its rate | `TestAnExportWaitsForItsTokensRate` |
| A plan in JSON ignores a misspelt `source` | `TestAPlanInJSONRefusesAMisspeltSource` |

## Ruled out

| the suspicion | why |
|---|---|
| A reject outgrows nginx's 4 KiB of headers over gRPC | 1 KiB becomes at most 3 KiB. Connect sends no second copy for an error that has no details. |
| An interrupted `move X --to G`, run again, exits with 1 | It does, on real processes, but moves nothing twice and says truly that the service is on its way or has arrived. `--key` and plans are for scripts that run twice. An intent for every move would make the next one report an order that has been cancelled since. |
| A gateway that has not heard of a new group may call a rollout done | The command corrects its list by the registry's: `TestTheRegistrySaysWhichGroupsTakePart`, in `rollout`. |
| `busy` from a group that has lost its majority is said of a call that runs | The router refuses only a call with no open attempt. In 13 floods of 12,000 calls, 11,331 were told `busy`, and no refused one ran: `TestNoCallOfAFloodRunsThatWasRefusedForAGroupWithoutItsMajority`, in `sim`. |
| A revived service answers `bad_stamp` to a late era | It answers `expired`: `TestALateEraExpiresAtARevivedService`, in `sim`. |

## Real by reading, and not mended

None of these loses a call or gives a wrong reply.

| the suspicion | what is known |
|---|---|
| A replica that can't open its store is `unreachable` in `status` | Its log and `/readyz` say why. If it answered, every check that counts answering replicas would need a review. |
| A `state` or `log` that is mounted by itself fills with no warning | Space is measured and reserved only in the data folder. The manual offers no such layout. |

## Neither shown nor ruled out

- Over 2,048 refused uploads at once may cost a proxy its connection.
- An abandoned call with no identity that runs after its acknowledgement may keep its reply for 5 minutes.
- Each seen once, and not traced: a rollout of over 100 s, a follower that caught up for 45 s, a bare majority that waited out a slow disk, and the lead offered to a follower that got no entries.
- Pages that shared a token with Go pipelines got only `rate_limited`, 20 to 45 s after some faults. Two callers still did after the fix of [P946](bugs/P946-resends-used-up-a-rate.md). A pipeline that is slowed leaves none of the rate to others, and resends after quick refusals count toward it. That cause was not isolated.
- Each seen once by a model that tested clients, and not traced:
  - `status` called a healthy group down, through a gateway whose links to it had been cut.
  - A pipeline on a slow link was closed every 30 s, since one deadline covers a whole batch. All replies came.
  - A compressed `Call` that unpacks to over 2 MiB has no `Meridian-Kind`.
  - A gateway that is stopped breaks its open calls after about 5 s.
