# A large copy on small machines

**The question.** `busy-four-gigabytes` takes 88 s on machines of 2 cores, where their links and disks would allow 15. What does each MiB cost such a machine, in its network, its page cache and our code, and what does the copy wait for?
One large machine has no packets, and its memory has been used before. Two groups of 7 on separate machines answer it, with three more for the registry, the gateway and the generator.
