# L272: the resend of a deploy that had succeeded could hear that nothing was changed

**How it showed.** By reading, and then against a scripted registry: a deploy or an upgrade with a key was refused for its code, though the key's first copy had been carried out.

**The cause.** The code is checked and stored by a command of its own, with no key. That is refused if the registry has dropped the module since and has no room, or if this gateway's machine takes too long to load it. The command with the key was then never submitted.

**The fix.** It is submitted all the same, with the module's hash, and gets the first copy's answer. If it is the first, and the registry lacks the module, the caller hears why the code was refused, and the key is remembered as refused. So no late copy can take effect after that.

**The test.** `TestAResendIsAnsweredByItsKeyThoughItsModuleIsRefused`, in `internal/gateway/admin`.

**What it costs.** Bad code with a key takes one entry in the registry's log, and is not refused while the registry is down. Like any refusal, this one uses up its key: a later copy whose code is accepted hears that the grid had no such module.

**Attacked.** Deploys and upgrades with new, used and repeated keys, with good, bad, mismatched and missing code, through two gateways and after a delete, all got true answers. A registry with no room for the module was only read.

**Found by** a model that had written none of the code, by reading.
