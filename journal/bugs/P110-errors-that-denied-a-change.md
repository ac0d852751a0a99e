# P110: errors of `Import` and `Call` said that nothing had changed, when something had

**How it showed.** The API promises that of every error but UNAVAILABLE and DEADLINE_EXCEEDED (D62), and that each change is in the audit trail (D80).

| case | cause | fix |
|---|---|---|
| An import's token expired while its group was paused. It was told CANCELED, the service opened, and the trail had nothing | The context's error went out as it was, and the record was made only on hearing of a success | It is UNAVAILABLE. The record is made before the service is asked to open |
| One request had a page and a wrong digest. It was refused, and the page was written. With the right digest, its repeat was refused | They are two steps | A request with both is refused before either |
| A call that ran and gave no reply, or whose outcome had expired, was UNKNOWN | Those two had no code | They are DEADLINE_EXCEEDED |

**The tests.** `TestAnImportThatChangesSomethingSaysSo` in `internal/testing/e2e`, and `TestOnlyTheTwoCodesOfDoubtStandForACallThatMayHaveRun` in `internal/gateway`.

**What it costs.** The trail also has the imports whose digest was then refused. A client that sent the last page with the digest must send two requests, as the command always did.

**Attacked.** It held with the group paused, and with the registry paused too. The records of refused imports pushed keys out, which is mended under [L230](L230-a-key-is-forgotten-early.md).

**Found by** a model that had written none of the code, on real processes.
