# P2040: one flipped bit in a manifest stopped all backups

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** One bit turned a manifest's `"format": 2` into 3. `backup list`, `verify` and `prune` then failed as a whole, with "use a newer build". If it was the newest manifest, so did every backup.

**The cause.** The checksum didn't cover the format, and a newer format is believed unchecked, since its layout is unknown.

**The fix.** From format 3 on, the checksum covers the format. So a manifest that names a later format, and has the checksum of format 2, is damaged. That needs no change to what is stored, and holds for the manifests of earlier releases.

Passing over any manifest of a newer format was rejected: a prune would remove a newer build's backups. A format inside the manifest would have helped only those that are written from now on.

**What it costs.** A later format must keep to that rule. A manifest with both a higher format and other damage is still taken for a newer build's, and has to be removed by hand.

**The tests.** `TestNoFlippedBitOfAManifestHidesOrStopsOtherBackups` flips each bit in turn. `TestAManifestOfANewerFormatIsNotTakenForADamagedOne` holds the other side. Both are in `backup`.
