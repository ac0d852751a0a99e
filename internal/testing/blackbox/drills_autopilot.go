package blackbox

import (
	"encoding/json"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/testing/blackbox/testservice"
)

// autopilot heats a group with services of which half are pinned, and turns the autopilot on with a small budget, while replicas fail.
func autopilot(t *target) {
	const budget = 3
	t.stopOperators()
	hot := t.deployCrowd(12, t)
	if hot == nil {
		return
	}
	pinned := slices.Concat(hot[:6], t.byKind[kindAnchor], t.byKind[kindBulk])
	t.insistOn("pin", hot[:6])
	for _, address := range hot {
		t.startLoad(load{service: address, window: 1, gap: 50 * time.Millisecond, script: always("toil", "1500000")})
	}
	var proposal struct{ Moves []struct{ Address string } }
	t.aimed(t.await(t.limit(healingLimit), func() bool {
		stdout, _ := t.meridian("rebalance", "--hot", 0.2, "--json")
		return json.Unmarshal([]byte(stdout), &proposal) == nil && len(proposal.Moves) > 0
	}), "rebalance proposes nothing")
	for _, m := range proposal.Moves {
		t.holds(!slices.Contains(pinned, m.Address), Commands, "rebalance would move %s, which is pinned", m.Address)
	}

	spent := func() int {
		pilot, _ := invoke(t.alive, t.run, apiv1connect.GridClient.GetAutopilot, &apiv1.GetAutopilotRequest{})
		return int(pilot.GetMovesSpent())
	}
	before, trail := spent(), t.audit()
	t.insistOn("autopilot", "on", "--hot", 0.2, "--moves-per-hour", before+budget, "--cool-down", "1s", "--rest", "30m")
	t.amid(minorFaults, func() bool { return sleep(t.alive, time.Second) })
	t.holds(t.await(t.limit(healingLimit), func() bool { return spent() > before }), Progress, "the autopilot has not relieved a hot group")
	t.insistOn("autopilot", "off")
	var moves []*apiv1.Move
	for _, record := range t.audit() {
		if record.Subject == "autopilot" && len(trail) > 0 && record.Number > trail[0].Number && record.Order != 0 {
			list, _ := invoke(t.alive, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Order: record.Order})
			moves = append(moves, list.GetMoves()...)
		}
	}
	t.logf("%s:   the autopilot has ordered %d moves", t.name, len(moves))
	t.holds(len(moves) > 0 && len(moves) <= budget, Commands, "with a budget of %d, the audit trail has these moves of the autopilot: %v", budget, moves)
	moved := map[string]bool{}
	for _, m := range moves {
		t.holds(!slices.Contains(pinned, m.Address) && !moved[m.Address], Commands, "the autopilot moved a service that is pinned, or has just moved: %v", m)
		moved[m.Address] = committed(m.Phase)
	}
}

// stagedBytes stays over the size from which the autopilot stages a service, though calls delete a fifth of its ballast.
const stagedBytes = 42 << 20

// A warmGroup has the services of the drill autopilot-stages.
type warmGroup struct {
	*target
	large, pinned string // both are busy, and large enough to be staged
	foreign       string // an operator has staged it
}

// autopilotStages keeps a group warm while whole groups fail, until the autopilot has a copy of its large service ready.
// Switching it off must drop that copy, and not an operator's. It stages it again, and must use it when the group is hot.
func autopilotStages(t *target) {
	t.stopOperators()
	services := t.deployCrowd(3, t)
	if services == nil {
		return
	}
	w := warmGroup{t, services[0], services[1], services[2]}
	for _, address := range []string{w.large, w.pinned} {
		t.write(func(rec *Record) { rec.Services[address].Blocks = stagedBytes / testservice.BlockSize })
		t.must(t.endow(address, t.record.Services[address]))
	}
	t.insistOn("pin", w.pinned)
	t.startLoad(load{service: w.large, window: 1, gap: 40 * time.Millisecond, script: always("toil", "1500000")})
	t.startLoad(load{service: w.pinned, window: 4, gap: 10 * time.Millisecond, script: always("toil", "1500000")})
	t.insistOn("move", w.foreign, "--to", t.next().id, "--stage")
	t.insistOn("pin", w.foreign)
	defer t.cancelMovesOf(w.foreign)
	defer w.switchOff()

	t.amid(majorFaults, func() bool { w.prepare(); return sleep(t.alive, time.Second) })
	if !t.holds(t.await(waitLimit, w.prepare), Progress, "the autopilot has no copy ready on a group that is %.2f busy: %v", w.busy(), w.moveOf(w.large)) {
		return
	}
	w.switchOff()
	if !t.holds(t.await(waitLimit, w.prepare), Progress, "the autopilot has not staged %s again", w.large) {
		return
	}
	staged := w.moveOf(w.large)
	t.amid(minorFaults, func() bool { w.tune(0.9); return sleep(t.alive, time.Second) })
	t.await(t.limit(healingLimit), func() bool { w.tune(0.9); return !w.moveOf(w.large).GetStaged() })
	list, _ := invoke(t.alive, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Ids: []uint64{staged.GetId()}})
	t.logf("%s:   its staged move has become %.300v", t.name, list.GetMoves())
	t.holds(slices.ContainsFunc(list.GetMoves(), func(m *apiv1.Move) bool { return m.ByAutopilot && m.StagedOrder != 0 }),
		Progress, "the autopilot has not used its copy for a hot group: %v", list.GetMoves())
}

// busy returns the group's load, or 0 if that is not known.
func (w warmGroup) busy() float64 {
	if status := w.status(w.alive); status != nil && int(w.id) < len(status.Groups) {
		return status.Groups[w.id].GetLoad().GetBusy()
	}
	return 0
}

// tune turns the autopilot on, and has it call so many times the group's load hot. That load depends on the machine.
func (w warmGroup) tune(factor float64) {
	if busy := w.busy(); busy > 0 {
		w.insistOn("autopilot", "on", "--hot", min(factor*busy, 1), "--moves-per-hour", 10_000, "--cool-down", "1s", "--rest", "1s")
	}
}

// moveOf returns a service's move that has not ended, or nil.
func (w warmGroup) moveOf(address string) *apiv1.Move {
	list, _ := invoke(w.alive, w.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Active: true})
	for _, m := range list.GetMoves() {
		if m.Address == address && !aborted(m.Phase) {
			return m
		}
	}
	return nil
}

// prepare keeps the group warm, and reports whether the autopilot has the large service's copy ready. A fault may make the
// group hot for a moment, so that service is brought back if it has been moved.
func (w warmGroup) prepare() (ready bool) {
	w.tune(2)
	w.holds(w.moveOf(w.pinned) == nil, Commands, "the autopilot copies %s, which is pinned", w.pinned)
	m := w.moveOf(w.large)
	if (m == nil || m.Staged) && w.owners(w.large)[w.large] != w.id {
		w.orderMove(w.large, w.id)
		return false
	}
	return m.GetReady() && m.GetByAutopilot()
}

// switchOff checks that the autopilot leaves no copy of its own behind, and has touched nothing else.
func (w warmGroup) switchOff() {
	w.insistOn("autopilot", "off")
	w.holds(!w.moveOf(w.large).GetStaged(), Commands, "the autopilot is off, and has kept its copy of %s", w.large)
	m := w.moveOf(w.foreign)
	w.holds(m.GetReady() && !m.GetByAutopilot(), Commands, "the operator's copy of %s is no longer ready: %v", w.foreign, m)
	w.holds(w.owners(w.pinned)[w.pinned] == w.id, Commands, "%s is pinned, and has moved", w.pinned)
}
