# S1200: on a long link, two senders were half as fast as one

**Found by** a model that fixed other bugs of copies. `TestCopiesFillALongLink` asks for over 4 pages in each round trip, and got just that, so any change of timing could fail it.

**The cause.** Each [stripe](../two-senders.md) began like a new copy, with one small page and a round trip of waiting. A stripe has only 8 pages. In the same run, a replica that had one sender took about 9 in each round trip.

**The fix** (`transfer/stripe.go`). A sender that has just finished a stripe, on a link that is known to be fast, is asked for all of its next at once.
With [S966](S966-a-catch-up-stands-on-very-slow-senders.md)'s fix alone the test's moves took 4.6 and 4.7 pages. With both they take 4.9 to 6.5, over four seeds, with and without losses.

**What it costs.** A stripe's first page is a full one. On such a link one sender is still faster than two.

**The test** is unchanged. It passed before, so only its figures show this.
