# H1400: every backup holds the registry's key for deeds

**Found by** a model that attacked the fix of [H30](H30-a-replicas-key-speaks-for-any-service.md), and had written none of the code. That fix caused it.

**How it shows.** The files of a plain backup hold that private key, and a restored grid goes on with it. Whoever has both a backup and a replica's key can forge any service's calls. The key alone opens nothing.

**The cause.** All replicas of the registry must sign alike, so the key is in their state, which a backup copies whole.

**Open.** No fix has been tried. H30's fix stays, since without it the replica's key is enough.
A backup could leave the key out. A restored registry would then have to make another, and give every owner a new deed.

**The test.** `TestWhatABackupCopiesOfTheRegistryHasNoPrivateKey` in `registry`, which is expected to fail. It reads the checkpoint, and not a backup's files.
