# P5422: large replies were dropped or refused

**Found by** a model that attacked [H4212's fix](H4212-listeners-that-dont-read-fill-sockets.md), and had written none of the code. No release had it.

**How it showed.** A user made 40 calls at once, and read each reply of 1 MB at 60 KB/s. She got 18. Up to 14 ran and had their connections closed, and the rest were `rate_limited`.

**The cause.** Every socket took only 128 KiB that it could not send. A reply used to go into the kernel at once. Now its write blocked, and it stayed charged to its user.

**The fix.** A socket takes 2 MiB, which is a whole reply even in base64. It takes 128 KiB only while it has a subscription or a pipeline.

**What it costs.** A connection whose replies are not read holds up to 2 MiB in the kernel, which no token is charged for. In 409739d9 that was 4 MiB.

**Tested by** `TestASocketTakesAWholeReplyButLittleOfAStream` in `gateway`.
