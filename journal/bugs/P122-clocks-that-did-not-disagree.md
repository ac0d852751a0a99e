# P122: a refusal blamed clocks that were right

**How it showed.** Just after `retire --dead`, a call without an identity to a service that had been deleted with that group got `unavailable`: "the clocks of this gateway and of the service's group disagree".

**The cause.** The service's stand-in can't know which calls the lost one ran, so it turns away every stamp up to a little after the retirement as forgotten. The gateway had the same words for that as for a stamp that is out of step.

**The fix.** A forgotten stamp has its own words, which name both causes. The refusal stays: it is true, and may be retried.

**The test.** `TestACallWhoseStampIsForgottenDoesNotBlameTheClocks`, in `internal/gateway`.

**What it costs.** Nothing.

**Attacked.** A call to a service that was deleted with its dead group got the new words, and later that the service has been deleted.

**Found by** a model that had written none of the code, on real processes.
