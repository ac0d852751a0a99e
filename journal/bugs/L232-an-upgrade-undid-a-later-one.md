# L232: an interrupted upgrade undid a later one that had been confirmed

**How it showed.** With no fault. An `upgrade` was interrupted while its group compiled the module. An `upgrade` back to the old code succeeded. Six seconds later the service switched to the first one's code.

**The cause.** A command that waits for its module holds nothing, and is checked again afterwards. But two upgrades don't exclude each other, and the second had nothing to wait for.

**The fix.** An upgrade that is carried out refuses the earlier ones of that service which still wait. Of two deploys, or an upgrade and a delete, the one that is overtaken was refused already.

**The test.** `TestAnUpgradeThatWasOvertakenDoesNotUndoTheLaterOne`, in `internal/statemachine/registry`.

**What it costs.** Of two upgrades of one service at once, the first may be refused. The registry's entries do something else (`entryFormat`).

**Attacked.** Broken by another path, and mended. A gateway that was cut off went on resending an upgrade whose client had hung up, and that reached the registry after a later one. Now the gateway first looks the service up,
and the registry refuses an upgrade if another has been made since that version (`TestAnUpgradeThatWasHeldUpOnItsWayDoesNotUndoALaterOne`). That costs an operator's upgrade one more entry.
Other commands whose outcome is unknown, such as `pin`, could still take effect after a later one. That is [L420](L420-a-late-command-undid-the-next.md).

**Attacked again.** The script passes, and so did 20 rounds in which a gateway was cut off or paused at a random moment of a run of upgrades.

**Found by** a model that had written none of the code, on real processes.
