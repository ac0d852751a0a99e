# P48: the next play found its own port taken

**How it showed.** `TestAHostThatIsDoneEarlyWaitsForTheNextPlay` failed once on a crowded machine, with "address already in use".

**The cause.** The first host closes its port and listens on it again at once. A child process that is being started just then holds the socket until it runs its program.
A program that only closes a port and listens again shows it: none of 3,276 tries failed, but 1,049 of 1,725 did while four goroutines started processes. The port was free within 10 ms.

**The fix.** It tries for 3 s (`listenAgain`, in `bench/meeting.go`).

**The test.** `TestAPlayWaitsForAPortThatIsAboutToBeFree`.

**What it costs.** If another play really has the port, the error comes 3 s later.

**Found by** a developer, in the way that is told above.
