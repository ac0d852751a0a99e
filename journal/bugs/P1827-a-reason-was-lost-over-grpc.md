# P1827: over gRPC, a reject's reason was lost if it ended in a space

**Found by** a model that tested clients and tenants and had written none of the code, on real processes.

**How it showed.** A client on Node got `ABORTED` with no message.

**The cause.** The reason goes in a trailer, and HTTP/2 allows no space at either end of one.

**The fix.** For gRPC, the gateway leaves those spaces out. Other protocols get the exact text.

**The test.** `TestARejectsReasonOverGRPCHasNoSpaceAtItsEnd`, in `gateway`.
