# Words of the code and of this journal

The [glossary](../docs/glossary.md) has the words that users need. These are the others, as 4810e2f4 used them.

## Calls, load and moves

| | |
|---|---|
| table | The registry's list of services, with a *row* for each. Every group has a copy. Where disks are the subject, a table is one of Pebble's sorted files, an SSTable. |
| generation | A number in a node's credentials, which rises when `replace` gives its place to a new machine. |
| d62a20c | The first release, named by its commit. |
| bridge | The build by way of which a grid of d62a20c is upgraded. |
| turn | A service's time to handle messages, within one entry. |
| hot; warm | Said of a group that spends most of its time running calls; about a third. To *cool* or *relieve* it is to move services away. |
| backlog | Work that waits: calls for a service, messages in a stream, or writes in a mirror. |
| room | What is left under a limit, of memory, disk or a count. |
| records | What the grid keeps for a service beside its data: sessions, timers, tickets and unanswered calls. |
| pool | An amount, such as a group's memory for waiting calls, of which each service may take a *share*. |
| shed | To reject an accepted call, because neither memory nor disk has room for it. |
| rest | A time in which a service gets no turn, because one of its handlers took far longer than its fuel suggests. |
| round | One pass of a move's copy. Each has what changed since the one before. In the code it is also a pass of the shards over their services, or of a leader over its streams. |
| page | The keys and values that one message of a copy carries. |
| seal | The digest of the frozen state, with which the destination checks its copy. |
| takeover | The entry in which the destination hears of the commit, and begins to run the service. |
| room | As a type, what moves use of a group in `schedule`, what a group can still take in `placement`, and the cache's memory in `store`. |

## Inside a replica

| | |
|---|---|
| entry | One record of a group's log: a batch of calls and messages. |
| host | In the code and the architecture, the state machine that runs a group's services. Elsewhere, a machine. |
| store | A replica's state: a cache in memory over Pebble, a key-value store on disk. |
| task | Work that a state machine asks of its replica, such as fetching a copy. |
| observations | What the leader writes into an entry about the world outside the log, such as free disk space. |
| state hash | A running hash of all that a replica has written, sent and answered. |
| verified | A majority has run an entry and got the same state hash. Only then do its results leave the group. A move's *copy* is verified when it matches the source's digest. |
| stable | Said of an entry that is verified, and that a majority could reach again from their own disks. No log is cut beyond the last such entry. |
| digest | A checksum of a service's keys and values, in any order, which is updated at each write. |
| tentative | A state that has run an entry which is not yet committed. It is rolled back if another entry takes that place. |
| catch-up | A replica fetches a peer's checkpoint in place of its own. |
| checkpoint | The state after some entry, on disk. A restart replays the log from there. |
| cut | One point in each group's log, such that nothing sent after it is received before it. A backup holds the states at a cut. |
| shard | A fixed part of a group's services. Shards run side by side within an entry. |
| retained outcome | A callee's copy of an outcome, kept until its caller has had it. |
| early call | One that has come before a call that it must follow, and waits for that. |
| parked message | One that waits outside any queue. In a group it waits for the registry's latest row for a service. At a gateway it is a call that waits for the lower numbers of its session. |
| postponed call | A call that was undone because its reply had no room. It waits in a *line* with its caller's later calls. |
| watermark | What is left of an idle session: the timestamp up to which none of its calls may run. |
| spill | To move waiting calls from memory to the store. A *stub* keeps each one's place. |
| credit | The bytes that a group's services may still write to its disks. In a move, those that a service may write before it is slowed. |
| lane | A serial queue of functions. Lanes share no memory. |
| space | A range of the store's keys. All that belongs to one service is in one. |
| frame | One message from a node to another. |
| slice | A numbered batch of a stream's messages. |
| carrier | A follower that passes frames of slices between its leader and other groups, each in a *parcel*. |
| helper | A follower that sends a returning one the entries that it has missed, in place of their busy leader. |
| relay | A follower that passes its leader's entries on to another. Also a node through which a gateway reaches a leader when their link is cut. |
| image | A checkpoint that a replica keeps while a peer reads it. In the sandbox, a module's memory after its initialisation. |

## In the code only

| | |
|---|---|
| room | As a type, what moves use of a group in `schedule`, what a group can still take in `placement`, and the cache's memory in `store`. |
| trace | In the simulation, a hash of a run's events, or a replica's state hash. In `bench`, the record of each burst's wait. |
| hitch | A pause of a group that is too short for others to notice. The group reports it, so that it doesn't use up the time for a deferred reply. |
| deed | The registry's signature that a group has been given a service. |
| doubt | In `host`, a call whose outcome is said to be lost, but may still be on its way. In `replica`, a leader's probe of a group that has gone silent. |
| shelf | In `transfer`, what a replica can serve to copies and catch-ups. In the simulation's test service, the keys of its bulk data. |
| flow; attempt; hole | One session's unfinished calls to one service; one sending of a call; a number that was refused, behind which the later ones wait. |
| stamp; patience | A timestamp; how long a client will go on resending a call. |
| notice | What a group has heard of the backlog of a service that it calls. |
| holder | A replica that has a verified copy of an arriving service. |
| scrub | One more reading of a copy, to find damage. |
| life | One run of a replica's process, from its start to its end. Of a token, the time until it expires. |
| bury | To free a deleted service's data, and keep its records. |
| inquiry | In `host`, a caller's question about a call that a dead group may have held. In `replica`, a question to all peers for their state hashes at one entry. |
| seed | The number from which the simulation draws a whole run, with its faults. A *wide* seed adds faults that last. |
| mutant | A bug that is planted on purpose, to show that the simulation notices it. |
| witness | A test service that records every call that it runs. |
