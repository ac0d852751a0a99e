package stall

import "strings"

// activities says in an operator's words what a lane's long functions do. A timeline has their names in Go. A function
// that is written inside another has the name of that one, and a suffix.
var activities = map[string]string{
	"replica.(*Replica).receive":        "taking in frames from other nodes",
	"replica.(*Replica).settle":         "proposing an entry",
	"replica.(*Replica).tick":           "with its periodic checks",
	"replica.(*applier).give":           "applying entries",
	"replica.(*Replica).ask":            "answering a question from a gateway",
	"replica.(*Replica).onCopies":       "noting the progress of copies",
	"replica.(*Replica).measureDisk":    "accounting for disk space",
	"replica.(*Replica).takeOffice":     "taking over as the leader",
	"replica.(*applier).run":            "applying entries",
	"replica.(*applier).report":         "sending what its entries have produced",
	"replica.(*applier).everySecond":    "measuring its load, or starting a checkpoint",
	"replica.(*applier).wishFor":        "starting a checkpoint for a copy",
	"replica.(*applier).write":          "finishing a checkpoint",
	"replica.(*applier).tidy":           "trimming its cache",
	"replica.(*applier).verifyCopies":   "noting that a copy is verified",
	"replica.(*moduleLoader).run":       "taking in a compiled module",
	"replica.(*prefetcher).fetchPage":   "filling its cache",
	"replica.(*streamSender).sendAcks":  "acknowledging streams",
	"replica.(*streamSender).sendDirty": "sending streams",
	"consensus.(*Node).flush":           "committing entries after a flush",
	"consensus.(*Node).releaseLater":    "sending entries to followers",
	"router.(*Router).do":               "passing on calls and answers",
	"router.(*Router).after":            "checking its calls' timers",
}

// activityOf completes the sentence "the node was busy ...". Where a function has been inlined, its name follows its
// caller's, so the last name that is known counts.
func activityOf(function string) string {
	activity, found := "with other work", -1
	pkg, _, _ := strings.Cut(function, ".")
	for name, words := range activities {
		if method, ok := strings.CutPrefix(name, pkg+"."); ok {
			if i := strings.LastIndex(function+".", method+"."); i > found {
				activity, found = words, i
			}
		}
	}
	return activity
}
