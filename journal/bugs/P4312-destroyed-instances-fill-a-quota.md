# P4312: destroyed instances that have published fill a quota for good

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** With a quota of 16 KiB and never more than one live instance, the 1,320th was rejected. Each had left a key of about 12 bytes.

**The cause.** A tombstone keeps the next instance with that key from giving its events the same ids. Nothing removes it.

**It is open.** No fix has been tried. One counter for each partition could replace the tombstones, if an instance recorded it at birth. That changes what is stored, and the ids of events.

**The test** is `TestDestroyedInstancesThatHavePublishedLeaveNoKeyEach` in `host`, which is expected to fail.
