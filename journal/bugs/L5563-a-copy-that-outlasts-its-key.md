# L5563: a command's copy is carried out again once its key is forgotten

**Open.** **Found by** a model that read the limits of the guarantees. See [L808](L808-another-tenant-pushes-out-a-key.md) and [L230](L230-a-key-is-forgotten-early.md).

**How it shows.** The autopilot is turned on with a key, and then off. 100,000 other keys follow. A copy of the first command turns it on again.

**The cause.** The registry keeps a bounded number of keys.

**Who is safe.** A copy that has `Meridian-As-Of` is refused if a later change has set the same thing, whether or not its key is kept. The commands and the Go client send that with every change that can undo another.

**Why it stays.** A key is any text that a program has chosen, and has no age. So a forgotten key looks like a new one.

| option | why not |
|---|---|
| Refuse keys that are too old | It needs an age in the request. Those that have one are safe already, and to require it would stop every other program. |
| Keep every key, or a hash of it | Any tenant could fill the registry's disks. |
| Keep forgotten keys in a filter of fixed size | It fills up, and then no new key is accepted. |

None was built: a bounded state can't tell every set of keys from every other.

**The tests.** `TestACopyThatOutlastsItsKeyIsNotCarriedOutAgain` is expected to fail, and `TestACopyThatOutlastsItsKeyUndoesNothingIfItHasItsSequence` passes. Both are in `registry`.
