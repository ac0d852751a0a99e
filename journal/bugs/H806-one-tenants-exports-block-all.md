# H806: one tenant's exports make all others fail

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** While a tenant read 16 exports slowly, another's failed after 30 s, with an error that blamed a sound replica.

**The cause.** Each export pins an image, and a replica had 16 for everybody, catch-ups included.

**The fix.** When no image is free, the account that reads most gives up its newest, if that leaves it no fewer than the one that asks. Catch-ups and operators come before all accounts.

The first fix gave each tenant half of what the others had left. Four tenants then left a fifth none, and one alone was refused beside ten free images.

**What it costs.** An export that is under way can be ended, with an error that says to begin again. With 16 tenants that read one image each, a further one waits.

**The tests.** `TestATenantCanExportWhileAnotherReadsAllImages` in `sim`, and `TestTheAccountThatReadsMostImagesGivesOneUp` in `transfer`.
