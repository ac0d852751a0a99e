# H17: any `deploy` token reads any service's code

**How it showed.** Mallory asked `Where` for the hash of another subject's module, deployed a service of her own with that hash, and exported it. The export had the code, though none of the other's state.

**The cause.** Modules belong to nobody, and a hash is enough to use one.

**The fix.** The registry keeps with each module the subjects that have sent its code. A deploy or an upgrade may give a bare hash only for one of those, for one whose own service runs the module, or for an operator.
Anyone else is told to send the code.

**The tests.** `TestADeployTokenCannotReadAnotherSubjectsCode`, on real processes, and `TestAHashServesOnlyThoseWhoHaveTheCode`.

**What it costs.** Each subject sends a shared module once. A module's record has one more field, and a command may now be refused (the registry's `stateFormat`, and `entryFormat`).

**Attacked.** It held against other code sent with the hash, a part of the hash, a deploy of no service, and commands that fail after the module has been looked at. The second test has those now. By reading, an import writes only data keys, and so can't name a module.

**Found by** a developer, in the way that is told above.
