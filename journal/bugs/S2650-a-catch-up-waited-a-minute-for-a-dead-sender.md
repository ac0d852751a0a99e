# S2650: after one pause, a catch-up waited a minute for a sender that had died

Nothing was lost. The group, of 5 with two replicas lost, needed this replica and committed nothing meanwhile.

**Found by** the simulation's wide seed 89.

**The cause.** A pause made the sender's pages late, so it counted as slow, with an answer time of 4 s. Then it died. A half-read image
waited ten answer times for a slow sender ([S966](S966-a-catch-up-stands-on-very-slow-senders.md)), on top of `ImageTimeout`: 55 s, and not 15.
No living peer had the image any more, but only the sender's own word ends that wait early.
[S1593](S1593-one-pause-made-a-copys-timeout-80-seconds.md) had bounded what one pause does to the answer time, and left this multiple of it.

**The fix.** Only the part of an answer time that one pause can't explain prolongs the wait (`imageGrace` in `transfer/link.go`).
In that seed the catch-up begins again 16 s after the sender's death, where it was 57.

Forgetting a sender's slowness when its connection ends was not tried: it would miss a sender that loses power.

**What it costs.** A sender that is really slow has up to 40 s less before its half-read image is given up.

**What remains.** Leases are renewed only as pages come, and once a second. In that seed the pause of two minutes had outlasted the lease of a peer's equal image, so the catch-up could not go on from there.

**The test.** `transfer`: `TestOnlyASeriesOfSlowAnswersKeepsAHalfReadImageLonger`.
