package main

// topicMutants break the rules of events and their listeners. TestTopicSeeds catches them all.
var topicMutants = []mutant{
	{"keep-the-life-through-a-restore", []edit{{
		"internal/statemachine/host/publish.go",
		"if series == 0 && tickets == 0 {",
		"if true {",
	}}},
	{"keep-the-life-through-a-destroy", []edit{{
		"internal/statemachine/host/instances/publish.go",
		"if s.head.published {",
		"if false {",
	}}},
	{"resume-by-the-number-alone", []edit{{
		"internal/statemachine/host/topics/topics.go",
		" && after.Life == p.life:",
		":",
	}}},
	{"skip-dropped-events-in-silence", []edit{{
		"internal/statemachine/host/topics/topics.go",
		"answer.From, answer.Gap = p.before, true",
		"answer.From = p.before",
	}}},
	{"repeat-events-after-a-restore", []edit{{
		"internal/statemachine/host/topics/topics.go",
		"p.count > 0 && p.life == lives.present()",
		"p.count > 0",
	}}},
	{"no-headline-for-a-service-that-leaves", []edit{{
		"internal/statemachine/host/publish.go",
		"h.news.Add(h.env.Index, events.OfAll(h.rows[s.id].Address))",
		"",
	}}},
	{"no-headline-for-a-destroy", []edit{{
		"internal/statemachine/host/partitions.go",
		"if w.instance.EndedTopics() {",
		"if false {",
	}}},
	{"forget-a-headline-that-comes-during-a-read", []edit{{
		"internal/gateway/fanout/news.go",
		"t.stale = t.stale || index",
		"t.stale = index",
	}}},
	{"take-forgotten-headlines-for-none", []edit{{
		"internal/gateway/fanout/news.go",
		"!news.GetComplete()",
		"news == nil",
	}}},
	{"begin-at-an-old-end", []edit{{
		"internal/gateway/fanout/topic.go",
		"	t.end = page.End\n	for _, l := range t.admitted.empty() {",
		"	defer func() { t.end = page.End }()\n	for _, l := range t.admitted.empty() {",
	}}},
}

func init() {
	for _, m := range topicMutants {
		mutants, scenarios[m.name] = append(mutants, m), scenario{simPackage, "TestTopicSeeds"}
	}
}
