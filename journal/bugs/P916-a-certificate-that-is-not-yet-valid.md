# P916: a certificate that was not yet valid looked like a silent grid

**Found by** an earlier report, which the test below reproduces.

**How it showed.** A gateway had a certificate of its operator's, and the command's machine a slow clock. The command printed a line each second until its timeout, and then "no answer, so the request may or may not take effect". Nothing had been sent.

**The cause.** A failed handshake counted as having reached a gateway, and only an unknown authority had advice.

**The fix.** A command that can't verify a certificate fails at once. It says to check the clock, the host's name or the authority. If an earlier copy of its request had no answer, it goes on trying, and reports that doubt.

**What it costs.** Nothing.

**The test.** `TestACertificateThatIsRefusedIsNotTakenForSilence` in `cli`.
