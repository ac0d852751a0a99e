# H16: one replica's stolen key draws other groups' calls

**How it showed.** Against a scripted grid: a replica of group 1 told a gateway that a service of group 0 had moved to it, with a high epoch. The gateway sent it the service's next call. It
would do so until it is restarted, and believe the answers.

**The cause.** A gateway believes any group about any route, in an answer and in a lookup. That keeps the registry off the path of calls, and a move's stall short.

**Open.** No fix was tried. To believe only a service's last owner would not be enough, since a gateway asks any group for an address that is new to it. The registry would have to sign routes.
It takes a node that lies, which consensus here doesn't tolerate either. After a key has been stolen, replace that replica, and restart the gateways.

**The test.** `TestOneReplicasKeyCannotDrawAnotherGroupsCalls`, which is expected to fail.
