# H2970: calls that returned ran on without fuel

**Found by** a model that reviewed the compiler, and had written none of the code.

**The cause.** Only calls and loops test the fuel. A handler that first recurses can run the rest of each call as it returns. The stack bounded that only for code that makes values, and copies between variables make none.
A module of 400 KB ran 6 billion instructions on fuel for 100 million. That took 1 s with either compiler, and the work grows with the module's size.

**The fix.** A frame counts at least a byte for each instruction of its function, up to the largest frame. So about 33 million instructions can run without fuel, or 80 million in the very largest functions.
A test after each call would be exact, but all programs would pay for it. It was not built.

**The cost.** None of 15,349 functions of Go, C and Rust counts more than before. The nearest has one instruction for every 5.4 bytes.

**The test.** `TestCallsThatReturnCannotRunFarBeyondTheirFuel`, in `internal/sandbox/rewrite`.
