# K52: a refused command leaves its signature behind

**Found by** a model that read the documents and had written none of the code.

**How it showed.** A `replace` or `retire` that was refused had shown its signature to a gateway, and put it in the registry's log. Whoever read it there could end a live node or group with it, at any time.

**The cause.** The command signed before anything had been checked.

**The fix.** It first sends the request with no signature. The registry checks the signature last, so its refusal says that nothing else is missing. Only then is the signature sent.

A lifetime was rejected. Nodes must believe these signatures for ever, as when a machine returns after a month, and so they would believe an unused one too.

**What it costs.** The checks run twice, which adds 5 s to `retire --dead` and `revive`. A signature is still left if the grid changes between the two requests, or if the gateway lies.
Such a gateway could as well have skipped its checks. That is [H1261](H1261-a-signature-never-lapses.md).

**The test.** `TestARefusedCommandShowsNoSignature` in `e2e`.
