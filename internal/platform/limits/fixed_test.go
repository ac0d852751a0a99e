package limits

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// simulated are the packages whose bounds and timeouts belong in this one.
var simulated = strings.Fields("gateway/fanout gateway/router statemachine/host/topics replica replica/catchup replica/clocks replica/consensus replica/datadir replica/queries replica/transfer statemachine/host statemachine/machine statemachine/registry statemachine/stream " +
	"statemachine/registry/moves statemachine/registry/moves/schedule statemachine/registry/placement statemachine/registry/record " +
	"statemachine/host/arrival statemachine/host/departure statemachine/host/budgets statemachine/host/calls statemachine/host/executor statemachine/host/instances statemachine/host/mailbox statemachine/host/modules statemachine/host/programs statemachine/host/record statemachine/host/scheduler statemachine/host/sessions statemachine/host/tickets statemachine/host/timers")

// fixed lists their numeric constants, and their functions with a duration or a size written out, by the reason
// why no seed needs to change them.
var fixed = map[string]string{
	"past it an order waits for room like any other, as the scheduler's tests show": `schedule.throttledOrders`,

	"backups': a layout, a check of a request, or a hint": `machine.cutSpace calls.IncarnationBits host.incarnationGap replica.maxBackupPageBytes replica.splitBytes replica.awaitedCheckpoints`,
	"a name, a version or part of a format": `catchup.headBytes consensus.learnerIDs consensus.foundingTerm sessions.Deferred tickets.storedAhead
		sessions.eraLength sessions.standInRevivals sessions.outcomeKeyBytes host.savedFormat sessions.historyKeyBytes stream.nameBytes machine.entryFormat machine.haltEntry machine.haltedState machine.FirstIndex machine.stateFormat registry.stateFormat
		host.shed mailbox.SpilledCall mailbox.SpilledOutcome clocks.firstSteadyTime`,
	"a unit, or a stand-in for never": `consensus.dealRations consensus.need consensus.noteWord host.onStandstill host.maxFactor host.recordKinds moves.View moves.Advance replica.link replica.onLost replica.due replica.gatherObservations
		replica.ticksPerSecond replica.propose router.never router.add router.lastSecond router.unrefused transfer.timeFor`,
	"a check of what comes from outside": `registry.maxNameBytes registry.lastYear clocks.MaxGateways transfer.maxPageBytes transfer.maxPages transfer.maxInboxFrames transfer.slots transfer.pullersNonce catchup.maxPageBytes catchup.maxPages`,
	"the size of a buffer":               `host.gatheredTurns host.messageStart machine.foreseenMessages mailbox.sharedMessageBytes mailbox.PartBytes record.minSlots host.prefetchedTurns executor.keptBytes executor.noteBlockBytes router.timerSlots record.maxAhead replica.maxStepsAhead datadir.probeBytes`,
	"it shapes only what is reported": `host.maxBlockedReported timers.maxReasonBytes host.restingServices host.smoothing registry.defaultAuditLimit registry.maxAuditLimit
		registry.few moves.defaultLimit registry.defaultServiceLimit replica.everySecond datadir.Trouble replica.longApply router.shortestHold router.longDeferral
		router.SpellLength router.busySpell router.watchTTL router.maxSpells router.maxSpellsShown registry.maxSchedules host.maxRefusedNamed host.namedOverdue`,
	"a weight in a formula, with no code behind it": `catchup.latencyParts catchup.samplePoints consensus.vitalTimeouts replica.deniedBy replica.fullUse
		router.pollTolerances catchup.roundPart catchup.maxRounds catchup.chronicPart catchup.gainPart catchup.worthwhile consensus.spareFollowers consensus.dawdleTicks consensus.lateFactor consensus.alarmSeconds consensus.rememberedSeconds consensus.steadyTicks router.cachedEraShare router.idleEraShare consensus.growthTicks replica.allowanceMemory replica.turnsPerRest replica.shortStep host.recordsPerMicrosecond sessions.deferredRecordBytes host.calendarSlack host.leastRepayment host.restForSums host.strandedShare departure.ownWindowShare departure.roomyShare departure.GentleShare departure.startBytes budgets.loadMemory departure.pairBytes budgets.StepWork host.calleeWork
		budgets.OutcomeWork budgets.RecordWork budgets.ReviewWork budgets.ReadByteWork budgets.UndoByteWork budgets.WriteByteWork host.tolerance host.fullWeight
		host.absenceChecks host.maxTrials host.maxHops calls.LeastToAsk sessions.minorShare host.writeMemory host.longShare modules.turnShare host.lapSlack stream.spareSenders stream.leastRoundBytes router.maxRenumbered
		schedule.hotLoad moves.busySlowdown schedule.muchBetter moves.nearlyCopied registry.addressShare registry.migrationShare registry.moduleShare placement.BudgetShare transfer.asMuch transfer.slowFactor transfer.usualStripes transfer.cachingPerKey transfer.cachingPayback replica.entryOverheadBytes replica.ackDelay replica.replaySteps replica.gainPart replica.retellRatio
		replica.provenFor replica.provenPatience replica.wakeUps replica.usualWindows replica.usualIdleTicks replica.staleWindows replica.pingsPerWindow replica.tenures host.KeptWeight replica.slowestLogShare`,
	"the price of an item, in a pool whose size seeds draw": `mailbox.MessageBytes mailbox.HoldBytes budgets.PeerBytes budgets.SessionBytes budgets.TicketBytes
		budgets.TimerBytes budgets.RequestBytes budgets.CallBytes host.keptReplyBytes replica.readBytes`,
	"it scales a copy's rate, which seeds draw":                 `transfer.catchUpSpeed transfer.outrun transfer.firstOverrunShift transfer.catchUpBytesPerSecond replica.guessedSpeed`,
	"it scales a copy's intervals or window, which seeds draw":  `transfer.advance transfer.staleIntervals transfer.suspectIntervals transfer.stagedTries transfer.stagedRest departure.maxWindows`,
	"an operator's setting, which seeds draw in sim.drawTuning": `replica.DefaultTuning replica.maxIngestBytes`,
	"tenants': a key's layout, the size of a list, or a weight": `host.outwaitedQuota host.nextSecond host.rowKeyBytes scheduler.RingQueues scheduler.maxLead registry.maxAudience registry.maxOrigins registry.maxUserKeys registry.maxUserKeyBytes registry.minCores registry.tokenShare registry.weighedModules registry.operatorsShare replica.questionShare record.smallShare`,
	"the size of a page of a service's lists or log":            `host.defaultListed host.maxListed host.maxListedBytes host.defaultExcerpt registry.maxFormerOwners registry.keptEdits`,
	"classes': a layout, a weight, or the size of a sketch": `instances.MaxPrefixBytes instances.recordBytes instances.hotPlaces instances.tries
		instances.exceptionsFollow instances.keptModules instances.leftAt instances.nameAt host.drawPeriod host.leastSteps budgets.instanceWeight budgets.finishingWeight tickets.ownedBytes`,
	"queries': a unit, a weight, a price, a check, or the size of a cache": `router.takeResult router.maxLenders router.trouble router.deepQueue replica.count
		replica.maxQueryFuel queries.queryBytes queries.waitPerGrace queries.longestGrace queries.stintsPerFrame queries.restPerRun queries.reserveShare queries.maxSpareFrames queries.idleTime queries.leastBytes`,
	"topics': a layout, a price, or a weight":                      `fanout.markBytes fanout.maxDoublings host.half topics.MaxKeyBytes topics.trimBytes topics.eventBytes`,
	"the pace of modules, which are a few bytes in the simulation": `registry.timePerModuleByte registry.moduleBurst registry.modulesAhead registry.compilerPatience`,
	"a real core's, of which the simulation has none":              `host.yieldWork`,
	"a lease's, which only real gateways have":                     `router.renewals`,
	"the autopilot's, which only scenarios run":                    `registry.budgetPeriod registry.longestSpell registry.slownessLasts registry.defaultStagedBytes registry.newAutopilot`,
}

func TestEveryBoundIsALimitOrIsListedAsFixed(t *testing.T) {
	var listed, found []string
	for _, names := range fixed {
		listed = append(listed, strings.Fields(names)...)
	}
	for _, pkg := range simulated {
		paths, _ := filepath.Glob(filepath.Join("../..", pkg, "*.go"))
		for _, path := range slices.DeleteFunc(paths, func(p string) bool { return strings.HasSuffix(p, "_test.go") || strings.HasSuffix(p, ".pb.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, name := range numbersIn(file) {
				found = append(found, filepath.Base(pkg)+"."+name)
			}
		}
	}
	for _, name := range found {
		if !slices.Contains(listed, name) {
			t.Errorf("%s: make it a limit, so that the simulation draws it, or list it in fixed with the reason why not", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(found, name) {
			t.Errorf("%s is listed in fixed, and is gone", name)
		}
	}
}

// numbersIn names a file's numeric constants, and the functions and variables that contain a duration or a size.
func numbersIn(file *ast.File) (names []string) {
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncDecl:
			if contains(n, isQuantity) {
				names = append(names, n.Name.Name)
			}
		case *ast.GenDecl:
			for _, spec := range n.Specs {
				v, ok := spec.(*ast.ValueSpec)
				constant := n.Tok == token.CONST
				if ok && (constant || slices.Contains(file.Decls, ast.Decl(n))) && !contains(v, isIota) &&
					(contains(v, isQuantity) || constant && contains(v, isNumber)) {
					names = append(names, v.Names[0].Name)
				}
			}
		}
		return true
	})
	return names
}

func contains(root ast.Node, is func(ast.Node) bool) bool {
	return slices.ContainsFunc(slices.Collect(ast.Preorder(root)), is)
}

func isIota(n ast.Node) bool {
	name, ok := n.(*ast.Ident)
	return ok && name.Name == "iota"
}

func isNumber(n ast.Node) bool {
	literal, ok := n.(*ast.BasicLit)
	return ok && (literal.Kind == token.INT || literal.Kind == token.FLOAT)
}

// isQuantity matches the likes of time.Second and 4 << 20.
func isQuantity(n ast.Node) bool {
	switch n := n.(type) {
	case *ast.SelectorExpr:
		return slices.Contains([]string{"Millisecond", "Second", "Minute", "Hour"}, n.Sel.Name)
	case *ast.BinaryExpr:
		shift, ok := n.Y.(*ast.BasicLit)
		return ok && n.Op == token.SHL && slices.Contains([]string{"10", "20", "30"}, shift.Value)
	}
	return false
}
