//go:build linux

package rollout_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/node/program"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/formats"
	"meridian/internal/testing/slow"
	"meridian/internal/upgrade"
)

// A site is a provisioned grid, with TLS for clients. As under the shipped unit, each node is always started by one path, in a
// folder that it can't write to.
type site struct {
	operator
	plan      *provision.Plan
	config    client.Config
	launcher  string
	next      string
	processes map[grid.NodeID]*exec.Cmd
}

func startSite(t *testing.T) *site {
	s := &site{operator: operator{T: t, dir: t.TempDir()}, launcher: filepath.Join(t.TempDir(), "meridian"), next: gridtest.Successor(t), processes: map[grid.NodeID]*exec.Cmd{}}
	t.Parallel()
	s.install(gridtest.Binary(t), s.launcher)
	t.Cleanup(func() { os.Chmod(filepath.Dir(s.launcher), 0o700) })
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	s.run("", s.launcher, "provision", "--groups", "1", "--replicas", "3", "--hosts", host, "--admin-host", host, "--cache", t.TempDir())
	s.plan = must(provision.Open(s.dir))

	gateway := s.plan.Folder(grid.NodeID{Group: grid.Gateways})
	authority, config := must(pki.ParseAuthority(must(os.ReadFile(filepath.Join(s.dir, "authority", "authority.pem"))))), must(gateway.Config())
	config.PublicCertificate, config.PublicKey = "public.pem", "public.pem"
	s.must(topology.WriteFile(gateway.Path("public.pem"), must(authority.IssuePublic(host))))
	s.must(topology.WriteJSON(gateway.Path(topology.ConfigFile), config))
	s.config = client.Config{Gateways: []string{"https://" + config.Public}, Token: s.plan.Token(), CA: s.plan.Authority()}
	s.flags = []string{"--endpoint", s.config.Gateways[0]}

	for _, m := range s.plan.Grid.Members {
		s.start(m.ID())
	}
	s.awaitHealthy()
	s.run("", s.launcher, "deploy", "./testdata/latch", "--address", "latch")
	return s
}

func (s *site) install(binary, path string) {
	s.must(os.Chmod(filepath.Dir(path), 0o700))
	s.must(program.Copy(binary, path))
	s.must(os.Chmod(filepath.Dir(path), 0o500))
}

func (s *site) start(id grid.NodeID) { s.startIn(id, string(s.plan.Folder(id))) }

func (s *site) startIn(id grid.NodeID, folder string) {
	var log strings.Builder
	node := exec.Command(s.launcher, "node", folder)
	node.Dir, node.Stderr, s.processes[id] = "/", &log, node
	s.must(node.Start())
	s.Cleanup(func() {
		node.Process.Kill()
		if node.Wait(); s.Failed() {
			s.Logf("node %v:\n%s", id, &log)
		}
	})
}

func (s *site) kill(id grid.NodeID) {
	s.processes[id].Process.Kill()
	s.processes[id].Wait()
}

func (s *site) awaitHealthy() {
	s.Helper()
	s.eventually("the grid is healthy", func() bool { return s.command(s.next, "status", "--check").Run() == nil })
}

func (s *site) allRunNext() {
	s.Helper()
	for id, node := range s.processes {
		s.eventually(id.String()+" runs the new program", func() bool { return runs(node.Process.Pid, s.next) })
	}
	s.awaitHealthy()
}

func (s *site) wantNothingReserved() {
	s.Helper()
	for id := range s.processes {
		if program.OpenStore(s.plan.Folder(id)).Reserved() {
			s.Fatalf("node %v has reserved room for an order", id)
		}
	}
}

func TestARolloutOnProvisionedMachines(t *testing.T) {
	slow.Only(t)
	s, dead := startSite(t), grid.NodeID{Index: 2}
	s.fails("the new program is missing: put it at "+s.launcher+".next", s.next, "rollout")
	s.install(s.edited(s.next, flipABit), s.launcher+".next")
	s.fails("is another program, or a damaged copy", s.next, "rollout")
	s.install(s.next, s.launcher+".next")
	s.kill(dead)
	s.fails("give --majority", s.next, "rollout")
	s.wantNothingReserved()

	s.underLoad(s.config, func() { s.run("Left behind: 0/2", s.next, "rollout", "--majority") })
	s.start(dead)
	s.allRunNext()

	s.install(s.launcher, s.launcher+".next") // the nodes have their own copies
	for id := range s.processes {
		s.kill(id)
	}
	for id := range s.processes {
		s.start(id)
	}
	s.allRunNext()
}

func TestNodesRunOnlyWhatTheAuthorityHasSignedAndWhatHasRehearsed(t *testing.T) {
	slow.Only(t)
	s := startSite(t)
	c := must(client.New(s.config))
	defer c.Close()
	ask := func(r *apiv1.RolloutRequest) (*connect.Response[apiv1.RolloutResponse], error) {
		return c.Grid().Rollout(t.Context(), connect.NewRequest(r))
	}
	stage := func(sign func([]byte) ([]byte, error), staging *apiv1.Staging, state apiv1.NodeRollout_State, detail string) {
		t.Helper()
		signed := &apiv1.SignedStaging{Staging: control.Append(nil, staging)}
		signed.Signature = must(sign(signed.Signed()))
		s.eventually(fmt.Sprintf("all nodes say %v %q", state, detail), func() bool {
			nodes := must(ask(&apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Stage{Stage: signed}})).Msg.Nodes
			return !slices.ContainsFunc(nodes, func(n *apiv1.NodeRollout) bool { return n.State != state || !strings.Contains(n.Detail, detail) })
		})
	}
	stranger := must(pki.ParseAuthority(must(pki.NewAuthority())))
	s.install(s.edited(s.next, func([]byte) []byte { return []byte("#!/bin/sh\necho no converter >&2; exit 1\n") }), s.launcher+".next")
	staging := &apiv1.Staging{Program: must(program.Hash(s.launcher + ".next")).Bytes(), Formats: "99"}
	replica := func() *apiv1.ReplicaStatus {
		return must(c.Grid().Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))).Msg.Groups[0].Replicas[0]
	}
	deployed := replica().Applied
	stage(s.plan.Sign, staging, apiv1.NodeRollout_STATE_FAILED, "no converter")
	if r := replica(); r.Role != "unreachable" && r.Checkpoint < deployed {
		t.Errorf("the rehearsal had the checkpoint at %d, which may lack the module that came by %d", r.Checkpoint, deployed)
	}
	staging.Reserve = true
	stage(stranger.Sign, staging, apiv1.NodeRollout_STATE_FAILED, "not signed by this grid's authority")
	s.wantNothingReserved()
	stage(s.plan.Sign, staging, apiv1.NodeRollout_STATE_REHEARSED, "")

	order := upgrade.NewOrder(staging.Program, formats.Current, []int{99})
	must(ask(&apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Prepare{Prepare: control.Append(nil, order)}}))
	order.Id = 1
	order.Signature = must(stranger.Sign(order.Signed()))
	if _, err := ask(&apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Order{Order: control.Append(nil, order)}}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Fatalf("an order of another authority: %v", err)
	}
	s.run("is prepared, and no move starts", s.next, "status")
	s.run("is withdrawn", s.next, "rollout", "--withdraw")
	s.run("No rollout", s.next, "rollout", "--withdraw")
}

// The hosts still start the old program, and the group has no halt at which that would leave.
func TestEmptyDisksCatchUpInAGroupThatWasAddedAfterARollout(t *testing.T) {
	slow.Only(t)
	s, emptied, replaced := startSite(t), grid.NodeID{Group: 1, Index: 1}, grid.NodeID{Group: 1, Index: 2}
	s.install(s.next, s.launcher+".next")
	s.run("The grid is ready", s.next, "rollout")
	s.run("", s.next, "add-group", "--hosts", provision.Host(s.plan.Grid.Members[0]))
	s.plan = must(provision.Open(s.dir))
	for _, m := range s.plan.Grid.Group(1) {
		s.start(m.ID())
	}
	s.eventually("the group has joined", func() bool { return s.command(s.next, "add-group", "--join", "1").Run() == nil })
	s.allRunNext()

	s.kill(emptied)
	s.must(os.RemoveAll(s.plan.Folder(emptied).Path("data")))
	s.start(emptied)
	s.allRunNext()

	s.kill(replaced)
	s.run("", s.next, "replace", replaced.String())
	s.start(replaced)
	s.allRunNext()
}

func TestANewerProgramAddsNoGroupToAProvisionedGrid(t *testing.T) {
	slow.Only(t)
	s := startSite(t)
	host := provision.Host(s.plan.Grid.Members[0])
	s.fails("the grid is older than this program", s.next, "add-group", "--hosts", host)
	s.run("--join 1", s.launcher, "add-group", "--hosts", host)
	s.fails("the grid is older than this program", s.next, "add-group", "--join", "1")
}

func TestANewerProgramAddsNoGroupToALocalGrid(t *testing.T) {
	slow.Only(t)
	l := startLocal(t, 1)
	defer l.run("", l.next, "down") // l.grid does not know the nodes that are added
	l.fails("the grid is older than this program", l.next, "add-group")
}

func TestTheOnlyGatewayIsReplacedWhileItRuns(t *testing.T) {
	slow.Only(t)
	s, gateway := startSite(t), grid.NodeID{Group: grid.Gateways}
	// The old one runs from a copy of its folder, as on a machine of its own.
	s.kill(gateway)
	elsewhere := t.TempDir()
	s.must(exec.Command("cp", "-a", string(s.plan.Folder(gateway))+"/.", elsewhere).Run())
	s.startIn(gateway, elsewhere)
	s.awaitHealthy()

	s.run("Copy each folder", s.launcher, "replace", gateway.String())
	s.kill(gateway)
	s.start(gateway)
	s.flags = nil // the new folder has no certificate for clients
	s.awaitHealthy()
}

// addZones puts every node in zone a, where leaders are to be. The plan is not told.
func (s *site) addZones() {
	for id := range s.processes {
		config := must(s.plan.Folder(id).Config())
		config.Zone, config.LeaderZone = "a", "a"
		s.must(topology.WriteJSON(s.plan.Folder(id).Path(topology.ConfigFile), config))
		s.kill(id)
	}
	for id := range s.processes {
		s.start(id)
	}
	s.awaitHealthy()
}

func (s *site) replaceInZones(dead grid.NodeID) {
	s.eventually("the group can spare it", func() bool { return s.command(s.launcher, "replace", dead.String()).Run() == nil })
	if config := must(s.plan.Folder(dead).Config()); config.Zone != "a" || config.LeaderZone != "a" {
		s.Errorf("its zone is %q, and its leader zone %q", config.Zone, config.LeaderZone)
	}
}

func TestAReplacementGetsTheLeaderZoneThatWasSetInTheNodes(t *testing.T) {
	slow.Only(t)
	s, dead := startSite(t), grid.NodeID{Index: 2}
	s.addZones()
	s.kill(dead)
	s.replaceInZones(dead)
}

// P2080. All replicas are paused for as long as the command's first status takes.
func TestAReplacementGetsItsZoneThoughNoReplicaAnswersAtFirst(t *testing.T) {
	slow.Only(t)
	s, dead := startSite(t), grid.NodeID{Index: 2}
	s.addZones()
	s.kill(dead)
	signalReplicas := func(signal os.Signal) {
		for id, node := range s.processes {
			if id.Group != grid.Gateways {
				node.Process.Signal(signal)
			}
		}
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(s.config.CA)
	forward := httputil.NewSingleHostReverseProxy(must(url.Parse(s.config.Gateways[0])))
	forward.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}
	var paused atomic.Bool
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Status") && !paused.Swap(true) {
			signalReplicas(syscall.SIGSTOP)
			defer signalReplicas(syscall.SIGCONT)
		}
		forward.ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	s.flags = []string{"--endpoint", proxy.URL}
	if s.replaceInZones(dead); !paused.Load() {
		t.Error("the command has asked for no status")
	}
}
