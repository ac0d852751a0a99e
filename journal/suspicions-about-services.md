# Suspicions about services and their saved state

Models that had written none of the code raised these, by reading a3ed2929.

| suspicion | what became of it |
|---|---|
| `sourceEnd.windows`, `Host.round` and `service.alarm` differ after a load | No effect was seen: [twins that are loaded after every entry](reloading-twins.md) keep the others' hashes |
| So does the registry's `ModuleUse.users` | The same, for the registry's twin |
| A checkpoint's moment can spoil a move's copy | Most likely the first twin's own fault, as that page tells |
| The state hash leaves out the host's own state, so a difference shows late | True. It [now covers](a-total-for-every-space.md#what-the-hash-covers) all that is in the store, and tenants' counts. The twins look for other differences |
| A lookup's answer has no age, so a timer may be told "unknown" of an address that was deployed since | Fixed: [L5040](bugs/L5040-a-timer-believed-an-old-answer.md) |
| A module stays `reloading` if one entry both reports it compiled and chooses it again | Fixed: [S1301](bugs/S1301-a-module-stayed-reloading.md) |
| A page can name a next key beyond its stripe | Fixed: [S1300](bugs/S1300-a-page-passed-its-stripe.md) |
| A migration waited 3 minutes behind bursts of large replies | Not tried again |
