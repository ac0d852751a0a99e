# L4: builds that differed in the format of entries mixed, and then neither could start the group

**How it showed.** A rolling upgrade between two builds that differed only in `entryFormat`. The new build accepted its disk, was admitted,
came to lead, and wrote an entry that made all the old replicas exit. Logs then held both formats, so neither build could open them.

**The cause.** That format was compared only when an entry was applied, after its commit. It was in neither the protocol's name nor any mark on the disk.

**The fix.** [`formats`](../../internal/replica/formats/formats.go) gathers the version of every format that replicas keep or share, and builds are compared before they meet:

- The set is part of the name that TLS negotiates, so unlike builds exchange no frame. The side that is dialled logs which is the older.
- It is the name of an empty file in the data folder ([`node/marks.go`](../../internal/node/marks.go)), which is read before the node listens or opens anything.
  Data with no mark is of an older build, and is refused too. The store's own format was raised, so that those builds refuse a new disk before they open it.
- `restart --binary` and `up` ask the program for its formats before they install it or stop a node ([`localgrid/formats.go`](../../internal/node/localgrid/formats.go)).

**The tests.** `e2e`: `TestABuildWithAnotherFormatOfEntriesDoesNotStopItsGroup`, with a real second build, at each of the three places.
`node`: `TestDataOfAnotherReplicaOrBuildIsRefusedAndLeftUntouched`.

**What it costs.** No upgrade crosses formats, and the disks of f65167d and earlier builds can't be read: services go over by export and import, under that build and this one.
The protocol went from 6 to 7, the store's format from 4 to 5, and the log's from 2 to 3.

**Attacked.** With a real build of f65167d: each build refused the other's disks and left every byte as it was, `restart --binary` refused both ways, and an export of the old
grid ran in the new. An unmarked log of that build, copied alone into a marked folder, passed the marks. The replica then exited at its first entry,
and its peers kept their data. The log's own format was raised for that, so it is now refused as it is opened.

**Found by** the independent reviews of `f65167d`.
