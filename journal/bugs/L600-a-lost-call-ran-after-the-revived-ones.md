# L600: a lost service's call ran after the revived one's

**How it showed.** In 2 of 200 revival seeds, once [the audit could tell the two incarnations' calls apart](../seeds-that-lost-their-aim.md#revival), a callee ran a call of the lost service after calls of the revived one.
That breaks the order of one caller's calls. A revived bank that asks whether a transfer has arrived, hears that it hasn't, and sends it again, would pay twice.

**The cause.** Such a call can wait in a third group for any length of time. The callee dropped it only if its group had heard of the revival, and its record of the caller had a higher number.
But a record is forgotten after 30 idle seconds, with the consent of the revived service, which knows nothing of that call. And a group that is cut off from the registry runs the revived service's calls without having heard.

| option | |
|---|---|
| Never forget a revived caller | A record for each pair, for ever: 600 revived services could leave 18 million. |
| Drop every call of a lost incarnation, once the revival is known | It also drops those that only wait in a mailbox, behind others of the same caller. |
| **Drop it if the record is of a later incarnation, or there is no record** | Chosen. It needs no new state. The numbers themselves show the incarnation, so the first half needs no word from the registry, and a record is kept until that word has come. |

**What it costs.** A lost service's call that has not run by the revival, to a callee that it had not called lately, is now dropped too. Its caller is told `Lost` either way.

**The test.** `TestALostServicesCallDoesNotRunAfterTheRevivedOnes` (`sim`). Both of its cases fail without the fix.
