# P972: `import` from a pipe created its service, and then called the export cut short

**Found by** a model that tried faults from other systems' reports, and had written none of the code.

**The cause.** It reads an export twice: to check it, and to send it. A pipe is empty the second time.

**The fix.** It refuses all but a plain file, before it creates anything.

**The cost.** None is known.

**The test.** `TestAPipeIsRefusedAtTheFirstReadingOfAnExport`, in `internal/cli`.
