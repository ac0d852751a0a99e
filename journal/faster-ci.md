# A faster CI

**The problem.** `.ci/run` took 25 to 30 minutes on 32 cores. Its parts ran one after the other, and so did most slow tests of each package.

**The choice.** `tools/testpool` runs each slow test in a process of its own, and the parts that only compute run beside the others at a low priority.
