# P820: in Rust, an outcome was delivered for ever

**How it showed.** A service called a method that its callee lacked. The outcome's handler returned the reject's reason as its error, and was run again without end.

**The cause.** The host takes the reason `unknown method` for a missing handler, and the Rust SDK passed on any error's text as it was.

**The fix** ([`lib.rs`](../../sdk/rust/src/lib.rs)). `unknown_method()` has an error type of its own. Any other error, unless it is a call's, gets the words that the Go SDK puts before it.
Two more differences from Go went with it. A timeout whose reply is refused now traps and is tried again, where its caller got `NoReply`. A call's reject names the unknown method.

**What it costs.** A module must be built again to get the fix. Code that writes `Err("unknown method".into())` by hand must then call `unknown_method()`.

**The test.** `TestTheSDKCasesOnAGrid`, in `internal/testing/sim`.

**Found by** a model that tested the sandbox and the SDKs, and had written none of the code, on real processes.
