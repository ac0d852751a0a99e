# Bugs

One page for each, grouped by root cause. The letter says how it showed. L: data was lost, or an answer was wrong. S: something stopped. H: a hole in security. P: another broken promise. N: a wrong result that was found by using a release. K and U mark bugs that the documents or this journal had already described.
Those that are still open are in [the known issues](../../docs/known-issues.md). [bugs](../bugs.md) lists further ones in brief, with what found each and its test.

## Results were believed before a majority had the same

- [L19](L19-diverged-leader-changes-a-moving-service.md): one diverged leader of a source changed a moving service for good.
- [L33](L33-a-dispute-is-settled-by-a-guess.md): a dispute is settled by a guess.
- [L32](L32-a-diverged-replica-is-believed.md): a diverged replica is believed before its peers have compared.
- [L42](L42-lone-holder-copied-unchecked.md): a diverged replica that alone was past two takeovers gave its state to all the others.
- [L95](L95-a-waiting-call-was-not-in-the-trace.md): a call that waited, and a call's context, were not in the trace.
- [L241](L241-a-wrong-state-spread-by-catch-up.md): a wrong state spread by catch-up.
- [L282](L282-a-sound-peer-was-blamed.md): a sound peer could be named for another's wrong state.
- [L981](L981-a-rollback-kept-a-lost-entrys-word.md): a rollback kept what a lost entry had called verified.
- [L5564](L5564-one-replica-answers-a-query.md): one replica with faulty memory gives a query a wrong result.
- [P6](P6-diverged-follower-aborts-a-move.md): one diverged follower of a source aborted a move.

## A delta believed what it couldn't check, or was weaker than a replay

- [L4000](L4000-a-delta-left-a-tenants-record-stale.md): a delta left a tenant's record stale, under the right hash.
- [L4001](L4001-an-emptied-history-spoiled-a-peer.md): one follower's emptied history gave another a wrong state.
- [L4014](L4014-a-delta-filled-two-disks.md): a delta filled two disks, and calls were rejected.
- [L5120](L5120-a-delta-could-replace-a-finished-copy.md): a delta could replace a copy that had just been finished.
- [S4103](S4103-a-delta-kept-its-follower-unadmitted.md): a long delta kept its follower from voting.
- [P4315](P4315-an-interrupted-delta-began-anew.md): an interrupted delta began anew.
- [P4316](P4316-one-deploy-sent-all-modules.md): one deploy made a delta send all modules.
- [P4317](P4317-a-cut-off-follower-forgot-its-history.md): a follower that was cut off forgot its history.
- [P5203](P5203-deltas-followed-each-other-on-a-slow-link.md): deltas followed each other on a slow link.

## A result depended on the machine, the build or a trial run

- [S4123](S4123-a-stored-module-became-invalid.md): a module that an earlier release had stored became invalid.
- [L2500](L2500-a-service-was-weighed-before-it-was-saved.md): a leaving service was weighed before its records were written, and a replica diverged.
- [miscompiles](../miscompiles.md): the engine compiled ordinary code wrongly, and all replicas agreed on the result.
- [a-wrong-build](../a-wrong-build.md): a group whose replicas all computed other results than their log records.
- [L4](L4-builds-with-other-formats.md): builds that differed in the format of entries mixed, and then neither could start the group.
- [L27](L27-a-machines-trouble-became-an-outcome.md): one machine's trouble became a service's reject.
- [L110](L110-trials-load-the-dice.md): trials loaded a handler's dice.
- [S91](S91-a-response-in-the-words-of-one-build.md): a response in the words of one build.
- [S185](S185-a-move-of-a-deleted-service-made-replicas-differ.md): a move of a service that had just been deleted could make replicas differ.

## A disk or a file was trusted without proof of its age, origin or soundness

- [L5](L5-foreign-data.md): one replica on another group's or grid's data overwrote the other six.
- [L6](L6-old-disks-in-a-power-cut.md): by default, a power cut and two old disks of seven lost confirmed calls.
- [L7](L7-trust-disks-covers-later-disks.md): `trust-disks` vouched for any disk that started in the next 30 s.
- [L25](L25-lone-replica-with-a-hole.md): a group of one answered from a log that it knew to have a hole.
- [L240](L240-a-backup-over-a-replica-erased-a-service.md): a backup that was unpacked over a replica's folder erased a service.
- [L242](L242-tables-of-two-branches.md): a backup's table could take the place of another.
- [L243](L243-frames-of-two-branches.md): frames of two branches could make one log.
- [L280](L280-a-spare-of-another-branch.md): a segment of another branch, reused as a spare, cost a sound log.
- [L281](L281-a-base-of-another-branch.md): the base of one branch was joined to the entries of another.
- [L283](L283-a-chain-took-the-wrong-fork.md): a restart could follow the wrong fork of a log.
- [L4012](L4012-two-copies-of-a-folder.md): two copies of one folder lost confirmed calls.
- [L4013](L4013-a-second-init-served-a-stale-state.md): a second `--init` from a read-only folder made a group serve a stale state.
- [L5360](L5360-pages-vouched-for-old-disks.md): pages in memory vouched for old disks, after their group had run from other folders.
- [S4104](S4104-restarted-processes-waited-for-a-dead-one.md): six restarted processes of seven served nothing.
- [L802](L802-disk-mounted-late.md): a replica whose disk was mounted after its start confirmed calls that the next start lost.
- [L803](L803-install-loop-run-again.md): the install loop, run again, destroyed running replicas' logs.
- [L804](L804-power-cut-after-install.md): a power cut soon after the nodes' folders were copied lost confirmed calls.
- [L806](L806-a-lease-ended-with-its-thread.md): a damaged file of compiled code reached running services.
- [L811](L811-one-flipped-bit-spoiled-every-later-backup.md): one flipped bit spoiled every later backup.
- [L812](L812-backups-built-on-an-unreadable-file.md): backups built on a file that couldn't be read.
- [L1000](L1000-a-second-replica-under-the-mount.md): late mounts left a second replica under the mount point.
- [L1030](L1030-a-mount-point-was-known-only-once.md): a mount point was known for one only once.
- [S1240](S1240-a-mounted-state-filled-unseen.md): a mounted `log` or `state` filled unseen.
- [L1461](L1461-two-logs-with-one-number.md): two whole logs with one number both counted.
- [L1622](L1622-replace-gave-a-logs-number-again.md): after `replace` a log's number was given again.
- [S1620](S1620-superseded-disks-outnumber-a-current-one.md): a group waits though all are back and one disk is current.
- [S1621](S1621-one-old-disk-is-allowed-for-twice.md): with `--old-disks 1`, one old disk stops five of seven.
- [S1623](S1623-a-full-system-disk-stops-a-replica.md): a full btrfs system disk keeps a restarted replica from counting.
- [S1624](S1624-the-reserve-holds-no-btrfs-metadata.md): the reserve holds none of btrfs's metadata.
- [S1462](S1462-a-low-log-disk-stops-a-catch-up.md): a low disk for the log kept a follower from catching up.
- [P1464](P1464-init-refuses-a-mounted-log-or-state.md): `node --init` refused a mounted `log` or `state`.
- [S210](S210-one-bit-in-a-list-of-peers.md): one flipped bit in a replica's list of peers ended another replica for good.
- [S211](S211-a-damaged-configuration-spreads.md): a damaged configuration, plan or token key was believed.
- [S212](S212-damaged-lists-were-believed.md): damaged lists of revoked tokens and retired groups, and damaged audit notes, were believed.
- [S970](S970-a-linked-program-was-not-flushed.md): a local grid's program could be empty after a power cut.
- [L1700](L1700-a-late-mount-beside-an-old-disk.md): a late mount beside an old disk lost calls.
- [L1863](L1863-calls-to-many-services-expired-behind-a-quota.md): calls to many services expired behind a quota of CPU.
- [L1971](L1971-a-part-of-every-pause-counts.md): a part of every short pause counts against a deferred reply.
- [L1701](L1701-a-mended-folder-stayed-unwritten.md): a node's mended folder stayed unwritten.
- [L1860](L1860-an-empty-mount-point-beside-an-old-disk.md): an empty mount point beside an old disk lost calls.

## Damage or a hung disk was missed, or cost more than it had to

- [L14](L14-damage-before-the-takeover.md): damage to a copy just before the takeover cost the destination all of its services.
- [L440](L440-damage-to-an-erased-copy-cost-the-state.md): damage to a copy that had been erased cost a replica its whole state.
- [L600](L600-a-lost-call-ran-after-the-revived-ones.md): a lost service's late call ran after the revived one's.
- [L271](L271-a-hung-disk-kept-a-token-alive.md): a gateway whose disk hung let revoked tokens go on.
- [L650](L650-a-revocation-behind-a-slow-write.md): a revocation that came behind a slow write was lost when its gateway stopped.
- [L813](L813-verify-stopped-at-a-damaged-index.md): verify stopped at a damaged index.
- [S19](S19-unreadable-file-never-heals.md): a replica whose disk couldn't read a file never healed.
- [S231](S231-a-folder-wiped-under-its-replica.md): a replica whose data was wiped while it ran didn't heal.
- [S282](S282-a-flipped-format-panics.md): one bit of a table's footer ended the process, in place of being reported as damage.
- [S829](S829-file-that-cannot-be-opened.md): a replica never healed from a file with a damaged inode.
- [S830](S830-mounted-state-never-heals.md): a replica whose state was a mount of its own never healed.
- [S831](S831-frozen-file-system.md): a frozen file system silenced the whole replica.
- [S980](S980-reopening-used-up-ten-seconds.md): waiting to reopen a disk used up all of the 10 s in which calls must end.
- [P45](P45-a-node-that-ignored-sigterm.md): a node whose disk hung never ended on SIGTERM.

## A move's steps raced, or one of them waited without a bound

- [L1](L1-late-copy-loses-records.md): a late copy that was opened as it landed loaded none of its records.
- [L30](L30-a-divergence-with-a-sound-disk.md): a leader with a sound disk diverged once, under orders of 550 moves.
- [L1020](L1020-revive-crashes-a-moves-source.md): `revive` crashed every replica of a move's healthy source.
- [S8](S8-waiting-replicas-stop-their-group.md): replicas that waited for a copy stopped their group, though peers had the whole state.
- [S9](S9-destination-destroyed-at-the-commit.md): a destination that was destroyed at the commit could never be retired.
- [S20](S20-a-move-that-never-ends.md): a move never ended, behind a paused one or while its service appended.
- [S37](S37-a-restarted-holder-confirms-no-state.md): a lone holder that has restarted can confirm no waiting replica's state.
- [S160](S160-a-paused-move-holds-up-all-others.md): a paused move kept every other move to its destination from ending.
- [S161](S161-a-dead-replica-counted-as-a-holder.md): a dead replica was taken for a holder, and a sound move was aborted.
- [P1](P1-a-granted-pause-commits.md): a pause was granted, and the move was committed.
- [P11](P11-a-frozen-service-and-a-silent-registry.md): a frozen service waited for a registry that was down.
- [P1013](P1013-a-paced-move-outlives-its-source.md): a paced move outlived its dead source for minutes.
- [U1](U1-a-state-given-up-before-asking-for-the-copy.md): a replica gave up its state before it had asked its peers for a copy.
- [L1101](L1101-a-refused-call-ran-after-a-move.md): a call was refused as `unknown_address`, and ran afterwards.
- [S2400](S2400-replicas-waited-for-each-others-copies.md): a group's replicas waited for each other's copies.
- [S5006](S5006-a-moves-commit-waits-behind-modules.md): a moved service answers nothing while its commit waits behind modules.

## Two steps of recovery waited for each other

- [S55](S55-a-full-log-waits-for-a-later-entry.md): a full log waited for an entry that it wouldn't take.
- [S90](S90-a-laggard-waits-for-witnesses-that-have-forgotten.md): a laggard with little space waited for witnesses that had forgotten.
- [S92](S92-a-leader-that-replayed-nothing-made-nothing-stable.md): a leader that had replayed nothing made nothing stable.
- [S95](S95-a-catch-up-left-the-peer-that-was-about-to-serve.md): a catch-up left the peer that was about to serve it.
- [S100](S100-a-checkpoint-waits-for-a-takeover-that-waits-for-it.md): a checkpoint waited for a takeover that waited for it.
- [S102](S102-no-room-for-a-copy-that-the-group-needs.md): a replica had no room for a copy that its group needed.
- [S802](S802-trust-disks-across-formats.md): `trust-disks` could not reach a group that had yet to switch.
- [S823](S823-empty-disk-in-a-newer-group.md): an empty disk never caught up in a group that was added after a rollout.
- [S5460](S5460-outcomes-kept-each-other-waiting.md): a partition's outcomes kept each other waiting.

## Disk space was used without being counted, or could not be freed

- [L2](L2-full-disks-erase-every-state.md): with full disks, restarts alone made every replica erase its state.
- [S3](S3-arriving-writes-fill-the-destination.md): the writes of an arriving service filled the destination's disks.
- [S4](S4-writes-charged-to-no-disk.md): waiting calls, modules and mirrors were charged to no disk.
- [S5](S5-full-disk-refuses-new-peers.md): a replica with no free byte refused every peer that told it of a new machine.
- [S14](S14-parked-outcomes-stop-reads.md): outcomes that waited for disk space stopped all reads.
- [S22](S22-three-found-by-reading.md): the registry's disks, progress from each new leader, and a catch-up under a flood.
- [S1571](S1571-a-slice-of-outcomes-does-not-fit.md): a slice of small outcomes doesn't fit a group whose disks free nothing.
- [S29](S29-two-full-groups-wait-for-each-other.md): two full groups wait for each other.
- [S1592](S1592-an-image-for-a-peer-starves-a-full-follower.md): an image for a peer starved a follower with a full disk.
- [S30](S30-a-reply-holds-up-a-full-groups-move.md): one reply keeps a very full group from giving a service to its sender.
- [S31](S31-a-backlog-for-a-dead-group-stops-a-full-one.md): a large backlog for a dead group stops a group whose disks then fill.
- [S58](S58-tables-pile-up-on-a-full-disk.md): tables piled up on a full disk, until the replica ran out of files.
- [S60](S60-an-append-larger-than-the-disk-has-left.md): a log took an append that was larger than its disk had left.
- [S101](S101-large-calls-stop-a-full-group.md): large calls stopped a group with a small reserve.
- [S115](S115-spare-files-of-the-log-keep-calls-out.md): spare files of the log kept calls out.
- [S120](S120-a-group-grew-on-an-old-credit.md): a group grew on the old credit of a replica that was held up.
- [S121](S121-refused-calls-fill-the-last-of-a-reserve.md): refused calls filled the last of a reserve.
- [S186](S186-deletes-counted-on-the-same-space.md): services that were deleted together all counted on the same space.
- [S280](S280-small-calls-rewrote-large-copies.md): on full disks every small call rewrote all the copies that its caller lacked.
- [S590](S590-a-full-btrfs-is-slow.md): a replica on a nearly full btrfs may not catch up under load.
- [S1241](S1241-a-spinning-program-wins-the-reserve.md): a program that spins on a full disk wins the reserve.
- [S1242](S1242-records-pile-up-without-a-compaction.md): reads' records pile up where no compaction fits.
- [S281](S281-a-stripped-service-freed-nothing.md): deleting a service on full disks could free nothing.
- [S460](S460-a-full-service-refuses-reads-on-full-disks.md): on full disks, a service that keeps all the outcomes that it may answers no read.
- [S819](S819-a-failed-backup-filled-the-place.md): a failed backup filled the place for good.
- [S828](S828-no-free-inode.md): a group went down when another program took every inode.
- [H804](H804-kept-outcomes-escaped-the-quota.md): outcomes that awaited a retry escaped the quota of bytes.
- [P804](P804-small-services-kept-their-disk.md): a quiet group kept the disk of small services that had left.
- [P953](P953-a-second-restore-needs-twice-the-room.md): a restore that was run again needed twice the room.
- [P951](P951-an-interrupted-restore-left-its-data.md): a restore that was interrupted in its wait left its data.
- [S1503](S1503-a-drain-chose-full-disks-for-empty-services.md): a drain kept sending empty services to full disks.

## The wrong replica led, or the lead would not settle

- [S1](S1-elections-feed-on-a-long-handler.md): one long handler started a loop of elections.
- [S6](S6-leader-that-cannot-commit.md): a leader that couldn't commit kept a sound majority from electing.
- [S7](S7-large-module-unseats-leaders.md): on a network of 1 Gbit/s, a large module left a group electing for good.
- [S75](S75-one-cut-link-parts-two-groups.md): one cut link between two leaders parted their groups.
- [S103](S103-the-lead-goes-to-and-fro-for-cpu-time.md): the lead went to and fro for CPU time.
- [S140](S140-a-leader-hears-too-few-copiers.md): a leader that heard too few copiers had every move to its group aborted.
- [S176](S176-a-leader-hears-too-few-roomy-disks.md): a leader that hears too few disks with space takes its group for full.
- [S180](S180-moves-stall-while-links-stay-cut.md): a leader that hears too few verified copies has a move aborted.
- [S530](S530-the-lead-is-offered-to-a-replica-left-behind.md): a slow leader handed over to a replica that had stopped at a takeover.
- [S531](S531-a-replica-left-behind-lost-ground.md): a replica that was left behind lost ground for as long as moves kept coming.
- [S532](S532-an-order-kept-its-slow-start.md): beside a paused move, or after the registry was down, an order kept its slow start to the end.
- [S630](S630-a-hand-over-swamped-its-leader.md): a leader that was handing over fell 70 s behind its frames.
- [S740](S740-held-slices-were-sent-over-and-over.md): what many groups had held for one was sent to it over and over.
- [S741](S741-a-backlog-in-streams-was-not-seen.md): admission didn't see a backlog that lay in streams.
- [S742](S742-returning-followers-took-their-leaders-machine.md): followers that came back took their leader's whole machine.
- [S601](S601-a-move-waited-for-a-chaser-without-space.md): a move stayed committed for three minutes, for a replica that had no space for a state.
- [S602](S602-a-leader-that-could-not-copy-stayed.md): a leader that could not fetch a copy, and heard too few that could, let the move be aborted.
- [S603](S603-a-diverged-leaders-seal.md): a leader that diverged at a freeze had a sound move aborted.
- [S604](S604-a-group-forgot-its-halt.md): once all of a group's disks had been replaced, a replica on an old build stayed there.
- [S605](S605-a-checkpoint-took-the-logs-space.md): on a small, full disk a checkpoint took the space of entries that the log had accepted.
- [S1280](S1280-a-slow-follower-is-never-ready-amid-moves.md): a follower whose copies are slow is never ready while moves keep arriving.
- [P1640](P1640-moves-waited-for-one-slow-follower.md): moves waited for one slow follower of five.
- [S1900](S1900-an-awaited-copy-was-read-back-in-short-steps.md): a copy was read back in short steps, though its replica waited for it.
- [P1901](P1901-moves-wait-for-a-straggler.md): moves wait for a follower that stays behind.
- [S1801](S1801-staged-copies-use-up-the-inodes.md): staged copies used up their source's inodes, and the group stopped.
- [S641](S641-moves-outpace-a-slow-follower.md): a follower whose copies take many seconds loses ground while moves keep coming.
- [S680](S680-a-move-left-a-refused-call-in-doubt.md): a call that a service's next owner refused during the move waited 6 s, and ended in doubt.
- [S681](S681-a-crowd-outlasted-its-groups-wariness.md): on a slow machine, a neighbour again waited for a long step of each of a crowd.
- [S560](S560-a-held-copy-stayed-held.md): a copy that had been held stayed so while its source was cut from the registry.
- [S561](S561-a-freeze-on-a-late-answer.md): a service was frozen for 6 s on the word of a registry that was far behind.
- [S812](S812-a-leader-that-could-not-verify.md): a leader that could commit, and not get its entries verified, never gave way.
- [S813](S813-a-leader-with-a-slow-store.md): a leader with a slow store held its services to that speed, and never gave way.
- [S962](S962-the-lead-went-round-for-late-answers.md): the lead went round while another group's answers were only late.
- [S1460](S1460-a-slow-leader-with-a-small-cache.md): with a small cache, a leader whose store was slow no longer gave way.
- [S3190](S3190-a-hand-over-costs-more-than-it-saves.md): on a large, busy grid a hand-over costs more than it saves.

## A node acted on an old view of the grid

- [L9](L9-export-lacks-confirmed-calls.md): an export after a change of leader lacked confirmed calls.
- [L21](L21-deployed-address-is-unknown.md): a service was told that a deployed address is unknown.
- [L210](L210-groups-deny-a-deployed-address.md): a gateway denied a deployed address on the word of old groups.
- [L211](L211-a-drained-group-renews-an-old-gateways-lease.md): a drained group renewed a replaced gateway's lease.
- [L34](L34-a-retired-group-answers.md): a retired group that came back answered from a stale copy.
- [L430](L430-a-late-unknown-address.md): the Go client said `unknown_address` of a call that was made after `deploy`.
- [S420](S420-a-gateway-never-met-an-added-group.md): without the registry, a gateway never met a group that had been added.
- [S430](S430-a-gateway-never-found-a-replaced-registry.md): a gateway that was down while the registry's machines were replaced never found it again.
- [S807](S807-a-replaced-replica-was-counted.md): `can-stop` counted a replica that had just been replaced.
- [S822](S822-unsigned-replacements.md): a group that was down never found the machines that d62a20c had replaced.
- [H62](H62-a-gateway-knows-only-retired-groups.md): a gateway that restarted without the registry knew only retired groups.
- [H811](H811-a-confirmed-revocation-is-ignored.md): a gateway confirmed a revocation, and went on accepting the token.
- [P12](P12-healthy-before-its-groups.md): a new grid was called healthy before its groups were.
- [P120](P120-an-export-failed-when-its-service-moved.md): an export failed when its service moved.
- [P162](P162-status-listed-the-first-groups.md): without the registry, a restarted gateway's `status` listed the groups that the grid began with.
- [P163](P163-status-guessed-without-the-registry.md): `status` said "0 moves running, 0 queued; autopilot off" when the registry hadn't answered.
- [P1840](P1840-replace-forgot-a-dead-hosts-zone.md): `replace` forgot a dead host's zone, and the leader zone.
- [P2040](P2040-a-flipped-format-stopped-all-backups.md): one flipped bit in a manifest stopped all backups.
- [P2041](P2041-deploys-kept-a-revival-from-ending.md): deploys kept a revival from ending.
- [P2153](P2153-a-revival-chose-the-fullest-group.md): a revival that had lost its planned heir chose the fullest group.
- [P2190](P2190-deploys-on-an-heir-stopped-a-revival.md): deploys on a planned heir made a revival fail.
- [P2042](P2042-a-revival-piled-services-on-one-group.md): a revival piled services on one group.
- [P2043](P2043-a-limit-of-zero-was-none.md): `rebalance` took a limit of 0 for none.
- [P2044](P2044-a-comma-in-a-size-was-dropped.md): a size with a decimal comma was taken for ten times as much.
- [S2045](S2045-a-revival-from-another-history-never-ended.md): a revival from a backup that a restore had left behind never ended.
- [L2151](L2151-a-revived-ticket-answered-another-call.md): a revived service's old ticket answered another call.
- [L2081](L2081-a-revived-call-got-another-calls-outcome.md): a call from such a backup got another call's outcome.
- [P2046](P2046-two-variables-for-s3-were-not-listed.md): a variable that the manual didn't list chose the S3 server.
- [P2080](P2080-a-silent-status-hid-the-zones.md): `replace` went on without zones if no replica had answered in time.
- [L5040](L5040-a-timer-believed-an-old-answer.md): a timer was told "unknown address" of a service whose deploy had returned.
- [S4109](S4109-a-cut-link-stopped-requests.md): a cut between a leader and its gateway stopped its requests to the outside until some client called.
- [P4300](P4300-retiring-a-group-lost-open-requests.md): `drain` and `retire` lost or repeated the open requests of services that had left.

## A move, an election or a restore forgot what had been counted

- [S187](S187-each-leader-waits-anew-for-a-late-copy.md): each new leader waits anew for a late copy.
- [S261](S261-stranded-calls-after-a-move.md): after a move, a service with calls to a down group couldn't call healthy ones.
- [S271](S271-each-stall-renewed-a-writers-credit.md): each stall of its destination renewed a heavy writer's credit, so its move never caught up.
- [S410](S410-a-move-waited-twice-for-one-replica.md): a move waited twice for a replica that could fetch nothing.
- [P86](P86-each-move-renews-an-early-calls-wait.md): each move of a service begins an early call's 5 s again.
- [P164](P164-a-move-lifted-the-ceiling.md): each move of an overloaded service let in a second's calls more, which then timed out.
- [lost calls on a new group](../lost-calls-on-a-new-group.md): a call that a restore had lost ran again on a group that was added after it.
- [P920](P920-a-restore-forgot-retired-groups.md): a restored grid forgot which groups had been retired.
- [P5044](P5044-an-import-kept-destroyed-keys.md): an import kept a destroyed instance's keys.

## A timeout ran through a fault, or rested on a clock

- [L18](L18-deferred-reply-runs-out-in-an-outage.md): the time for a deferred reply ran out through an outage.
- [L2210](L2210-our-clients-ended-a-reply-that-they-waited-for.md): our own clients ended a deferred reply for which their callers still waited.
- [L1642](L1642-a-busy-groups-pauses-look-like-work.md): a busy group's pauses looked like work, and used up a deferred reply.
- [L251](L251-a-call-back-through-an-outage.md): an outage ended a deferred reply that was to come by a call back.
- [L284](L284-a-group-that-no-gateway-had-met.md): a group that no gateway had met kept forgotten replies from ending.
- [L290](L290-a-commit-that-the-destination-had-not-heard.md): a deferred reply ran out while its worker's destination had not heard of the commit.
- [L301](L301-a-call-back-that-is-set-aside.md): the time for a reply ran while the call that leads to it was set aside elsewhere.
- [L826](L826-replicas-wrong-clocks-fail-calls.md): replicas' wrong clocks failed calls, though every gateway's was right.
- [L921](L921-a-slow-clock-at-a-restore.md): a restore on a machine with a slow clock let a lost call run again.
- [L960](L960-old-calls-kept-fresh-ones-refused.md): one client's old calls kept others' fresh calls refused.
- [S400](S400-a-long-line-keeps-forgotten-replies.md): a line that is kept long keeps forgotten replies from ending.
- [S290](S290-a-paused-leader-blamed-its-gateways.md): a leader that had been paused said that its gateways were silent.
- [S461](S461-silence-between-two-probes.md): a leader took the time between two probes for its gateways' silence.
- [L29](L29-a-step-of-the-clients-clock.md): a step of the client's clock let a later call pass one in doubt.
- [L31](L31-a-full-pool-and-a-wrong-clock.md): a full pool made services forget sessions on a wrong clock. [Eras](../eras.md) tell fresh calls from forgotten ones.
- [L433](L433-a-pause-turned-the-time-back.md): a pause of a leader turned its group's time back, and calls ran after their deadlines.
- [L434](L434-a-stamp-grew-old-in-an-outage.md): a Go call that waited out a long outage was told `bad_stamp` or `expired`, though it had never left its gateway.
- [S17](S17-session-blocked-after-a-long-outage.md): after an outage of over 5 minutes, a session was blocked for 5 more.
- [S260](S260-sessions-shut-out-after-a-long-kill.md): after a group had been killed for over 5 minutes, sessions with a call in doubt stayed shut out.
- [S432](S432-a-forgotten-flow-blocked-its-session.md): after ten minutes without a gateway, a Go client with a short timeout was shut out for five more.
- [S915](S915-typescript-client-fails-after-its-clock-is-put-right.md): after its clock was put right, all of a TypeScript client's calls expired.
- [S944](S944-a-slow-client-undid-its-correction.md): a TypeScript client with a slow clock undid its own correction.
- [S1003](S1003-slow-clocks-after-an-outage.md): slow clocks and an outage left a group refusing every call.
- [S1641](S1641-one-gateway-cannot-time-an-outage.md): one gateway can't time an outage for a group whose clocks are all slow (open).
- [S1033](S1033-a-forgotten-reply-on-a-slow-disk.md): a forgotten reply hardly ages while every entry is late.
- [P809](P809-long-calls-in-a-rollout.md): a rollout cut a long deferred call to 3 minutes.
- [P813](P813-one-gateways-fast-clock-fails-calls.md): one gateway's fast clock failed calls that had a valid token.
- [P890](P890-a-session-is-forgotten-soon-after-a-deferred-reply.md): a session was forgotten soon after a long deferred reply.
- [P942](P942-one-fast-clock-was-counted-twice.md): one gateway's fast clock still failed a TypeScript client's calls that waited.
- [P945](P945-one-fast-clock-failed-exports.md): one gateway's fast clock still failed every `export`.
- [P1527](P1527-expired-tokens-count-after-an-outage.md): after an outage, expired tokens still count (fixed in part).
- [L1653](L1653-an-outage-was-taken-for-a-wait-for-a-quota.md): an outage was taken for a wait for a quota.
- [S5201](S5201-one-pause-made-a-copy-wait-for-minutes.md): after one pause, a copy waited minutes for a silent passer.

## Accepted work was dropped when it failed or had no room

- [L8](L8-failed-handlers-lose-timers-and-outcomes.md): a timer or an outcome was destroyed when its handler failed.
- [L17](L17-replies-that-were-changed.md): a reply that had been given became "no reply" or `expired`.
- [L250](L250-calls-rejected-for-their-replies-room.md): accepted calls were rejected for want of room for their replies.
- [L817](L817-cpu-quota-loses-the-replies-of-accepted-calls.md): calls that waited for a quota of CPU ended as `outcome_unknown`, and then ran.
- [L818](L818-close-loses-the-replies-of-accepted-calls.md): after `close`, calls that had begun never got their replies.
- [L819](L819-a-resend-after-close-is-told-unknown-address.md): after `close`, the resend of a call that had run was told `unknown_address`.
- [S16](S16-calls-shed-after-an-outage.md): accepted calls were shed after an outage.
- [S295](S295-a-caller-waits-for-a-third-services-room.md): a caller waits for the room of a third service.
- [P14](P14-where-the-documents-promised-less.md): where the documents promised less than the design asked.
- [P932](P932-a-move-after-close-refuses-accepted-calls.md): after `close`, a move refused the calls that the service had accepted.
- [L1530](L1530-calls-expired-while-they-waited-for-a-quota.md): calls expired while they waited for a quota of CPU.
- [P1893](P1893-an-old-call-expires-behind-a-younger-one.md): a call that waited for a quota expired behind a younger one.
- [P1802](P1802-a-schedule-held-back-timeouts.md): a schedule that was catching up held back its service's timeouts.
- [P1529](P1529-calls-expire-while-held-for-a-rate.md): calls expired while they were held for their token's rate.
- [L5300](L5300-a-body-was-not-sent-after-an-early-answer.md): a large body was never sent to a server that answered first.

## The calls in a dead group were guessed at

- [L15](L15-real-outcomes-became-lost.md): retiring a dead group turned real outcomes into `Lost`.
- [L16](L16-retired-group-swallows-outcomes.md): a retired group that came back swallowed outcomes.
- [L22](L22-resend-to-a-lost-service.md): a resend to a service that was lost with its group was told "no effect".
- [L155](L155-a-lost-services-calls-are-dropped.md): calls of a lost service were dropped, though no call before them was lost.
- [L270](L270-a-reject-without-a-copy.md): a call that never ran could end as `Lost`.
- [L300](L300-an-inquiry-passed-stowed-calls.md): an inquiry passed stowed calls when their callee moved.
- [L822](L822-lost-calls-ran-after-their-caller-was-told.md): calls ran after their revived caller had been told `Lost`.
- [L825](L825-a-revival-put-later-calls-in-doubt.md): a call that never ran was `Lost`, because its callee had once been revived.
- [S141](S141-a-lost-services-late-call-waits-for-ever.md): a late call of a service that was lost with its group waited for ever.
- [S1504](S1504-calls-behind-a-lost-one-wait-for-all-groups.md): calls behind a lost one wait for an unrelated group (open in part).
- [S1660](S1660-a-deed-was-asked-for-only-once.md): a group that had no deed yet was never asked again, so its calls waited for the registry.

## An identity didn't tell a resend from a new request

- [L20](L20-resent-command-is-done-again.md): a resent command was done again later.
- [L23](L23-imported-tickets.md): after an import, a stored ticket answered another caller's call.
- [L37](L37-old-ticket-answers-a-new-call.md): a ticket that had outlasted its session answered another call.
- [L57](L57-a-resend-joins-a-call-with-another-stamp.md): a resend was told `expired` because of another attempt's stamp.
- [L230](L230-a-key-is-forgotten-early.md): a command's key was forgotten far too early, and its resend ran again.
- [L231](L231-a-header-that-a-call-ignored.md): a call ignored the header that its sender relied on, and a resend ran twice.
- [L272](L272-a-resend-refused-for-its-module.md): the resend of a deploy that had succeeded could hear that nothing was changed.
- [L807](L807-an-upgrade-run-again-migrates-twice.md): an upgrade that is run again migrates twice.
- [L809](L809-one-fetch-from-a-page-runs-twice.md): one `fetch` from a page ran twice.
- [L810](L810-a-browser-is-told-refusal-for-a-call-that-ran.md): in a browser, the TypeScript client reported a refusal for a call that had run.
- [L5563](L5563-a-copy-that-outlasts-its-key.md): a command's copy is carried out again once its key is forgotten.
- [L933](L933-a-revived-service-migrates-twice.md): a revived service migrates twice.
- [L1142](L1142-a-migration-from-before-the-rollout.md): a migration from before the rollout ran again.
- [L1032](L1032-a-revived-service-skips-a-migration-after-a-rollback.md): a revived service skips a migration after a rollback.
- [S11](S11-late-resend-to-a-busy-service.md): a resend after its deadline was never answered by a busy service.
- [P2](P2-an-orders-key.md): an order's key didn't hold.
- [P3](P3-deploy-on-a-group-that-is-down.md): `deploy` reported success on a group that is down, and `import` picked one.
- [P4](P4-exports-in-a-row.md): the 17th export in a row failed, and a finished import couldn't be run again.
- [P13](P13-an-import-that-denied-its-digest.md): an import that had succeeded said that its digest was wrong.
- [P946](P946-resends-used-up-a-rate.md): resends to a group that was down used up a token's rate.
- [L1120](L1120-node-behind-a-retrying-proxy.md): behind a proxy that retries, a call from Node got another call's reply.
- [L1102](L1102-an-old-resend-at-a-closed-service.md): ten minutes after it ran, a call to a closed service was told that it was refused.
- [L2320](L2320-an-instance-gave-anothers-reply.md): a call to one instance was given another's reply.
- [L4009](L4009-a-renewed-token-ran-a-call-twice.md): a call ran twice if its token was renewed by another kind with the same subject.

## Commands raced, or acted before they had checked

- [L10](L10-replace-ends-a-needed-replica.md): `replace` ended a live replica that its group couldn't spare.
- [L11](L11-plan-without-lock-or-check.md): the plan had no lock, and was never checked against the registry.
- [L12](L12-new-grid-erases-nodes.md): `up` and `provision` erased the disks of nodes in their folder.
- [L13](L13-half-imported-service-is-exported.md): a half-imported service was exported as if it were whole.
- [L24](L24-export-drops-timers.md): an export dropped timers without a word.
- [L232](L232-an-upgrade-undid-a-later-one.md): an interrupted upgrade undid a later one that had been confirmed.
- [L233](L233-retire-overlaps-drain.md): a `retire` that overlapped a `drain` lost calls between services.
- [L420](L420-a-late-command-undid-the-next.md): a command whose outcome was unknown undid the next, which had been confirmed.
- [L815](L815-a-prune-removed-a-revivals-backup.md): a prune removed the backup that a revival was reading.
- [L821](L821-the-example-of-delete-loses-calls.md): the example of `delete` loses confirmed calls.
- [H809](H809-migrations-pass-the-budget-for-modules.md): upgrades with migrations go beyond the budget for modules.
- [H810](H810-upgrade-reveals-a-private-service.md): `upgrade` reveals a private service.
- [P5](P5-one-bad-node-or-program.md): a local grid was at the mercy of one bad program or replica.
- [P8](P8-export-and-delete.md): `export` onto a link, resuming `import --group`, and an unconfirmed `delete`.
- [P46](P46-a-group-joined-before-it-ran.md): a group that wasn't running was let in.
- [P112](P112-a-stale-plan-was-carried-out-in-part.md): a plan that was out of date was carried out in part, and an interrupted one was refused.
- [P121](P121-down-during-a-replacement.md): `down` during a `replace` left a node running.
- [P150](P150-safe-to-retire-and-refused.md): `drain` called a group safe to retire, and `retire` was refused.
- [P160](P160-a-retired-replica-was-replaced.md): `replace` set a retired replica's disk aside, and then failed for ten minutes.
- [a backup in a revival](../a-backup-in-a-revival.md): a schedule pruned the backup from which services were being revived.
- [reviving across a migration](../reviving-across-a-migration.md): a revived service got its latest code with its old data.
- [K6](K6-a-delayed-request-undoes-a-later-one.md): a program's delayed request can undo its later one.
- [L5560](L5560-a-late-allow-undid-a-deny.md): a late `egress allow` undid a `deny`, and a late `secret set` put an old secret back.
- [P5624](P5624-a-late-first-allow-could-not-be-taken-back.md): a late first `egress allow` or `secret set` could not be taken back.
- [K7](K7-two-machines-of-one-generation.md): two machines could run as one replica.
- [K52](K52-a-refused-command-leaves-its-signature.md): a refused command leaves its signature behind.
- [P916](P916-a-certificate-that-is-not-yet-valid.md): a certificate that was not yet valid looked like a silent grid.
- [K81](K81-retire-is-refused-after-drain.md): `retire` is refused after `drain` has called it safe.
- [console-clicks-that-strayed](../console-clicks-that-strayed.md): in the console, a click hit something else.
- [console-ordered-more-than-it-showed](../console-ordered-more-than-it-showed.md): the console ordered what its dialog didn't show.
- [P1103](P1103-an-export-missed-an-upgrade.md): `delete --export` deleted a service that had been upgraded meanwhile.
- [P1145](P1145-an-order-resumed-a-paused-move.md): a drain resumed a staged move that was paused.
- [P1100](P1100-a-refused-deletion-dropped-a-copy.md): a refused `delete --export` dropped the service's staged copy.
- [P1524](P1524-a-tenants-late-origins.md): a tenant's late change of origins undid its next.
- [L1542](L1542-a-stalled-export-replaced-a-later-one.md): a stalled export replaced a deleted service's only copy.
- [L1543](L1543-two-grids-in-a-new-place.md): a second grid pruned the first one's only backup.
- [S1610](S1610-an-import-read-two-files.md): an import could check one file and send another.
- [P1632](P1632-a-leftover-blocked-exports.md): another user's leftover blocked exports to a path.
- [P1845](P1845-add-group-changed-an-older-grid.md): `add-group` on an older grid made a group that couldn't start.
- [P1841](P1841-replacing-the-only-gateway-failed-halfway.md): replacing the only gateway failed halfway.
- [L4010](L4010-revive-discarded-a-live-group.md): a second `revive --yes` discarded the confirmed calls of a group that was alive.
- [L5045](L5045-a-repeated-deletion-replaced-its-export.md): a repeated `delete --export` replaced the file for which the first then deleted the service.
- [P4321](P4321-a-replacement-could-not-start-beside-a-larger-group.md): a replacement could not start once a group had another size.
- [P4322](P4322-revive-chose-a-smaller-group.md): `revive` put a service on a smaller group, though a large one had room.
- [P5042](P5042-a-waiting-drain-undid-its-undoing.md): a `drain` that was still waiting closed its group again after `drain --undo`.
- [P5565](P5565-an-undone-drain-was-called-safe.md): `drain` called a group safe to retire after `drain --undo` had returned.
- [P5623](P5623-a-group-that-was-closed-again-was-called-safe.md): `drain` called a group safe that had been opened, given a service and closed again.
- [S5041](S5041-up-met-the-foundings-of-a-killed-up.md): `up` met the foundings of a killed `up`.
- [S4119](S4119-a-classes-import-could-not-be-run-again.md): a class's import could not be run again once an instance had changed.
- [L5440](L5440-a-rerun-in-two-commands.md): going forward after an undo, in two commands, migrated twice.
- [P5442](P5442-no-way-back-after-an-earlier-way-back.md): a class that once took a migration back couldn't go back by hash.
- [L5540](L5540-a-new-build-after-going-back-migrated-twice.md): a new build after going back migrated twice.
- [L5600](L5600-a-revival-brought-a-migration-back.md): a revival brought back a migration that was taken back.
- [L5601](L5601-going-back-used-an-outdated-plan.md): going back used an outdated plan.
- [L5602](L5602-a-lost-upgrade-could-not-be-repeated.md): a lost upgrade could not be repeated, and the way on dropped the next.
- [P5603](P5603-two-guards-refused-each-others-advice.md): two guards refused each other's advice.
- [L5604](L5604-an-empty-class-was-told-to-migrate.md): a class that began empty was told to migrate its new data.
- [L5605](L5605-a-migration-given-again-was-not-owed.md): a migration that was given again after a lost going back was skipped.
- [L5606](L5606-a-revived-partitions-rows-proved-a-wrong-plan.md): a revived partition's rows proved a wrong plan.
- [L5541](L5541-later-edits-hid-a-lost-migration.md): later edits hid a lost migration.
- [L5542](L5542-one-partitions-upgrade-skipped-a-lost-migration.md): one partition's upgrade skipped a lost migration.
- [L5543](L5543-a-refusal-named-only-the-undoing.md): a rerun's refusal named only the undoing.
- [L5544](L5544-an-unnamed-module-counts-as-new.md): an old module that no record names counts as new.
- [L5660](L5660-an-import-believed-a-backups-plan.md): an import believed a revived partition's old plan.
- [L5661](L5661-an-empty-partition-was-migrated-unasked.md): a partition that began empty was migrated unasked, after an upgrade was cut short.
- [L5662](L5662-a-revived-partitions-own-upgrade-skipped-a-migration.md): a revived partition's own upgrade skipped a migration.
- [P5663](P5663-going-back-is-refused-after-a-move-or-a-mend.md): going back one release is refused after an old move or a mended upgrade.
- [L5664](L5664-a-moves-old-row-proved-a-wrong-plan.md): a move's old row proved a wrong plan.
- [L5665](L5665-an-empty-partitions-module-has-no-record.md): a partition that began empty is migrated unasked, if no other names its module.

## Work was not charged at its real cost

- [S4100](S4100-compiling-stopped-a-moves-destination.md): compiling a moved service's code stopped its destination.
- [L3](L3-native-stack-overflow.md): one call to a small module panicked every replica.
- [S2](S2-handlers-that-outlast-their-fuel.md): handlers within their fuel lasted for 2 to 84 s.
- [S440](S440-empty-functions-outlast-their-fuel.md): a handler that called thousands of empty functions lasted up to 3.9 s.
- [S441](S441-short-steps-rested-a-service-as-a-long-one.md): many short steps rested a service as one long one does, again and again.
- [S690](S690-a-resting-service-kept-its-group-logging.md): a service that rested, or waited for its quota, kept its group logging empty entries.
- [H2970](H2970-returning-calls-ran-without-fuel.md): calls that returned ran on without fuel.
- [H2971](H2971-a-reject-made-a-deep-stack-cheap.md): a reject made a deep stack cheap, and the compilers could disagree on it.
- [H3080](H3080-a-small-module-made-much-machine-code.md): a small module made far more machine code than it counted for.
- [H6](H6-modules-that-are-dear-to-compile.md): a small module took gigabytes to check, or panicked the check.
- [H7](H7-slow-initialisation.md): a module's initialisation froze a gateway, and delayed restarts.
- [H800](H800-listing-tokens-takes-the-registry-down.md): one tenant that lists its tokens takes the registry down.
- [H801](H801-a-view-token-stalls-calls.md): a `view` token stalls other tenants' calls.
- [P145](P145-an-overrun-took-a-minute-to-repay.md): with a tiny budget, making up for one long handler took a minute.
- [S1591](S1591-a-backlog-took-minutes-with-a-tiny-budget.md): with a tiny budget, a backlog of long handlers took minutes.
- [P805](P805-cancelled-timers-counted.md): a handler that cancelled timers was stopped for having too many.
- [P806](P806-an-ordinary-expression-was-too-deep.md): an ordinary regular expression was "too deep".
- [P807](P807-a-table-could-not-be-deployed.md): a Go table of 500 entries could not be deployed.
- [P810](P810-a-rollout-raised-prices.md): a call that one release answered was out of fuel on the next.
- [P822](P822-each-get-was-paid-twice.md): a handler could get only half of the promised keys.
- [the-manuals-migration-ran-out-of-fuel](../the-manuals-migration-ran-out-of-fuel.md): the manual's migration ran out of fuel.
- [P4306](P4306-destroy-read-all-timers.md): each Destroy read all timers of its partition.
- [P4318](P4318-finishing-many-staged-moves-was-slow.md): finishing many staged moves was slower than not staging them.
- [P4319](P4319-a-small-order-waited-behind-a-slow-one.md): a small order waited behind one with a low rate.
- [P4320](P4320-a-staging-order-cancelled-a-later-orders-move.md): cancelling a staging order aborted a later order's move.
- [P5400](P5400-an-order-with-a-rate-filled-its-source.md): an order with a rate filled its source, and its moves were aborted.
- [P5401](P5401-a-way-back-dropped-a-large-staged-copy.md): `move --back` dropped a large staged copy as tiny.
- [P5402](P5402-staging-waited-behind-a-move-with-a-rate.md): staging waited behind a move with a low rate.
- [P5403](P5403-cancel-said-that-a-running-move-had-ended.md): `cancel --order` said that a running move had ended.
- [P5404](P5404-an-unmeasured-order-keeps-tiny-copies.md): an order whose sizes were not measured finishes many tiny staged moves slowly.
- [S4112](S4112-a-dead-destination-stalled-the-sources-services.md): a dead destination stalled the source's services.
- [S4113](S4113-a-paused-order-stalled-its-services.md): a paused order stalled its services.
- [S4114](S4114-a-paused-staged-copy-hung-a-drain.md): a paused staged copy made a drain wait for good.
- [P4307](P4307-timers-due-together-stopped-their-partition.md): timers that fell due together stopped their partition for seconds.
- [H4209](H4209-one-scan-after-deletes-holds-its-group.md): one query that scans after many deletes holds its whole group.
- [H4211](H4211-an-imported-topic-holds-up-others.md): one tenant's imported topics held up other tenants' events.
- [P4312](P4312-destroyed-instances-fill-a-quota.md): destroyed instances that have published fill a quota for good.

## A queue or a table had no bound

- [S4101](S4101-a-small-module-took-all-of-wazeros-memory.md): a small module took all the memory of replicas that use wazero.
- [S4102](S4102-one-query-ended-every-replica.md): one query ended every replica that was short of memory.
- [S2750](S2750-a-long-replay-wrote-no-checkpoint.md): a long replay after a start wrote no checkpoint, and took memory without bound.
- [S10](S10-modules-were-never-freed.md): modules were never freed.
- [S18](S18-memory-with-no-bound.md): a replica's memory had no bound.
- [S56](S56-requests-for-a-checkpoint-crowd-out-entries.md): requests for a checkpoint crowded out the entries.
- [S1011](S1011-a-closed-services-move-cuts-a-stream.md): moving a closed service cut the stream between two groups for good.
- [H1](H1-strangers-take-a-gateways-memory.md): strangers took a gateway's memory.
- [H2](H2-falling-numbers-freeze-a-gateway.md): one token's falling numbers froze a gateway.
- [H3](H3-one-token-takes-a-gateways-memory.md): one token took a gateway's memory.
- [H8](H8-one-request-stops-the-registry.md): one request stopped the registry.
- [H42](H42-headers-beyond-their-limit.md): headers of 19 KiB were let in.
- [H61](H61-a-tokens-pings.md): a token's pings had no bound.
- [H81](H81-a-key-grew-other-nodes-directories.md): any replica's key grew the memory and disks of other groups' nodes.
- [P100](P100-a-backlog-on-few-cores-outlasts-ten-seconds.md): on few cores, an outage's backlog outlasts the 10 s.
- [P550](P550-a-floods-first-calls-wait.md): the first calls of a flood waited for seconds.
- [P640](P640-the-warm-up-lets-a-flood-in.md): one resend lifted the cap on a flood.
- [P165](P165-a-great-flood-is-admitted-at-first.md): the first moments of a great flood are admitted, and time out.
- [H4212](H4212-listeners-that-dont-read-fill-sockets.md): listeners that didn't read filled the gateway's sockets.
- [P5421](P5421-a-burst-cut-steady-listeners.md): a burst of events cut listeners that read steadily.
- [P5422](P5422-large-replies-were-dropped.md): large replies were dropped or refused.
- [P5024](P5024-a-slow-listener-is-cut.md): a listener that reads steadily is cut as one that doesn't read.
- [S4106](S4106-a-large-open-request-stopped-a-revival.md): a large open request stopped a revival, and all later backups.

## One limit was shared by things that should not compete

- [L808](L808-another-tenant-pushes-out-a-key.md): another tenant's requests make a migration run twice.
- [S12](S12-large-reads-close-a-service.md): one batch of large reads closed a service for 5 minutes.
- [S13](S13-deferred-replies-keep-out-the-news.md): deferred replies kept out the call that would give them.
- [S15](S15-calls-to-a-down-group-fill-the-records.md): a group that was down made its callers' other calls fail.
- [S21](S21-tiny-modules-starve-a-neighbour.md): tiny modules made a neighbour wait 40 s for each call.
- [S23](S23-long-ticket-keeps-old-outcomes.md): one deferred call kept its service `busy` for the rest of an outage.
- [S57](S57-small-modules-push-compiled-code-out.md): small modules pushed a neighbour's compiled code out of the cache.
- [S175](S175-refused-bodies-hold-up-a-connection.md): the bodies of refused calls held up their connections.
- [S230](S230-long-polls-shut-a-session-out.md): 16 long polls shut a Go client's session out of a healthy service.
- [S815](S815-sessions-starve-while-another-pipeline-uses-the-rate.md): when a gateway died, half of a Go client's sessions starved.
- [S820](S820-a-quota-stopped-a-revival.md): a tenant's quota stopped a revival, and with it all backups.
- [S900](S900-outcomes-with-two-calls-wait-for-each-other.md): outcomes whose handlers make two calls kept each other waiting.
- [S930](S930-kept-outcomes-beyond-a-quota.md): outcomes that were kept beyond a quota kept each other waiting.
- [S1143](S1143-a-budget-for-modules-stopped-a-revival.md): an heir's budget for modules stopped a revival.
- [S1022](S1022-a-quota-of-cpu-stops-a-revival.md): a tenant's quota of CPU stopped a revival, and with it all backups.
- [S1023](S1023-two-lost-groups-and-a-later-table.md): two lost groups that lacked the latest table could not be revived.
- [H9](H9-one-subject-locks-a-service.md): one subject locked all others out of a service.
- [H10](H10-one-token-uses-up-the-addresses.md): one deploy token used up the grid's addresses.
- [H550](H550-every-call-claims-to-be-old.md): a client that marked every call as in doubt was never refused.
- [H803](H803-a-tenant-erases-the-audit-trail.md): any tenant can erase the audit trail.
- [H805](H805-one-tenants-commands-fill-the-wait.md): one tenant's waiting commands keep everyone from changing anything.
- [H806](H806-one-tenants-exports-block-all.md): one tenant's exports make all others fail.
- [H914](H914-refused-uploads-stall-others-behind-a-proxy.md): behind a proxy that speaks HTTP/2, uploads with an expired token held up other tenants' calls.
- [P642](P642-sessions-crawl-after-an-outage.md): after an outage, sessions with many calls in flight were refused for minutes.
- [H23](H23-a-large-pool-loses-calls.md): a large pool of honest connections lost calls.
- [P802](P802-staged-copies-starve-ordered-ones.md): staged copies starve ordered ones.
- [P803](P803-ordered-move-waits-for-staging.md): an ordered move waits behind a slow staging.
- [P808](P808-uplinks-take-a-tenants-share.md): a rollout failed the calls of a tenant with over 255 tokens.
- [P1014](P1014-a-closed-service-with-a-backlog.md): a closed service with a slow backlog couldn't be moved.
- [K55](K55-a-tenants-subjects-fill-a-service.md): one tenant's subjects fill an open service.
- [K57](K57-a-burst-passes-a-quota-of-bytes.md): a burst passes a quota of bytes.
- [P1124](P1124-a-burst-of-new-connections.md): after a short stall, a gateway closed new clients' connections under calls that then ran.
- [K60](K60-long-handlers-hold-up-their-neighbours.md): handlers that nobody knew to be long hold up their neighbours.
- [H1263](H1263-a-tenant-grows-the-tables-history.md): a tenant could grow the table's history without end.
- [H1263](H1263-a-tenant-grows-the-tables-history.md): a tenant can grow the table's history without end.
- [S1500](S1500-one-group-kept-the-autopilot-from-others.md): a group that couldn't be relieved kept the autopilot from the others.
- [S2322](S2322-a-quota-blocked-abandon.md): a tenant's quota of CPU blocked `meridian abandon`.
- [P2323](P2323-overdue-services-hid-another-tenants.md): one tenant's overdue services hid another's from its metrics.
- [P4325](P4325-tokens-shared-a-limit-of-listeners.md): a token's first subscription was refused for what other tokens had open.
- [H4207](H4207-one-tenants-queries-crowd-out-others.md): one tenant's queries to a class got other tenants' queries refused.
- [H5420](H5420-short-queries-waited-for-long-ones.md): a busy tenant got a light tenant's queries to a class refused.
- [H4208](H4208-one-tenants-users-fill-the-pool-of-sessions.md): one tenant's users shut another tenant's HTTP calls out.
- [H4210](H4210-one-tenants-events-fill-a-gateway.md): one tenant's events take much of a gateway's memory.
- [P4304](P4304-a-hanging-host-takes-its-tenants-quota.md): a host that hangs takes its tenant's whole quota.
- [P4308](P4308-a-full-table-of-sessions-stalls-old-ones.md): a full table of sessions stalls the old sessions too.
- [P4309](P4309-one-instances-queries-crowd-out-its-neighbours.md): one instance's queries got its neighbours' queries refused.
- [P4310](P4310-queries-get-calls-refused.md): queries take a tenant over its quota of CPU, and its calls are refused.
- [P4311](P4311-an-instance-passes-its-share-through-outcomes.md): an instance passed its share through outcomes.
- [P5423](P5423-an-outcomes-first-call-passed-the-share.md): an instance passed its share by its outcomes' first calls.
- [S4111](S4111-listeners-hear-nothing-at-a-quota.md): while a tenant was at its quota of CPU, its listeners heard nothing.
- [P5022](P5022-a-renewed-token-counts-polls-twice.md): renewing a token counts a Go client's long polls twice.

## A token or a key was trusted with too much, or for too long

- [H4](H4-any-deploy-token-changes-any-service.md): any `deploy` token exported, replaced or deleted anyone's service.
- [H11](H11-a-view-token-calls-and-slows.md): a `view` token could call any service, and slow any group.
- [H17](H17-any-deploy-token-reads-any-code.md): any `deploy` token reads any service's code.
- [H12](H12-a-replicas-key.md): any replica's key read other groups' data, and stopped their nodes for good.
- [H16](H16-a-replicas-key-draws-calls.md): one replica's stolen key draws other groups' calls.
- [H30](H30-a-replicas-key-speaks-for-any-service.md): one replica's stolen key spoke for any service.
- [H1260](H1260-a-former-owner-is-believed-for-good.md): a group is believed for good about a service that has left it.
- [K56](K56-a-private-address-is-told-from-an-unused-one.md): a private address could be told from an unused one.
- [H1262](H1262-an-address-that-has-been-open.md): one that has been open still can.
- [H2211](H2211-a-closed-service-still-gave-its-era.md): one that had been closed still gave its era to another tenant.
- [H1401](H1401-a-burst-told-a-private-address.md): a burst still told a private address from an unused one.
- [S1402](S1402-groups-disagreed-on-a-closed-service.md): groups disagreed on a service that an earlier build had closed.
- [H1400](H1400-a-backup-holds-the-key-for-deeds.md): every backup held the registry's key for deeds.
- [H1403](H1403-a-tight-tenant-took-its-neighbours-time.md): a tenant near its quota of bytes took its neighbours' time.
- [H60](H60-a-former-owners-key-keeps-calls.md): the key of a service's former group kept a gateway's calls.
- [H80](H80-a-registry-replicas-key.md): one registry replica's stolen key ended any node for good.
- [H13](H13-ended-tokens-come-back.md): ended tokens came back, ending them locked the operator out, and the first one outlived its revocation.
- [H15](H15-a-new-gateway-lets-revoked-tokens-in.md): a new gateway let revoked tokens in.
- [H82](H82-a-replaced-gateways-key-lived-on.md): a replaced gateway's key was an operator's for up to 90 s more.
- [K62](K62-a-replaced-replicas-key-lived-on.md): a replaced replica's key worked for as long.
- [K51](K51-a-registry-replicas-key-is-an-operator.md): the key of a gateway, or of a registry's replica, is an operator.
- [H1261](H1261-a-signature-never-lapses.md): a signature that was sent in vain never lapses.
- [H4200](H4200-line-breaks-made-new-tokens.md): line breaks in `?access_token=` made any number of tokens of one.
- [H4201](H4201-a-claim-with-a-capital-replaced-another.md): a claim named `Sub`, `EXP` or `Allow` replaced `sub`, `exp` or `allow`.
- [H4202](H4202-a-gateways-clock-judged-tokens.md): one gateway's wrong clock let in expired tokens, or refused good ones.
- [H4203](H4203-a-restore-brought-back-a-removed-key.md): a restore brought back a removed key for users.
- [H4204](H4204-a-service-read-a-secret-by-gzip.md): a service read a secret by asking for gzip.
- [H4205](H4205-a-secret-was-logged.md): a secret that a server quoted was written to the gateway's log.
- [H4206](H4206-a-request-was-resent-after-a-denial.md): a request was sent again, with its secret, after its host was denied.
- [H5020](H5020-a-long-poll-outlived-its-token.md): a long poll over plain HTTP outlived its token.
- [H5301](H5301-an-api-call-outlived-its-token.md): a revoked token got its deferred replies through the API.
- [H5302](H5302-a-gateway-was-told-the-time-of-an-outage.md): tokens that had expired during an outage got in after it.
- [H4213](H4213-a-stranger-writes-into-metrics.md): another tenant wrote its own text into a private service's metrics.

## An error or a report said more than was known

- [N2](N2-a-long-poll-was-blamed-on-a-move.md): a long poll was recorded as the longest wait of a quick move.
- [N3](N3-slow-missed-a-backlog-at-the-gateway.md): `slow` called an ordinary backlog unexplained.
- [L28](L28-reset-connection-reads-as-refusal.md): the Go client reported a change that was made as "nothing was changed".
- [L2020](L2020-a-cut-reply-passed-for-the-whole.md): the TypeScript client returned part of a reply as the whole.
- [L2024](L2024-cut-headers-passed-for-an-empty-reply.md): in Chromium, a response that broke off in its headers passed for an empty reply.
- [L432](L432-an-expired-call-was-said-to-have-run.md): an expired call was given a group and an epoch.
- [L891](L891-a-missing-error-page-is-taken-for-a-refusal.md): a proxy's missing error page was taken to mean that nothing was changed.
- [L5625](L5625-an-unreadable-error-page-ran-a-call-twice.md): an error page that the proxy could not read made a call run twice.
- [P5622](P5622-backup-waited-at-a-wrong-address.md): `backup` waited a minute at a wrong address.
- [P5682](P5682-another-servers-healthz-passed-for-a-gateways.md): `backup` waited at a wrong address that answers `/healthz` (partly open).
- [L5562](L5562-a-live-schedule-hid-a-dead-one.md): a live schedule of backups hid a dead one.
- [H5](H5-revoke-revokes-nothing.md): `token revoke` said "revoked" when it had revoked nothing.
- [H40](H40-the-wrong-grids-tokens-ended.md): "All tokens have ended" was said of another grid.
- [H808](H808-last-words-went-to-another-tenant.md): a line of a private log went to another tenant.
- [P9](P9-the-demo-passed-without-relief.md): the demo said PASS though the waits had not fallen.
- [P17](P17-a-check-cut-short-refuses.md): a check that was cut short said that a dead group was not down.
- [P47](P47-retired-nodes-were-restarted.md): `restart` said that retired nodes were ready again.
- [P110](P110-errors-that-denied-a-change.md): errors of `Import` and `Call` said that nothing had changed, when something had.
- [P113](P113-a-handler-unnamed-on-a-busy-machine.md): on a busy machine, `slow` didn't name the handler that a call had waited for.
- [P122](P122-clocks-that-did-not-disagree.md): a refusal blamed clocks that were right.
- [P140](P140-degraded-for-a-roll-call.md): `status` called a sound group degraded for a roll call.
- [P161](P161-pausing-an-order-that-had-ended.md): `pause --order` exited with 0 though nothing was paused.
- [P973](P973-a-very-large-call-was-left-in-doubt.md): a call of the API with over 2 MiB was left in doubt.
- [P974](P974-canceled-at-a-handover.md): a gateway that handed over answered `CANCELED`.
- [P975](P975-a-go-proxys-404-passed-for-a-gateways.md): the 404 of a proxy that is written in Go passed for a gateway's.
- [console-showed-the-unknown-as-nothing](../console-showed-the-unknown-as-nothing.md): the console showed what it didn't know as nothing.
- [P1844](P1844-up-said-ready-while-a-group-was-down.md): `up` said that the grid was ready while a group was down.
- [P2326](P2326-a-partly-deleted-class-passed-for-whole.md): a class that was partly deleted passed for a whole one.
- [P4324](P4324-an-expiry-looked-like-an-outage.md): when a token expired, the API said that the group couldn't be reached.
- [L4017](L4017-a-cut-response-was-called-whole.md): a response that was cut short was `Replied`, with half its body.

## A session's gaps or last replies were left unsettled

- [L890](L890-typescript-calls-run-out-of-order.md): a TypeScript client's call could run after a later one.
- [S803](S803-go-session-stands-still-at-its-in-flight-limit.md): after a burst beyond its token's `--in-flight`, a Go session stood still.
- [S804](S804-answered-calls-without-identity-leave-a-service-busy.md): plain HTTP calls that had all been answered left their service `busy`.
- [S805](S805-api-calls-are-never-acknowledged.md): a session of the API's `Call` could not acknowledge, so its service turned `busy`.
- [S806](S806-typescript-clients-refusals-leave-a-service-busy.md): each refusal made the TypeScript client abandon a reply at the service.
- [S814](S814-an-outage-beside-a-long-poll-shuts-a-session-out.md): after an outage, a Go session with a long poll open couldn't call that service.
- [S2023](S2023-a-closed-flow-waits-for-its-poll.md): after `close` or a long outage, a Go session waits for its long poll (open in part).
- [S918](S918-short-go-sessions-are-never-acknowledged.md): short Go sessions with small replies left their service `busy`.
- [S941](S941-a-doubt-never-ended-at-a-low-rate.md): after one outage, a TypeScript client with a low rate never called again.
- [S943](S943-short-lived-typescript-clients.md): short-lived TypeScript clients left their service `busy`.
- [S967](S967-a-forgotten-session-was-shut-out.md): a Go session was shut out for 5 minutes after its gateway had been cut off for 10.
- [S2900](S2900-a-session-was-shut-out-after-a-revival.md): after a revival, a call in doubt could shut a Go session out for 5 minutes, and the manual gave no way out of `gap`.
- [P812](P812-a-refusal-for-the-cpu-quota-stops-a-session.md): at a quota of CPU, a session's calls waited up to 9 s to be refused.
- [S4107](S4107-a-forbidden-call-stopped-its-session.md): with `RenewToken`, one forbidden call stopped a Go client's session for good.

## Timers or messages lost their order

- [L820](L820-timers-for-past-times.md): a timer that was set for a past time ran after later ones.
- [L1010](L1010-queued-timers-run-out-of-order.md): past timers that two handlers had queued ran in neither order.
- [L1031](L1031-a-queued-timer-beside-batches.md): beside a timer that works in batches, a past timer was passed by later ones.
- [S931](S931-a-timer-for-the-time-0-starves-others.md): a timer that calls kept setting for the time 0 starved all others.
- [P811](P811-a-migration-overtook-clients.md): a migration overtook the clients' calls that were waiting.
- [L1421](L1421-a-queued-schedule-lost-its-place.md): a schedule whose first step was queued lost its place to a later timer.
- [P1463](P1463-outcomes-pass-those-put-off.md): later outcomes passed those that full disks had put off.
- [P1507](P1507-a-past-timer-goes-behind-those-due.md): a timer for a past time goes behind those that are due.
- [S2325](S2325-many-instances-timers-starved-another.md): the timers of over 64 instances starved another's.
- [L4018](L4018-a-neighbour-reordered-an-instances-timers.md): one instance's backlog made other instances' timers run out of order.

## What was needed after a restart was only in memory

- [L800](L800-a-restart-ended-a-group.md): after `down` and `up`, a group with a tenant's quota never served again.
- [S821](S821-interrupted-founding.md): a founding that was killed left a replica that couldn't start.
- [P814](P814-a-restarted-gateway-forgets-the-origins.md): a gateway that restarted while the registry was down turned away all web pages.
- [P815](P815-aborted-moves-forgotten.md): an interrupted rollout dropped the staged moves for good.
- [P823](P823-a-rollback-lost-the-logs.md): services' logs were lost after a few elections.
- [commands-that-are-run-again](../commands-that-are-run-again.md): `swap`, `replace` and `add-group` did their work twice when they were run again.
- [P2131](P2131-a-swap-that-could-not-print-swapped-back.md): a `swap` that couldn't print its result swapped back when it was run again.

## A backup, a restore or a revival mistook where history broke

- [L816](L816-a-backup-had-a-call-and-lacked-the-one-before.md): a backup had a client's call, and lacked the one before it.
- [L823](L823-revive-opened-an-unfinished-import.md): `revive` opened an unfinished import as an empty service.
- [L824](L824-revive-took-a-backup-of-another-history.md): `revive` took a backup that a restore had left behind.
- [L2170](L2170-a-second-restore-hid-a-left-backup.md): a second restore hid that a backup had been left behind.
- [L2130](L2130-a-restore-by-a3ed2929-left-no-branch.md): `revive` took a backup that a restore by a3ed2929 had left behind.
- [L2200](L2200-a-stand-in-went-by-its-heirs-clock.md): with slow clocks, a lost service's stand-in rejected the resend of a call that had run.
- [L2240](L2240-a-class-ran-a-migration-twice.md): a class's instances ran a migration twice.
- [L2241](L2241-a-migration-that-was-taken-back-returned.md): a migration that a class had taken back returned with the next upgrade.
- [L2242](L2242-a-timer-ran-though-a-migration-had-cancelled-it.md): an instance's timer ran, though its migration had cancelled it.
- [L827](L827-a-lost-call-was-told-bad-stamp.md): after a restore, a lost call's resend was told `bad_stamp`.
- [L828](L828-revive-discarded-a-sources-final-copy.md): `revive` discarded the final copy that a move's source held.
- [L829](L829-the-manuals-restore-did-not-wait.md): the manual's restore let a lost call run again.
- [L1021](L1021-a-repeated-import-under-later-code.md): an import that was repeated after `revive` ran under later code.
- [L1141](L1141-an-old-schedule-took-torn-backups.md): a schedule that outlived a rollout took backups that were not of one moment.
- [P1144](P1144-revive-did-not-name-a-migration.md): `revive` undid a migration, and didn't name its service.
- [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md): a restore can't tell when its old grid has stopped.
- [L1890](L1890-two-revivals-loaded-different-backups.md): two runs of `revive` loaded different backups.
- [L1891](L1891-an-earlier-revival-loaded-a-later-one.md): a stalled `revive` loaded a service that had been revived again.
- [S1846](S1846-deletions-kept-a-revival-from-ending.md): deletions on an heir kept a revival from ending.
- [P1847](P1847-an-empty-address-resumed-every-service.md): an empty `--address` resumed every revived service.
- [P1951](P1951-an-empty-save-made-a-dry-run-real.md): an empty `--save` made a dry run real.
- [P1950](P1950-an-earlier-resume-opened-a-later-revival.md): a waiting `revive --resume` opened the services of a later revival.
- [L1892](L1892-a-revival-kept-an-earlier-ones-pages.md): a revival kept the pages of an earlier one.
- [S1540](S1540-an-import-spoiled-a-revival.md): an operator's import spoiled a revival for good.
- [L2324](L2324-a-revived-partition-missed-migrations.md): a class's revived partitions missed migrations.
- [L4002](L4002-a-class-ran-a-migration-twice-after-going-back.md): a class's instance ran a migration twice, if another came after going back.
- [L4003](L4003-a-class-skipped-a-migration-when-its-module-returned.md): a class returned to a migration's own module, and served unmigrated data.
- [L4004](L4004-instances-skipped-a-migration-after-failed-upgrades.md): after failed upgrades and a going back, instances skipped a migration.
- [L4005](L4005-a-rebuilt-module-migrated-again.md): a repeated upgrade migrated again, if the same folder was built otherwise.
- [L4006](L4006-revived-partitions-ran-a-migration-that-was-taken-back.md): revived partitions ran a migration that was taken back.
- [L4007](L4007-revived-partitions-were-spared-a-migration.md): revived partitions were spared a migration that they needed.
- [L4008](L4008-revive-said-to-migrate-a-service-that-began-empty.md): `revive` said to repeat the migration of a service that began empty.
- [S4115](S4115-a-waiting-migration-blocked-moves.md): a migration that waited for its tenant's quota blocked moves and drains.
- [S4116](S4116-going-back-a-second-time-shut-instances-out.md): going back a second time shut idle instances out.
- [S4117](S4117-an-instance-that-missed-two-migrations-never-woke.md): an instance that had missed two migrations never woke.
- [L5320](L5320-going-back-after-a-rollout-dropped-a-migration.md): going back after a rollout dropped a migration.
- [L5321](L5321-a-wholly-revived-class-skipped-its-migration.md): a wholly revived class of the last release skipped its migration.
- [L5322](L5322-a-class-returned-to-a-module-without-its-migration.md): a class of the last release returned to a module without its migration.
- [L5323](L5323-a-migration-that-destroys-skipped-the-next.md): a migration that called Destroy made sleepers skip the next.
- [L5324](L5324-forward-after-an-undo-migrated-twice.md): going forward after an undo migrated instances twice.
- [S5361](S5361-no-way-out-of-a-rollouts-dispute.md): the way out of a rollout's dispute was refused, and `rollout` called the grid ready.
- [S5325](S5325-reviving-a-class-cut-a-group-off.md): reviving a class cut a healthy group off from the registry.
- [H5326](H5326-a-classs-migrations-escaped-the-quota.md): a class's migrations escaped the quota of bytes.
- [S4118](S4118-a-misspelt-migration-blocked-a-classs-upgrades.md): a misspelt migration was half applied, and blocked the right upgrade.
- [P4313](P4313-migrated-instances-unreadable-at-a-full-quota.md): at a full quota of bytes, instances with a pending migration couldn't be read.
- [P4314](P4314-a-revived-class-could-not-be-exported.md): a revived class couldn't be exported before its resume.
- [P4327](P4327-sdktest-treated-a-class-differently.md): `sdktest` and a grid differed on abandoning a class's replies, and on going back.
- [L4011](L4011-a-drill-pruned-the-real-backups.md): a drill pruned the real grid's backups, and `restore` took the drill's.
- [L4015](L4015-a-classs-export-was-of-no-moment.md): the export of a class held a state that the class never had.
- [L5341](L5341-an-export-came-before-the-deletions-sequence.md): an export still came between another and its deletion.
- [P5340](P5340-a-classs-export-before-the-rollout.md): before the rollout, a class's export gave advice that led nowhere.
- [P5342](P5342-a-once-restored-grids-backups.md): `restore` took a once-restored grid's backups for a drill's.
- [P5343](P5343-an-export-stalled-healthy-groups.md): a class's export stalled healthy groups for a slow one, and failed.
- [L4020](L4020-lose-calls-garbled-a-context.md): `revive --lose-calls` garbled the context of a call to an instance.
- [L5043](L5043-a-class-was-revived-from-its-namesake.md): a class that was revived from a left-behind backup had its instances in the wrong partitions.
- [L5441](L5441-a-revived-class-skips-a-lost-migration.md): a wholly revived class could still skip a lost migration.
- [L5561](L5561-a-revival-lost-deleted-services-usage.md): a revival lost the usage of deleted services, though the backup had it.
- [L5620](L5620-a-failed-resume-skipped-the-usage.md): `revive --resume` skipped the usage of a group that had only deleted services.
- [L5621](L5621-a-backup-was-pruned-before-its-usage-was-read.md): a schedule pruned the backup before `revive` had read the usage from it.

## An error was taken for proof of its cause

- [P2800](P2800-a-subscription-gave-up-on-a-good-token.md): in an outage, a subscription gave up on a good token.
- [P2550](P2550-an-answered-request-was-sent-again.md): a request whose response broke off was sent again.
- [L805](L805-read-error-taken-for-damage.md): a brief read error at a start cost a sound state.
- [L814](L814-a-prune-believed-a-proxys-404.md): a prune believed a proxy's 404.
- [S824](S824-new-nodes-after-an-interrupted-rollout.md): `replace` and `add-group` hung after an interrupted local rollout.
- [H902](H902-a-panics-words-stop-others-deferred-replies.md): the words of a panic kept other tenants' forgotten replies open.
- [P817](P817-one-full-disk-blocks-a-rollout.md): one full disk made `rollout --majority` fail.
- [P820](P820-a-rust-outcome-was-delivered-for-ever.md): in Rust, an outcome was delivered for ever.
- [S1140](S1140-a-first-backups-leftovers-stayed.md): what a place's first backup had left was never freed.
- [S1146](S1146-a-full-s3-server-stopped-a-revival.md): a full S3 server stopped a revival.
- [P4323](P4323-typescript-kept-an-expired-token.md): the TypeScript client didn't renew a token that had expired while its gateway was away.
- [P4305](P4305-an-early-answer-was-dropped.md): a request that was answered early was sent again, or called `Lost`.

## Health was guessed from the wrong signs

- [S808](S808-a-follower-without-entries-was-ready.md): a follower that got heartbeats and no entries counted as ready.
- [S811](S811-gateways-left-behind.md): `rollout --majority` left every gateway behind, and said that the grid was ready.
- [S817](S817-a-cut-off-follower-failed-every-backup.md): one follower that was cut off made every backup fail.
- [S825](S825-prepared-rollout-left-behind.md): `rollout` exited with 0, and left moves and backups held.
- [S2133](S2133-a-closed-pipe-left-a-rollout-prepared.md): a closed pipe or SIGHUP left a rollout prepared.
- [P2132](P2132-cancel-missed-a-move-that-was-ordered-again.md): `cancel` succeeded for a move that a rollout ordered again.
- [S910](S910-go-client-stays-with-a-cut-off-gateway.md): behind a load balancer, the Go client stayed with a gateway that was cut off.
- [S911](S911-go-client-stays-on-a-path-that-loses-large-packets.md): the Go client never left a connection that lost its large packets.
- [S912](S912-go-client-drops-its-own-upload.md): on a slow uplink with a deep buffer, the Go client kept dropping its own upload.
- [S940](S940-long-polls-starved-a-go-client.md): long polls and a token's rate starved all other calls of a Go client.
- [P816](P816-a-reserved-group-blocks-a-rollout.md): a group that never joined made every plain `rollout` fail.
- [P818](P818-a-stray-node-names-the-formats.md): one node on the new build made a rollout fail.
- [P971](P971-a-full-disk-ended-its-alert.md): the alert for a full disk ended when the disk was too full to start on.
- [L1520](L1520-a-cut-off-gateway-condemned-a-live-group.md): a gateway with cut links let `revive` end a live group.
- [P5007](P5007-a-replica-without-compiled-code-is-ready.md): a replica with no compiled code is called ready.
- [S4120](S4120-can-stop-ignored-cut-links.md): `can-stop` said yes, though the replicas that stayed couldn't reach each other.
- [S4121](S4121-a-group-of-5-was-shown-as-3-of-3.md): a group of 5 with two dead replicas was shown as healthy, 3 of 3.

## A timeout gave up on work that was only slow

- [S809](S809-no-leader-while-a-needed-disk-was-slow.md): a majority elected no leader while one of its disks was slow.
- [S810](S810-one-dead-name-server.md): one dead name server cut off clients and restarted replicas.
- [S832](S832-catch-up-on-a-slow-link.md): a catch-up never ended on a slow link.
- [S966](S966-a-catch-up-stands-on-very-slow-senders.md): a catch-up stands still while its senders are very slow.
- [S1200](S1200-two-senders-were-slower-than-one.md): on a long link, two senders were half as fast as one.
- [P800](P800-moves-aborted-while-modules-wait.md): moves are aborted while their modules wait to be compiled.
- [P801 and P901](P801-a-copy-that-waits-is-aborted.md): a copy that is made to wait is aborted.
- [S1122](S1122-slow-transfers-were-aborted.md): the TypeScript client aborted transfers that were advancing.
- [S1424](S1424-many-uploads-were-aborted.md): the TypeScript client aborted many uploads that shared a slow link.
- [P4303](P4303-a-backlog-lost-every-request.md): under a steady backlog, every request to a healthy server was sent and then `Lost`.
- [S5023](S5023-a-large-event-never-came-on-a-slow-link.md): Go listeners on a slow link never got a large event.
- [P4301](P4301-a-restart-lost-open-requests.md): a planned restart of the gateways lost or repeated requests that took over 2 s.
- [S5381](S5381-a-slow-request-kept-a-gateway-shut.md): one slow request to the outside kept a restarting gateway shut for 15 s.
- [S5000](S5000-a-deploy-is-logged-again-and-again.md): one deploy stops the registry, if its links are slow.
- [S5001](S5001-a-module-never-reaches-a-far-group.md): a module doesn't reach a far group, and blocks the registry's stream to it.
- [S5002](S5002-a-large-call-is-logged-again-and-again.md): one client's large calls stop a group, if its links are slow.
- [S5003](S5003-large-queries-stop-their-groups-calls.md): a few large queries over a slow link stop all calls to their group.
- [P5004](P5004-small-moves-to-a-far-group-are-aborted.md): an order of small services to a far group is mostly aborted.
- [P5005](P5005-each-far-replica-fetches-its-own-copy.md): each replica of a far group fetches its own copy.
- [P5025](P5025-large-results-cross-a-link-three-times.md): many large results cross a gateway's link three times.
- [S5008](S5008-a-needed-follower-keeps-a-slow-delta.md): a follower keeps a slow delta while its group waits for it.

## A wait had no end, or a retry chose the same target

- [S1593](S1593-one-pause-made-a-copys-timeout-80-seconds.md): one pause of a sender made a copy wait 80 s for it.
- [S2650](S2650-a-catch-up-waited-a-minute-for-a-dead-sender.md): after one pause, a catch-up waited a minute for a sender that had died.
- [S2700](S2700-declined-requests-drained-slowly.md): a backlog of requests to the outside drained in bursts, 8 s apart.
- [S816](S816-typescript-client-hangs-in-a-silent-reply.md): under Node 20, the TypeScript client hung if a gateway fell silent in a reply.
- [S818](S818-a-stalled-s3-response-stopped-the-schedule.md): one stalled response of S3 stopped the schedule.
- [S827](S827-drain-never-ends.md): `drain` never ends if the first group is full.
- [S833](S833-export-hangs-when-its-proxy-falls-silent.md): `export` hung when a proxy that speaks HTTP/1.1 fell silent.
- [S913](S913-typescript-client-spends-its-timeout-on-a-dead-gateway.md): the TypeScript client gave the last half of its timeout to a silent gateway.
- [S922](S922-an-heir-without-room.md): `revive` never ended when an heir was low on disk.
- [P952](P952-a-rollout-waits-for-compactions.md): a rollout stopped a group until its compactions had ended.
- [S1121](S1121-commands-stayed-with-a-cut-off-gateway.md): commands never left a gateway that was cut off from the grid.
- [S1301](S1301-a-module-stayed-reloading.md): a module could stay unloaded until the leader changed.
- [S1125](S1125-pipelines-of-dead-machines.md): the pipelines of a dead machine shut their token's new clients out.
- [S1420](S1420-a-large-call-stayed-with-a-paused-gateway.md): a large call from TypeScript never left a gateway that was paused.
- [S1422](S1422-a-paused-move-stopped-the-autopilot.md): one paused move stopped the autopilot for the whole grid.
- [S1423](S1423-connections-of-dead-grpc-clients.md): a dead machine's gRPC connections shut their token's new clients out.
- [S1425](S1425-a-short-timeout-at-a-cut-off-gateway.md): with a short timeout, commands stayed with a gateway that was cut off.
- [S1505](S1505-the-autopilot-repeated-a-failing-move.md): the autopilot ordered the same failing move again and again.
- [P1800](P1800-a-staged-copy-let-a-migration-overtake.md): a staged copy let a migration overtake the calls that were waiting.
- [P1824](P1824-a-withdrawal-was-refused-for-the-quota.md): a withdrawal was refused for the quota of CPU.
- [P1843](P1843-refreshes-starved-staging.md): staging thousands of small services crawled, and was aborted.
- [P1980](P1980-a-slow-handshake-widened-a-window.md): after one pause of a gateway, paced calls expired again.
- [P1861](P1861-any-move-delayed-the-autopilot.md): any move in the grid delayed the autopilot by a second.
- [P1862](P1862-a-plan-missed-a-move-that-ended-meanwhile.md): a plan missed a move that ended while it measured.
- [S1920](S1920-a-returning-holder-was-asked-late.md): a group waited for a minute after the only holder of a copy was back.
- [S1921](S1921-a-slowed-service-was-never-frozen.md): a slowed service was never frozen, and never ran again.
- [S1970](S1970-withdrawals-kept-a-call-from-ending.md): others' withdrawals kept an accepted call from ending.
- [S1990](S1990-withdrawals-kept-other-work-from-ending.md): withdrawals also kept a service's call or a timeout from ending.
- [S2090](S2090-a-reject-waited-behind-a-lookup.md): a reject waited behind an address's lookup.
- [S2110](S2110-a-reject-gave-away-a-calls-turn.md): a reject gave away a waiting call's turn.
- [S2111](S2111-a-neighbours-lookup-takes-a-repeats-credit.md): a neighbour's lookup makes an undone handler wait for its quota again.
- [S2061](S2061-moves-kept-an-undone-handler-from-ending.md): repeated moves kept an undone handler from ending.
- [S1636](S1636-staging-repeated-a-failing-copy.md): the autopilot staged the same failing copy again and again.
- [S1661](S1661-a-committed-move-stopped-the-autopilot.md): a move to a group that went down after the commit stopped the autopilot.
- [S1662](S1662-the-autopilot-staged-on-low-disks.md): the autopilot spent its bytes on copies that low disks refused.
- [S1842](S1842-one-silent-gateway-stopped-every-rollout.md): one silent gateway stopped every rollout.
- [S1849](S1849-a-committed-move-to-a-dead-group-blocks-a-rollout.md): a committed move to a dead group blocks `rollout --majority` (open).
- [S4108](S4108-a-cut-link-stopped-queries-after-a-backup.md): after a backup, a cut between a gateway and a leader stopped the group's queries and events.
- [S4110](S4110-listeners-stayed-on-a-cut-off-gateway.md): listeners stayed on a gateway that was cut off, and heard nothing.
- [S5380](S5380-a-dead-gateway-made-an-outage-end-listeners.md): while any gateway was dead, a group's outage ended its listeners.
- [P5021](P5021-a-paused-gateway-ended-subscriptions.md): one paused gateway ended subscriptions, though another was well.
- [P4302](P4302-a-gateway-without-rules-rejected-requests.md): while the registry was down, a gateway that had not yet sent for a tenant rejected its requests.
- [P5382](P5382-a-request-outlived-its-timeout.md): without the registry a request outlived its timeout, and was sent long after.
- [P5384](P5384-an-early-answer-was-held.md): a whole early answer was held until its request's timeout.
- [S4122](S4122-a-long-poll-blocked-the-next-rollout.md): one long poll blocked the next rollout, and so the way back.
- [S4124](S4124-text-that-is-not-utf-8-hung-a-command.md): text that is not UTF-8 hung a command for a minute.
- [S5290](S5290-a-lost-question-leaves-a-halt-forgotten.md): a replica stays on the old build, since its peers have forgotten their halt.

## Load was misjudged, or outran a machine

- [S960](S960-acknowledgements-made-an-idle-service-overloaded.md): a burst of acknowledgements made an idle service `overloaded`.
- [S1580](S1580-acknowledgements-counted-as-a-backlog.md): acknowledgements counted as a backlog.
- [S1581](S1581-a-typescript-call-was-refused-for-a-short-wait.md): a TypeScript call was refused for a wait of a second.
- [S1582](S1582-a-small-burst-was-taken-for-a-flood.md): a small burst was taken for a flood.
- [S1521](S1521-calls-went-to-an-unready-gateway.md): new Go clients went to a gateway that knew it was cut off.
- [S1522](S1522-commands-used-only-the-last-gateway.md): while no gateway was ready, commands used only the last.
- [S1523](S1523-a-short-cut-broke-waiting-calls.md): a cut of 18 s broke the connections of waiting calls.
- [S1525](S1525-a-long-poll-turns-its-service-busy.md): a long poll in a Go session turns its service `busy`.
- [P1526](P1526-a-typescript-call-does-not-outlast-a-long-outage.md): a TypeScript call didn't outlast an outage of over 5 minutes.
- [S5680](S5680-a-proxy-that-dropped-healthz-got-no-change.md): behind a proxy that drops `/healthz`, a first change was never sent.
- [S5681](S5681-a-command-gave-up-at-one-proxys-403.md): a command gave up at a proxy's 401 or 403, though its next gateway was well.
- [S1528](S1528-commands-stayed-with-a-paused-gateway-behind-a-proxy.md): behind a proxy, commands never left a paused gateway.
- [S1650](S1650-replies-behind-an-ended-poll.md): replies behind a poll that had ended were never acknowledged.
- [S1651](S1651-probes-cut-off-slow-transfers.md): with two gateways, no deploy ended over a slow tunnel.
- [S1652](S1652-a-dead-gateway-hid-an-unready-one.md): behind proxies, a dead gateway kept changes from an unready one.
- [P1654](P1654-typescript-calls-change-gateways-in-a-backlog.md): with two gateways, a fixed number of TypeScript calls is refused as an overload.
- [S1820](S1820-a-call-spent-its-last-time-at-a-silent-gateway.md): a browser's call spent its last 16 s at a silent gateway.
- [P1821](P1821-a-far-deadline-overflowed.md): `CallBy` rejected a call whose deadline was the end of time.
- [P1822](P1822-sdktest-told-another-tenant-a-panic.md): `sdktest` told another tenant's caller a panic's words.
- [H1823](H1823-status-revealed-a-private-service.md): `status` told a token with no tenant that a private service exists.
- [S1825](S1825-no-connection-over-a-slow-round-trip.md): over a round trip of 1.6 s, the Go client never connected with TLS.
- [P1826](P1826-a-neighbours-failures-hid-a-tenants-own.md): a neighbour's failing timers hid a tenant's own from `status`.
- [P1827](P1827-a-reason-was-lost-over-grpc.md): over gRPC, a reject's reason was lost if it ended in a space.
- [P1940](P1940-a-long-round-trip-lowered-a-rate.md): over a long round trip, the Go client refused calls within their token's rate.
- [P1941](P1941-acknowledgements-took-half-of-a-rate.md): acknowledgements took half of a token's rate.
- [P1942](P1942-head-starts-added-up.md): after a short outage, paced calls still grew too old.
- [P2070](P2070-a-first-handshake-widened-a-window.md): calls expired if their clients first connected during a pause.
- [P2071](P2071-calls-waited-behind-acknowledgements.md): calls waited behind a burst of acknowledgements.
- [P2072](P2072-a-path-that-slows-lowers-a-rate.md): when its path slows beyond a proxy, the Go client stays below its token's rate (open).
- [P2073](P2073-many-slow-pipelines-share-a-rate.md): calls expire if many slow pipelines share a token's rate (open).
- [P2074](P2074-withdrawals-expire-at-a-rate.md): TypeScript calls expire if a crowd shares a low rate (open).
- [P2180](P2180-part-of-a-pause-went-unexplained.md): part of a pause went unexplained.
- [P2100](P2100-tests-that-rested-on-one-answer.md): tests on real processes that failed if one node was held up.
- [S2021](S2021-one-slow-upload-stopped-a-go-client.md): one large call on a slow link stopped a Go client for good.
- [P2150](P2150-small-replies-starved-large-ones.md): small replies starved large ones on a pipeline.
- [P2152](P2152-slow-uploads-stopped-their-token.md): slow uploads stopped their token's other Go clients.
- [S2022](S2022-large-replies-never-crossed-a-slow-link.md): a Go client on a slow link got almost none of its large replies.
- [S2160](S2160-many-slow-pipelines-were-closed.md): many slow pipelines of one tenant were closed again and again.
- [S2191](S2191-a-slow-crowd-closed-a-quick-pipeline.md): a crowd of slow clients got a pipeline of small replies closed.
- [P2192](P2192-slow-uploads-hold-up-larger-calls.md): slow uploads hold up their token's calls of over 32 KiB (open).
- [S2120](S2120-replies-expire-behind-a-slow-link.md): replies expired if a slow link took over 5 minutes to make room for them.
- [S1828](S1828-only-its-owner-knows-a-service.md): without the registry, a service that only its owner knows is not found (open).
- [P1583](P1583-an-overload-two-calls-away.md): an overload that is two calls away may refuse nothing early.
- [P1584](P1584-dearer-calls-are-refused-late.md): if calls grow dearer, refusals begin only after 5 s.
- [P1585](P1585-status-misses-a-wait-in-three-queues.md): `status` misses a wait that is spread over three queues.
- [H1586](H1586-a-log-takes-calls-in-order-of-arrival.md): a group's log takes all tenants' calls in order of arrival.
- [S961](S961-a-backlog-crawled-to-a-slow-group.md): a backlog crawled to a group that was slow to answer.
- [S1040](S1040-a-backlog-went-one-message-a-round-trip.md): with a very short stream, a backlog went at one message a round trip.
- [S1220](S1220-a-flood-of-dear-calls-slips-in.md): a flood of dear calls was let in again after each move, until minutes of work waited.
- [S1221](S1221-a-resend-is-refused-again-and-again.md): in an overload, a resend over HTTP is refused again and again.
- [H1222](H1222-calls-out-of-order-kept-new-ones-out.md): a flood that came out of order kept other clients' new calls out.
- [S1223](S1223-calls-refused-as-a-dead-group-is-retired.md): calls to healthy services were refused just after a dead group was retired.
- [P1224](P1224-status-missed-a-wait-in-two-queues.md): `status` missed a long wait that was spread over two queues.
- [P1225](P1225-a-lagging-stream-refuses-quiet-services.md): calls to a quiet service are refused for its neighbour's stream.
- [S963](S963-a-loaded-restart-outlasts-ten-seconds.md): after a loaded restart on starved machines, calls take over 10 s to end.
- [S964](S964-returning-followers-stall-a-busy-leader.md): followers that come back stall a leader with little to spare.
- [S1201](S1201-slow-leaders-and-a-fast-one-that-is-cut-off.md): slow leaders kept handing over to a fast replica that was cut off.
- [S2751](S2751-a-needed-follower-is-behind.md): a group stands until a follower that it comes to need has caught up.
- [S3000](S3000-a-replica-stayed-cold-after-a-delta.md): a replica of a large group ran at half its speed for minutes after a delta.
- [S3060](S3060-a-pile-of-calls-was-kept.md): a gateway kept 2,048 calls piled up for a slow follower, and took long polls for such a pile.
- [S3061](S3061-each-page-passed-the-same-deletions.md): each page of a delta passed the same deletions again.
- [S2910](S2910-an-outage-was-taken-for-strain.md): an outage was taken for a slow follower, and calls were refused.
- [S1202](S1202-a-second-lost-leader-costs-a-replay.md): a second lost leader can cost a replay.
- [S2000](S2000-a-busy-groups-follower-stays-behind.md): a busy group's follower stays behind, and a lost leader then costs the whole lag.
- [S1203](S1203-a-group-waits-for-the-compiler.md): a whole group waits for the compiler.
- [S1204](S1204-a-node-refuses-what-a-wipe-has-left.md): a node refused what a wipe had left.
- [S1570](S1570-many-small-writers-outrun-a-slow-disk.md): hundreds of small writers outrun a slow disk.
- [S2200](S2200-a-wiped-follower-stopped-its-group.md): one wiped follower stopped its whole group.
- [S2243](S2243-one-instances-timers-starved-its-neighbours.md): one instance's timers starved those of its partition.
- [S965](S965-calls-wait-for-a-slow-checkpoint.md): all of a group's calls wait for a slow checkpoint.
- [P819](P819-a-wait-for-a-module-was-a-backlog.md): an idle group refused calls when its budget for modules was lowered.
- [P1502](P1502-a-warm-group-hid-an-idle-one.md): a warm group hid an idle one from `rebalance`.
- [P1506](P1506-a-second-rebalance-overfilled.md): a second `rebalance` overfilled its destination.
- [S1508](S1508-retries-hid-the-remedy-for-an-overload.md): retries hid the remedy for an overload.
- [P1630](P1630-the-autopilot-shunned-healthy-groups.md): the autopilot shunned healthy groups, and overloaded another.
- [P1631](P1631-a-viewers-plan-blamed-the-wrong-services.md): a viewer's plan blamed the wrong services.
- [P1633](P1633-a-plan-missed-an-old-moves-arrival.md): a plan missed the arrival of a move that was ordered long before.
- [P1634](P1634-a-distant-backup-asked-for-one-page.md): a distant backup asked for one page at a time.
- [P1635](P1635-a-resting-group-was-taken-for-idle.md): just after a move, a resting group was taken for idle.
- [A1](A1-one-long-move-stopped-the-autopilot.md): one long move stopped the autopilot for all groups.
- [A2](A2-a-full-log-was-never-relieved.md): a group that wrote too much was never relieved.
- [A3](A3-plans-preferred-a-sick-group.md): plans preferred a sick group.
- [A4](A4-deploy-picked-a-full-group.md): `deploy` picked a full group.
- [A5](A5-a-plan-overrated-rarely-called-services.md): a plan overrated rarely called services.
- [A6](A6-restarts-piled-the-leaders-in-one-zone.md): restarts piled the leaders in one zone.
- [A7](A7-an-undone-drain-went-on.md): `drain --undo` left its moves running.
- [P5200](P5200-a-penalty-was-counted-as-load.md): one long step made a quiet service the busiest.
- [P5202](P5202-far-passers-slowed-a-copy.md): passing pages on between far replicas slowed a copy.

## Slips and omissions with no common cause

- [P5383](P5383-requests-used-up-a-gateways-ports.md): requests with `AtMostOnce` used up a gateway's ports.
- [P2850](P2850-a-small-group-was-promised-work.md): `add-group` promised work to a group that was too small to get any.
- [P3120](P3120-a-query-was-told-busy.md): a query whose instance had to migrate first was told `busy`, which clients do not send again.
- [P3150](P3150-a-drain-chose-the-smallest-group.md): a drain of the largest group put services on a group of one, beside groups of three.
- [P3151](P3151-an-unknown-freeze-was-called-zero.md): `move` called a freeze 0 s long that a slow source had yet to report.
- [P2802](P2802-a-key-saved-by-windows-was-refused.md): a key for users that Windows had saved was refused.
- [P2801](P2801-reads-of-topics-counted-as-queries.md): a gateway's reads of topics were counted as clients' queries.
- [P2552](P2552-a-secret-of-257-bytes-was-refused.md): a secret of more than 256 bytes was refused.
- [P2553](P2553-sdktest-sent-what-a-gateway-refuses.md): `sdktest` sent requests that a gateway refuses.
- [N1](N1-a-capital-letter-dropped-a-plans-moves.md): a key that was given twice, in two cases, dropped a plan's earlier moves.
- [L26](L26-cache-size-changes-answers.md): a small `cache_bytes` brought back an overwritten value, and a large one panicked.
- [L431](L431-a-buffer-with-a-scanned-entry.md): after a scan, a buffer held the last entry.
- [L801](L801-rehearsal-cut-live-tables.md): a rollout cut the live tables of a state that was mounted by itself.
- [L1441](L1441-a-migration-that-waited-through-the-rollout.md): a migration that waited through the rollout runs again after a revival.
- [L1442](L1442-a-stalled-revive-puts-old-code-on-a-live-service.md): a paused `revive` puts the backup's code on a live service (open).
- [S270](S270-a-panic-that-a-request-swallowed.md): a panic of a gateway's router could leave it running, deaf and silent.
- [S431](S431-a-hanging-gateway-stopped-exports.md): while the first gateway hung, `export`, `replace` and `add-group` always failed.
- [S730](S730-first-runtimes-raced.md): a replica that opened its first modules at once raced in the engine.
- [S800](S800-a-call-in-a-line-asks-for-ever.md): a postponed call that named an unknown address hung its service.
- [S801](S801-long-keys-made-every-backup-fail.md): long keys made every backup fail.
- [P824](P824-inspect-could-not-page-through-long-keys.md): `inspect` could not page through long keys.
- [S826](S826-orphaned-stand-in.md): a gateway that was killed as it started its stand-in could not be restarted at once.
- [H14](H14-no-flag-for-a-rate.md): `token create` could not give a rate.
- [H41](H41-a-word-left-out-of-the-audit-trail.md): `trust-disks` was left out of the audit trail while the registry was down.
- [H802](H802-crypto-rand-can-be-predicted.md): one value of crypto/rand gave away the others.
- [H807](H807-options-dropped-by-an-older-grid.md): an older grid silently dropped the new program's options.
- [P7](P7-service-in-its-own-module.md): a service in its author's own Go module couldn't be built.
- [P15](P15-plan-and-token.md): a backup of `authority/` was not enough for `replace`, and `up` printed the operator's token into a pipe.
- [P16](P16-readyz.md): `/readyz` never said that a gateway was stopping.
- [P85](P85-json-of-a-refused-service.md): `--json` panicked while a service was being refused.
- [P821](P821-sdktest-differed-from-a-grid.md): sdktest and a grid gave different outcomes.
- [P917](P917-the-longest-timeout-ends-calls-at-once.md): with the largest `Timeout`, the Go client gave up every call within 250 ms.
- [P950](P950-can-stop-needs-the-registry.md): `can-stop` gave no answer while the registry was down.
- [P972](P972-an-import-from-a-pipe.md): `import` from a pipe created its service, and then called the export cut short.
- [old-disks-across-rollouts](../old-disks-across-rollouts.md): two ways in which a disk's mark kept a node down after a rollout.
- [three-small-faults-of-building-modules](../three-small-faults-of-building-modules.md): three small faults in building and keeping modules.
- [P1123](P1123-sdktest-and-missing-keys.md): `sdktest` gave a missing key a value, and let a handler survive a broken limit.
- [S1300](S1300-a-page-passed-its-stripe.md): a page of a copy could go beyond its stripe.
- [P1126](P1126-a-request-lost-part-of-its-body.md): a large request that went on to the next gateway lost part of its body.
- [P1302](P1302-a-refused-preface-was-not-read.md): a first request to a server of HTTP/1 could fail.
- [P1501](P1501-the-autopilot-dropped-a-staged-copy.md): the autopilot dropped an operator's staged copy.
- [P1848](P1848-two-spellings-of-a-host-got-one-port.md): two spellings of a host got the same port.
- [S2321](S2321-a-destroyed-instance-kept-a-ticket.md): an instance that was destroyed kept a deferred reply open.
- [L4016](L4016-an-escaped-slash-was-sent-as-a-slash.md): an escaped slash was sent as a slash, if the path also had `|`, `é` or a space.
- [L4019](L4019-a-secret-kept-its-byte-order-mark.md): a secret's byte order mark was kept, and sent to the server.
- [P4326](P4326-sdktest-ended-requests-differently.md): `sdktest` and a grid ended the same request differently.
- [S4105](S4105-a-stream-that-ended-crashed-node.md): a subscription whose stream ended crashed its Node program.
- [P4328](P4328-a-charset-stopped-go-listeners.md): the Go client could not listen through a proxy that adds a charset.

## A test or its tools rested on timing

- [P10](P10-a-pause-that-had-not-begun.md): a paused leader's group answered in 9 ms, and CI failed.
- [P30](P30-a-flood-that-was-measured-too-early.md): a test's flood was no flood, and the test failed.
- [P48](P48-the-next-play-finds-its-port-taken.md): the next play found its own port taken.
- [P65](P65-sweeps-by-hand-outran-a-writer.md): a test's sweeps outran the connection's first writer.
- [P66](P66-tests-that-rested-on-a-quiet-machine.md): tests within one process that rested on a quiet machine.
- [P75](P75-a-gateways-port-is-given-away.md): a local gateway's port could be given to another grid while it was down.
- [P76](P76-tests-that-raced-on-real-processes.md): tests on real processes that could lose a race.
- [P77](P77-two-tests-rested-on-speed.md): tests on real processes that rested on the machine's speed.
- [P111](P111-a-test-that-heard-the-wrong-group.md): a test took the registry's frame for a group's answer.
- [P114](P114-an-election-that-no-call-waited-for.md): a test planted an election that its call didn't wait for.
- [P1440](P1440-revive-does-not-name-an-imports-migration.md): `revive` doesn't name the migration of a service that was imported after the backup.
- [P1443](P1443-a-quota-of-cpu-fails-a-repeated-revive.md): a tenant's quota of CPU makes `revive` fail.
- [P1444](P1444-no-wait-after-a-slow-backup.md): `restore --no-wait` doesn't wait after a backup that took over a minute.
- [S1541](S1541-a-backup-flooded-a-slow-link.md): no backup ended over a slow link to the gateway.
- [P1544](P1544-revive-undid-an-upgrade-in-silence.md): `revive` undid an upgrade that was made while it ran, and didn't name it.
- [P1560](P1560-a-restored-grid-was-ready-too-soon.md): `restore` said ready before the modules were compiled.
- [S1561](S1561-budgets-still-stopped-a-revival.md): budgets for modules still stopped a revival.
- [P2660](P2660-a-simulated-backup-read-the-real-clock.md): a simulated backup had a timeout on the real clock, so a seed ran in two ways.
- [P2680](P2680-a-clock-a-little-behind-hid-a-calls-entry.md): a leader whose clock was a little behind left a slow call unexplained.
- [P5204](P5204-a-kill-waited-for-the-next-process.md): the kill of a local node waited for its next process.
- [P5205](P5205-a-power-cut-in-a-test-could-hang.md): a test that cuts the power could hang.
- [S5206](S5206-new-code-filled-a-busy-leader.md): new code filled a busy group's leader.
- [P5207](P5207-a-test-ended-a-token-too-soon.md): a test ended a token before its call was in.

## Suspicions, and what became of each

- [suspicions-about-backups](../suspicions-about-backups.md): backups, restores and revivals.
- [suspicions-about-clients-and-commands](../suspicions-about-clients-and-commands.md): clients, commands, disks and rollouts.
- [suspicions-about-services](../suspicions-about-services.md): services and their modules.
- [suspicions-about-tenants-and-the-registry](../suspicions-about-tenants-and-the-registry.md): tenants, moves and the registry.
- [suspicions-about-the-core](../suspicions-about-the-core.md): large and busy groups.
