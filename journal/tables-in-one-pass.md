# Tables in one pass

**The problem.** A copy cost its receiver over 3 s of a core for each GiB, and its sender 1.6, where TLS, the socket and the write alone cost about 1.4 and 0.9.
