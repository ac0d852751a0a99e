# S440: a handler that called thousands of empty functions lasted up to 3.9 s

**How it showed.** On real processes, with a `deploy` token. A handler called 15,000 empty functions in a shuffled order until its fuel ended. That took 2.2 s, and 3.9 s with
unused code between them, where the documents gave 0.9 s as the worst. Beside 30 such services a neighbour waited 20 s, and the leader changed nine times.

**The cause.** [S2](S2-handlers-that-outlast-their-fuel.md)'s model of the cache of code took an empty function's size for 10, so 50,000 fitted. Each has hundreds of bytes of machine code, and missed the real caches.

**The fix.** No function's size is under 768 (`leastSize` in `rewrite/misses.go`), so about 680 fit.

| all of a message's fuel, on real processes, three calls each | before | after |
|---|---|---|
| 15,000 empty functions | 2.0 to 2.3 s | 0.03 s |
| the same, with unused code between them | 3.9 s | 0.05 s |
| 46,000, through a table | 0.9 to 2 s | 0.06 s |
| 650, which just fit the model, close together or far apart | not measured | 0.05 to 0.32 s |
| S2's worst, for comparison | 0.34 to 0.39 s | 0.34 s |

Adding a constant to every size was tried first. With 256, as many functions as just fitted still took 0.6 s. With 384, an honest loop over JSON and XML no longer fitted, and paid twice the fuel.

**The test.** `TestManyEmptyFunctionsOverflowTheCache`, in `internal/sandbox`.

**What it costs.** It changes what an entry does (`entryFormat`). A handler whose code fits the model pays nothing more, and a loop that only just fitted may now pay several times as much. Of these in Go, none did:

| fuel | before | after |
|---|---|---|
| a typical handler | 18,463 | 18,463 |
| collecting garbage | 230.7 million | 231.4 million |
| 30 rounds of JSON, both ways | 4.4 million | 4.4 million |
| of JSON and XML | 24.0 million | 24.7 million |
| of JSON and a template | 26.0 million | 27.1 million |
| of those three and a regular expression | 143 million | 150 million |

**Attacked.** On real processes the two modules that showed it now last 0.04 to 0.12 s. Ten more, with thousands of direct calls, indirect calls, calls of 12 arguments or loads, took at most 0.6 s of CPU, where S2's worst took 0.5 s.

**Found by** an independent test of the security promises.
