# P1822: `sdktest` told another tenant's caller a panic's words

**Found by** a model that compared `sdktest` with real processes, and had written none of the code.

**How it showed.** A caller of another tenant got `trap: panic: sold out` in `sdktest`, and `trap: unreachable` on a grid.

**The cause.** The grid's rule came with the fix of H808, and was not added to `sdktest`.

**The fix.** `sdktest` has the rule too. A test that relied on those words now fails, as its service would on a grid.

**The test.** `TestAPanicsWordsStayWithinItsTenant`, in `sdktest`.
