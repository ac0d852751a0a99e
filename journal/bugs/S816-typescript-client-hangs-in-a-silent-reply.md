# S816: under Node 20, the TypeScript client hung if a gateway fell silent in a reply

**Found by** a model that tested clients and had written none of the code.

**The cause.** An attempt's only bound was the signal that `fetch` was given. With `redirect: "error"`, Node loses that signal once it has returned the response and collected garbage.

**The fix.** The client races the reading of the body against its own timer, and uses `redirect: "manual"`.
An attempt now also lasts at most 64 s. With `timeoutMs: Infinity`, its time had doubled until it overflowed Node's timers, and the call never ended.

**The cost.** None is known.

**The test.** `TestTheTypeScriptClientAgainstAModel`, in `client`: `silence` and `patience`.
