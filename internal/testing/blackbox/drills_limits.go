package blackbox

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/blackbox/testservice"
)

// This file has the drills of limits, lives and tokens.

const (
	maxBody    = 1 << 20
	earlyWait  = 5 * time.Second  // of a call, for the numbers before it
	sessionTTL = 10 * time.Minute // without a call
	tokenLimit = 5 * time.Second  // for a revoked token to end at every gateway
)

// newCall returns the first call of a new session.
func (r *run) newCall(service, method, args string) *Call {
	name := fmt.Sprint("check.", r.asked.Add(1))
	return &Call{ID: name, Service: service, Method: method, Args: args, Session: name, Number: 1}
}

// resend sends a call until it gets an answer that is not retryable, and enters each request in the record.
func (r *run) resend(c *Call, stamp time.Time) (a Attempt) {
	for rng := r.random(c.ID); sleep(r.alive, 20*time.Millisecond); {
		a = r.attempt(c, request{gateway: pick(rng, r.gateways), identity: c.identity(stamp), timeout: 8 * time.Second})
		if a.isLast() || a.Result != Doubt && !errorRules[a.Code].retryable {
			break
		}
	}
	return a
}

// oldCalls is the name of ageCalls among the faults.
const oldCalls = "old-calls"

// ageCalls runs beside all else, for 11 minutes. It resends calls to moving witnesses just before and after the end of
// the time for which any outcome is kept, and after the end of their sessions. Each must get its outcome, unless the room
// may have been needed. Judge sees an outcome that changes, and a call that runs again.
func (r *run) ageCalls() {
	var all sync.WaitGroup
	for _, address := range slices.Concat(r.byKind[kindAnchor], r.byKind[kindWitness]) {
		for _, age := range []time.Duration{outcomeTTL - 15*time.Second, outcomeTTL + 30*time.Second, sessionTTL + time.Minute} {
			all.Go(func() {
				c, stamp := r.newCall(address, "note", ""), time.Now()
				first := r.resend(c, stamp)
				sleep(r.alive, age-time.Since(stamp))
				a := r.resend(c, stamp)
				r.logf("%s: a resend to %s after %v got %s %s", oldCalls, address, age, a.Result, a.Code)
				if first.Result.isOutcome() && !a.Result.isOutcome() && r.alive.Err() == nil && !r.mayNeedRoom(address) {
					r.broken(OneOutcome, "an outcome was dropped, though there was room for it: %v", c)
				}
			})
		}
		all.Go(func() {
			first, stamp := r.newCall(address, "note", ""), time.Now()
			r.resend(first, stamp)
			sleep(r.alive, sessionTTL-time.Minute-time.Since(stamp))
			second := &Call{ID: first.ID + "/2", Service: address, Method: "note", Session: first.Session, Number: 2}
			a, stamp := Attempt{}, time.Now()
			for a = r.resend(second, stamp); a.Code == "bad_stamp" && r.alive.Err() == nil; { // while clocks are wrong
				a = r.resend(second, stamp)
			}
			if a.Code == "unknown_session" {
				if a.Ended-first.sent() < sessionTTL {
					r.broken(Limits, "a session was forgotten early: %v, and then %v", first, second)
				}
				r.write(func(*Record) { second.Session = "" }) // it was held up for too long, and is owed no outcome
			}
		})
	}
	all.Wait()
}

// mayNeedRoom reports whether disks have been filled, or a service may have had more unacknowledged outcomes than it keeps.
func (r *run) mayNeedRoom(address string) (yes bool) {
	const kept, perOutcome = 16 << 20, 256 // a receipt with its key
	r.write(func(rec *Record) {
		size := 0
		for _, c := range rec.Calls {
			if c.Service == address && !c.Acknowledges {
				if size += perOutcome; c.Method == "shout" {
					size += maxBody
				}
			}
		}
		yes = size > kept || len(rec.FullDisks) > 0
	})
	return yes
}

// edges tries the limits of calls and commands from both sides, with no fault but the usual moves.
func edges(t *target) {
	t.struck = t.now()
	pawns := t.deployCrowd(2, t, t.next())
	if pawns == nil {
		return
	}
	t.edgesOfCalls(t.byKind[kindWitness][4])
	t.edgesOfTheSandbox(pawns[1])
	t.edgesOfThePipeline()
	t.edgesOfNodes()
	t.edgesOfOrders(pawns[0], pawns[1])

	// The slowest calls of a witness that has moved may be any, but their shares must add up.
	explained := 0
	for _, address := range t.byKind[kindWitness] {
		slow, _ := invoke(t.alive, t.run, apiv1connect.GridClient.SlowCalls, &apiv1.SlowCallsRequest{Address: address})
		for _, e := range slow.GetCalls() {
			rest := e.Wait.AsDuration()
			for _, share := range e.Shares {
				rest -= share.Time.AsDuration()
			}
			explained++
			t.holds(rest.Abs() <= time.Millisecond, Commands, "the shares of a wait leave %v: %v", rest, e)
		}
	}
	t.aimed(explained > 0, "no slow call was explained")
}

func (t *target) edgesOfCalls(address string) {
	// once sends a request that is not entered in the record. If it runs, Judge finds an entry that nobody sent.
	once := func(c *Call, stamp time.Time, body string) Attempt {
		return t.post(t.alive, request{gateway: pick(t.rng, t.gateways), service: address, method: c.Method, body: body, identity: c.identity(stamp), timeout: waitLimit})
	}

	c, stamp := t.newCall(address, "note", ""), time.Now()
	first := t.resend(c, stamp)
	other := *c
	other.Method = "fail"
	again := once(&other, stamp, "another 0")
	t.holds(again.Result == Reply && again.Body == first.Body, OneOutcome, "a resend with another method got %+v, and not %+v", again, first)

	early := t.newCall(address, "note", "")
	early.Number, stamp = 2, time.Now()
	a := once(early, stamp, "early 0")
	waited := time.Since(stamp)
	t.holds((a.Code == "gap" || a.Code == "unknown_session") && waited > earlyWait-clockError && waited < earlyWait+t.limit(outcomeLimit),
		Limits, "an early call got %+v after %v", a, waited)

	margin := 15 * time.Second
	for _, offset := range []time.Duration{time.Minute - margin, -outcomeTTL + 2*margin} {
		c := t.newCall(address, "note", "")
		t.holds(t.resend(c, time.Now().Add(offset)).Result == Reply, Limits, "a call whose stamp was %v off didn't run: %v", offset, c)
	}
	for _, offset := range []time.Duration{time.Minute + 2*margin, -outcomeTTL - margin} {
		a := once(t.newCall(address, "note", ""), time.Now().Add(offset), "stamped 0")
		t.holds(a.Code == "bad_stamp" || a.Result == Expired, Limits, "a call whose stamp was %v off got %+v", offset, a)
	}

	c = t.newCall(address, "carry", "")
	c.Args = fmt.Sprint(maxBody - len(c.ID+" 0 "))
	t.holds(t.resend(c, time.Now()).Result == Reply, Limits, "a body of 1 MiB didn't pass: %v", c)
	a = once(t.newCall(address, "carry", ""), time.Now(), "large 0 "+string(testservice.Payload(maxBody+1-len("large 0 "))))
	t.holds(a.Code == "too_large", Limits, "a body of 1 MiB and a byte got %+v", a)
	c = t.newCall(address, "shout", fmt.Sprint(maxBody))
	t.holds(t.resend(c, time.Now()).Result == Reply, Limits, "a reply of 1 MiB didn't pass: %v", c)
	a = once(t.newCall(address, "shout", ""), time.Now(), fmt.Sprint("loud 0 ", maxBody+1))
	t.holds(a.Result == Reject, Limits, "a reply of 1 MiB and a byte gave %s", a.Result)

	for _, method := range []string{"outcome", "fire"} { // which only the grid may run
		a := once(t.newCall(address, method, ""), time.Now(), "forged 0")
		t.holds(a.Result == Reject, Access, "a call of %q got %+v", method, a)
	}
}

func (t *target) edgesOfTheSandbox(address string) {
	once := func(method string) Attempt {
		return t.post(t.alive, request{gateway: t.gateways[0], service: address, method: method, body: method + " 0", timeout: waitLimit})
	}
	for range 3 {
		a := once("pry")
		t.holds(a.Result == Reply && a.Body == "", Access, "a service that pries got %+v", a)
	}
	for _, method := range []string{"gorge", "sink"} { // Judge would find their entries
		a := once(method)
		t.holds(a.Result == Reject, Limits, "%s got %+v", method, a)
	}
	_, err := invoke(t.alive, t.run, apiv1connect.GridClient.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("\x00asm, but no module")}})
	t.holds(connect.CodeOf(err) == connect.CodeInvalidArgument, Limits, "a bad module got %v", err)

	q, _ := http.NewRequestWithContext(t.alive, http.MethodPost, t.gateways[0]+"/v1/call/"+address+"/peek", nil)
	if resp, err := t.http.Do(q); t.holds(err == nil, Progress, "a read failed: %v", err) {
		defer resp.Body.Close()
		t.holds(resp.Header.Get("Content-Type") == "application/octet-stream" && resp.Header.Get("X-Content-Type-Options") == "nosniff",
			Access, "a reply has the headers %v", resp.Header)
	}
}

// edgesOfThePipeline opens one by hand. It must send frames while it is idle, and close on a damaged one.
func (t *target) edgesOfThePipeline() {
	conn, err := net.Dial("tcp", strings.TrimPrefix(t.gateways[0], "http://"))
	if !t.holds(err == nil, Progress, "the gateway can't be reached: %v", err) {
		return
	}
	defer conn.Close()
	fmt.Fprintf(conn, "GET /v1/pipeline HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: meridian-pipeline/2\r\n\r\n", t.grid.Token())
	t.must(conn.SetDeadline(time.Now().Add(t.limit(outcomeLimit))))
	in := bufio.NewReader(conn)
	resp, err := http.ReadResponse(in, nil)
	if !t.holds(err == nil && resp.StatusCode == http.StatusSwitchingProtocols, Limits, "a pipeline was not opened: %v %v", resp, err) {
		return
	}
	t.must(conn.SetDeadline(time.Now().Add(2*time.Second + t.limit(time.Second))))
	_, err = io.ReadFull(in, make([]byte, 4*8))
	t.holds(err == nil, Limits, "an idle pipeline has not sent four frames in 2 s: %v", err)
	t.must(conn.SetDeadline(time.Now().Add(t.limit(failoverLimit))))
	_, _ = conn.Write([]byte{1, 0, 0, 0, 1, 2, 3, 4, 0}) // whose checksum is wrong
	_, err = io.Copy(io.Discard, in)
	t.holds(!errors.Is(err, os.ErrDeadlineExceeded), Limits, "a pipeline stays open after a damaged frame")
}

// edgesOfNodes connects to a replica with no certificate, and reads the modes of the grid's secrets.
func (t *target) edgesOfNodes() {
	var config struct{ Listen string }
	text, err := os.ReadFile(filepath.Join(t.grid.Dir(), "nodes", fmt.Sprint(t.id, "-0"), "node.json"))
	if !t.aimed(json.Unmarshal(text, &config) == nil, "a node's address can't be read: %v", err) {
		return
	}
	raw, err := net.Dial("tcp", config.Listen)
	if !t.aimed(err == nil, "a node can't be reached: %v", err) {
		return
	}
	defer raw.Close()
	t.must(raw.SetDeadline(time.Now().Add(t.limit(outcomeLimit))))
	_, err = tls.Client(raw, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1))
	t.holds(err != nil && !errors.Is(err, os.ErrDeadlineExceeded), Access, "a node doesn't turn away a stranger: %v", err)

	secrets := 0
	t.must(filepath.WalkDir(t.grid.Dir(), func(path string, d fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{"node.pem", "token.key", "operator.token", "admin.secret", "grid.json"}, d.Name()) {
			if info, err := d.Info(); err == nil {
				secrets++
				t.holds(info.Mode().Perm()&0o077 == 0, Access, "%s has the mode %v", path, info.Mode())
			}
		}
		return nil // a file may be gone by now
	}))
	t.aimed(secrets > t.Replicas, "only %d secrets were found", secrets)
}

// edgesOfOrders is given two idle services: one on the target, and one on the next group.
func (t *target) edgesOfOrders(here, there string) {
	order := func(q *apiv1.OrderRequest) *apiv1.OrderResponse {
		answer, err := invoke(t.alive, t.run, apiv1connect.GridClient.Order, q)
		t.holds(err == nil, Recovery, "the order %v failed: %v", q, err)
		return answer
	}
	refused := &apiv1.OrderRequest{Key: here, Moves: []*apiv1.Placement{{Address: here, Group: uint32(t.id)}}}
	t.holds(len(order(refused).GetMoves()) == 0, Decisions, "%s was moved to where it is", here)

	t.write(func(rec *Record) { rec.Services[here].Blocks = 1024 })
	t.must(t.endow(here, t.record.Services[here]))
	t.confirm(here, "note", "")
	m := t.orderMoveAt(here, t.next().id, 1<<10)
	swap := order(&apiv1.OrderRequest{Key: there, Swaps: []*apiv1.Swap{{A: there, B: here}}})
	t.holds(m != nil && len(swap.GetMoves()) == 0, Decisions, "a swap with a service that is moving gave %v", swap)
	_, _ = invoke(t.alive, t.run, apiv1connect.GridClient.Cancel, &apiv1.CancelRequest{Ids: []uint64{m.GetId()}})
	t.fails("its move was aborted", "moves", "--order", m.GetOrder(), "--wait")

	m = t.awaitMove(t.orderMove(here, t.next().id), nil)
	_, end := t.readPairs(here)
	t.logf("%s:   the receipt is %v, and the export's end %v", t.name, m.GetReceipt(), end)
	t.holds(m.GetReceipt() != nil && m.Receipt.Keys >= end.GetKeys() && m.Receipt.Bytes >= end.GetBytes() && end.GetKeys() > 0, Whole,
		"a receipt is %v, and an export of the idle service has %v", m.GetReceipt(), end)
	t.holds(len(order(refused).GetMoves()) == 0, Decisions, "an order that was refused moved %s when its key came again", here)

	gone, free := fmt.Sprint("gone-", t.asked.Add(1)), fmt.Sprint("free-", t.asked.Add(1))
	t.insistOn("deploy", "counter.wasm", "--address", gone)
	t.insistOn("delete", gone)
	for _, taken := range []string{gone, here} {
		q := &apiv1.DeployRequest{Module: &apiv1.Module{Hash: t.versions[0]}, Services: []*apiv1.NewService{{Address: free}, {Address: taken}}}
		_, err := invoke(t.alive, t.run, apiv1connect.GridClient.Deploy, q)
		t.holds(err != nil && len(t.owners(free, gone)) == 0, Commands, "a deploy with the address %s ended with %v, and made %v", taken, err, t.owners(free, gone))
	}
}

// tokens issues, uses and revokes tokens while replicas and gateways fail. Then it restarts a gateway with the registry down.
func tokens(t *target) {
	anchor := t.byKind[kindAnchor][t.id]
	issue := func(subject string, flags ...string) context.Context {
		secret, _ := t.insistOn("token", "create", subject, flags)
		return context.WithValue(t.alive, tokenKey{}, secret)
	}
	// door returns the code with which a gateway turns a token's read away, or "" once it has let one in.
	door := func(token context.Context, gateway int) (code string) {
		t.await(waitLimit, func() bool {
			a := t.try(token, gateway, anchor, "peek", "")
			code = a.Code
			return a.Result == Reply || a.Result == Garbled || code == "unauthenticated" || code == "forbidden"
		})
		return code
	}
	var ended []context.Context
	t.amid(minorFaults, func() bool {
		token := issue("leaver")
		t.holds(door(token, 0) == "", Access, "a new token is not let in")
		pipeline, err := client.New(client.Config{Gateways: t.gateways[:1], Token: token.Value(tokenKey{}).(string), Timeout: t.limit(outcomeLimit)})
		if !t.holds(err == nil, Recovery, "the Go client can't be made: %v", err) {
			return false
		}
		defer pipeline.Close()
		_, _ = pipeline.Call(t.alive, anchor, "peek", nil) // which opens it
		t.insistOn("token", "revoke", token.Value(tokenKey{}))
		// The first gateway has no fault, but the registry may be electing a leader.
		limit := t.limit(tokenLimit + leaderLimit)
		t.holds(t.await(limit, func() bool { return door(token, 0) != "" }), Access, "a revoked token is let in after %v", limit)
		t.holds(t.await(limit, func() bool { _, err := pipeline.Call(t.alive, anchor, "peek", nil); return err != nil }), Access, "a revoked token's pipeline goes on")
		ended = append(ended, token)
		return sleep(t.alive, time.Second)
	})

	brief, issued := issue("brief", "--life", "3s"), t.now()
	t.tryRoles(issue)
	t.trySessions(issue("one"), issue("one"), issue("other"))
	t.tryRate(issue("slow", "--rate", "5"), issue("slow"))
	sleep(t.alive, issued+3*time.Second+t.limit(tokenLimit)-t.now())
	secret := t.grid.Token()
	ended = append(ended, brief, context.WithValue(t.alive, tokenKey{}, ""), context.WithValue(t.alive, tokenKey{}, secret[:len(secret)-8]+"AAAAAAAA"))
	good := issue("stayer")
	shutOut := func(when string) {
		for gateway := range t.gateways {
			t.holds(door(good, gateway) == "", Access, "gateway %d doesn't let a good token in %s", gateway, when)
			for i, token := range ended {
				code := door(token, gateway)
				t.holds(code == "unauthenticated", Access, "gateway %d answers %q to bad token %d of %d %s", gateway, code, i, len(ended), when)
			}
		}
	}
	shutOut("with no fault")
	t.stopOperators() // or a service might stay frozen
	registry, gateway, began := t.targets[t.Groups], t.grid.Group(grid.Gateways)[1], t.now()
	registry.asPartOf(t, func() { registry.kill(registry.nodes()...) })
	t.kill(gateway)
	t.restart(gateway)
	shutOut("while the registry is down")
	t.mend(append(slices.Clone(registry.nodes()), gateway)...)
	t.write(func(rec *Record) {
		rec.Faults = append(rec.Faults, Fault{gatewayFault.name, gateways, began, t.now(), t.now()})
	})
}

// tryRoles has each role ask for something of each.
func (t *target) tryRoles(issue func(string, ...string) context.Context) {
	anchor := t.byKind[kindAnchor][t.id]
	denied := func(err error) bool { return connect.CodeOf(err) == connect.CodePermissionDenied }
	for role, may := range map[string]string{"call": "call", "view": "view", "deploy": "call view deploy", "operate": "call view deploy own operate platform"} {
		token := issue("role-"+role, "--role", role)
		_, view := invoke(token, t.run, apiv1connect.GridClient.ListMoves, &apiv1.ListMovesRequest{Limit: 1})
		_, deploy := invoke(token, t.run, apiv1connect.GridClient.Deploy, &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("no module")}})
		_, own := invoke(token, t.run, apiv1connect.GridClient.Upgrade, &apiv1.UpgradeRequest{Address: anchor, Module: &apiv1.Module{Hash: t.versions[0]}})
		_, operate := invoke(token, t.run, apiv1connect.GridClient.SetAutopilot, &apiv1.SetAutopilotRequest{On: proto.Bool(false)})
		for what, refused := range map[string]bool{"view": denied(view), "deploy": denied(deploy), "own": denied(own), "operate": denied(operate),
			"call":     t.try(token, 0, anchor, "peek", "").Code == "forbidden",
			"platform": t.try(token, 0, anchor, "$none", "").Code == "forbidden",
		} {
			t.holds(refused != strings.Contains(may, what), Access, "the role %s was refused %q: %v", role, what, refused)
		}
	}
}

// trySessions sends one identity with two tokens of a subject, and with another subject's.
func (t *target) trySessions(first, second, other context.Context) {
	anchor := t.byKind[kindAnchor][t.id]
	identity := t.newCall(anchor, "peek", "").identity(time.Now())
	var heads []string
	for _, token := range []context.Context{first, second, other} {
		a := t.post(token, request{gateway: t.gateways[0], service: anchor, method: "note", body: fmt.Sprint(identity.Session, "/", len(heads), " 0"), identity: identity, timeout: waitLimit})
		if heads = append(heads, a.Body); token != second {
			t.keep(&Call{ID: fmt.Sprint(identity.Session, "/", len(heads)-1), Service: anchor, Method: "note", Attempts: []Attempt{{0, t.now(), a.Result, a.Code, a.Body, a.Group, a.Epoch}}})
		}
	}
	t.holds(heads[0] == heads[1] && heads[2] != heads[0] && heads[2] != "", Access, "two tokens of a subject, and another's, got %q for one identity", heads)
}

// tryRate exceeds one token's rate. That must be refused with Retry-After, and another token of its subject must not be.
func (t *target) tryRate(slow, other context.Context) {
	url := t.gateways[0] + "/v1/call/" + t.byKind[kindAnchor][t.id] + "/peek"
	burst := func(token context.Context) (limited int) {
		var all sync.WaitGroup
		var mu sync.Mutex
		for range 100 {
			all.Go(func() {
				q, _ := http.NewRequestWithContext(token, http.MethodPost, url, nil)
				resp, err := t.http.Do(q)
				if err != nil {
					return
				}
				_, err = io.Copy(io.Discard, resp.Body)
				t.must(errors.Join(err, resp.Body.Close()))
				if mu.Lock(); resp.StatusCode == http.StatusTooManyRequests && resp.Header.Get("Retry-After") != "" {
					limited++
				}
				mu.Unlock()
			})
		}
		all.Wait()
		return limited
	}
	limited, spared := burst(slow), burst(other)
	t.holds(limited > 0 && spared == 0, Access, "of 100 calls at once, %d were limited for a token with a rate of 5, and %d for one with none", limited, spared)
}
