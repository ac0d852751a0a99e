# L233: a `retire` that overlapped a `drain` lost calls between services

**How it showed.** A group had only a deleted service. `retire` was begun, and `drain` 0.2 s later, while a caller's group was cut off from the registry. `retire` succeeded. The caller's calls to that
address never got an outcome, nor did its later ones, and `status` said healthy.

**The cause.** The gateway checks that every group has the table in which this one owns nothing, and the registry that it is drained. The drain moved the deleted service between the two checks, so each passed, of a different table.

**The fix.** The command names the version of the table that the gateway has checked. The registry refuses it if the group has owned a row that changed since. That also covers a gateway that is paused before it submits.

**The test.** `TestARetirementIsRefusedIfTheGroupHasHadAServiceSinceItsCheck`, in `internal/statemachine/registry`.

**What it costs.** Such a `retire` must be run again. The registry's commands and its state each have a new field.

**Attacked.** The first case held on real processes. By reading, `drain` may say that a group is safe to retire when the registry would then refuse that. That is [P150](P150-safe-to-retire-and-refused.md).

**Found by** a model that had written none of the code, on real processes.
