package main

import "cmp"

// egressMutants break the rules of requests to the outside. TestEgressSeeds catches those that have no test in scenarios.go.
var egressMutants = []mutant{
	{"send-at-most-once-without-a-claim", []edit{{
		"internal/gateway/egress/job.go",
		"case j.AtMostOnce && !j.granted:",
		"case false:",
	}}},
	{"grant-a-second-claim", []edit{{
		"internal/statemachine/host/requests/rules.go",
		"(p.claim == 0 || p.claim == report.Claim)",
		"true",
	}}},
	{"send-at-most-once-again-after-a-reset", []edit{{
		"internal/gateway/egress/job.go",
		"r.Lasting || j.AtMostOnce && r.Sent ||",
		"r.Lasting ||",
	}}},
	{"forget-that-an-attempt-was-sent", []edit{{
		"internal/gateway/egress/job.go",
		"r.Sent = r.Sent || j.last.Sent",
		"_ = r.Sent",
	}}},
	{"reject-after-a-silence", []edit{{
		"internal/statemachine/host/requests/rules.go",
		"p.doubted = true",
		"_ = p",
	}}},
	{"key-a-request-by-its-number-alone", []edit{{
		"internal/statemachine/host/requests.go",
		"w.host.secret",
		"\"\"",
	}}},
	{"offer-before-the-entry-is-verified", []edit{{
		"internal/replica/leader.go",
		"\tl.whenVerified(index, func() {\n\t\tl.r.cfg.Timeline",
		"\tfor _, f := range out.Frames {\n\t\tif f.Gateway == grid.AnyGateway {\n\t\t\tl.r.sendToGateway(f.Gateway, f.Data)\n\t\t\tl.released = index\n\t\t}\n\t}\n\tl.whenVerified(index, func() {\n\t\tl.r.cfg.Timeline",
	}}},
	{"send-requests-after-a-restore", []edit{{
		"internal/statemachine/registry/backups.go",
		"r.holdEgress()",
		"",
	}}},
	{"send-a-secret-to-any-host", []edit{{
		"internal/gateway/egress/rules.go",
		"case !slices.Contains(s.hosts, a.Host):",
		"case false:",
	}}},
	{"revive-no-request", []edit{{
		"internal/statemachine/host/revival.go",
		"s.requestTable().Inherit(number, r)",
		"",
	}}},
	{"trust-a-request-from-a-backup", []edit{
		{"internal/statemachine/host/requests/rules.go", "case once && r.Series != series:", "case false:"},
		{"internal/statemachine/host/requests/rules.go", "return r.Series == series && (", "return ("},
	}},
}

func init() {
	slow := mutant{"leave-declined-requests-to-their-reviews", []edit{{"internal/statemachine/host/requests.go", "if next != 0 &&", "if false && next != 0 &&"}}}
	mutants, scenarios[slow.name] = append(mutants, slow), scenario{simPackage, "TestABacklogOfRequestsGoesAsFastAsItsGatewayHasRoom"}
	for _, m := range egressMutants {
		mutants, scenarios[m.name] = append(mutants, m), cmp.Or(scenarios[m.name], scenario{simPackage, "TestEgressSeeds"})
	}
}
