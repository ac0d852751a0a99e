# K6: a program's delayed request can undo its later one

**Found by** a model that read the documents and had written none of the code.

**How it showed.** By reading: [L420](L420-a-late-command-undid-the-next.md) protects only requests with `Meridian-As-Of`, and the Go client sent none.

**The fix.** The Go client reads the registry's sequence before each change that can undo another, unless its caller has given one.

**What is left.** A program with a client of its own must still send the header. No fix in the grid is possible: a request that a proxy has held is byte for byte one that was just made,
so the gateway must take both or refuse both. Refusing all requests without the header would stop every such program.

**What it costs.** One more request for each such change, which counts toward the token's rate.

**The tests.** `TestEachChangeSaysAsOfWhenItWasAskedFor` in `client`. `TestALateChangeWithNoSequenceDoesNotUndoTheNext`, in `e2e`, shows what is left, and is expected to fail.
