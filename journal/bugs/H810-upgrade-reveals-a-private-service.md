# H810: `upgrade` reveals a private service

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** A token with no tenant was told that another upgrade of `acme:payroll` had overtaken its own. An unused address got `not_found`.

**The cause.** The check for an overtaken upgrade came before the check of who may change the service.

**The fix.** It passes over a service that the caller may not change.

**What it costs.** Nothing.

**The test.** `TestATokenWithNoTenantCannotAskWhichExistWithoutATrace` in `registry`, which has a new case.
