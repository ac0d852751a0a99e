# S211: a damaged configuration, plan or token key was believed

**How it showed.** With one bit flipped, `node.json` described another grid. A node tells its peers of the generations in it, so a 1 that became a 3 would end a sound replica, as in
[S210](S210-one-bit-in-a-list-of-peers.md), in a grid that had never replaced one. Another `old_disks` changed the rules of recovery, and another `first_groups` what a gateway tells the registry.
The same damage in `authority/plan.json` went into every folder that was made later. And with one bit flipped in `token.key`, a gateway ran with another key, to which every token is false.

**The cause.** None of them had a checksum.

**The fix.** The `grid` in both files has its own checksum, of its values, so that operators can go on editing and reformatting the rest, which concerns one node alone. `token.key` has one on its line,
so it can still be copied by itself. Damage stops that node or command with an error, as the file's loss does. A `grid` or a key with no checksum is taken as made by hand: no flipped bit takes one away.
Certificates are signed already, and the files `founder`, `admitted` and `retired` are empty.

**The tests.** `TestADamagedConfigurationDescribesNoOtherGrid`, `TestADamagedPlanDescribesNoOtherGrid` and `TestADamagedTokenKeyIsNoKey` flip every bit in turn. `TestAConfigurationCanBeEditedByHand`.

**What it costs.** Damage that would have done no harm, as to a far peer's address, now keeps its node down until an operator copies the file. Earlier builds can't read the new files, so `--binary` can't give
one to this build's `bench` or check of the promises. Folders that they have made are read as before, unchecked.

**Attacked.** It held on real processes: of 116 flipped bits, only harmless ones let a node start.

**Found by** a developer, among the siblings of S210.
