# Which runs of a handler count, and the mutants after the redesign

## Three reports against promise 1

Wide seeds check that no attempt runs which its gateway has refused. Once replicas ran entries before their commit, that check failed in three seeds.
Two were traced, at `7d62e1c2` with a change that shifts timing. Each run was printed with its error, and each entry with its hash, when it ran and when it was committed.

| wide seed | the report | the trace |
|---|---|---|
| 300 | It ran on five replicas, and was then refused as `expired`. | All five runs ended with `ErrRunLater`, and were undone. There was no other. |
| 303 | It was refused as `busy`, and ran 11 s later. | One replica ran it, in its own entry 2960, as it was being deposed. The group had committed another entry 2960. The replica rolled back. |

So the clients were told the truth, and the check was wrong. It counted a run at once, and knew two of the reasons for an undo, by the names of their events.

| option | result |
|---|---|
| Add the other events, or look at the handler's error | That copies the executor's judgment, and the list had fallen behind twice. |
| One event for every undo | Faults are aimed at events, so seeds would change course. It wouldn't say whose run was undone, either. |
| **The executor tells the program, and attempts count at the commit** | Chosen. It costs a type assertion when a handler fails. |

Both seeds then pass, by the same course. So does the third, 168 at `1bb5ffc8`, which was not traced.
The check still catches `keep-a-call-that-is-turned-back` at seed 3, and `keep-a-run-that-is-refused` at seed 8.

## The mutants

All 65 were run at `1bb5ffc8`. Each seed and test that caught one passes without it.

| caught by | mutants |
|---|---|
| seeds 1 to 12 | 31 |
| seeds 13 to 84 | 14 |
| a scenario that was there | 18 |
| a new test | 2 |

The 18 had survived at least 12 seeds, and there was no time for the hundreds that several of them used to take. So it was not known whether seeds still catch those ([most did](seeds-that-lost-their-aim.md)).
The command now puts these 20 to their tests, and `-seeds-only` hunts them as before. In three of them the test fails only because the rule's event never comes:
`tag-copies-by-epoch`, `take-over-with-a-wrong-copy` and `expire-calls-by-an-unsettled-clock`.

- **`leader-needs-no-witnesses`** passed `TestADivergedLeaderGivesNoWrongAnswer`. That lets the leader diverge while it hears all its followers, and makes the call afterwards.
  A first mend cut three followers off between the two, and the mutant passed that too. The new scenario cuts them off first, so that the rest can commit but not outvote.
- **`leader-ignores-its-followers-commit`** survived about 1,100 seeds and both of its old scenarios. A test of one node now holds the rule.
  No scenario shows that a whole group still needs it.

A wrong guess: `take-a-slice-twice` seemed to mean nothing any more, since a leader keeps repeats out of the log. Seed 17 caught it.
