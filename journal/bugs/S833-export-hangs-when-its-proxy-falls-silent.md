# S833: `export` hung when a proxy that speaks HTTP/1.1 fell silent

**Found by** a model that tested commands and had written none of the code.

**The cause.** An export's stream had no deadline. Only the pings of HTTP/2 noticed silence.

**The fix.** The Go client ends an export when it has waited for its `Timeout` without a byte, which for the command is `--timeout`. A slow link or a slow disk doesn't count.

**The cost.** An export that has to wait that long for its turn fails, and can be run again.

**The test.** `TestAnExportFailsWhenItsProxyFallsSilent`, in `client`.
