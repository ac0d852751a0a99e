# L2024: in Chromium, a response that broke off in its headers passed for an empty reply

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** A relay without TLS ended each call's first response at another byte. 44 of 150 calls returned no bytes in place of 100, and no error.
After a cut just behind `Meridian-Era:`, all of that client's later calls to the service were `malformed`.

**The cause.** Chromium gives `fetch` such headers as a whole response with no body. The cut can come before `Meridian-Length`, so [L2020's check](L2020-a-cut-reply-passed-for-the-whole.md) took it for an older gateway's reply. The client also kept an empty era.

**The fix.** An empty reply needs a length of 0 in `Meridian-Length` or, without that, in `Content-Length`. An empty era is ignored. One that has lost digits is an earlier era, which is safe. All 150 calls then got their replies.

**What it costs.** The new client can't get an empty reply from an older gateway through a proxy that drops `Content-Length`. That call ends as `outcome_unknown`.

**The test.** `TestTheTypeScriptClientTakesNoPartOfAReplyForTheWhole`, in `client`.
