# P2850: `add-group` promised work to a group that was too small to get any

A grid has gone from groups of 3 to groups of 5, and its registry has kept 3. A plain `add-group` then makes a group of 3, and said that `rebalance --even services` gives it work. Neither that, nor `deploy`, nor the autopilot ever does. A group of 5 beside one of 7 was told that new services go to the largest. No release had this.

**Found by** a model that tested groups of different sizes, and had written none of the code.

**The cause.** The command compared the new group with the registry. Placement compares it with the other groups.

**The fix.** It compares with the largest group that is neither drained nor retired, and names both sizes if the new one is smaller.

**The test.** `e2e`: `TestAddGroupSaysTrulyHowTheNewGroupGetsWork`.
