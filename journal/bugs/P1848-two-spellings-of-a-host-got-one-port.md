# P1848: two spellings of a host got the same port

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** `provision --hosts db1 --gateway-hosts DB1` gave port 8100 to two nodes.

**The cause.** The plan counted ports by the host's name as it was typed.

**The fix.** A new node takes the highest count of any spelling. The plan's keys stay as typed, so earlier plans and earlier programs work with it.

**What it costs.** Nothing. Two different names of one machine are still taken for two machines.

**The test.** `TestAllSpellingsOfAHostShareItsPorts` (`node/provision`).
