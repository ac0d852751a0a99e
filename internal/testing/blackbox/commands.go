package blackbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/testing/blackbox/testservice"
)

// freshServices is the most that a run deploys while it has faults.
const freshServices = 300

// A commandKey is the key of a context's value that is sent as Idempotency-Key.
type commandKey struct{}

// command exports, upgrades and deploys services, until stop is done.
func (r *run) command(stop context.Context) {
	var all sync.WaitGroup
	for _, anchor := range r.byKind[kindAnchor] {
		all.Go(func() { r.exportSome(stop, anchor) })
	}
	all.Go(func() { r.exportSome(stop, r.byKind[kindWitness][2:]...) })
	all.Go(func() { r.upgradeWithKeys(stop) })
	all.Go(func() { r.deployFresh(stop) })
	all.Go(func() { r.lookAround(stop) })
	all.Wait()
}

var stackLine = regexp.MustCompile(`\.go:\d+ \+0x`)

// lookAround runs the commands with which an operator watches the grid, in whatever state that is. They may fail, but not
// crash, and what they print with --json must be JSON.
func (r *run) lookAround(stop context.Context) {
	witness := r.byKind[kindWitness][0]
	commands := [][]string{{"status"}, {"status", "0"}, {"top"}, {"top", "--by", "refused"}, {"slow", witness}, {"moves"}, {"moves", "1"}, {"services"}, {"audit"}}
	for rng := r.random("looks"); len(commands) > 0 && sleep(stop, upTo(rng, 2*time.Second)); {
		i, asJSON := rng.IntN(len(commands)), rng.IntN(2) == 0
		stdout, err := r.meridianUntil(stop, commands[i], "--timeout", spell, fmt.Sprint("--json=", asJSON))
		if err != nil && stackLine.MatchString(err.Error()) || err == nil && asJSON && !json.Valid([]byte(stdout)) {
			r.broken(Commands, "%v crashed, or printed no JSON: %v, %.200q", commands[i], err, stdout)
			commands = slices.Delete(commands, i, i+1) // it would flood the report
		}
	}
}

func (r *run) exportSome(stop context.Context, addresses ...string) {
	for rng := r.random("exports of " + addresses[0]); sleep(stop, upTo(rng, time.Second)); {
		r.export(stop, pick(rng, r.api), pick(rng, addresses))
	}
}

// export reports whether an export of a witness is complete. If so it records it, and checks that its entries lead up to its head.
func (r *run) export(ctx context.Context, api apiv1connect.GridClient, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	e := Export{Service: address, Sent: r.now(), Head: testservice.Receipt{}.String()}
	stream, err := api.Export(ctx, connect.NewRequest(&apiv1.ExportRequest{Address: address, DataOnly: true}))
	if err != nil {
		return false // one that fails shows nothing
	}
	defer stream.Close()
	var chain testservice.Receipt
	for stream.Receive() && stream.Msg().GetEnd() == nil {
		for page := stream.Msg().GetPage(); len(page) > 0; {
			var key, value []byte
			if key, value, page = cutPair(page); string(key) == "head" {
				e.Head = string(value)
			} else if entry, err := testservice.ParseEntry(string(value)); key[0] == 'e' && err == nil {
				chain = chain.After(entry)
			}
		}
	}
	if stream.Err() != nil || stream.Msg().GetEnd() == nil {
		return false
	}
	e.Ended = r.now()
	if !r.Steady && chain.String() != e.Head {
		r.broken(Whole, "the entries of an export lead to %v: %+v", chain, e)
	}
	r.write(func(rec *Record) { rec.Exports = append(rec.Exports, e) })
	return true
}

// cutPair reads the first pair of an export's page: two lengths, the key after one byte of the grid's, and the value.
func cutPair(page []byte) (key, value, rest []byte) {
	keyBytes, n := binary.Uvarint(page)
	valueBytes, m := binary.Uvarint(page[n:])
	page = page[n+m:]
	return page[1:keyBytes], page[keyBytes : keyBytes+valueBytes], page[keyBytes+valueBytes:]
}

// upgradeWithKeys upgrades a service, and then sends a copy of an earlier upgrade, as a gateway that had been paused
// would. The copy must get the first one's answer, and leave the newer code in place.
func (r *run) upgradeWithKeys(stop context.Context) {
	address := r.byKind[kindBulk][0]
	type answer struct {
		version uint64
		refusal connect.Code // for full disks, or a group that is down
	}
	var answers []answer
	upgrade := func(n int) answer {
		ctx := context.WithValue(stop, commandKey{}, fmt.Sprint("upgrade-", n))
		sent := r.now()
		resp, err := invoke(ctx, r, apiv1connect.GridClient.Upgrade, &apiv1.UpgradeRequest{Address: address, Module: &apiv1.Module{Hash: r.versions[n%2]}})
		if first := n == len(answers); first && err != nil && !r.refusedForSpace(err, sent) && !r.refusedForOutage(err, sent) && stop.Err() == nil {
			r.broken(Recovery, "upgrade %d of %s failed: %v", n, address, err)
		}
		if err != nil {
			return answer{refusal: connect.CodeOf(err)}
		}
		return answer{version: resp.GetVersion()}
	}
	for rng, module := r.random("keys"), r.versions[0]; sleep(stop, upTo(rng, 2*time.Second)); {
		n, earlier := len(answers), rng.IntN(len(answers)+1)
		if answers = append(answers, upgrade(n)); answers[n].refusal == 0 {
			module = r.versions[n%2]
		}
		again := upgrade(earlier)
		where, err := invoke(stop, r, apiv1connect.GridClient.Where, &apiv1.WhereRequest{Address: address})
		switch {
		case err != nil || stop.Err() != nil:
		case again != answers[earlier]:
			r.broken(Decisions, "upgrade %d was answered with %+v, and its copy with %+v", earlier, answers[earlier], again)
		case !bytes.Equal(where.Service.Module, module):
			r.broken(Decisions, "a copy of upgrade %d undid upgrade %d of %s", earlier, n, address)
		default:
			r.write(func(*Record) { r.report.LateCopies++ })
		}
	}
}

// refusedForSpace reports whether a command was refused for full disks, and some have been filled since it was sent.
func (r *run) refusedForSpace(err error, sent time.Duration) (yes bool) {
	r.write(func(rec *Record) {
		yes = connect.CodeOf(err) == connect.CodeResourceExhausted && (Period{sent, r.now()}).overlapsAny(rec.FullDisks)
	})
	return yes
}

// refusedForOutage reports whether an upgrade on group 0 was refused for want of that group, and for 10 s of its
// wait the probe there has been without an answer, or a scenario has kept the group from hearing the registry.
func (r *run) refusedForOutage(err error, sent time.Duration) (yes bool) {
	r.write(func(rec *Record) {
		long := func(p Period) bool { return min(p.To, r.now())-max(p.From, sent) > outcomeLimit }
		yes = slices.ContainsFunc(rec.Unheard, long) || slices.ContainsFunc(rec.Calls, func(c *Call) bool {
			return c.Client == HTTPProbe && c.Service == r.byKind[kindAnchor][0] && long(Period{c.sent(), c.end()})
		})
	})
	return yes && connect.CodeOf(err) == connect.CodeFailedPrecondition
}

// unheard records that a group can't hear the registry from now until heard is called, if it is the one that is upgraded.
func (t *target) unheard() (heard func()) {
	if t.id != 0 {
		return func() {}
	}
	var i int
	t.write(func(rec *Record) { i, rec.Unheard = len(rec.Unheard), append(rec.Unheard, Period{t.now(), never}) })
	return func() { t.write(func(rec *Record) { rec.Unheard[i].To = t.now() }) }
}

// planApart enters services in the record that are yet to be deployed, and that no other client knows of.
func (r *run) planApart(kind string, count int) {
	known := len(r.addresses)
	r.plan(kind, count)
	r.addresses = r.addresses[:known]
}

// deployFresh deploys services, and at once has each called by a client and from every group.
func (r *run) deployFresh(stop context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for rng := r.random("deploys"); r.report.Deploys < freshServices && sleep(stop, upTo(rng, 4*time.Second)); {
		address := r.byKind[kindFresh][r.report.Deploys]
		service := &apiv1.NewService{Address: address, Group: proto.Uint32(r.record.Services[address].Home)}
		q := &apiv1.DeployRequest{Key: fmt.Sprint("deploy-", r.asked.Add(1)), Module: &apiv1.Module{Hash: r.versions[0]}, Services: []*apiv1.NewService{service}}
		sent := r.now()
		if _, err := invoke(r.alive, r, apiv1connect.GridClient.Deploy, q); r.refusedForSpace(err, sent) {
			continue
		} else if err != nil {
			r.broken(Recovery, "deploying %s failed: %v", address, err)
			return
		}
		r.write(func(*Record) { r.report.Deploys++ })
		for _, callee := range append(slices.Clone(r.byKind[kindAnchor]), address) {
			name := callee + ".greets." + address
			c := &Call{ID: name, Service: callee, Method: "relay", Args: address + " 1 note", Session: name, Number: 1}
			calls.Go(func() { (&session{run: r}).insist(c, r.random(name), time.Now()) })
		}
	}
}

// exportLedger returns the entries that a witness has now.
func (t *target) exportLedger(address string) (entries []testservice.Entry) {
	var pairs map[string][]byte
	t.holds(t.await(waitLimit, func() bool { pairs, _ = t.readPairs(address); return pairs != nil }), Progress, "%s can't be exported", address)
	for {
		entry, err := testservice.ParseEntry(string(pairs[testservice.Key("e", len(entries)+1)]))
		if err != nil {
			return entries
		}
		entries = append(entries, entry)
	}
}
