# H806: one tenant's exports make all others fail

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** While a tenant read 16 exports slowly, another's failed after 30 s, with an error that blamed a sound replica.

**The cause.** Each export pins an image, and a replica had 16 for everybody, catch-ups included.

**The fix.** A quarter is kept for catch-ups and operators. A tenant may read half of what the others have left of the rest. Beyond that its export waits, and then gets an error that says so.

**What it costs.** One tenant reads at most 6 images of a group at once. Four tenants that all take their most leave a fifth none.

**The test.** `TestAnAccountsExportsLeaveImagesForOthers` in `transfer`.
