package main

// These break the rules of groups that have keepers.
func init() {
	for _, m := range []struct {
		name, file, old, new, test string
	}{
		{"one-runner-is-enough", "internal/protocol/grid/grid.go", "max(runners, MinRunners)-1)", "1)", "TestADivergedLeaderAmongKeepersGivesNoWrongAnswer"},
		{"two-of-five-runners-are-enough", "internal/protocol/grid/grid.go", "max(runners, MinRunners)-1)", "2)", "TestFiveRunnersOutvoteThreeThatGoWrongAlike"},
		{"count-a-keeper-beyond-an-arrival", "internal/replica/holders.go", "f.r.leader.dealer.Counted(s.Durable)", "s.Durable", "TestAKeeperThatLacksACopyCutsNoLog"},
		{"count-no-keeper", "internal/replica/holders.go", "f.r.leader.dealer.Counted(s.Durable)", "0", "TestKeepersRunNothingAndYetLetTheLogBeCut"},
		{"wake-nobody-for-an-arrival", "internal/replica/roles/roles.go", "max(n, grid.Majority(d.Replicas)+1)", "max(n, 0)", "TestAMoveWakesTwoKeepersAtItsDestinationAndNoneAtItsSource"},
	} {
		mutants, scenarios[m.name] = append(mutants, mutant{m.name, []edit{{m.file, m.old, m.new}}}), scenario{simPackage, m.test}
	}
}
