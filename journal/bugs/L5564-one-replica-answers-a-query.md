# L5564: one replica with faulty memory gives a query a wrong result

**Open.** **Found by** a model that read the guarantees, which say so.

**How it shows.** In the simulation, one replica of three flips a bit in the replies of its queries. The same state gives two results.

**The cause.** A query's state is verified by a majority, but [one replica runs its handler](../queries.md), and nothing is compared afterwards. Events are read in the same way.

**Why it stays.** A wrong result of any handler shows only if it is computed again. So each query would run on two replicas, at the same index and time, with a third for a dispute.
That halves the queries that a group can answer, and each waits for the slower of two. A checksum would cover the way out, and not the computing. Neither has been built or measured.
A call to the same method has the check of a majority.

**The test.** `TestOneFaultyReplicaGivesNoWrongResultOfAQuery`, in `sim`, is expected to fail.
