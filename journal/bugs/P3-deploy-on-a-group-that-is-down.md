# P3: `deploy` reported success on a group that is down, and `import` picked one

**How it showed.** `deploy --group 1` printed "runs on group 1" with that group dead. An import was placed on a group that had been down for 15 s,
which used up its address.

**The cause.** The first attempt was told to wait, but its key kept the success for the resend. And the registry calls a group silent only once
that owes it an acknowledgement.

**The fix.** The key's memo keeps what the command still waits for, and a repeat waits for the same. Before a deploy that leaves the choice
of group open, the gateway asks every group for its leader, and the registry avoids those that had none, unless that is all of them.

**The tests.** `TestDeployingOnAGroupThatIsDownIsNoSuccess`, `TestAnImportIsNotPlacedOnAGroupThatIsDown`, and the registry's story `keys`.

**What it costs.** A question to each group for such a deploy, and 2 s if one is down. The formats are those of [L20](L20-resent-command-is-done-again.md).

**Attacked.** It held. With two groups of four dead, two imports and a deploy were placed on the live ones, and none exited with 0 before the dead were retired.

**Found by** the independent reviews of `f65167d`.
