package main

var mutants = []mutant{
	{"pass-on-a-page-of-another-round", []edit{{
		"internal/replica/transfer/passer.go",
		"round := roundID{f.move, f.since}",
		"round := roundID{f.move, 0}",
	}}},
	{"give-up-after-one-wrong-copy", []edit{{
		"internal/replica/copies.go",
		"a.discarded[move] == 0 &&",
		"a.discarded[move] < 0 &&",
	}}},
	{"fetch-wrong-copies-for-ever", []edit{{
		"internal/replica/copies.go",
		"a.discarded[move] == 0 &&",
		"a.discarded[move] >= 0 &&",
	}}},
	{"share-the-pages-of-a-suspect-source", []edit{{
		"internal/replica/transfer/puller.go",
		"		p.suspect(c.Source)\n",
		"		p.end(c.Source)\n",
	}}},
	{"sum-a-passed-page-anew", []edit{{
		"internal/replica/transfer/transfer.go",
		"if pairsSum == 0 {",
		"if true {",
	}}},
	{"ask-a-silent-passer-again", []edit{{
		"internal/replica/transfer/sharing.go",
		"p.strikeOff(p.Self.Group, l.passer)",
		"",
	}}},
	{"keep-a-slow-passer", []edit{{
		"internal/replica/transfer/sharing.go",
		"slow = r.usual != 0 && p.isSlow(r, wait)",
		"slow = false",
	}}},
	{"run-ahead-of-the-majority", []edit{{
		"internal/replica/transfer/passer.go",
		"case p.Limits.LeadStripes.Reached(lead):",
		"case lead < 0:",
	}}},
	{"believe-a-result-below-its-floor", []edit{{
		"internal/gateway/router/queries.go",
		"case from.Index < q.floor:",
		"case false:",
	}}},
	{"take-a-read-index-from-a-minority", []edit{{
		"internal/gateway/router/readindex/readindex.go",
		"r.count >= grid.Majority(r.Replicas)",
		"r.count >= grid.Majority(r.Replicas)-1",
	}}},
	{"take-a-read-index-from-an-old-disk", []edit{{
		"internal/gateway/router/readindex/readindex.go",
		" || !p.Counts",
		"",
	}}},
	{"take-the-earliest-log-for-a-read-index", []edit{{
		"internal/gateway/router/readindex/readindex.go",
		"p.End.Compare(r.latest) > 0",
		"r.count == 1 || p.End.Compare(r.latest) < 0",
	}}},
	{"query-a-frozen-service", []edit{{
		"internal/replica/queries/turn.go",
		"s.Frozen || ",
		"",
	}}},
	{"show-a-tentative-state", []edit{{
		"internal/replica/queries.go",
		"case b.Index <= g.verified.index:",
		"case true:",
	}}},
	{"show-an-unverified-state", []edit{{
		"internal/replica/queries.go",
		"case b.Index <= g.verified.index:",
		"case b.Index <= r.state.applied:",
	}}},
	{"show-the-later-side-of-a-cut", []edit{{
		"internal/gateway/router/queries.go",
		"case from.Cut > rs.openCut:",
		"case false:",
	}}},
	{"query-an-unmigrated-instance", []edit{{
		"internal/statemachine/host/instances/reader.go",
		"s.next(r.head.migrated) >= 0",
		"s.places < 0",
	}}},
	{"instances-share-their-keys", []edit{{
		"internal/statemachine/host/instances/instances.go",
		`return append(append(b, key...), 0)`,
		`return append(append(b, key[:min(len(key), 2)]...), 0)`,
	}}},
	{"scan-beyond-an-instance", []edit{{
		"internal/statemachine/host/instances/reader.go",
		`r.end = EndOf(r.end[:0], r.prefix); len(to) > 0`,
		`r.end = r.end[:0]; len(to) > 0`,
	}}},
	{"answer-another-instances-ticket", []edit{{
		"internal/statemachine/host/rules.go",
		`t.service.tickets.Owner(id) == t.instance`,
		`true`,
	}}},
	{"keep-a-destroyed-instances-work", []edit{{
		"internal/statemachine/host/partitions.go",
		`w.instance.Destroyed && s.account`,
		`false && s.account`,
	}}},
	{"skip-an-instances-migration", []edit{{
		"internal/statemachine/host/instances/scope.go",
		`case !s.isNew && summary.next(s.head.migrated) >= 0:`,
		`case false:`,
	}}},
	{"one-session-for-all-instances", []edit{{
		"internal/gateway/router/instances.go",
		`c.Session = c.Session.ForInstance(key, c.Number)`,
		`_ = key`,
	}}},
	{"take-an-earlier-lease-for-a-later", []edit{{
		"internal/statemachine/host/sessions/leases.go",
		`start > s.Ran {`,
		`start != grid.LeaseStart(s.Ran) {`,
	}}},
	{"rows-undo-a-migration", []edit{{
		"internal/statemachine/registry/table.go",
		"row.Module = nil",
		"_ = row",
	}}},
	{"keep-the-code-of-a-failed-migration", []edit{{
		"internal/statemachine/host/migration.go",
		"s.module, result.Failure = before,",
		"_, result.Failure = before,",
	}}},
	{"frames-carry-no-cut", []edit{{
		"internal/replica/streamsender.go",
		"	c.hearOfCut(h.Cut)\n",
		"",
	}}},
	{"skip-beyond-the-stable-index", []edit{{
		"internal/replica/consensus/skip.go",
		"min(e.state, n.Stable(), n.commit)",
		"min(e.state, n.commit)",
	}}},
	{"skip-beyond-the-state", []edit{{
		"internal/replica/consensus/skip.go",
		"min(e.state, n.Stable(), n.commit)",
		"min(e.state*2, n.Stable(), n.commit)",
	}}},
	{"take-a-state-that-lacks-a-copy", []edit{{
		"internal/replica/catchup/receiver.go",
		"err != nil || own.Done {",
		"err != nil && own.Done {",
	}}},
	{"offer-an-unstable-takeover", []edit{{
		"internal/replica/catchup/sender.go",
		"return facts.Stable < takeover &&",
		"return false &&",
	}}},
	{"count-behind-the-leaders-log", []edit{{
		"internal/replica/consensus/consensus.go",
		"m.Snapshot.Metadata.GetTerm())\n		n.Distrust()\n",
		"m.Snapshot.Metadata.GetTerm())\n",
	}}},
	{"wait-for-a-delta-for-ever", []edit{{
		"internal/replica/delta.go",
		"return worthKeeping && d.isInOrder() &&",
		"return worthKeeping || d.isInOrder() &&",
	}}},
	{"outline-no-keys", []edit{{
		"internal/storage/store/outline.go",
		"o.add(key, digestOf(value, present))",
		"_, _ = value, present",
	}}},
	{"install-without-the-totals", []edit{{
		"internal/storage/store/install.go",
		"case c.sum == total:",
		"case true:",
	}}},
	{"install-in-two-steps", []edit{{
		"internal/storage/store/install.go",
		"	if err := s.ingestCheckpoint(in.index,",
		"	_ = s.ingest(pebble.KeyRange{}, nil, in.tables[1:]...)\n	if err := s.ingestCheckpoint(in.index,",
	}}},
	{"keep-a-cached-key-that-a-delta-changes", []edit{{
		"internal/storage/store/install.go",
		"	in.warmth.forget(key)\n",
		"",
	}}},
	{"drop-a-space-that-is-only-empty", []edit{{
		"internal/storage/store/install.go",
		"in.oldTotals[gone.id].claimed && !hasTotal:",
		"!hasTotal:",
	}}},
	{"leave-a-groups-own-spaces-without-totals", []edit{{
		"internal/storage/store/census.go",
		"n.sums[sp] != (Sum{}) {",
		"false {",
	}}},
	{"check-only-services-in-a-delta", []edit{{
		"internal/storage/store/install.go",
		"case c.sum == total:",
		"case c.sum == total || !c.cached:",
	}}},
	{"restore-a-space-that-has-no-total", []edit{{
		"internal/storage/store/totals.go",
		"case t.saved.complete && bytes",
		"case false && bytes",
	}}},
	{"inherit-a-state-unchecked", []edit{{
		"internal/statemachine/machine/build.go",
		"Mix(own, digest)",
		"digest",
	}}},
	{"give-away-a-disputed-inheritance", []edit{{
		"internal/replica/inquiry.go",
		"len(differing) > 0 && index <=",
		"len(differing) < 0 && index <=",
	}}},
	{"hash-none-of-the-groups-own-writes", []edit{{
		"internal/statemachine/machine/machine.go",
		"writes != 0 {",
		"writes == 1 {",
	}}},
	{"skip-a-tenant-that-has-changed-back", []edit{{
		"internal/statemachine/host/tenants.go",
		"s != t.stored || t.touched",
		"s != t.stored",
	}}},
	{"offer-a-delta-that-has-no-room", []edit{{
		"internal/replica/catchup/sender.go",
		"facts.StateBytes) <= ask.roomBytes",
		"facts.StateBytes) >= 0",
	}}},
	{"fill-a-disk-with-a-delta", []edit{{
		"internal/replica/catchup/fetching.go",
		"case f.install.Bytes() > f.roomBytes(",
		"case 0 > f.roomBytes(",
	}}},
	{"send-a-delta-from-a-low-disk", []edit{{
		"internal/replica/catchup/sender.go",
		"return s.Store.SpareBytes() < 0",
		"return false",
	}}},
	{"keep-nothing-of-an-unfinished-delta", []edit{{
		"internal/storage/store/install.go",
		"\t\tin.store.keepFetched(t)\n",
		"",
	}}},
	{"reuse-a-table-with-another-value", []edit{{
		"internal/storage/store/fetched.go",
		"present && !bytes.Equal(c.value, value) {",
		"false {",
	}}},
	{"forget-the-history-while-cut-off", []edit{{
		"internal/replica/delta.go",
		"CutOff: !r.known.Known,",
		"",
	}}},
	{"skip-fsync", []edit{{
		"internal/storage/wal/disk.go",
		"	if err := d.writeDurably(d.tail, buf[:b.size], b.offset); err != nil {",
		"	if f, ok := d.tail.(bufferedFile); ok && b.header.Number > 1 {\n		f.WriteAt(buf[:b.size], b.offset)\n" +
			"	} else if err := d.writeDurably(d.tail, buf[:b.size], b.offset); err != nil {",
	}}},
	{"acknowledge-before-the-write", []edit{{
		"internal/replica/consensus/consensus.go",
		"	n.Disk.Do(func() {\n",
		"	early := responses\n	responses = nil\n	n.Lane.Do(func() { n.deliver(early); n.Changed() })\n	n.Disk.Do(func() {\n",
	}}},
	{"wiped-replica-votes", []edit{{
		"internal/replica/consensus/trust.go",
		"	return q.counted >= majority ||",
		"	return disks+q.blank >= majority ||",
	}}},
	{"trust-a-restarted-disk", []edit{{
		"internal/replica/consensus/trust.go",
		"	return q.counted >= majority ||",
		"	return disks >= majority ||",
	}}},
	{"take-opening-again-for-a-restart", []edit{{
		"internal/replica/consensus/memory.go",
		"	if !n.trust.counts() ||",
		"	if true ||",
	}}},
	{"count-both-copies-of-a-replica", []edit{{
		"internal/protocol/grid/roster.go",
		"return s == Seat{} || s.Holder == i",
		"return true",
	}}},
	{"seat-a-life-that-may-be-dead", []edit{{
		"internal/replica/consensus/roster.go",
		"|| p.seen.Compare(seat.At) >= 0",
		"|| true",
	}}},
	{"trust-a-disk-that-is-founded-again", []edit{{
		"internal/replica/consensus/messages.go",
		"	if e.begun {",
		"	if false {",
	}}},
	{"leader-ignores-its-followers-commit", []edit{{
		"internal/replica/consensus/commit.go",
		"	if index > n.commit && index <= n.Log.Last() {",
		"	if false {",
	}}},
	{"thaw-on-a-timeout", []edit{{
		"internal/statemachine/host/departures.go",
		"func (s *service) frozen() bool { return s.leaving != nil && s.leaving.State.IsFrozen() }",
		"func (s *service) frozen() bool {\n	return s.leaving != nil && s.leaving.State.IsFrozen() && (s.leaving.IsFresh() || s.shard.host.rows[s.id].Owner != s.shard.env.Group)\n}",
	}, {
		"internal/statemachine/host/departure/freeze.go",
		"// Frozen yields",
		"func (d *Departure) IsFresh() bool { return d.env.Now.Sub(d.since).Seconds() < 1 }\n\n// Frozen yields",
	}}},
	{"believe-the-sum-of-a-batch-in-the-log", []edit{{
		"internal/statemachine/host/arrival/inlog.go",
		"	a.applySummed(e.env.Store, m.Pairs)\n",
		"	a.applySummed(e.env.Store, m.Pairs)\n	a.sum = before.Plus(deltaOf(m))\n",
	}}},
	{"weigh-a-service-before-saving-it", []edit{{
		"internal/statemachine/host/departure/inlog.go",
		"	sum := d.Service.Save()\n",
		"	sum := d.Service.(interface{ Unsaved() store.Sum }).Unsaved()\n",
	}, {
		"internal/statemachine/host/departures.go",
		"func (s leaver) Freeze() {",
		"func (s leaver) Unsaved() store.Sum { return s.sum }\n\nfunc (s leaver) Freeze() {",
	}}},
	{"freeze-without-the-registrys-answer", []edit{{
		"internal/replica/freezes.go",
		" && l.streamSender.heardSince(grid.Registry, f.askAt)",
		" && (l.streamSender.heardSince(grid.Registry, f.askAt) || true)",
	}}},
	{"let-the-last-batch-speak-for-its-entry", []edit{{
		"internal/statemachine/host/departure/credit.go",
		"		through--\n",
		"",
	}}},
	{"load-an-arrival-in-the-log-without-its-records", []edit{{
		"internal/statemachine/host/arrival/save.go",
		"		a.copy.state = copyVerified\n		a.Service.LoadRecords()\n",
		"		a.copy.state = copyVerified\n",
	}}},
	{"leave-client-records-behind", []edit{{
		"internal/statemachine/host/arrivals.go",
		"	h.adopt(s)\n",
		"	gone := map[string]store.Sum{}\n	s.records.Scan([]byte{'s'}, []byte{'t'}, func(k, v []byte) bool { gone[string(k)] = store.SumOf(k, v); return true })\n	for k, sum := range gone {\n		s.records.Erase([]byte(k), sum)\n		s.restore([]byte(k), nil, store.Sum{})\n	}\n	h.adopt(s)\n",
	}}},
	{"verify-a-copy-before-its-records-have-come", []edit{{
		"internal/statemachine/host/arrival/copy.go",
		"max(c.newest, a.recordsFrom)",
		"c.newest",
	}}},
	{"mirror-a-staged-move", []edit{{
		"internal/statemachine/host/arrival/staged.go",
		"control.Ready_STAGED",
		"control.Ready_NEAR",
	}}},
	{"count-a-replaced-pair-in-a-copys-sum", []edit{{
		"internal/storage/store/keptsum.go",
		"in.unlanded.Minus(sum)",
		"in.unlanded.Minus(Sum{})",
	}}},
	{"leave-timers-behind", []edit{{
		"internal/statemachine/host/arrivals.go",
		"	h.adopt(s)\n",
		"	h.adopt(s)\n	for s.timers.Len() > 0 {\n		s.timers.Take(s.timers.Next().Name())\n	}\n",
	}}},
	{"run-an-early-call", []edit{{
		"internal/statemachine/host/calls/incoming.go",
		"case m.After != 0 &&",
		"case false &&",
	}}},
	{"forget-a-caller-unasked", []edit{{
		"internal/statemachine/host/questions.go",
		"if s.outgoing.Callee(m.From) == nil {",
		"if true {",
	}}},
	{"drop-held-calls", []edit{{
		"internal/statemachine/host/mailbox/mailbox.go",
		"{&m.Clients, &m.Services}",
		"{&m.Clients}",
	}}},
	{"forward-what-was-copied", []edit{{
		"internal/statemachine/host/departures.go",
		"	s.leaving.DropOriginals()\n",
		"	for _, message := range s.leaving.Copied.Messages {\n		h.forward(r, message)\n	}\n	s.leaving.DropOriginals()\n",
	}}},
	{"drop-late-copies", []edit{{
		"internal/statemachine/host/arrival/held.go",
		"	if c.ended {\n",
		"	if true {\n",
	}}},
	{"deliver-copies-after-an-abort", []edit{{
		"internal/statemachine/host/arrival/arrival.go",
		"		e.dropCopies(move)\n",
		"		if c := e.heldCopies[move]; c != nil {\n			c.ended = true\n		}\n",
	}, {
		"internal/statemachine/host/host.go",
		"		h.arrivals.Abort(grid.MoveID(m.Abort.Move))\n",
		"		h.arrivals.Abort(grid.MoveID(m.Abort.Move))\n		h.deliverCopies(grid.MoveID(m.Abort.Move))\n",
	}}},
	{"tag-copies-by-epoch", []edit{{
		"internal/statemachine/host/departure/held.go",
		"		e.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.Move), Messages: fresh}}})\n",
		"		for _, m := range fresh {\n			if grid.Kind(m[0]) == grid.KindClientCall {\n				e.env.Tell(d.Destination, &control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: uint64(d.Move), Messages: [][]byte{m}}}})\n			} else {\n				e.env.Streams.Send(d.Destination, grid.Restamp(nil, m, s.(interface{ Epoch() grid.Epoch }).Epoch()+1))\n			}\n		}\n",
	}, {
		"internal/statemachine/host/departure/held.go",
		"	\"meridian/internal/protocol/control\"\n",
		"	\"meridian/internal/protocol/control\"\n	\"meridian/internal/protocol/grid\"\n",
	}, {
		"internal/statemachine/host/departures.go",
		"func (s leaver) Freeze() {",
		"func (s leaver) Epoch() grid.Epoch { return s.shard.host.rows[s.id].Epoch }\n\nfunc (s leaver) Freeze() {",
	}}},
	{"lose-the-originals-in-an-abort", []edit{{
		"internal/statemachine/host/departure/departure.go",
		"		d.restoreOriginals()\n",
		"",
	}}},
	{"leave-copies-out-of-a-checkpoint", []edit{{
		"internal/statemachine/host/arrival/save.go",
		"Waiting: c.waiting.Messages}",
		"Waiting: nil}",
	}}},
	{"leave-originals-out-of-a-checkpoint", []edit{{
		"internal/statemachine/host/departure/save.go",
		"Copied: d.Copied.Messages,",
		"Copied: nil,",
	}}},
	{"never-end-the-copies", []edit{{
		"internal/statemachine/host/arrival/held.go",
		"	c.ended = m.Last\n",
		"",
	}}},
	{"take-a-slice-twice", []edit{{
		"internal/statemachine/stream/stream.go",
		"	if e.closed || number != e.received+1 {\n		return false\n",
		"	if e.closed || number != e.received+1 {\n		return number == e.received\n",
	}}},
	{"a-full-window-is-never-polled", []edit{{
		"internal/replica/streamsender.go",
		"		if overdue {\n",
		"		if overdue && k.flying < c.r.limits.FlightBytes.Get() {\n",
	}}},
	{"mirror-misses-deletes", []edit{{
		"internal/statemachine/host/departure/mirror.go",
		"	d.mirror.open = store.AppendChange(d.mirror.open, key, value, present)\n",
		"	if present {\n		d.mirror.open = store.AppendChange(d.mirror.open, key, value, present)\n	}\n",
	}}},
	{"set-aside-nothing-of-a-running-checkpoint", []edit{{
		"internal/storage/store/unwritten.go",
		"{c.frozen, c.dirty}",
		"{c.dirty}",
	}}},
	{"rounds-miss-short-lived-keys", []edit{{
		"internal/storage/store/cache.go",
		"	isNew = isNew && !(absent && tracks(c.tracked, sp))\n",
		"",
	}}},
	{"rounds-miss-short-lived-records", []edit{{
		"internal/statemachine/host/record/table.go",
		"s.size != 0 || space.Tracked() {",
		"s.size != 0 {",
	}}},
	{"cut-the-log-ahead-of-the-checkpoint", []edit{{
		"internal/replica/space.go",
		"min(r.state.checkpoint, r.node.Stable())",
		"min(r.state.applied, r.node.Stable())",
	}}},
	{"leader-needs-no-witnesses", []edit{{
		"internal/replica/verification.go",
		"agreed[len(agreed)-majority]",
		"agreed[len(agreed)-1]",
	}}},
	{"count-an-entry-before-its-commit", []edit{{
		"internal/replica/tentative.go",
		" && s.results[n].index <= s.committed",
		"",
	}}},
	{"keep-a-replaced-entry", []edit{{
		"internal/replica/tentative.go",
		"s.fed > s.committed && term != s.fedTerm",
		"false && term != s.fedTerm",
	}}},
	{"crews-share-an-outbox", []edit{{
		"internal/statemachine/host/routes.go",
		"	w.sent.add(uint16(r.Owner), m.From, m.Append(w.sent.data))",
		"	if r.service == nil {\n		w.env.Streams.Send(r.Owner, m.Append(nil))\n		return\n	}\n	w.sent.add(uint16(r.Owner), m.From, m.Append(w.sent.data))",
	}}},
	{"begin-a-call-after-its-deadline", []edit{{
		"internal/statemachine/host/handler.go",
		"deadline < w.env.Wall()",
		"deadline < w.env.Wall()-1e6",
	}}},
	{"judge-a-deadline-by-the-calendar", []edit{{
		"internal/statemachine/host/clock.go",
		"	ahead := s.calendar - s.shard.env.Wall()\n",
		"	ahead := grid.Time(0)\n",
	}}},
	{"reject-a-call-before-its-deadline", []edit{{
		"internal/statemachine/host/handler.go",
		"deadline < w.env.Wall()",
		"deadline < w.env.Wall()+1e7",
	}}},
	{"wall-time-never-goes-back", []edit{{
		"internal/statemachine/machine/clock.go",
		"w.offset = grid.Time(*observations.Wall).Sub(now);",
		"w.offset = max(w.offset, grid.Time(*observations.Wall).Sub(now));",
	}}},
	{"jump-on-the-replicas-word-alone", []edit{{
		"internal/replica/clocks/wall.go",
		"	return w.heard.middle(kept) - steady",
		"	return w.heard.replicas - steady",
	}}},
	{"expire-calls-by-an-unsettled-clock", []edit{{
		"internal/statemachine/host/sessions/judge.go",
		"t.env.SettledWall()",
		"t.env.Wall()",
	}}},
	{"take-over-without-a-copy", []edit{{
		"internal/statemachine/host/arrival/copy.go",
		"	if !lacksAny {",
		"	if true {",
	}, {
		"internal/statemachine/host/arrival/arrival.go",
		"	if a.copy.state != copyVerified {",
		"	if false {",
	}}},
	{"take-over-with-a-wrong-copy", []edit{{
		"internal/statemachine/host/arrival/copy.go",
		"	if a.copy.state, e.changed = copyVerified, true; !matches {",
		"	if a.copy.state, e.changed = copyVerified, true; false {",
	}}},
	{"drop-inline-copies-unconfirmed", []edit{{
		"internal/statemachine/host/calls/retained.go",
		"	if upTo >= c.lastRun {",
		"	if true {",
	}}},
}

// wideMutants each break a rule, or take out the fix of a bug, that ordinary seeds miss. Wide seeds hunt them.
var wideMutants = []mutant{
	{"rely-on-old-disks-without-a-power-cut", []edit{{
		"internal/replica/consensus/trust.go",
		" && q.restarted+q.blank >= majority",
		"",
	}}},
	{"rebase-at-the-commit", []edit{{
		"internal/replica/consensus/storage.go",
		"min(s.Stable(), s.commit)",
		"s.commit",
	}}},
	{"truncate-beyond-the-stable-index", []edit{{
		"internal/replica/space.go",
		"min(r.state.checkpoint, r.node.Stable())",
		"r.state.checkpoint",
	}}},
	{"release-before-the-takeover-is-stable", []edit{{
		"internal/statemachine/host/arrival/arrival.go",
		"	if observations.Applied == 0 {\n		return\n	}\n",
		"",
	}, {
		"internal/statemachine/host/arrival/arrival.go",
		"t.index <= observations.Applied",
		"t.index < e.env.Index",
	}}},
	{"give-up-a-state-at-the-takeover", []edit{{
		"internal/replica/copies.go",
		"return r.outdated()",
		"return true",
	}}},
	{"erase-on-the-stable-index-alone", []edit{{ // L2
		"internal/replica/erase.go",
		" && f.heldSince(stable, f.requestedAt[i])",
		"",
	}}},
	{"tolerate-only-one-old-disk", []edit{{ // L6
		"internal/replica/consensus/trust.go",
		"disks >= majority+oldDisks",
		"disks >= majority+min(oldDisks, 1)",
	}}},
	{"vouch-for-any-life", []edit{{ // L7
		"internal/replica/consensus/trust.go",
		"	if !slices.Contains(lives, n.trust.life) {",
		"	if slices.Contains(lives, 0) {",
	}}},
	{"believe-lost-at-once", []edit{{ // L15
		"internal/statemachine/host/doubts.go",
		"	if p != nil && p.Handler > 0 &&",
		"	if false && p != nil && p.Handler > 0 &&",
	}, { // the copies of outcomes came later, and hide it unless their service is destroyed
		"internal/statemachine/host/calls/retained.go",
		"c == nil || c.askAt == grid.Never {",
		"c == nil || true {",
	}}},
	{"run-a-lost-call-after-the-revived-ones", []edit{{ // L600
		"internal/statemachine/host/calls.go",
		"s.incoming.LastRun(m.From) == 0:",
		"false:",
	}}},
	{"an-era-stays-recent", []edit{{ // L31
		"internal/statemachine/host/sessions/eras.go",
		"*eraLength) < t.ttl",
		"*eraLength)/1e6 < t.ttl",
	}}},
	{"count-an-outage-against-a-reply", []edit{{ // L18
		"internal/statemachine/host/tickets.go",
		"Client.SessionTTL.Get() / absenceChecks",
		"Client.SessionTTL.Get() / 1e6",
	}, {
		"internal/statemachine/host/tickets.go",
		"clientLeft && !served[id]",
		"clientLeft && served != nil",
	}}},
	{"charge-arriving-writes-to-nothing", []edit{{ // S3
		"internal/statemachine/host/arrival/arrival.go",
		"	if !e.disk.MayGrowBy(len(m.Pairs)) {",
		"	if false {",
	}, {
		"internal/statemachine/host/arrival/arrival.go",
		"a.State < movestate.Prepared {",
		"a.State < movestate.Verifying {",
	}}},
	{"lead-on-without-commits", []edit{{ // S6
		"internal/replica/consensus/election.go",
		"max(p.answeredAt, n.vote.tookOfficeAt) < 2*",
		"max(p.heardAt, n.vote.tookOfficeAt) < 2*",
	}, {
		"internal/replica/consensus/election.go",
		"	if allAnswer || v.committedAt == now {",
		"	if true {",
	}}},
	{"lead-on-with-too-few-copiers", []edit{{ // S140
		"internal/replica/handover/rank.go",
		"Stalled.If(v.Stalled && !endsStall)",
		"Stalled.If(v.Stalled && !endsStall && false)",
	}}},
	{"call-without-a-lease", []edit{{ // L34, and the next three
		"internal/gateway/router/lease.go",
		"(!l.held || l.denounced(g))",
		"l.denounced(g)",
	}}},
	{"lease-from-any-group", []edit{{
		"internal/gateway/router/lease.go",
		"2*silent < all &&",
		"silent < all &&",
	}}},
	{"keep-a-call-that-is-turned-back", []edit{{
		"internal/statemachine/host/admit.go",
		"h.desk().refuse(s.mail.TakeLast(&s.mail.Clients), grid.Busy)",
		"h.desk().refuse(s.mail.Clients.At(0), grid.NoRoomToReply)\nbreak",
	}}},
	{"keep-a-call-that-is-asked-back", []edit{{
		"internal/statemachine/host/turnback.go",
		"h.desk().refuse(s.mail.TakeLast(&s.mail.Clients), grid.Busy)",
		"h.desk().refuse(s.mail.Clients.At(0), grid.NoRoomToReply)\nbreak",
	}}},
	{"keep-a-run-that-is-refused", []edit{{
		"internal/statemachine/host/admit.go",
		"\treturn budgets.ErrNoRoomToReply\n",
		"_ = budgets.ErrNoRoomToReply\nreturn nil\n",
	}, {
		"internal/statemachine/host/admit.go",
		"\t\ta.Onward.Crowded = w.handler.crowdedGroups()\n",
		"if wait, _ := w.handler.longestOnwardWait(c.Avoid); wait > 0 {\na.Status = grid.Overloaded\n}\n",
	}}},
	{"call-a-denounced-group", []edit{{
		"internal/gateway/router/lease.go",
		"(!l.held || l.denounced(g))",
		"!l.held",
	}}},
	{"call-a-condemned-group", []edit{{
		"internal/gateway/router/lease.go",
		"append(report.Retired, report.Condemned...)",
		"report.Retired",
	}}},
	{"delete-nothing-that-is-in-a-move", []edit{{ // S9
		"internal/statemachine/registry/deploy.go",
		"r.moves.Of(s.Id) != nil && moves.Undecided(r.moves.Of(s.Id)) {\n		_, err = r.unmoved(address)",
		"r.moves.Of(s.Id) != nil && (moves.Undecided(r.moves.Of(s.Id)) || true) {\n		_, err = r.unmoved(address)",
	}}},
}
