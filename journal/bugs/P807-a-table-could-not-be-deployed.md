# P807: a Go table of 500 entries could not be deployed

**How it showed.** `function 1311: it is too large or too complex: split it`, for a function that Go's compiler had made from a map literal. A `switch` of 1,000 strings was refused too.

**The cause.** The rewriter's limits guess what compiling will take, and were far below the minute and 1 GiB that a deployment's check measures. They used the [loose bound of a frame](P806-an-ordinary-expression-was-too-deep.md), and counted moves of globals, which the engine never makes.

**The fix** ([`rewrite/size.go`](../../internal/sandbox/rewrite/size.go)). Moves count only locals, and the limits are near what that check allows. Each is at least as wide as before. The error names the function, and abi.md states the limits.

| compiled with no limits | seconds | MiB |
|---|---|---|
| a table of 1,000; of 1,600 | 5.9; 7.3 | 630; 1,170 |
| a `switch` of 1,000; of 3,000 | 3.9; 7.0 | 280; 710 |

**What it costs.** More hostile modules are now refused by the check's process, after up to its minute, and not at once.

**The tests.** `TestALargeTableAndALargeSwitchAreAccepted` and `TestAFunctionThatIsRefusedIsNamed`.

**Found by** a model that tested the sandbox and the SDKs, and had written none of the code, on real processes.
