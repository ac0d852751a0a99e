# P806: an ordinary regular expression was "too deep"

**How it showed.** Compiling `^[a-z0-9]{1,255}$` failed with `call stack too deep`, and so did `reflect.DeepEqual` on lists of 76 nodes.

**The cause.** Each call takes an upper bound of its native frame from 16 MiB. That bound had a slot for every instruction, and for every local and global at every block. For Go's large functions it was 40 to 80 times the real frame.

**The fix** ([`rewrite/frame.go`](../../internal/sandbox/rewrite/frame.go)) has two parts, each worth about a factor of two. The bound leaves out what the engine's source shows can't need a slot. And the stack is 32 MiB.
No function counts for more than twice what it did, so whatever fitted before still does.

| bytes | before | now | real, on amd64 |
|---|---|---|---|
| `regexp/syntax.(*compiler).compile` | 160,232 | 83,000 | 3,632 |
| `reflect.deepValueEqual` | 210,352 | 91,000 | 2,592 |
| `fmt.(*pp).printValue` | 229,648 | 119,000 | 5,456 |

**What it costs.** The [second line](L3-native-stack-overflow.md) stays at 40 MiB, so it now has a quarter of slack for a wrong count, where it had 150%. A handler can make the engine's stack twice as large as before.

**What is still open.** `{1,1000}`, the most that Go allows, is still too deep. These were rejected:

- Counting no short-lived values would gain most. But when the engine reloads a variable into the register that it prefers, it evicts whatever is there. So that would be no upper bound.
- Taking the real frames from the compiled code would differ between processors.
- The engine allows no stack over 50 MB.

**The tests.** `TestTheStandardLibraryGoesHundredsOfLevelsDeep`. `TestNoFrameIsLargerThanItsEstimate` reads the real frames from the machine code of generated programs and of Go. `TestTheLongestRepetitionThatGoAllowsCanBeCompiled` is expected to fail.

**Found by** a model that tested the sandbox and the SDKs, and had written none of the code, on real processes.
