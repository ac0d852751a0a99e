# H1823: `status` told a token with no tenant that a private service exists

**Found by** a model that tested clients and tenants and had written none of the code, on real processes.

**How it showed.** That token's service had a timer that panicked with another tenant's address in its words. `status` showed the failure only if that address was unused.

**The cause.** The gateway dropped each line that named another tenant's service anywhere, even in a handler's own words.

**The fix.** A line about failing handlers is judged by its service alone. So its owner now also sees an error that names another tenant's service, as its log always did.

**The test.** `TestTextNamesNoOtherTenantsService`, in `admin`. It used to ask for that line to be dropped.
