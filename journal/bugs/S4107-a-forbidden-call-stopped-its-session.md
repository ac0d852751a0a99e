# S4107: with `RenewToken`, one forbidden call stopped a Go client's session for good

After a broken connection, all later calls of that session to that service timed out.

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The call was in doubt, and `forbidden` can't end that if an earlier attempt had another token. Its withdrawal named the same method, and was forbidden too. So its number was never used up.

**The fix.** A withdrawal runs no handler, so it needs only leave to call its address. The client withdraws a call in doubt as soon as it is forbidden. It reports the outcome if the call has run, and otherwise `forbidden`.

**The tests.** `client`: `TestACallInDoubtThatIsForbiddenIsWithdrawn`. `gateway`: `TestAWithdrawalNeedsOnlyLeaveToCallItsAddress`.
