# Trying the links before a replica is stopped

**The problem.** `can-stop`, `replace` and `restart` counted ready replicas. Followers hardly talk to each other, so nobody knew of a cut between two of them until their leader had been stopped ([S4120](bugs/S4120-can-stop-ignored-cut-links.md)).

## How to learn of the links

Only the last was built, and none was timed against another.

| option | for | against |
|---|---|---|
| followers ping each other all the time | a plain `status` could show a cut | a group of 7 has 21 links, and heartbeats on 6 are most of what an idle group costs. The answer would be as old as the interval |
| a replica pings when it is asked, and answers once its peers have | one question | a dead peer holds up the answer. A gateway waits only 700 ms for it, which may be too short for new connections between regions |
| a replica pings when it is asked, and at once says which of its pings each peer has last answered | it keeps no waiting questions, and only pings since the first question count | the asker needs at least two rounds |

The pings are those by which a slow leader finds a successor, so a replica of 409739d9 answers them. It tries no links itself, and is then judged by its peers' pings alone.

## Which links are enough

The first idea was that one replica which stays must reach a majority that stays. That is too weak: if its log is the shortest, the others won't elect it, and none of them reaches a majority.
So all of some majority must reach each other. That refuses a few stops that would be safe, such as that of a follower while the leader reaches all others, and they don't reach each other. One rule for every replica seemed better, since the leader can change before the stop.
