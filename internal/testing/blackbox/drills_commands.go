package blackbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/blackbox/testservice"
)

// This file has the drills that use the command line.

// meridian runs a command with all gateways to choose from, and returns what it printed.
func (r *run) meridian(args ...any) (string, error) { return r.meridianUntil(r.alive, args...) }

// meridianUntil kills the command when ctx is done.
func (r *run) meridianUntil(ctx context.Context, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	var words []string
	binary := r.Binary
	for _, arg := range args {
		switch arg := arg.(type) {
		case program:
			binary = string(arg)
		case []string:
			words = append(words, arg...)
		default:
			words = append(words, fmt.Sprint(arg))
		}
	}
	first := int(r.asked.Add(1)) % len(r.gateways)
	cmd := exec.CommandContext(ctx, binary, words...)
	cmd.Dir = r.Dir
	cmd.Env = append(os.Environ(), "MERIDIAN_DIR="+r.grid.Dir(), "MERIDIAN_TOKEN="+r.grid.Token(), "MERIDIAN_ENDPOINT="+strings.Join(slices.Concat(r.gateways[first:], r.gateways[:first]), ","))
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("meridian %s: %w: %q", strings.Join(words, " "), err, stderr.Bytes()[max(0, stderr.Len()-400):])
	}
	return strings.TrimSpace(string(stdout)), err
}

// insistOn runs a command until it exits with 0, as it must in the end.
func (t *target) insistOn(args ...any) (stdout string, ok bool) {
	var err error
	ok = t.await(waitLimit, func() bool {
		if stdout, err = t.meridian(args...); err != nil {
			t.logf("%s:   %v", t.name, err)
		}
		return err == nil
	})
	return stdout, t.holds(ok, Progress, "a command never succeeded: %v", err)
}

// fails runs a command that must not exit with 0.
func (t *target) fails(why string, args ...any) {
	stdout, err := t.meridian(args...)
	t.holds(err != nil, Commands, "%v exited with 0, though %s: %s", args, why, stdout)
}

// get returns the status and the body of a page, or 0 if there is no answer.
func (r *run) get(url string) (int, string) {
	ctx, cancel := context.WithTimeout(r.alive, outcomeLimit)
	defer cancel()
	q, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	resp, err := r.http.Do(q)
	if err != nil {
		return 0, ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(body)
}

// try makes one request to a service that is not in the record.
func (r *run) try(ctx context.Context, gateway int, address, method, body string) Attempt {
	return r.post(ctx, request{gateway: r.gateways[gateway], service: address, method: method, body: body, timeout: spell})
}

// audit returns the trail, newest first.
func (t *target) audit() []*apiv1.AuditRecord {
	trail, err := invoke(t.alive, t.run, apiv1connect.GridClient.Audit, &apiv1.AuditRequest{Limit: 10_000})
	t.holds(err == nil, Recovery, "the audit trail can't be read: %v", err)
	return trail.GetRecords()
}

// exitCodes runs commands with short timeouts while whole groups fail. Any may fail. One that exits with 0 must
// have done all that it was asked, and no more than once.
func exitCodes(t *target) {
	pawns := t.deployCrowd(4, t, t.next())
	if pawns == nil {
		return
	}
	t.chatter(pawns, 40)
	var mu sync.Mutex
	exits := map[string]int{}
	succeeds := func(args ...any) (string, bool) {
		stdout, err := t.meridian(append(args, "--timeout", 500*time.Millisecond<<(t.asked.Add(1)%5))...)
		mu.Lock()
		defer mu.Unlock()
		exits[fmt.Sprint(args[0], map[bool]string{false: " failed"}[err == nil])]++
		return stdout, err == nil
	}
	call := func() {
		c := &Call{ID: fmt.Sprint("command.", t.asked.Add(1)), Service: pawns[t.asked.Load()%4], Method: "note", Attempts: []Attempt{{Sent: t.now(), Result: Doubt}}}
		var reply struct {
			Group, Epoch uint32
			Reply        string
		}
		if stdout, ok := succeeds("call", c.Service, "note", c.ID+" 0", "--json"); ok {
			t.holds(json.Unmarshal([]byte(stdout), &reply) == nil, Commands, "a call printed %q", stdout)
			c.Attempts[0] = Attempt{c.sent(), t.now(), Reply, "", reply.Reply, reply.Group, reply.Epoch}
		}
		t.keep(c)
	}
	move := func() {
		pair, to := pawns[:2], t.id
		if t.awaitRest(pair...); t.owners(pair...)[pair[0]] == to {
			to = t.next().id
		}
		// One that has failed may still take effect, and would then take a service back. So its key is sent until that is settled.
		key := fmt.Sprint("command-", t.asked.Add(1))
		if _, ok := succeeds("move", pair, "--to", to, "--key", key); ok {
			owners := t.owners(pair...)
			t.holds(owners[pair[0]] == to && owners[pair[1]] == to, Commands, "a move to group %v exited with 0, and left %v", to, owners)
		} else {
			_, _ = invoke(t.alive, t.run, apiv1connect.GridClient.Order, &apiv1.OrderRequest{Key: key,
				Moves: []*apiv1.Placement{{Address: pair[0], Group: uint32(to)}, {Address: pair[1], Group: uint32(to)}}})
		}
	}
	life := func() { t.liveAndDie(succeeds) }
	stop, cancel := context.WithCancel(t.alive)
	var all sync.WaitGroup
	for _, command := range []func(){call, move, life, life} {
		all.Go(func() {
			for sleep(stop, 200*time.Millisecond) {
				command()
			}
		})
	}
	t.amid(majorFaults, func() bool { return sleep(t.alive, time.Second) })
	each := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return !slices.ContainsFunc([]string{"call", "move", "deploy", "pin", "upgrade", "delete"}, func(name string) bool { return exits[name] == 0 })
	}
	t.holds(t.await(waitLimit, each), Progress, "some command never succeeded")
	cancel()
	all.Wait()
	t.logf("%s:   commands: %s", t.name, tally(exits))
}

// liveAndDie deploys two counters, and pins, upgrades and deletes one, for as long as each command succeeds.
func (t *target) liveAndDie(succeeds func(args ...any) (string, bool)) {
	name := fmt.Sprint("brief-", t.asked.Add(1), "-")
	a, b := name+"a", name+"b"
	row := func() *apiv1.Service {
		where, _ := invoke(t.alive, t.run, apiv1connect.GridClient.Where, &apiv1.WhereRequest{Address: a})
		return where.GetService()
	}
	answers := func(method, body string) (last Attempt) {
		t.await(waitLimit, func() bool { last = t.try(t.alive, 0, a, method, body); return last.isLast() })
		return last
	}
	_, ok := succeeds("deploy", "counter.wasm", "--address", a+","+b)
	if owners := t.owners(a, b); !t.holds(len(owners) == 2 || len(owners) == 0 && !ok, Commands, "deploy succeeded: %v, and made %v", ok, owners) || !ok {
		return
	}
	got := answers("get", "")
	t.holds(got.Result == Reply, Commands, "%s was deployed, and a call got %+v", a, got)
	if _, ok := succeeds("pin", a); !ok || !t.holds(row().GetPinned(), Commands, "pin exited with 0, and left %v", row()) {
		return
	}
	if _, ok := succeeds("upgrade", "module.wasm", "--address", a); !ok {
		return
	}
	got = answers("peek", "") // which only the new code has
	t.holds(got.Result == Reply && bytes.Equal(row().GetModule(), t.versions[0]), Commands, "upgrade exited with 0, and left %v, which answers %+v", row(), got)
	if _, ok := succeeds("delete", a, b); !ok {
		return
	}
	got = answers("note", "late 0")
	t.holds(got.Result != Reply && len(t.owners(a, b)) == 0, Commands, "delete exited with 0, and a call got %+v", got)
	done := map[string]int{}
	for _, record := range t.audit() {
		if strings.Contains(record.Detail, a) && record.Subject != "" && record.Token != "" {
			done[record.Action]++
		}
	}
	t.holds(maps.Equal(done, map[string]int{"deploy": 1, "pin": 1, "upgrade": 1, "delete": 1}), Commands, "the audit trail has %v for %s", done, a)
}

// exportAndImport exports a moving witness that is being written, and imports the file, while whole groups fail. The first
// imports are killed. No call may see the copy before it is whole, and it must be the original as of one moment of the export.
func exportAndImport(t *target) {
	original := t.byKind[kindWitness][0]
	t.interruptAmid(majorFaults, func(interrupt func(func() bool, ...any)) bool {
		twin := fmt.Sprint("import-", t.asked.Add(1))
		file := filepath.Join(t.Dir, twin)
		defer os.Remove(file)
		t.must(os.WriteFile(file, []byte("old"), 0o600))
		var e Export
		exported := t.await(waitLimit, func() bool {
			e = Export{Service: original, Sent: t.now()}
			_, err := t.meridian("export", original, file, "--data-only")
			text, _ := os.ReadFile(file)
			t.holds((err == nil) == (string(text) != "old"), Commands, "an export ended with %v, and left %d bytes", err, len(text))
			e.Ended = t.now()
			return err == nil
		})
		whole, _ := os.ReadFile(file)
		if !t.holds(exported, Progress, "no export succeeded") {
			return false
		}
		flipped, at := slices.Clone(whole), t.rng.IntN(len(whole))
		flipped[at] ^= 1 << t.rng.IntN(8)
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			t.must(os.WriteFile(file, damaged, 0o600))
			t.fails(fmt.Sprint("its file was damaged at ", at), "import", file, "--address", twin)
		}
		t.holds(len(t.owners(twin)) == 0, Commands, "a damaged file has used up the address %s", twin)
		t.must(os.WriteFile(file, whole, 0o600))

		stop, cancel := context.WithCancel(t.alive)
		var reader sync.WaitGroup
		seen := map[string]bool{}
		reader.Go(func() {
			for sleep(stop, probeGap) {
				if a := t.try(stop, 0, twin, "peek", ""); a.Result == Reply {
					seen[a.Body] = true
				}
			}
		})
		interrupt(func() bool { return len(t.owners(twin)) > 0 }, "import", file, "--address", twin)
		_, ok := t.insistOn("import", file, "--address", twin)
		cancel()
		reader.Wait()
		if !ok {
			return false
		}
		var pairs map[string][]byte
		t.holds(t.await(waitLimit, func() bool { pairs, _ = t.readPairs(twin); return pairs != nil }), Progress, "%s can't be exported", twin)
		e.Head = string(pairs["head"])
		delete(seen, e.Head)
		t.holds(len(seen) == 0, Whole, "calls saw %s with the heads %v, and it has %s", twin, seen, e.Head)
		t.checkPairs(original, pairs)
		t.write(func(rec *Record) { rec.Exports = append(rec.Exports, e) })
		t.logf("%s:   %s has %d keys", t.name, twin, len(pairs))
		_, _ = t.meridian("delete", twin) // to save space
		return true
	})
}

// interruptAmid is amid for work that interrupts a command. If each has ended too soon, it goes on without the faults.
func (t *target) interruptAmid(names []string, work func(interrupt func(begun func() bool, args ...any)) bool) {
	ok, hit := true, false
	round := func() bool {
		ok = work(func(begun func() bool, args ...any) { hit = t.interrupt(begun, args...) || hit })
		return ok
	}
	t.amid(names, round)
	for tries := 0; ok && !hit && tries < 20; tries++ {
		round()
	}
	t.aimed(hit || !ok, "no command was interrupted")
}

// interrupt kills a command soon after it has begun its work, and reports whether it was still running.
func (t *target) interrupt(begun func() bool, args ...any) (killed bool) {
	ctx, kill := context.WithCancel(t.alive)
	var command sync.WaitGroup
	command.Go(func() {
		_, err := t.meridianUntil(ctx, args...)
		exit, failed := errors.AsType[*exec.ExitError](err)
		killed = failed && !exit.Exited()
		t.logf("%s:   the %v that was to be interrupted ended with: %v", t.name, args[0], err)
		kill()
	})
	for !begun() && sleep(ctx, 5*time.Millisecond) {
	}
	sleep(ctx, upTo(t.rng, 100*time.Millisecond>>t.rng.IntN(4)))
	kill()
	command.Wait()
	return killed
}

// readPairs exports a service through the API. It returns nil if that fails.
func (r *run) readPairs(address string) (map[string][]byte, *apiv1.ExportEnd) {
	ctx, cancel := context.WithTimeout(r.alive, healingLimit)
	defer cancel()
	stream, err := r.api[0].Export(ctx, connect.NewRequest(&apiv1.ExportRequest{Address: address, DataOnly: true}))
	if err != nil {
		return nil, nil
	}
	defer stream.Close()
	for pairs := map[string][]byte{}; stream.Receive(); {
		if end := stream.Msg().GetEnd(); end != nil {
			return pairs, end
		}
		for page := stream.Msg().GetPage(); len(page) > 0; {
			var key, value []byte
			key, value, page = cutPair(page)
			pairs[string(key)] = value
		}
	}
	return nil, nil
}

// checkPairs checks that the entries of a witness's copy lead up to its head, and that its ballast is as they left it.
func (t *target) checkPairs(original string, pairs map[string][]byte) {
	if t.Steady {
		return // its first entries are gone
	}
	var chain testservice.Receipt
	versions := make([]int, t.record.Services[original].Blocks)
	for {
		entry, err := testservice.ParseEntry(string(pairs[testservice.Key("e", chain.Position+1)]))
		if err != nil {
			break
		}
		chain = chain.After(entry)
		block, version := testservice.Churn(chain, len(versions))
		versions[block] = version
	}
	t.holds(chain.String() == string(pairs["head"]), Whole, "the entries of an import lead to %v, and its head is %s", chain, pairs["head"])
	for block, version := range versions {
		value, ok := pairs[testservice.Key("b", block)]
		if !t.holds(ok == (version != testservice.Absent) && (!ok || bytes.Equal(value, testservice.Block(original, block, version))), Whole, "block %d of an import lacks version %d", block, version) {
			return
		}
	}
}

// plans saves a plan, carries it out with an interruption, takes an order back, and tries a plan that is out of date.
func plans(t *target) {
	pawns, here, there := t.deployCrowd(12, t), t.id, t.next().id
	if pawns == nil {
		return
	}
	t.chatter(pawns, 60)
	file := fmt.Sprint("plan-", t.asked.Add(1))
	count := func(group grid.GroupID) (n int) {
		t.awaitRest(pawns...)
		for _, owner := range t.owners(pawns...) {
			if owner == group {
				n++
			}
		}
		return n
	}
	// gather leaves all the services on one group. It tells whether one order did that.
	gather := func(group grid.GroupID) (order uint64) {
		t.holds(t.await(waitLimit, func() bool {
			var answer struct{ Order uint64 }
			stdout, err := t.meridian("move", pawns, "--to", group, "--json")
			if err == nil && json.Unmarshal([]byte(stdout), &answer) == nil {
				order = answer.Order
			}
			return count(group) == len(pawns)
		}), Progress, "the services can't be moved to group %v", group)
		return order
	}
	t.interruptAmid(minorFaults, func(interrupt func(func() bool, ...any)) bool {
		t.insistOn("move", pawns, "--to", there, "--dry-run")
		t.insistOn("move", pawns, "--to", there, "--save", file)
		t.holds(count(here) == len(pawns), Commands, "a dry run has moved services")
		interrupt(func() bool { return slices.Contains(slices.Collect(maps.Values(t.owners(pawns...))), there) }, "move", "--plan", file)
		t.insistOn("move", "--plan", file)
		t.holds(count(there) == len(pawns), Commands, "a plan exited with 0, and left %v", t.owners(pawns...))

		if order := gather(here); order != 0 {
			_, err := t.meridian("move", "--back", order)
			t.holds(err != nil || count(there) == len(pawns), Commands, "--back exited with 0, and left %v", t.owners(pawns...))
			t.logf("%s:   order %d was taken back: %v", t.name, order, err == nil)
			gather(here)
		}

		stale := fmt.Sprintf("moves = [{address = %q, source = %d, destination = %d}, {address = %q, source = 1000, destination = %[3]d}]", pawns[0], here, there, pawns[1])
		t.must(os.WriteFile(filepath.Join(t.Dir, file), []byte(stale), 0o600))
		t.fails("the plan is out of date", "move", "--plan", file)
		t.fails("the service is there already", "move", pawns[0], "--to", here)
		return t.holds(count(here) == len(pawns), Commands, "a plan that is out of date has moved services")
	})
}

// drainAndRetire adds a group, moves busy witnesses there, and drains and retires it while it and others have faults. The
// operators' swaps go on. No call may be rejected or lost for that, and its replicas must end and stay so.
func drainAndRetire(t *target) {
	spare := t.addGroup()
	if spare == nil {
		return
	}
	pawns := t.deployCrowd(8, t, spare)
	if pawns == nil {
		return
	}
	t.chatter(pawns, 100)
	t.insistOn("pin", pawns[1])
	for _, address := range t.byKind[kindWitness][2:6] {
		t.awaitMove(t.orderMove(address, spare.id), nil) // it may be moving already
	}
	t.fails("the group has services", "retire", spare.id)
	lodgers := func() []*apiv1.Service {
		list, _ := invoke(t.alive, t.run, apiv1connect.GridClient.ListServices, &apiv1.ListServicesRequest{Group: new(uint32(spare.id))})
		return slices.DeleteFunc(list.GetServices(), func(s *apiv1.Service) bool { return s.Deleted })
	}
	spare.fault = t.fault
	t.struck = t.now()
	drained := false
	spare.amid(minorFaults, func() bool {
		if drained { // it is filled again, so that each fault meets a drain
			t.insistOn("drain", spare.id, "--undo")
			_, _ = t.meridian("move", pawns, "--to", spare.id) // some may be aborted
		}
		var stdout string
		stdout, drained = t.insistOn("drain", spare.id)
		return drained && t.holds(strings.Contains(stdout, "safe to retire") && len(lodgers()) == 0, Commands, "drain printed %q, and left %v", stdout, lodgers())
	})
	t.fails("the group is alive", "retire", spare.id, "--dead")

	// From here on the group may be gone at any moment, and with it whatever it still holds.
	t.mark(t.held, true, spare.nodes()...)
	if _, ok := t.insistOn("retire", spare.id); !ok {
		return
	}
	retired := t.now()
	spare.kill(spare.nodes()[:t.minority()+1]...)
	t.expect(Deadline{Name: "drain: calls end without the retired group", From: retired, Limit: outcomeLimit})
	spare.strike("restart", spare.nodes(), (*node).Restart)
	ended := func() bool { return !slices.ContainsFunc(spare.nodes(), (*node).Running) }
	t.holds(t.await(time.Minute+t.limit(healingLimit), ended), Commands, "replicas of the retired group still run")
	spare.strike("restart", spare.nodes(), (*node).Restart)
	t.holds(t.await(t.limit(outcomeLimit), ended), Commands, "replicas of the retired group start again")
}
