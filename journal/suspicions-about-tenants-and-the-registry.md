# Suspicions about tenants, moves and the registry

A model that had written none of the code listed these by reading a3ed2929 and its documents.

## Real, and fixed

| suspicion | the fix, and what it costs | test |
|---|---|---|
| A tenant that repeats `open` or `upgrade` makes an operator's `close` or `delete` fail as overtaken | Those two yield only to operators. So an operator's delayed `close` or `delete` takes effect even after a tenant's later change | `TestATenantCannotKeepAnOperatorFromClosingOrDeletingItsService` |
| A tenant's unused modules push out those that others would go back to | The sender that has most among the oldest 1,024 loses its oldest. Modules from before format 26 count as one sender's | `TestATenantsUnusedModulesDoNotPushOutAnothers` |
| A key that is used again with a shorter life returns the longer token | That is refused | `TestAKeyThatIsUsedAgainGivesNoLongerTokenThanWasAskedFor` |
| A handler that calls an unknown address runs twice, and pays once | Both runs count against the quota of CPU. `usage` still shows one | `TestAHandlerThatIsUndoneForALookupCountsAgainstTheQuotaOfCPU` |
| A plan in JSON ignores a misspelt `source` | A move may have only the keys that a dry run prints | `TestAPlanInJSONRefusesAMisspeltSource` |
| An import that meets a quota doesn't name it | The gateway passes on the refusal's own words | none |
| All tenants wait in one line to compile, explain or tally | [Turns by tenant](sharing-among-tenants.md) | `TestAPlaceGoesToTheAccountThatHoldsFewest` |
| A copy is aborted behind four from another group | The rule of [P801](bugs/P801-a-copy-that-waits-is-aborted.md) | only for a wait for the rate |
| A large move with `--rate` waits behind a staged copy | [P803](bugs/P803-ordered-move-waits-for-staging.md) | `TestRules` |

## Ruled out, by reading

- **After `close`, a cut-off group's services can still call** (K58). The command then fails, and names that group. Nothing has been confirmed, and the manual says that it returns when every group knows.
  Checking in the callee's group would not close the gap, since that group can be the one that is cut off. `TestACloseIsNotConfirmedWhileAnotherGroupIsCutOff` holds this.
- **"No room for another unanswered call" names the wrong cause** (K14). In a3ed2929 both SDKs already go on: "or no word from the registry on a new address". `status` says which it is.
- **`retire --dead` always picks the first open group,** as `drain` did in [S827](bugs/S827-drain-never-ends.md). That heir copies nothing, so there is no move to abort.
- **A deploy is refused after a minute behind a large order's modules.** Since [P800](bugs/P800-moves-aborted-while-modules-wait.md) that minute counts from the group's last compiled module.

## True, and not changed

- `ListMoves` tells an order of other tenants from an unused number. That shows how many orders there have been, as the gaps in a tenant's own numbers do, and the manual says so.
- A move's size rises to what its copy has fetched, and counts so toward what may be staged. The seal puts it right. No refusal has been seen.
- A quota of bytes can be passed in several groups at once: see [K57](bugs/K57-a-burst-passes-a-quota-of-bytes.md).
