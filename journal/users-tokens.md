# A tenant's own users

**The problem.** A chat or a shop must know which person calls. The only way was a token from the grid for each, and the registry lists those: a tenant may have 1,250.
The target was calls with 100,000 different users' tokens at 80% of the rate with one. [The manual](../docs/users.md) has the result.

## Who signs, and how keys travel

| option | for | against | |
|---|---|---|---|
| the grid signs, and lists nothing | a check is one HMAC | each sign-in is a request to the grid, with a deploy token | no |
| a secret that the tenant shares with the grid | the same cheap check | it must be sealed, and so is lost in a restore. Every gateway could sign | no |
| the tenant's public keys, in the registry | no secret in the grid or its backups | a check takes 60 µs (RS256), 110 (EdDSA) or 164 (ES256), on a busy machine. That is as much as a whole call | **chosen**, with a cache |
| gateways fetch the tenant's JWKS | usual with identity providers | a gateway would depend on a web server to let anyone in | no |

Removing a key must be as sure as revoking a token: on the gateways' disks before it is confirmed, and learned from other gateways while the registry is down.
The tenants' origins have none of that. Putting a removed key's id among the revoked tokens has it, but that list would grow for ever.
So the keys themselves are part of the list, with a version that keeps them out of most polls. Fetching, saving, lending and spreading needed no second copy.

## What a token says

- **An address has no wildcard.** The first plan had `acme:room@*`. But servers will write `"acme:cart@" + name`, and a user who calls itself `*` would get all carts. A prefix has a field of its own.
- **A missing list allows nothing,** so a misspelt `methods` is an error, and no wider token.
- **A user's sessions are apart from those of the grid's tokens with the same subject,** and don't depend on its grants, which a renewal may change.
- **A user has a rate by default,** unlike other tokens. A quota of CPU refuses whoever comes next, so without one the user who retried fastest would get most of it.
- `Where` is refused. It goes through the registry's log, and shows who deployed what.

## Memory and fairness

The cache of the grid's own tokens is swept whole every second under one lock, and the sweep is what ends a pipeline. So an entry in use can't be evicted.
A user's token instead shares its key's context, and whatever lasts sets its own timer. Then its cache is only a cache.
It evicts at random from the largest tenant, and keeps 8 tokens for one user. An entry takes 1.2 KB by a heap profile, and is charged 1.4.

Users share their tenant's account. A fixed part for each would let a fixed number of greedy ones take all. So each may have 1/16 of what is left, as in `admission.Pool`.

## Renewing

The clients renew when a gateway refuses the token, and not by its `exp`: a browser's clock may be far off, and a removed key needs the same path.
That costs a refused request, or a pipeline's reconnection, in each life of a token.
The Go client took `forbidden` as proof that no earlier attempt had run, since all had one token. With `RenewToken` it no longer does.

## Figures

`BenchmarkUsers`: 100,000 instances in 2 groups of 3, called evenly over 512 connections of HTTP/1, with tokens of EdDSA. Three alternating runs.
The whole grid and its load shared four cores of a busy machine, so CPU was the limit.

| | one token | a token each | |
|---|---|---|---|
| calls a second | 29,000, 27,900, 30,500 | 23,300, 23,000, 22,500 | 80, 82, 74%. Two earlier runs had 75 and 82% |
| the gateway's CPU for a call, µs | 64, 66, 61 | 83, 84, 87 | |
| the replicas', µs | 45, 49, 45 | 60, 63, 65 | |
| each user's first call, a second | 25,800, 25,100, 26,300 | 10,000, 9,600, 9,100 | 35 to 39%: this is the rate with no cache |
| the gateway's memory, MiB | 389, 375, 377 | 525, 507, 507 | |

**The wrong guess** was that a cache would make users nearly free. Finding the token costs only 2 µs more. By the gateway's profile, 7 µs go to the collector, which marks the cache.
The rest is spread thin. The replicas pay too, probably because each user has a session of its own to write, where one token reuses a few hundred.

**On a quiet machine of 32 cores** the target is met. In six runs one token had 80,500 to 86,900 calls a second, and a token each 84, 81, 84, 88, 82 and 84% of that.

**Fewer allocations for each user gained too little** (`experiment/fewer-pointers-for-users`). It packed a token's texts into one string, held the limiters by value, and took the pointers out of the pool of sessions.
In one pair of profiles on busy cores, marking was 13.0% of the gateway's time against 13.7. The collector still follows each pointer. Only a cache of plain bytes would end that.

## What stands in the way

- **Sessions.** A service remembers each for 10 minutes. With 400,000 users calling one plain service, new ones were refused as `busy` from about the 134,000th. A class spreads them over partitions and groups.
  A gateway could lend one session to many users, for calls with no identity. That was not built: browsers' calls always have one, so it would help little but this benchmark.
- **Pipelines** are charged for their buffers, so a tenant has about 200 at a gateway.
- **A forged token** with a real key's id costs a check each time. Only the limits on strangers and on connections bound that.
