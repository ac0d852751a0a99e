# Three small faults in building and keeping modules

A model that tested the sandbox, and had written none of the code, suspected each by reading. Its test then showed it.

| the fault | the fix | the test |
|---|---|---|
| A deployment's check failed if the cache's folder couldn't be made, as on a full disk | It does without the cache, as a node does | `TestACheckApartNeedsNoCache` |
| Where code is copied and not mapped, its file was closed. It lost its lock, and could be pruned while in use | The file stays open, at the cost of a descriptor. Not under 256 KiB, which compiles at once | `TestCodeThatIsCopiedKeepsItsFileLocked` |
| `meridian deploy .` outside a Go module copied a local grid in that folder, with its keys and data | `.meridian` and `.git` are left out | `TestAGridBesideTheSourceIsNotCopied` |
