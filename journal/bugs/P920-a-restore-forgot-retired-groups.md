# P920: a restored grid forgot which groups had been retired

**How it showed.** A node that joined a restored grid never learned of the groups that had been retired before the backup.

**The cause.** A node believes a retirement only with the authority's signature. A restored grid has a new authority, and its registry kept the old one's signatures.

**The fix.** `restore` signs each retirement again.

**What it costs.** Nothing.

**The tests.** `e2e`: `TestANewGatewayOfARestoredGridLearnsOfItsRetiredGroups`.

**Found by** a model that tested the operator's tools and had written none of the code.
