package client_test

import (
	"os"
	"os/exec"
	"testing"

	"meridian/internal/testing/knownbug"
)

// compileTypeScript returns a folder with the client, and with the scripts of testdata beside it.
func compileTypeScript(t *testing.T) string {
	if _, err := exec.LookPath("tsc"); err != nil {
		t.Skip("tsc is not on PATH")
	}
	for _, input := range []string{"typescript/meridian.ts", "testdata/model.mjs", "testdata/callers.mjs", "testdata/sockets.mjs", "testdata/renewal.mjs", "testdata/streams.mjs"} {
		_, err := os.Stat(input) // or go test would not see that a cached result is stale
		must(t, err)
	}
	dir := t.TempDir()
	build := `tsc -p typescript --outDir "$0" && cp typescript/package.json testdata/*.mjs "$0"`
	if output, err := exec.Command("sh", "-c", build, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return dir
}

// L810, L890, S806, S816, S913, S915, P813, S941, P942, S943, S944, L1120, S1122, S1820.
func TestTheTypeScriptClientAgainstAModel(t *testing.T) {
	dir := compileTypeScript(t)
	for _, scenario := range []string{"faults", "acknowledgements", "poll", "silence", "oddText", "slowReply", "slowBody", "manyBodies", "pausedInABody", "clock", "ownClock", "paused", "pausedLater", "patience", "backlog", "resentBurst", "doubtInAFlood", "lowRate", "clockAndWait", "shortLived", "sideBySide", "oldDoubt", "refusedThoughItsReplyIsDeferred", "outageThoughItsReplyIsDeferred"} {
		for _, host := range []string{"node", "browser"} {
			t.Run(scenario+" in "+host, func(t *testing.T) { runModel(t, dir, scenario, host) })
		}
	}
}

func runModel(t *testing.T, dir, scenario, host string) {
	node := exec.CommandContext(t.Context(), "node", "model.mjs", scenario, host)
	node.Dir = dir
	if output, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestTheTypeScriptClientOutlastsFaultsOfRealSockets(t *testing.T) {
	dir := compileTypeScript(t)
	for _, way := range []string{"default", "fetch"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			node := exec.CommandContext(t.Context(), "node", "sockets.mjs", way)
			node.Dir = dir
			if output, err := node.CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
}

// P2800.
func TestATypeScriptSubscriptionRenewsItsTokenThroughAnOutage(t *testing.T) {
	node := exec.CommandContext(t.Context(), "node", "renewal.mjs")
	node.Dir = compileTypeScript(t)
	if output, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// P4323.
func TestATypeScriptCallRenewsATokenThatHasExpiredInAnOutage(t *testing.T) {
	runModel(t, compileTypeScript(t), "tokenInAPause", "node")
}

// L810.
func TestATypeScriptCallIsInDoubtIfItsServiceIsClosedMeanwhile(t *testing.T) {
	runModel(t, compileTypeScript(t), "closedAndOpened", "browser")
}

// L4009.
func TestATypeScriptCallIsNotResentUnderAnotherIdentity(t *testing.T) {
	runModel(t, compileTypeScript(t), "otherOwner", "node")
}

// S4105, P5021.
func TestATypeScriptSubscriptionOutlastsItsStreamsAndASilentGateway(t *testing.T) {
	node := exec.CommandContext(t.Context(), "node", "streams.mjs")
	node.Dir = compileTypeScript(t)
	if output, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// L2020, L2024.
func TestTheTypeScriptClientTakesNoPartOfAReplyForTheWhole(t *testing.T) {
	dir := compileTypeScript(t)
	runModel(t, dir, "cutReply", "node")
	runModel(t, dir, "cutHeaders", "browser")
}

// L31.
func TestTheTypeScriptClientLearnsAnEraBeforeItsFirstCall(t *testing.T) {
	dir := compileTypeScript(t)
	runModel(t, dir, "forgottenStamps", "node")
	runModel(t, dir, "questions", "node")
}

// P1526.
func TestATypeScriptCallOutlastsAnOutageOfOverFiveMinutes(t *testing.T) {
	dir := compileTypeScript(t)
	runModel(t, dir, "longOutage", "node")
	runModel(t, dir, "manyOutages", "node")
}

// P1654.
func TestATypeScriptCallStaysWithTheGatewayThatHoldsIt(t *testing.T) {
	runModel(t, compileTypeScript(t), "heldPlace", "node")
}

func TestATypeScriptCallStaysThoughItsHandshakeWasSlow(t *testing.T) {
	if knownbug.Open(t, "P1654", `got 1,two, want 1,one`) {
		return
	}
	runModel(t, compileTypeScript(t), "slowHandshake", "node")
}

func TestTypeScriptCallsDoNotExpireAtTheirTokensRate(t *testing.T) {
	if knownbug.Open(t, "P2074", `got \d+ expired, want 0`) {
		return
	}
	runModel(t, compileTypeScript(t), "crowdAtARate", "node")
}
