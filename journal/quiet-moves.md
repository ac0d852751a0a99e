# Why moves were noticed, when the freeze was short

**The problem.** With freezes of about 10 ms, `stall.toml` still had stalls of 266 to 478 ms. I logged each slow entry, commit and
checkpoint of the leaders beside `iostat`. None of the causes was the freeze.

Each row is one run of that workload, shortened to about 30 s, on a shared 32-core machine, with the rows above it in place. They are
good for choosing, not for quoting.

| what was seen | the change | worst stall | p99 of all calls |
|---|---|---|---|
| | before (5d1b826) | 478 ms | 108 ms |
| the destination missed its cache on nearly every key, at 14 to 25 µs each, while it also took 32 journal keys a millisecond | pages of the copy go into free cache; half the rate for the journal; 48 MiB/s | 199 | 80 |
| a swap made 24 followers write a checkpoint at once, to serve pages from | small spaces are read through the cache; copies start at a quarter speed | 191 | 91 |
| every group's commits took 30 ms, together | checkpoints and compactions are paced | 214 | 113 |
| those moments matched the disk's *discards*: 0.7 to 1.8 GB in a second | files are freed a slice at a time; log segments are reused | 72 | 38 |
| one pause of 30 ms in the middle of a copy; 50 Begins in one entry; sends on the machine lane | the cache's index grows by shards; Begins are spread; sends are handed off | 77 | 40 |

**Wrong guesses.** I took the 30 ms commits for compactions, and pacing them changed nothing. It was deleting: the file system
discards freed blocks as it commits its journal, and every flush waits. Freeing the old copy cost the neighbours more than making the
new one. The second row's fix was right about its cause, but the same discards hid the gain. The last row is within the noise of the one
before it; runs between them gave 111 and 116 ms.

**Slowing a writer was far too harsh.** On separate machines the 4 GB service stalled for 16 s. One look at a journal that hadn't
shrunk slowed it, and since credit was capped at zero, any slowing meant one message an entry. It now takes two looks in a row, and a
service earns half of what is sent.

That was still wrong. On the full grid the 4 GB service waited 91 s, and on a crowded machine the busiest one 31 s. A slowed service paid
for every write, also of keys that were in the journal already, and each call rewrites two of those. So it got a third of what it
had earned, which was less than its callers sent. It now pays only for keys that lengthen the journal. This was found by reading, after
those runs, and **neither has been repeated**. The journal of a large service is also simply long: 170,000 keys through two logs. A
second bulk pass of the changed keys, which [I had argued away](changes-through-the-log.md), would shorten it.

**Speed against quiet.** A gentle copy delays relief. So a source whose calls have waited for a second says so with each page, and is
copied six times as fast; and a long copy speeds up for as long as the log's flushes don't feel it. A gigabyte takes 22 to 27 s
instead of 15.

Later the pace was also let *fall*, to an eighth, while flushes take more than twice what they did. With that and [fewer flushes](prompt-followers.md),
the 4 GB service moved in 76 s with a stall of 47 ms (one run, shared machine, `f1776cf`), about 26 s of it in following its journal. So the second
bulk pass was not built: it would shorten the move, and not the stall. Two later runs had one wait each of 210 and 328 ms, and I did not find why.

**Forwarding or returning.** Calls between services are forwarded, since the old owner has custody of them. Clients' calls are
returned with the new route, since the gateway has to resend its unanswered ones anyway. Returning the former too
[was tried](forward-or-return.md), and lengthens the stall.
