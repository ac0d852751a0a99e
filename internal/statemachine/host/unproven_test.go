package host

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

func signer(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

var registrysKey = signer(1)

// newWaryBench has been given the registry's key, behind the owners of some services.
func newWaryBench(t *testing.T, moved ...*control.Row) *bench {
	g := newBench(t)
	owners := &control.Owners{Rows: moved, Key: registrysKey.Public().(ed25519.PublicKey)}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Owners{Owners: owners}}).Encode())
	g.restart()
	return g
}

// deedOfFar is what a group shows for far, with a signature that it may have got for another service or group.
func deedOfFar(key ed25519.PrivateKey, service grid.ServiceID, group grid.GroupID) []byte {
	deed := &control.Deed{Service: uint32(far), Signature: ed25519.Sign(key, grid.DeedStatement(service, group))}
	return (&control.Message{Kind: &control.Message_Deed{Deed: deed}}).Encode()
}

func (g *bench) hearFromRegistry() {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: g.host.lookups.asked}}).Encode())
}

func (g *bench) custody() int64 { return g.host.describeLoad(new(control.LoadQuestion)).Waiting }

// Group 2 has never had the caller or the callee, so it has nothing of theirs to send or to pass on.
func TestAnotherGroupCannotSpeakForAService(t *testing.T) {
	g := newWaryBench(t)
	g.stream(2, call(a, 1, 0, "set"), deedOfFar(signer(2), far, 2), deedOfFar(registrysKey, far, 1), deedOfFar(registrysKey, 9, 2))
	g.wait(defaults.Host.LookupWait.Get())
	g.hearFromRegistry()
	if g.restart(); len(g.ran) > 0 {
		t.Fatal("the forged call has run")
	}
	g.expect([]int64{g.custody(), int64(g.host.unpostedBytes())}, "[0 0]")
	g.stream(1, call(a, 1, 0, "set"))
	g.expect(g.ran, "[a:1]")
}

func TestAnotherGroupCannotAnswerAServicesCall(t *testing.T) {
	g := newWaryBench(t)
	g.client(1, g.now, "ask")
	outcome := (&grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 1, From: far, Number: 1, Status: grid.Replied}).Append(nil)
	g.stream(2, outcome)
	g.expect(g.host.rows[a].service.outgoing.Len(), "200")
	g.stream(1, outcome)
	g.expect(g.host.rows[a].service.outgoing.Len(), "199")
}

func TestAMovesSourceCannotSpeakForOtherServices(t *testing.T) {
	g := newWaryBench(t)
	g.awaitHeld(1, 2)
	g.stream(2, (&control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: 1, Messages: [][]byte{call(a, 1, 0, "set")}}}}).Encode())
	g.expect(g.ran, "[]")
}

func TestATrueCallOutlastsAnyOutageUntilItIsProven(t *testing.T) {
	for proof, prove := range map[string]func(*bench){
		"a deed": func(g *bench) { g.stream(2, deedOfFar(registrysKey, far, 2)) },
		"a later row": func(g *bench) {
			g.rows(&control.Row{Service: uint32(far), Owner: 3, Epoch: 3, Owners: []uint32{1, 2, 3}})
		},
	} {
		t.Run(proof, func(t *testing.T) {
			g := newWaryBench(t)
			g.stream(2, call(a, 1, 0, "set"), call(a, 2, 0, "set"))
			g.wait(time.Hour)
			g.restart()
			g.stream(2, call(a, 3, 0, "set"))
			g.expect(g.custody(), "3")
			prove(g)
			g.restart()
			g.stream(2, call(a, 4, 0, "set"))
			g.expect(g.ran, "[a:1 a:2 a:3 a:4]")
			g.expect(g.custody(), "0")
		})
	}
}

func TestAnAnswerToAnEarlierQuestionDropsNoCall(t *testing.T) {
	g := newWaryBench(t)
	g.stream(3, call(b, 9, 0, "set"))
	g.wait(defaults.Host.LookupWait.Get())
	g.stream(2, call(a, 1, 0, "set")) // far has moved since the registry answered
	g.hearFromRegistry()
	g.rows(&control.Row{Service: uint32(far), Owner: 3, Epoch: 3, Owners: []uint32{1, 2, 3}})
	g.expect(g.ran, "[a:1]")
}

func TestAnOwnerFromBeforeARolloutIsBelieved(t *testing.T) {
	g := newWaryBench(t, &control.Row{Service: uint32(far), Owners: []uint32{1, 2}})
	g.stream(2, call(a, 1, 0, "set"))
	g.expect(g.ran, "[a:1]")
}

func TestAGroupCannotSpeakForAServiceThatLeftItLongAgo(t *testing.T) {
	if knownbug.Open(t, "H1260", `the forged call has run`) {
		return
	}
	g := newWaryBench(t)
	g.rows(&control.Row{Service: uint32(far), Owner: 2, Epoch: 2, Owners: []uint32{1, 2}})
	g.farIsUp = true
	g.wait(24 * time.Hour)
	if g.stream(1, call(a, 1, 0, "set")); len(g.ran) > 0 {
		t.Error("the forged call has run")
	}
}

// successions lead from one signer to each of the next.
func successions(first, last byte) (all []*control.Succession) {
	for seed := first; seed < last; seed++ {
		key := signer(seed + 1).Public().(ed25519.PublicKey)
		all = append(all, &control.Succession{Key: key, Signature: ed25519.Sign(signer(seed), grid.SuccessionStatement(key))})
	}
	return all
}

// H1400. The registry's keys have been those of the seeds 1 to 4.
func TestADeedIsBelievedUnlessTheGroupKnowsThatItsKeyHasEnded(t *testing.T) {
	short := []*control.Succession{{Key: []byte("short"), Signature: ed25519.Sign(signer(1), grid.SuccessionStatement([]byte("short")))}}
	for known := byte(1); known <= 4; known++ {
		for signed, shown := range map[byte][]*control.Succession{
			1: successions(1, 4), 2: successions(1, 4), 3: successions(1, 4), 4: successions(1, 4), 7: short, 9: successions(8, 9),
		} {
			g := newWaryBench(t)
			owners := &control.Owners{Key: signer(known).Public().(ed25519.PublicKey), Successions: successions(1, known)}
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Owners{Owners: owners}}).Encode())
			g.restart()
			deed := &control.Deed{Service: uint32(far), Signature: ed25519.Sign(signer(signed), grid.DeedStatement(far, 2)), Successions: shown}
			g.stream(2, call(a, 1, 0, "set"), (&control.Message{Kind: &control.Message_Deed{Deed: deed}}).Encode())
			if ran, want := len(g.ran) > 0, known <= signed && signed <= 4; ran != want {
				t.Errorf("the group has key %d, and key %d has signed: the call has run: %v", known, signed, ran)
			}
		}
	}
}

// S1660. Group 2 is about to get far, and has no room for a large outcome that has come ahead of the commit. It says so in
// far's name, before it has the deed. This group never hears from the registry.
func TestASenderThatHadNoDeedYetIsAskedAgain(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newWaryBench(t)
		g.stream(2, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil))
		if g.toGroups = nil; restarts {
			g.restart()
		}
		g.stream(2, call(a, 1, 0, "set"), call(a, 2, 1, "set"))
		asked := 0
		for _, m := range g.toGroups {
			if m.GetShowDeed() == uint32(far) {
				asked++
				g.stream(2, deedOfFar(registrysKey, far, 2))
			}
		}
		g.expect(g.ran, "[a:1 a:2]")
		g.expect(asked, "1")
	})
}
