# Kinds of call

**The problem.** The benchmark's calls are small, write one value, and come through the Go client. Other kinds had not been timed on a real grid. `go run ./tools/peer -kinds .` does so, and checks every reply.
