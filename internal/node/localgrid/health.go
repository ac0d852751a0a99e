package localgrid

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

const (
	readyPoll      = 50 * time.Millisecond
	requestTimeout = 5 * time.Second
	leaderTimeout  = 300 * time.Millisecond // for a replica that may be paused
)

// newClient trusts the given authority. It keeps no connections, because their ends are killed and paused.
func newClient(authority []byte) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

// Fetch copies a page under Admin to w, as the operator. Only ctx bounds how long that takes.
func (n *Node) Fetch(ctx context.Context, path string, w io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.Admin()+path, nil)
	if err != nil {
		return err
	}
	do := operator{n.grid}.Do
	if n.ID.Group != grid.Gateways {
		request.Header.Set("Authorization", "Bearer "+n.grid.plan.AdminSecret())
		do = n.grid.client.Do
	}
	response, err := do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
		return errors.New(strings.TrimSpace(string(why)))
	}
	_, err = io.Copy(w, response.Body)
	return err
}

func (n *Node) get(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var body bytes.Buffer
	err := n.Fetch(ctx, path, &body)
	return body.Bytes(), err
}

// Health asks a replica how it is. That works while it is cut off.
func (n *Node) Health(ctx context.Context) (*control.Health, error) { return n.health(ctx, "/health") }

// provenHealth is like provenReady, and has the replica try its links too.
const provenHealth = "/health?disks&links"

func (n *Node) health(ctx context.Context, path string) (*control.Health, error) {
	body, err := n.get(ctx, path)
	if err != nil {
		return nil, err
	}
	health := new(control.Health)
	return health, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, health)
}

// retired reports whether the node has learned that its group has left the grid. It then ends, and stays down.
func (n *Node) retired() bool {
	_, err := os.Stat(n.folder.Path(topology.RetiredFile))
	return err == nil
}

// Retired returns the groups that any node knows to have left the grid. Their own nodes may be the last to hear.
func (g *Grid) Retired() map[grid.GroupID]bool {
	retired := map[grid.GroupID]bool{}
	for _, n := range g.Nodes() {
		var groups []grid.GroupID
		if topology.ReadSealed(n.folder.Path(topology.RetiredGroupsFile), &groups) != nil {
			continue
		}
		for _, group := range groups {
			retired[group] = true
		}
	}
	return retired
}

// provenReady has a replica write to its disks before it answers, so that a hang counts from its first moment.
const provenReady = "/readyz?disks"

// WaitReady returns when the node is ready or retired, and fails if it ends first.
func (n *Node) WaitReady(ctx context.Context) error {
	for {
		running := n.Running()
		if n.retired() {
			return nil
		}
		if !running {
			return fmt.Errorf("not running; %s ends:\n%s", n.LogPath(), n.lastWords())
		}
		_, why := n.get(ctx, provenReady)
		if why == nil {
			return nil
		}
		select {
		case <-time.After(readyPoll):
		case <-ctx.Done():
			return fmt.Errorf("not ready (%v): %w; see %s", why, ctx.Err(), n.LogPath())
		}
	}
}

// lastWords returns what the node printed after its last structured line: an error, or the top of a panic.
func (n *Node) lastWords() string {
	const mostLines = 12
	output, _ := os.ReadFile(n.LogPath())
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	first := len(lines) - 1
	for first > 0 && !strings.HasPrefix(lines[first-1], "{") {
		first--
	}
	return strings.Join(lines[first:min(first+mostLines, len(lines))], "\n")
}

// alarm matches what a node prints when it panics, or when its state differs from a peer's.
var alarm = regexp.MustCompile(`(?m)^(panic|fatal error): .*|^\{.*(state differs from|state is disputed|state had diverged).*`)

// Alarms returns the first line of each node's log that tells of a panic, a divergence or a dispute. No kill, pause,
// cut or old disk explains one, and a replica heals from it within seconds, so nothing else may show it.
func (g *Grid) Alarms() (lines []string) {
	for _, n := range g.Nodes() {
		output, _ := os.ReadFile(n.LogPath())
		if line := alarm.Find(output); line != nil {
			lines = append(lines, fmt.Sprintf("node %v: %s", n.ID, line))
		}
	}
	return lines
}

// AlarmsFrom returns every such line of the node's log from an offset on, and the offset at which to go on.
func (n *Node) AlarmsFrom(offset int) (lines []string, next int) {
	output, _ := os.ReadFile(n.LogPath())
	output = output[:bytes.LastIndexByte(output, '\n')+1]
	return alarm.FindAllString(string(output[min(offset, len(output)):]), -1), len(output)
}

// WaitReady returns when all nodes are ready, and fails if one isn't running.
func (g *Grid) WaitReady(ctx context.Context) error { return waitReady(ctx, g.Nodes()) }

func waitReady(ctx context.Context, nodes []*Node) error {
	for ; ctx.Err() == nil && len(nodes) > 0; nodes = nodes[1:] {
		if err := waitFirst(ctx, nodes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// waitFirst waits for the first of nodes. It watches the others, since it may be waiting for one of them.
func waitFirst(ctx context.Context, nodes []*Node) error {
	for n := nodes[0]; ; {
		turn, cancel := context.WithTimeout(ctx, time.Second)
		err := n.WaitReady(turn)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("node %v: %w", n.ID, err)
		}
		for _, other := range nodes {
			if !other.Running() && !other.retired() {
				n = other
			}
		}
	}
}

// Leader waits until a replica says that it leads the group, and returns the one with the highest term.
// If that is on another host, only its ID is of use.
func (g *Grid) Leader(ctx context.Context, group grid.GroupID) (*Node, error) {
	for {
		if leader := g.findLeader(ctx, group); leader != nil {
			return leader, nil
		}
		select {
		case <-time.After(readyPoll):
		case <-ctx.Done():
			return nil, fmt.Errorf("group %v has no leader: %w", group, ctx.Err())
		}
	}
}

func (g *Grid) findLeader(ctx context.Context, group grid.GroupID) (leader *Node) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var mu sync.Mutex
	var term uint64
	replicas := slices.DeleteFunc(slices.Concat(g.Nodes(), g.elsewhere), func(n *Node) bool { return n.ID.Group != group })
	_ = each(replicas, func(n *Node) error { // one that doesn't answer doesn't lead
		n.mu.Lock()
		paused := n.paused
		n.mu.Unlock()
		if paused {
			return nil
		}
		health, err := n.Health(ctx)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && health.Role == "leader" && health.Term >= term {
			leader, term = n, health.Term
		}
		return nil
	})
	return leader
}
