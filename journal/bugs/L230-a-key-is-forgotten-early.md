# L230: a command's key was forgotten far too early, and its resend ran again

**How it showed.** A service was upgraded with a key, and then upgraded again. One other order, with an answer of several MiB, was sent 12 times. A late copy of the first upgrade then put the older code back.
So it did after 34,000 keys that were each sent twice, and after 100,000 refused commands with no key. The API promises the last 50,000 keys.

**The cause.** Every copy of every command leaves a memo under its gateway's request. Those shared one queue, and one bound, with the memos of [keys](L20-resent-command-is-done-again.md).

**The fix.** Each kind has a queue of its own, so only other keys push a key out.

**The tests.** `TestOnlyOtherKeysPushAKeyOut` and `TestOldKeysAreForgotten`, in `internal/statemachine/registry`.

**What it costs.** The registry's memos can take 128 MiB of disk, where they took 64. Its `stateFormat` changes.

**Attacked.** Broken twice, and mended. An order's key went with its moves, so 20 large orders made `move --key` move a service again. It now has a memo like any other, whose answer names the order and no moves
(`TestAnOrdersKeyOutlastsItsMoves`). `TestOldMovesAreForgottenWithTheirOrders` had demanded that such an order run again, and now demands that it doesn't. And the keys that gateways give their notes for the audit trail
pushed clients' keys out. Those are now kept with the requests.

**Attacked again.** Both scripts pass: a key outlasted 102,000 ended moves, and 100,100 refused imports. The changed `TestOldMovesAreForgottenWithTheirOrders` was read and is as strict: it still demands that the order and its name are gone, and now also that it doesn't run again. By reading, the command took the repeat of such an order for a success, though its moves may have been aborted. It now fails (`TestARepeatOfAnOrderWhoseMovesAreForgottenIsNoSuccess`).

**Found by** a model that had written none of the code, on real processes.
