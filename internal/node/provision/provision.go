// Package provision turns a list of hosts into a folder for each node, and later adds groups and
// replaces machines. It only writes files:
//
//	ca.pem           what clients check the gateways against
//	operator.token   the first token
//	hosts.txt        a line for each node: its host and its folder
//	nodes/3-0/       what to copy to that host
//	authority/       the grid's keys and its plan, which stay with the operator
//	set-aside/       the folders that others have taken the place of
//
// It removes nothing.
package provision

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	random "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/identity/pki"
	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/textfile"
)

const (
	planFile      = "authority/plan.json"
	authorityFile = "authority/authority.pem"
	tokenKeyFile  = "authority/token.key"
	adminFile     = "authority/admin.secret"
	nodesFolder   = "nodes"
	publicFile    = "public.pem" // in a gateway's folder

	// TokenFile holds the operator's token.
	TokenFile = "operator.token"
	// HostsFile says which folder goes to which host.
	HostsFile = "hosts.txt"

	operatorTokenLife = 5 * 365 * 24 * time.Hour
	passLife          = 30 * 24 * time.Hour // far more than a command needs, because a gateway's clock may be wrong
)

// Settings hold for every node of a grid, those added later too.
type Settings struct {
	// Port is the first that a host's nodes take. Each takes two: for its peers, and for its health.
	Port int `json:"port"`
	// DistinctPorts gives no two nodes the same ports, so that several of the hosts may be names of one machine.
	// That gains a test of many hosts on one machine, and no speed. It is off because real hosts can all use the same few ports.
	// Turn it on only if hosts may share a machine. See journal/playing-on-many-hosts.md.
	DistinctPorts bool `json:"distinct_ports,omitempty"`
	// PublicPort is where gateway 0 serves clients. Each of the others adds its index.
	PublicPort int `json:"public_port"`
	// ListenHost is where nodes listen for peers and clients; by default, at their host's name.
	ListenHost string `json:"listen_host,omitempty"`
	// AdminHost is where replicas serve health, metrics and profiles.
	AdminHost string `json:"admin_host"`
	// Data is the folder in which each replica has one of its own. By default that is inside the node's.
	Data  string `json:"data,omitempty"`
	Cache string `json:"cache,omitempty"`
	// FaultSwitch is off but for local grids: topology.Config says why.
	FaultSwitch bool            `json:"fault_switch,omitempty"`
	Tuning      topology.Tuning `json:"tuning"`
	Zoning
}

// A Spec describes a new grid.
type Spec struct {
	Groups, Replicas int
	// OtherSizes has the groups that are not to have that many replicas.
	OtherSizes map[grid.GroupID]int
	// OldDisks is how many old disks a group tolerates when most of it restarts at once. Nil means a whole minority.
	OldDisks *int
	// Hosts are dealt the registry's replicas and then each group's: in turn, or spread over their zones.
	Hosts []string
	// Gateways has the host of each gateway.
	Gateways []string
	// NoFolders leaves the nodes' folders out, for each host to make its own with WriteFolders.
	// That keeps a large grid's folder small (2.0 MiB for three runs), where all folders together grow with the square of the
	// grid. It is off because each host then needs the authority's keys. Turn it on for benchmarks alone. See
	// journal/playing-on-many-hosts.md.
	NoFolders bool
	// Furnish, if set, adds to the nodes' folders. There is no grid unless it succeeds.
	Furnish func(*Plan) error
	Settings
}

// A Plan is a provisioned grid, as its operator keeps it. It is for one goroutine at a time, and whoever changes it holds Lock.
type Plan struct {
	Settings
	Grid topology.Topology `json:"grid"`
	// Taken counts the nodes that each host has ever had, so that no port is given out twice.
	Taken map[string]int `json:"taken"`
	// Removed has the generation that has ended each gateway which the grid no longer has.
	Removed map[topology.Name]uint32 `json:"removed_gateways,omitempty"`

	dir       string
	authority *pki.Authority
	key       token.Key
	token     string
	admin     string
}

// Exists reports whether dir holds a plan.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, planFile))
	return err == nil
}

// Create provisions a new grid in dir. Its replicas are founders.
func Create(dir string, s Spec) (*Plan, error) {
	switch {
	case Exists(dir):
		return nil, fmt.Errorf("%s already holds a grid, whose keys would be lost: choose another folder", dir)
	case s.Groups < 1 || s.Groups > grid.MaxGroups:
		return nil, fmt.Errorf("a grid has 1 to %d groups, not %d", grid.MaxGroups, s.Groups)
	case topology.CheckSize(s.Replicas) != nil:
		return nil, topology.CheckSize(s.Replicas)
	case len(s.Hosts) == 0 || len(s.Gateways) == 0:
		return nil, errors.New("a grid needs a host for its replicas, and one for a gateway")
	}
	p := &Plan{Settings: s.Settings, Taken: map[string]int{}, dir: dir}
	p.Grid = topology.Topology{DefaultSize: s.Replicas, OldDisks: grid.Minority(s.Replicas), FirstGroups: s.Groups}
	if s.OldDisks != nil {
		p.Grid.OldDisks = *s.OldDisks
	}
	for n := range s.Groups + 1 {
		group := grid.Registry
		if n > 0 {
			group = grid.GroupID(n - 1)
		}
		if err := p.placeGroup(group, cmp.Or(s.OtherSizes[group], s.Replicas), s.Hosts, len(p.Grid.Members)); err != nil {
			return nil, err
		}
	}
	for i, host := range s.Gateways {
		p.place(grid.NodeID{Group: grid.Gateways, Index: uint16(i)}, host, 1)
	}
	if err := cmp.Or(p.Grid.Check(), p.checkLeaderZone()); err != nil {
		return nil, err
	}
	if err := p.checkVacant(); err != nil {
		return nil, fmt.Errorf("%w, and a new grid is not made over another: choose another folder, or put back the other's authority/", err)
	}
	for _, m := range p.Grid.Members { // what an interrupted restore has left is only a copy, and may take most of the disk
		if err := os.RemoveAll(p.Folder(m.ID()).Path(topology.RestoredFolder)); err != nil {
			return nil, err
		}
	}
	if err := p.makeKeys(); err != nil {
		return nil, err
	}
	if !s.NoFolders {
		if err := p.WriteFolders(p.Grid.Members); err != nil {
			return nil, err
		}
	}
	if s.Furnish != nil {
		if err := s.Furnish(p); err != nil {
			return nil, err
		}
	}
	return p, p.save()
}

func (p *Plan) makeKeys() error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if p.authority, err = pki.ParseAuthority(authority); err != nil {
		return err
	}
	if err := p.takeTokenKey(token.NewKey()); err != nil {
		return err
	}
	p.admin = rand.Text()
	if err := p.setAside(filepath.Join(p.dir, filepath.Dir(authorityFile)), filepath.Join(p.dir, topology.AuthorityFile), filepath.Join(p.dir, TokenFile)); err != nil {
		return err
	}
	return writeFiles(p.dir, map[string][]byte{
		authorityFile: authority, tokenKeyFile: p.key.Encode(), adminFile: []byte(p.admin + "\n"),
		topology.AuthorityFile: p.authority.Certificate(), TokenFile: []byte(p.token + "\n"),
	})
}

func (p *Plan) takeTokenKey(key token.Key) (err error) {
	p.key = key
	p.token, err = p.key.Sign(token.Claims{Subject: "operator", Role: token.Operate, Expires: time.Now().Add(operatorTokenLife)})
	return err
}

// EndTokens draws a new key for tokens, and signs a new operator's token. A gateway refuses all earlier tokens
// once it is started from its folder.
func (p *Plan) EndTokens() error {
	if err := p.takeTokenKey(p.key.Next()); err != nil {
		return err
	}
	// The authority's comes first, so that no gateway is ever given the old key again.
	if err := writeFiles(p.dir, map[string][]byte{tokenKeyFile: p.key.Encode(), TokenFile: []byte(p.token + "\n")}); err != nil {
		return err
	}
	for _, m := range p.Grid.Group(grid.Gateways) {
		if err := writeFiles(string(p.Folder(m.ID())), map[string][]byte{topology.TokenKeyFile: p.key.Encode()}); err != nil {
			return err
		}
	}
	return nil
}

// Open reads the plan in dir. It needs only the folder authority.
func Open(dir string) (*Plan, error) {
	if !Exists(dir) {
		return nil, errNoGrid(dir)
	}
	p := &Plan{dir: dir}
	planErr := topology.ReadJSON(filepath.Join(dir, planFile), p)
	authority, authorityErr := os.ReadFile(filepath.Join(dir, authorityFile))
	key, keyErr := textfile.Read(filepath.Join(dir, tokenKeyFile))
	if err := errors.Join(planErr, authorityErr, keyErr); err != nil {
		return nil, err
	}
	p.authority, authorityErr = pki.ParseAuthority(authority)
	p.key, keyErr = token.ParseKey(key)
	pass, passErr := p.Pass()
	p.token, p.admin = p.readSecret(TokenFile, pass), p.readSecret(adminFile, rand.Text())
	return p, cmp.Or(errors.Join(authorityErr, keyErr, p.Grid.Check()), passErr)
}

// readSecret does without a file that has been lost or emptied.
func (p *Plan) readSecret(name, otherwise string) string {
	text, _ := os.ReadFile(filepath.Join(p.dir, name))
	return cmp.Or(strings.TrimSpace(string(text)), otherwise)
}

func errNoGrid(dir string) error {
	return fmt.Errorf("there is no grid in %s: name the folder of `meridian up` or `meridian provision` with --dir", dir)
}

// Reload reads again what another program may have changed since Open: the grid's members.
func (p *Plan) Reload() error {
	now, err := Open(p.dir)
	if err != nil {
		return err
	}
	if !bytes.Equal(now.Authority(), p.Authority()) {
		return fmt.Errorf("%s now holds another grid", p.dir)
	}
	if !bytes.Equal(now.key.Encode(), p.key.Encode()) {
		return fmt.Errorf("the tokens of the grid in %s have been ended meanwhile: try again", p.dir)
	}
	p.Grid.Members, p.Grid.OtherSizes, p.Taken, p.Removed = now.Grid.Members, now.Grid.OtherSizes, now.Taken, now.Removed
	return nil
}

// Local reports whether the plan is that of a grid on this machine: no other has the fault switch and listens on loopback.
func (p *Plan) Local() bool { return p.FaultSwitch && p.ListenHost == "" }

// Authority returns the certificate that clients check the gateways against.
func (p *Plan) Authority() []byte { return p.authority.Certificate() }

// Sign signs an instruction to the nodes with the authority's key.
func (p *Plan) Sign(message []byte) ([]byte, error) { return p.authority.Sign(message) }

// Token returns the operator's token.
func (p *Plan) Token() string { return p.token }

// AdminSecret returns what opens the replicas' health and profiles. It is no token: a replica couldn't tell
// when that was revoked, and its port is plain HTTP.
func (p *Plan) AdminSecret() string { return p.admin }

// Pass returns a new token of an operator, which is to be kept nowhere. A gateway that accepts it is of this plan's grid,
// which no token from elsewhere could show.
func (p *Plan) Pass() (string, error) {
	return p.key.Sign(token.Claims{Subject: "operator", Role: token.Operate, Expires: time.Now().Add(passLife), Pass: true})
}

// Folder returns a node's folder.
func (p *Plan) Folder(id grid.NodeID) topology.Folder {
	return topology.Folder(filepath.Join(p.dir, nodesFolder, topology.FolderName(id)))
}

// AddGroup provisions the founders of one more group, on some hosts. As with
// Replace, nothing is written unless approve accepts it.
func (p *Plan) AddGroup(hosts []string, approve func(grid.GroupID) error) (grid.GroupID, error) {
	return p.AddGroupOf(p.Grid.DefaultSize, hosts, approve)
}

// AddGroupOf is AddGroup for a group of any size.
func (p *Plan) AddGroupOf(replicas int, hosts []string, approve func(grid.GroupID) error) (grid.GroupID, error) {
	if err := topology.CheckSize(replicas); err != nil {
		return 0, err
	}
	group := slices.Max(p.Grid.Groups()) + 1
	if group >= grid.MaxGroups || len(hosts) == 0 {
		return 0, fmt.Errorf("a new group needs hosts, and a number below %d", grid.MaxGroups)
	}
	var members []topology.Member
	for i := range replicas {
		members = append(members, topology.Member{Node: topology.Name{Group: group, Index: uint16(i)}})
	}
	if err := p.checkFree(members); err != nil {
		return 0, fmt.Errorf("%w, though the plan has no group %v: bring back the newest %s, or move that away", err, group, planFile)
	}
	if err := cmp.Or(p.placeGroup(group, replicas, hosts, 0), p.Grid.Check()); err != nil {
		return 0, err
	}
	if approve != nil {
		if err := approve(group); err != nil {
			return 0, err
		}
	}
	if err := p.WriteFolders(p.Grid.Group(group)); err != nil {
		return 0, err
	}
	return group, p.save()
}

// CheckReplace says why a node can't be replaced.
func (p *Plan) CheckReplace(id grid.NodeID) error {
	if _, ok := p.Grid.Find(id); !ok {
		return fmt.Errorf("the grid has no node %v", id)
	}
	if id.Group != grid.Gateways && p.Grid.Size(id.Group) < 3 {
		return errors.New("in a group of fewer than 3 replicas the others are no majority, and can't vouch for a replacement")
	}
	if id.Group == grid.Gateways {
		return p.checkTokenKey()
	}
	return nil
}

func (p *Plan) checkTokenKey() error {
	for _, m := range p.Grid.Group(grid.Gateways) {
		text, _ := textfile.Read(p.Folder(m.ID()).Path(topology.TokenKeyFile))
		if key, err := token.ParseKey(text); err == nil && !bytes.Equal(key.Encode(), p.key.Encode()) {
			return ErrNotOurs // a new gateway would bring ended tokens back
		}
	}
	return nil
}

// Replace provisions a node's next generation, on its old host unless another is given. The new folder
// founds nothing: the replica fills its disk from its group. Nothing is written unless approve, if there is
// one, accepts the new member; after any error the plan must be read again, or the node be replaced once more.
func (p *Plan) Replace(id grid.NodeID, host string, approve func(topology.Member) error) (topology.Member, error) {
	return p.replace(id, host, 1, approve)
}

// A leap passes more generations than any other copy of the plan will give out one by one. There is room for thousands of leaps.
const minLeap, maxLeap = 1 << 10, 1 << 21

// Leap draws the number of generations in one.
func Leap() uint32 { return minLeap + random.Uint32N(maxLeap-minLeap) }

// ReplaceByLeap is Replace for when other copies of the plan may give out generations that this one doesn't know of. It draws
// one at random, since two machines of one generation would both be counted. Of two that differ, the higher ends the other.
func (p *Plan) ReplaceByLeap(id grid.NodeID, host string, approve func(topology.Member) error) (topology.Member, error) {
	return p.replace(id, host, Leap(), approve)
}

func (p *Plan) replace(id grid.NodeID, host string, step uint32, approve func(topology.Member) error) (topology.Member, error) {
	if err := p.CheckReplace(id); err != nil {
		return topology.Member{}, err
	}
	if err := checkIdle(p.Folder(id)); err != nil {
		return topology.Member{}, fmt.Errorf("%w, where the new folder is to go: stop it first", err)
	}
	old, _ := p.Grid.Find(id)
	if config, err := p.Folder(id).Config(); err == nil { // the plan may be from a backup
		there, _ := config.Grid.Find(id)
		old.Generation = max(old.Generation, there.Generation)
	}
	if host == "" {
		host = Host(old)
	}
	if old.Generation+step < step {
		return old, fmt.Errorf("node %v has used up its generations", id)
	}
	m := p.place(id, host, old.Generation+step)
	if err := cmp.Or(p.Grid.Check(), p.checkReplacementsZone(old, m)); err != nil {
		return m, err
	}
	if approve != nil {
		if err := approve(m); err != nil {
			return m, err
		}
	}
	// The plan comes first, so that no generation is ever issued twice.
	if err := p.save(); err != nil {
		return m, err
	}
	return m, p.writeFolder(m, p.dataBeside(id))
}

// Host returns the host that a member is on.
func Host(m topology.Member) string {
	host, _, _ := net.SplitHostPort(m.Address)
	return host
}

// sharers names the nodes among which a host's take their ports.
func (p *Plan) sharers(host string) string {
	if p.DistinctPorts {
		return "*"
	}
	return host
}

func (p *Plan) place(id grid.NodeID, host string, generation uint32) topology.Member {
	taken, machine := 0, machineOf(p.sharers(host))
	for spelling, n := range p.Taken { // its keys stay as they were typed, which is how earlier builds look them up
		if machineOf(spelling) == machine {
			taken = max(taken, n)
		}
	}
	m := topology.Member{Node: topology.Name(id), Address: address(host, p.Port+2*taken), Generation: generation}
	p.Taken[p.sharers(host)] = taken + 1
	p.put(m)
	return m
}

func address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (p *Plan) save() error {
	var hosts strings.Builder
	for _, m := range p.Grid.Members {
		fmt.Fprintln(&hosts, Host(m), topology.FolderName(m.ID()))
	}
	if err := topology.WriteFile(filepath.Join(p.dir, HostsFile), []byte(hosts.String())); err != nil {
		return err
	}
	return topology.WriteJSON(filepath.Join(p.dir, planFile), p)
}

// WriteFolders makes the folders of some members afresh, and sets aside any that are there.
func (p *Plan) WriteFolders(members []topology.Member) error {
	var all errgroup.Group
	all.SetLimit(16)
	for _, m := range members {
		all.Go(func() error { return p.writeFolder(m) })
	}
	return all.Wait()
}

func writeFiles(dir string, files map[string][]byte) error {
	for name, data := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := topology.WriteFile(path, data); err != nil {
			return err
		}
	}
	return nil
}
