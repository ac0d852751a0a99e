# L27: one machine's trouble became a service's reject

**How it showed.** Where compiled code may not be mapped, a handler that replies elsewhere got `trap: stack overflow`. Where memory was short, a valid module was called invalid.

**The cause.** Left to choose, the engine falls back on its interpreter, which allows 2,000 calls. And every failure of the compiler was blamed on the module.

**The fix.** The engine is told to use its compiler. A failure that the system caused (`syscall.Errno`) is this machine's error, so the replica stops, and a gateway
answers `internal` and not `invalid_argument`.

**The tests.** `TestAMachineThatMayNotRunCompiledCodeGivesTheSameOutcomeOrNone` and `TestAValidModuleIsNotCalledInvalidWhenItsCodeCannotBeMapped`.

**What it costs.** A machine that may not run compiled code can no longer run services at all. No format changes.

**Attacked.** Its test fails if the system's error is blamed on the module. The threads that it starts first only keep Go itself within the limit. It held.

**Found by** the independent reviews of `f65167d`.
