# H802: one value of crypto/rand gave away the others

**How it showed.** An auction drew a public id and a seller's key with `crypto/rand`. A client worked out the key from the id.

**The cause.** `random_get` was SplitMix64, which can be inverted. Its seed is a count, the service's number and the time, which can be guessed.

**The fix** ([`sandbox/wasi.go`](../../internal/sandbox/wasi.go), [`host/secret.go`](../../internal/statemachine/host/secret.go)). It is ChaCha8, keyed with a hash of a secret, the seed and the address.
Each leader logs a secret of its process in its first entry. The host keeps the last one under a key of its own, so no stored record changes.

**Options.** A secret for each service would have to travel with moves, exports and backups, and existing services have none. One for the grid would last for ever in every backup.

**What it costs.** A hash for each message that draws. Whoever can read a replica's disk or a backup can predict that group's bytes until it has another leader.
Bytes that are drawn in `init` are still the same everywhere, since all services of a module start from one image.

**The tests.** `TestAClientThatKnowsTheSeedCannotTellAServicesRandomBytes` on real processes, and `TestHandlersGetTheLastLeadersSecretThroughARestart` in `host`.

**Found by** a model that tested the sandbox and had written none of the code, on real processes.
