//go:build slow

package e2e

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// These tests hold the rule that a fault may cost time, and never a right answer or what was saved.

func (u user) openGrid() *localgrid.Grid {
	u.Helper()
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return g
}

func (u user) toEach(nodes []*localgrid.Node, do func(*localgrid.Node) error) {
	u.Helper()
	for _, n := range nodes {
		u.must(do(n))
	}
}

func isolate(n *localgrid.Node) error { return n.Cut() }

// leaderFirst returns a group's replicas, beginning with its leader.
func (u user) leaderFirst(g *localgrid.Grid, group grid.GroupID) []*localgrid.Node {
	u.Helper()
	leader, err := g.Leader(u.Context(), group)
	u.must(err)
	others := slices.DeleteFunc(slices.Clone(g.Group(group)), func(n *localgrid.Node) bool { return n.ID == leader.ID })
	return append([]*localgrid.Node{g.Node(leader.ID)}, others...)
}

// The operator's word is true when it is given, and the group goes on. What follows is a minority of old disks, which
// a group must outlive, and does if the word is over 30 s old.
func TestTrustDisksDoesNotCoverADiskThatIsRolledBackAfterwards(t *testing.T) {
	for _, replicas := range []int{3, 7} {
		for _, later := range []time.Duration{0, 31 * time.Second} {
			t.Run(fmt.Sprintf("%d replicas, %v later", replicas, later), func(t *testing.T) {
				t.Parallel()
				u := newUser(t)
				u.run("up --detach --groups 1 --replicas %d --port 0", replicas)
				u.run("deploy hoard --address visits")
				u.prints("call visits add 1", "1")
				g, minority := u.openGrid(), replicas/2

				// A bare majority comes back from a power cut, and is vouched for. Then the others come back too.
				vouched := g.Group(0)[:minority+1]
				u.toEach(g.Group(0), (*localgrid.Node).Kill)
				u.toEach(vouched, (*localgrid.Node).Restart)
				u.waitUntil("the group asks for the operator's word", func() bool { return strings.Contains(u.run("status 0"), "trust-disks") })
				u.run("trust-disks 0 --yes")
				u.prints("call visits add 1", "2")
				u.toEach(g.Group(0), (*localgrid.Node).Restart)
				u.must(g.WaitReady(u.Context()))
				time.Sleep(later)

				// A call is confirmed without one of the replicas that heard the word, and a minority then forgets it.
				nodes := u.leaderFirst(g, 0)
				heard := slices.IndexFunc(nodes[1:], func(n *localgrid.Node) bool { return slices.Contains(vouched, n) }) + 1
				nodes[heard], nodes[replicas-1] = nodes[replicas-1], nodes[heard]
				leader, forgetful, laggards := nodes[0], nodes[1:minority+1], nodes[minority+1:]
				u.toEach(laggards, isolate)
				u.toEach(forgetful, (*localgrid.Node).CopyDisk)
				u.prints("call visits add 1", "3")
				u.must(leader.Pause())
				u.toEach(forgetful, (*localgrid.Node).Rewind)
				u.toEach(forgetful, (*localgrid.Node).Restart)
				u.toEach(laggards, (*localgrid.Node).Heal)
				if total, _, err := u.try(nil, "--timeout 10s call visits get"); err == nil && total != "3" {
					t.Errorf("the total is %s, though 3 was confirmed", total)
				}
				u.must(leader.Resume())
				u.prints("call visits get", "3")
			})
		}
	}
}

// Two old disks are a minority of seven. The two replicas that stay away have the call, and come back with it.
func TestAPowerCutAndAMinorityOfOldDisksLoseNoConfirmedCall(t *testing.T) {
	for _, old := range []int{1, 2} {
		t.Run(fmt.Sprint(old, " old"), func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups 1 --replicas 7 --port 0")
			u.run("deploy hoard --address visits")
			u.prints("call visits add 1", "1")
			nodes := u.leaderFirst(u.openGrid(), 0)
			early, laggards := nodes[:2], nodes[4:]
			u.toEach(laggards, isolate)
			u.toEach(early[:old], (*localgrid.Node).CopyDisk)
			u.prints("call visits add 1", "2")

			u.fault("kill", "0")
			u.toEach(early[:old], (*localgrid.Node).Rewind)
			u.toEach(laggards, (*localgrid.Node).Heal)
			u.toEach(slices.Concat(early, laggards), (*localgrid.Node).Restart)
			u.try(nil, "--timeout 10s call visits get") // it may wait
			u.fault("restart", "0")
			u.prints("call visits get", "2")
		})
	}
}

// The source has a sound copy when the bit flips, and the resident has nothing to do with the move.
func TestABitThatFlipsInACopyJustBeforeTheTakeoverCostsNoState(t *testing.T) {
	for _, before := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(before, " before"), func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups 2 --replicas 3 --port 0")
			u.run("deploy hoard --address mover --group 0")
			u.run("deploy hoard --address resident --group 1")
			u.prints("call resident add 1", "1")
			for i := range 160 {
				u.post("/v1/call/mover/fill", fmt.Sprint(i))
			}
			g := u.openGrid()
			c, err := client.Dial(u.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
			u.must(err)
			defer c.Close()
			move := func() *apiv1.Move {
				moves, err := c.Grid().ListMoves(u.Context(), connect.NewRequest(&apiv1.ListMovesRequest{Order: 1}))
				u.must(err)
				return moves.Msg.Moves[0]
			}
			pause := func(paused bool) {
				_, err := c.Grid().Steer(u.Context(), connect.NewRequest(&apiv1.SteerRequest{Order: 1, Paused: &paused}))
				u.must(err)
			}

			// The move is held, with its copies verified, so that the takeover follows its release within milliseconds.
			u.run("move mover --to 1 --rate 20MiB --no-wait")
			for m := move(); m.Phase < apiv1.Phase_PHASE_FOLLOWING && (m.Copied == 0 || m.Copied < m.Bytes); m = move() {
				time.Sleep(time.Millisecond)
			}
			pause(true)
			time.Sleep(4 * time.Second)
			if m := move(); m.Phase > apiv1.Phase_PHASE_FOLLOWING {
				t.Skip("the pause came too late: ", m.Phase)
			}
			// A replica that is behind the others fetches no more of a paused move.
			if behind := slices.DeleteFunc(slices.Clone(g.Group(1)), hasTable); len(behind) > 0 && len(behind) < len(g.Group(1)) {
				t.Skip("the pause came too early for replica ", behind[0].ID)
			}
			u.toEach(g.Group(1), flipABitOfTheLargestTable)
			time.Sleep(before)
			pause(false)
			u.waitUntil("the move has ended", func() bool { return move().Phase.Ended() })
			t.Log(move().Phase)

			// A restart empties the caches, so that the tables are read.
			time.Sleep(3 * time.Second)
			u.fault("kill", "1")
			u.fault("restart", "1")
			for i := range 160 {
				if n, _, err := u.try(nil, fmt.Sprint("--timeout 45s call mover count ", i)); n != "64" {
					t.Errorf("the mover has %q of 64 values: %v\n%s", n, err, u.run("status 1"))
					break
				}
			}
			u.prints("--timeout 45s call resident get", "1")
		})
	}
}

func hasTable(n *localgrid.Node) bool {
	_, size := largestTable(n)
	return size > 0
}

func largestTable(n *localgrid.Node) (largest string, size int64) {
	filepath.WalkDir(n.DataDir(), func(path string, entry fs.DirEntry, _ error) error {
		if filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil && info.Size() > size {
				largest, size = path, info.Size()
			}
		}
		return nil
	})
	return largest, size
}

func flipABitOfTheLargestTable(n *localgrid.Node) error {
	largest, size := largestTable(n)
	file, err := os.OpenFile(largest, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	b := make([]byte, 1)
	if _, err := file.ReadAt(b, size/2); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1}, size/2)
	return err
}

// A deploy "returns when they can be called". The call may wait, or the deploy may, but the address is not unknown.
func TestAServiceIsNotToldThatADeployedAddressIsUnknown(t *testing.T) {
	for name, cut := range map[string]bool{"no fault": false, "cut off from the registry": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.run("up --detach --groups 2 --replicas 3 --port 0")
			u.must(os.CopyFS(filepath.Join(u.home, "asker"), os.DirFS("testdata/asker")))
			u.run("deploy asker --address asker --group 1")
			if cut {
				u.toEach(u.openGrid().Group(1), func(n *localgrid.Node) error { return n.Cut(grid.Registry) })
			}
			u.run("deploy hoard --address visits --group 0")
			if _, body := u.post("/v1/call/asker/ask", "1m", "Meridian-Timeout", "10000"); strings.Contains(body, "unknown address") {
				t.Fatal(body)
			}
		})
	}
}

// "An order with the key of an earlier one moves nothing, and gets that one's answer."
func TestARefusedOrderMovesNothingWhenItsKeyComesAgain(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy hoard --address visits --group 0")
	u.fails("move visits --to 0 --key tuesday", "refused")
	u.run("move visits --to 1")
	u.try(nil, "move visits --to 0 --key tuesday")
	u.mentions("where visits", `"group": 1`)
}

// "UNAVAILABLE and DEADLINE_EXCEEDED mean that a change may or may not have been made. Any other error means that
// nothing was changed." A gateway that is killed resets its connections, if it has bytes that it has not read.
func TestAResetConnectionIsNotTakenToMeanThatNothingWasChanged(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy hoard --address visits --group 0")
	g := u.openGrid()
	gateway, err := url.Parse(g.Gateways()[0])
	u.must(err)

	// The proxy passes on the answer to a read, then the order and none of its answer, and resets the connection once the service has moved.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	u.must(err)
	defer listener.Close()
	c, err := client.New(client.Config{Gateways: []string{"http://" + listener.Addr().String()}, Token: g.Token()})
	u.must(err)
	defer c.Close()
	var ordering atomic.Bool
	ordered := make(chan error, 1)
	go func() {
		listed, err := c.Grid().ListMoves(u.Context(), connect.NewRequest(new(apiv1.ListMovesRequest))) // or the client would first check the address
		if err != nil {
			ordered <- err
			return
		}
		ordering.Store(true)
		order := connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "visits", Group: 1}}})
		order.Header().Set(apiv1.AsOfHeader, fmt.Sprint(listed.Msg.Sequence)) // or the client would first ask for that, and get no answer
		_, err = c.Grid().Order(u.Context(), order)
		ordered <- err
	}()
	near, err := listener.Accept()
	u.must(err)
	far, err := net.Dial("tcp", gateway.Host)
	u.must(err)
	defer far.Close()
	go io.Copy(far, near)
	go func() {
		for answer := make([]byte, 4096); ; {
			n, err := far.Read(answer)
			if err != nil || ordering.Load() {
				return
			}
			near.Write(answer[:n])
		}
	}()
	u.waitUntil("the order is taken", func() bool { return strings.Contains(u.run("moves"), "visits") })
	u.must(near.(*net.TCPConn).SetLinger(0))
	u.must(near.Close())

	if err := <-ordered; connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		t.Fatalf("the order was carried out, and the client got %v", err)
	}
}

// With no outage the senders are refused in their handlers, and every call that was accepted runs.
func TestCallsThatManyGroupsHeldThroughAnOutageAreNotRejected(t *testing.T) {
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage ", outage), func(t *testing.T) {
			u := newUser(t)
			u.must(os.CopyFS(filepath.Join(u.home, "spray"), os.DirFS("testdata/spray")))
			u.run("up --detach --groups 9 --replicas 3 --port 0")
			u.run("deploy spray --address sink --group 0")
			var senders []string
			for group := 1; group < 9; group++ {
				senders = append(senders, fmt.Sprint("a", group), fmt.Sprint("b", group), fmt.Sprint("c", group))
				u.run("deploy spray --address %s --group %d", strings.Join(senders[len(senders)-3:], ","), group)
			}
			if outage {
				u.fault("kill", "0")
			}
			for range 8 {
				for _, s := range senders {
					u.post("/v1/call/"+s+"/spray", "")
				}
			}
			u.fault("restart", "0")
			for _, s := range senders {
				u.waitUntil("every call has its outcome", func() bool { return u.run("call %s tally open", s) == "0" })
				if n := u.run("call %s tally rejected", s); n != "0" {
					t.Errorf("%s calls of %s were accepted, and then rejected", n, s)
				}
			}
		})
	}
}

// The asker replies from the outcome of its own call, which is late only because the callee's group is down.
func TestAnOutageOfTheCalleeDoesNotCostAReplyThatWasPutOff(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{10 * time.Second, 125 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.must(os.CopyFS(filepath.Join(u.home, "asker"), os.DirFS("testdata/asker")))
			u.run("up --detach --groups 2 --replicas 3 --port 0")
			u.run("deploy hoard --address visits --group 1")
			u.run("deploy asker --address asker --group 0")
			u.prints("call asker ask 1h", "100")
			u.fault("kill", "1")
			back := time.AfterFunc(outage, func() { fault(u.gridDir(), "restart", "1") })
			defer back.Stop()
			u.prints("--timeout 170s call asker ask 1h", "200")
		})
	}
}

// The reply is due from the service's own timer after 3 s. A group that is dead for as long gives it.
func TestAPauseOfItsGroupDoesNotCostAReplyThatATimerIsToGive(t *testing.T) {
	t.Parallel()
	for _, faults := range [][2]string{{"pause", "resume"}, {"kill", "restart"}} {
		t.Run(faults[0], func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			u.must(os.CopyFS(filepath.Join(u.home, "dawdler"), os.DirFS("testdata/dawdler")))
			u.run("up --detach --groups 1 --replicas 3 --port 0")
			u.run("deploy dawdler --address dawdler")
			reply := make(chan string, 1)
			go func() {
				stdout, stderr, _ := u.try(nil, "--timeout 170s call dawdler later")
				reply <- cmp.Or(stdout, stderr)
			}()
			u.waitUntil("the call has run", func() bool { return u.run("call dawdler begun") == "yes" })
			u.fault(faults[0], "0")
			time.Sleep(125 * time.Second)
			u.fault(faults[1], "0")
			if got := <-reply; got != "at last" {
				t.Fatal(got)
			}
		})
	}
}

// A pause that comes too late may be refused. One that is granted must hold.
func TestAMoveWhosePauseWasGrantedIsNotCommitted(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy hoard --address mover --group 0")
	g := u.openGrid()
	c, err := client.Dial(u.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
	u.must(err)
	defer c.Close()
	// Slow flushes widen the time for which the freeze and the pause are both on their way.
	u.toEach(slices.Concat(g.Group(0), g.Group(1)), func(n *localgrid.Node) error { return n.DelayFlushes(20 * time.Millisecond) })

	for i := range 30 {
		order, err := c.Grid().Order(u.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "mover", Group: uint32(1 - i%2)}}}))
		u.must(err)
		ids := []uint64{order.Msg.Moves[0].Id}
		phase := func() apiv1.Phase {
			moves, err := c.Grid().ListMoves(u.Context(), connect.NewRequest(&apiv1.ListMovesRequest{Ids: ids}))
			u.must(err)
			return moves.Msg.Moves[0].Phase
		}
		steer := func(paused bool) (granted bool) {
			steered, err := c.Grid().Steer(u.Context(), connect.NewRequest(&apiv1.SteerRequest{Ids: ids, Paused: &paused}))
			u.must(err)
			return len(steered.Msg.Moves) == 1
		}
		for phase() < apiv1.Phase_PHASE_FOLLOWING {
		}
		time.Sleep(time.Duration(i) * 5 * time.Millisecond)
		if steer(true) {
			time.Sleep(time.Second)
			if p := phase(); p >= apiv1.Phase_PHASE_FROZEN && p != apiv1.Phase_PHASE_ABORTED {
				t.Fatalf("the pause of move %d was granted, and the move is %v", ids[0], p)
			}
			steer(false)
		}
		u.waitUntil("the move has ended", func() bool { return phase().Ended() })
		if phase() == apiv1.Phase_PHASE_ABORTED {
			u.run("move mover --to %d", 1-i%2)
		}
	}
}

// The help of delete has "export && delete", which loses whatever the export lacks.
func TestAnExportHasEveryCallThatWasConfirmedBeforeItBegan(t *testing.T) {
	for name, part := range map[string]func(u user, g *localgrid.Grid, leader, followers, gateway []*localgrid.Node) (beforeExport func()){
		"no fault": func(user, *localgrid.Grid, []*localgrid.Node, []*localgrid.Node, []*localgrid.Node) func() {
			return func() {}
		},
		"the leader is cut off with the gateway": func(u user, g *localgrid.Grid, leader, followers, gateway []*localgrid.Node) func() {
			near, far := slices.Concat(leader, gateway), slices.Concat(followers, g.Group(grid.Gateways)[:1])
			u.must(g.CutLinks(near, far))
			u.must(g.CutLinks(far, near))
			return func() { time.Sleep(10 * time.Second) } // it has long known that it doesn't lead
		},
		"the leader and the gateway are paused": func(u user, g *localgrid.Grid, leader, followers, gateway []*localgrid.Node) func() {
			u.toEach(slices.Concat(leader, gateway), (*localgrid.Node).Pause)
			u.must(g.CutLinks(followers, slices.Concat(leader, gateway)))
			return func() { u.toEach(slices.Concat(leader, gateway), (*localgrid.Node).Resume) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2, Proxied: true})
			first := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), g.Gateways()[0])
			second := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), g.Gateways()[1])
			u.run("%sdeploy hoard --address visits", first)
			u.prints(second+"call visits add 1", "1")

			nodes := u.leaderFirst(g, 0)
			beforeExport := part(u, g, nodes[:1], nodes[1:], g.Group(grid.Gateways)[1:])
			u.prints(first+"call visits add 1", "2")
			beforeExport()
			if _, _, err := u.try(nil, second+"--timeout 10s export visits visits.export"); err != nil {
				return // it may fail
			}
			u.run("%simport visits.export --address copy", first)
			if total := u.run("%scall copy get", first); total != "2" {
				t.Fatalf("the export has a total of %s, though 2 had been confirmed", total)
			}
		})
	}
}

// "A request that gets no answer is sent again until --timeout, in a way that can't do anything twice." The first
// gateway takes a command and is paused. The command succeeds at the second, and a later one undoes it.
func TestACommandThatWasResentIsNotDoneAgainWhenItsFirstGatewayWakes(t *testing.T) {
	for _, c := range []struct {
		do, undo, action string
		cutAfter         []time.Duration // an upgrade stores its module first, and the cut has to come after that
	}{
		{"unpin visits", "pin visits", "pin", []time.Duration{0}},
		{"upgrade counter.wasm --address visits", "upgrade hoard.wasm --address visits", "upgrade",
			[]time.Duration{250 * time.Millisecond, 150 * time.Millisecond, 350 * time.Millisecond, 450 * time.Millisecond}},
	} {
		t.Run(c.action, func(t *testing.T) {
			t.Parallel()
			u := newUser(t)
			for name, source := range map[string]string{"counter.wasm": "../../../examples/counter", "hoard.wasm": "./testdata/hoard"} {
				build := exec.Command("go", "build", "-buildmode=c-shared", "-o", filepath.Join(u.home, name), source)
				build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
				u.must(build.Run())
			}
			g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2, Proxied: true})
			both := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), strings.Join(g.Gateways(), ","))
			second := fmt.Sprintf("--token %s --endpoint %s ", g.Token(), g.Gateways()[1])
			first, registry := g.Group(grid.Gateways)[:1], g.Group(grid.Registry)
			slow := func(d time.Duration) { u.toEach(registry, func(n *localgrid.Node) error { return n.DelayFlushes(d) }) }
			state := func() string {
				stdout, _, _ := u.try(nil, second+"call visits count x") // which only hoard has
				return stdout + "\n" + u.run("%sservices --pinned", second)
			}
			u.run("%sdeploy counter.wasm --address visits", both)
			u.run("%s%s", both, c.undo)
			want := state()

			for _, cutAfter := range c.cutAfter {
				slow(250 * time.Millisecond)
				done := make(chan error, 1)
				go func() {
					_, _, err := u.try(nil, both+c.do)
					done <- err
				}()
				time.Sleep(cutAfter)
				u.must(g.CutLinks(first, registry))
				time.Sleep(600 * time.Millisecond)
				u.toEach(first, (*localgrid.Node).Pause)
				slow(0)
				u.must(<-done)
				u.run("%s%s", second, c.undo)

				g.HealLinks(first, registry)
				u.toEach(first, (*localgrid.Node).Resume)
				time.Sleep(3 * time.Second)
				if got := state(); got != want {
					t.Fatalf("%q was the last command, and yet the service is as after %q:\n%s", c.undo, c.do, u.run("%saudit --limit 4", second))
				}
			}
		})
	}
}

func TestADeleteIsNoSuccessWhileItsServiceConfirmsWrites(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy hoard --address visits")
	u.prints("call visits add 1", "1")
	u.toEach(u.openGrid().Group(0), func(n *localgrid.Node) error { return n.Cut(grid.Registry) })
	u.fails("delete visits --timeout 25s", "is saved", "may take calls")
}

func TestATokenThatIsAskedForTwiceIsMadeOnce(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	api := u.dialGrid().Grid()
	issue := func() *apiv1.IssueTokenResponse {
		request := connect.NewRequest(&apiv1.IssueTokenRequest{Subject: "shop", Role: "view"})
		request.Header().Set(apiv1.KeyHeader, "tuesday")
		response, err := api.IssueToken(u.Context(), request)
		u.must(err)
		return response.Msg
	}
	first, second := issue(), issue()
	if first.Token.Id != second.Token.Id || first.Secret != second.Secret {
		t.Fatalf("the tokens differ: %v and %v", first.Token, second.Token)
	}
	u.run("services --token %s", second.Secret)
}
