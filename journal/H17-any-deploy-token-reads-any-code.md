# H17: any `deploy` token reads any service's code

**How it showed.** Mallory asked `Where` for the hash of another subject's module, deployed a service of her own with that hash, and exported it. The export had the code, though none of the other's state.

**The cause.** Modules belong to nobody, and a hash is enough to use one.

**Open.** No fix was tried. The registry would have to remember which subjects have sent each module's code, and take a bare hash only from those. Until then, keep secrets in a service's state, and not in its code.

**The test.** `TestADeployTokenCannotReadAnotherSubjectsCode`, which is expected to fail.
