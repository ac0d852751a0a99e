# H3080: a small module made far more machine code than it counted for

**Found by** a model that reviewed the compiler, and had written none of the code.

**The cause.** A module counts for 2 MiB plus 3.5 times its size. A call with 64 arguments and results has 2 bytes, and makes 1.7 KB of machine code. So 57 KB made 47 MB, on the disk and in the memory of each replica.

**The fix.** The gateway's check refuses a new module whose machine code is larger than the module counts for. It goes by our own compiler on every processor, since that is plain Go and its output depends on none.

| option | why not |
|---|---|
| a limit in `Load` or in the rewriter | a stored module could then stop a restart or a rollout |
| charging for the machine code | the size would have to travel with every module, in the log and in checkpoints, and would change with the compiler |

Operators are exempt, so they can import or revive whatever an earlier release has accepted. A restore makes no such check.

| real code | its bytes | machine code | of the limit |
|---|---|---|---|
| Go: the counter; a large one | 2.0; 9.8 MB | 2.0; 9.5 MB | 22%; 26% |
| C, stripped, at -O0, -O3 and -Oz | 136 to 140 KB | 286 to 296 KB | 11% |
| Rust, stripped, at -O3; at -O0 | 148; 313 KB | 250; 711 KB | 10%; 22% |

Without its data, C makes 2.8 bytes for each. So 16 MiB of nothing but such code would take three quarters of the limit. A custom section makes a module count for more, and so raises its limit.

**What remains.** wazero's machine code, as on arm64, is about four times as large, and may have other worst cases. Only the check's 1 GiB bounds those, as in 4810e2f4. The image has a limit of its own, so the two together can be twice what a module counts for.

**The tests.** `TestAModuleMayHaveNoMoreMachineCodeThanItCountsFor` in `internal/sandbox`, and `TestOnlyAnOperatorMayStoreAModuleWithTooMuchMachineCode` in `internal/gateway/admin`.
