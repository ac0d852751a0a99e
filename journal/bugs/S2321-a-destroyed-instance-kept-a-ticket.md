# S2321: an instance that was destroyed kept a deferred reply open

**Found by** a model that tested classes and had written none of the code.

**How it showed.** A handler called `Defer` and then `Destroy`. Its caller waited for an instance that no longer existed, and the next one with that key was given the timeout.

**The cause.** `Destroy` dropped the handler's own timers and outcomes, but only the tickets of earlier handlers.

**The fix.** It ends every reply that has been deferred so far, unless the handler gives it. One that is deferred afterwards is the new instance's. `sdktest` does the same.

**The tests.** `TestDestroyEndsAReplyThatItsOwnHandlerHasDeferred`, in `host` and in `sdktest`.
