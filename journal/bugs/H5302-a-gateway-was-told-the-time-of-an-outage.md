# H5302: tokens that had expired during an outage got in after it

No release had this.

**Found by** a model that attacked [H4202's fix](H4202-a-gateways-clock-judged-tokens.md), and had written none of the code.

**How it showed.** The whole grid was down for 15 s. The requests that a new gateway held at its start were let in, 6 s after their tokens had expired.

**The cause.** A group that hears no gateway keeps the time at which its outage began. Its leader answered the first probe with that, before the entry that corrects it.

**The fix.** A leader tells no time until its log has about the time that it finds.

**What is left.** If most clocks come back from an outage behind, the group stays behind, and tokens last that much longer. A gateway can't tell that from its own clock being ahead, which must not refuse good tokens.

**The test** is `TestANewGatewayIsNotToldTheTimeAtWhichAnOutageBegan` in `sim`.
