# S730: a replica's first modules raced in the engine

**How it showed.** The check from outside ran real processes with the race detector, which reported a race in 8 of about 25 restarts. No crash was seen, but a torn string could cause one.

**The cause.** wazero stores its own version in a global when it makes its first runtime, with no lock. A replica that restarts opens several modules at once, and each has a runtime.

**The fix.** A process makes its first runtime alone (`newRuntime` in `sandbox/compiled.go`).

**The test** is `TestAProcessMayLoadItsFirstModulesAtOnce` (`sandbox`). Without the fix it failed 7 runs of 8, and with it none of 20.

**A wrong guess:** that a test could show it in its own process. Go records no libraries' versions in a test's program, and wazero then stores none. So the test builds a program.
