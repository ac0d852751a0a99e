# S5681: a command gave up at a proxy's 401 or 403, though its next gateway was well

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** `drain` had two endpoints. The first one's gateway was killed, and nginx answered 403, since it could not read its error page. The command failed at once, and said "no answer within 1m0s". 409739d9 went on at the second.

**The cause.** Since [L5625](L5625-an-unreadable-error-page-ran-a-call-twice.md) the client rightly doesn't pass such a change on. The command's own resend would, and safely, under the same key. But the command ended before that.

**The fix.** It ends only after as many such answers in a row as it has endpoints. Then it speaks of the proxy's rules, and not of a timeout.

**The test.** `TestACommandThatAProxyForbidsGoesToItsNextEndpoint`, in `cli`.
