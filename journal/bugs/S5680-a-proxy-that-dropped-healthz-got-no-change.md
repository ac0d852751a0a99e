# S5680: behind a proxy that drops `/healthz`, a first change was never sent

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** nginx passed the API's paths, and closed the connection at any other. `backup` waited out its timeout, and a Go program's every call was `UNAVAILABLE`. 409739d9 worked.

**The cause.** [P5622](P5622-backup-waited-at-a-wrong-address.md)'s check of an address began at `/healthz`, and ended if that request broke off.

**The fix.** The check is one request, at the change's own path: see [P5682](P5682-another-servers-healthz-passed-for-a-gateways.md).

**The test.** `TestAFirstChangeDoesNotDependOnOtherPaths`, in `client`.
