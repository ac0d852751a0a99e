//go:build linux

package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

var (
	//go:embed restate.toml
	restateConfig []byte
	//go:embed services.mjs
	restateServices []byte
)

// Each node has a loopback address of its own, and these ports on it.
const (
	fabricPort   = "5122"
	ingressPort  = "8080"
	adminPort    = "9070"
	servicesHost = "127.0.1.100"
	servicesPort = "9080"
)

func restateHost(node int) string { return "127.0.1." + strconv.Itoa(node) }

// restate is a cluster whose nodes 1 to 3 have every role. For moves, 4 to 6 are workers too.
type restate struct {
	kit
	site *site
}

// A restateShape is what differs between the cluster for loads and the one for moves.
type restateShape struct {
	nodes, partitions, sdkProcesses int
	settings                        []string // as environment variables
}

// forMoves has one partition, so that a move carries the counter and nothing else. It also notices and
// retries much sooner than by default, which shortens the pause. The loads are spared that chatter.
var forMoves = restateShape{nodes: 2 * replicas, partitions: 1, sdkProcesses: 1, settings: []string{
	"RESTATE_ADMIN__HEARTBEAT_INTERVAL=100ms",
	"RESTATE_GOSSIP_EXTRAS_EXCHANGE_FREQUENCY=1",
	"RESTATE_BIFROST__SEAL_RETRY_INTERVAL=50ms",
	"RESTATE_BIFROST__APPEND_RETRY_MAX_INTERVAL=50ms",
	"RESTATE_BIFROST__READ_RETRY_POLICY__MAX_INTERVAL=100ms",
	"RESTATE_INGRESS__INGESTION__CONNECTION_RETRY_POLICY__INITIAL_INTERVAL=10ms",
	"RESTATE_WORKER__SHUFFLE__CONNECTION_RETRY_POLICY__INITIAL_INTERVAL=10ms",
}}

func startRestate(ctx context.Context, s *site, k kit, shape restateShape) (system, error) {
	r := &restate{kit: k, site: s}
	if err := r.launch(shape); err != nil {
		return nil, err
	}
	// A record is saved once 2 of the 3 log servers have synced it, as in a Raft group of 3.
	err := await(ctx, func() error {
		said, err := r.control(ctx, "provision", "--num-partitions", strconv.Itoa(shape.partitions),
			"--log-replication", strconv.Itoa(replicas/2+1), "--partition-replication", strconv.Itoa(replicas))
		if err == nil && !strings.Contains(said, "provisioned") { // it exits with 0 if it reaches no node
			err = fmt.Errorf("the cluster was not provisioned: %s", said)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if shape.nodes > replicas {
		err = r.move(ctx, 0)
	} else {
		err = await(ctx, func() error { return r.settled(ctx, shape.partitions, 0) })
	}
	if err != nil {
		return nil, err
	}
	return r, r.register(ctx)
}

func (r *restate) launch(shape restateShape) error {
	err := errors.Join(
		os.WriteFile(filepath.Join(r.site.dir, "restate.toml"), restateConfig, 0o600),
		os.WriteFile(filepath.Join(r.site.dir, "services.mjs"), restateServices, 0o600),
		os.Symlink(r.path(""), filepath.Join(r.site.dir, "node_modules")),
	)
	if err == nil {
		err = r.site.start("services", []string{"NODE_ENV=production", "RESTATE_LOGGING=ERROR"},
			r.node(), "services.mjs", servicesHost, servicesPort, strconv.Itoa(shape.sdkProcesses))
	}
	for node := 1; node <= shape.nodes && err == nil; node++ {
		name, host, roles := fmt.Sprint("node", node), restateHost(node), "worker"
		if node <= replicas {
			roles = "worker,log-server,metadata-server,admin,http-ingress"
		}
		env := []string{
			fmt.Sprintf(`RESTATE_METADATA_CLIENT__ADDRESSES=["http://%s:%s"]`, restateHost(1), fabricPort),
			"RESTATE_WORKER__INVOKER__TMP_DIR=" + filepath.Join(r.site.dir, name+"-tmp"),
		}
		err = r.site.start(name, append(env, shape.settings...), r.server(), "--config-file", "restate.toml", "--no-logo", "--roles", roles,
			"--node-name", name, "--force-node-id", strconv.Itoa(node), "--bind-ip", host, "--advertised-host", host)
	}
	return err
}

func (r *restate) control(ctx context.Context, args ...string) (string, error) {
	return output(ctx, r.ctl(), append([]string{"--yes", "--address", "http://" + restateHost(1) + ":" + fabricPort}, args...)...)
}

// register tells the cluster of the services, and waits until every ingress knows of them.
func (r *restate) register(ctx context.Context) error {
	admin := httpDoor([]string{restateHost(1) + ":" + adminPort}, func(call) (path, headers, body string) {
		return "/deployments", jsonBody, fmt.Sprintf(`{"uri": "http://%s:%s"}`, servicesHost, servicesPort)
	})
	ask := func(to line) error {
		defer to.close()
		return await(ctx, func() error {
			_, err := to.call(ctx, call{do: get})
			return err
		})
	}
	err := ask(admin(0))
	for node := 0; node < replicas && err == nil; node++ {
		err = ask(r.http()(node))
	}
	return err
}

const jsonBody = "Content-Type: application/json\r\n"

func (r *restate) http() door {
	var hosts []string
	for node := 1; node <= replicas; node++ {
		hosts = append(hosts, restateHost(node)+":"+ingressPort)
	}
	return httpDoor(hosts, func(c call) (path, headers, body string) {
		key := strconv.Itoa(c.key)
		if headers = jsonBody; c.number != 0 {
			headers += fmt.Sprintf("Idempotency-Key: %d\r\n", c.number)
		}
		switch c.do {
		case relay:
			return "/relay/pass", headers, `"` + key + `"`
		case get:
			return "/counter/" + key + "/get", "", ""
		}
		return "/counter/" + key + "/add", headers, "1"
	})
}

// nodesOf names the nodes of a side: 1 to 3, or 4 to 6.
func nodesOf(side int) (nodes []string) {
	for i := range replicas {
		nodes = append(nodes, fmt.Sprint("N", side*replicas+i+1))
	}
	return nodes
}

// move moves partition 0, which in a cluster for moves is the only one.
func (r *restate) move(ctx context.Context, side int) error {
	err := await(ctx, func() error {
		_, err := r.control(ctx, "partitions", "placement", "set", "0",
			"--replicas", strings.Join(nodesOf(side), ","), "--freeze", "comparison")
		return err
	})
	if err != nil {
		return err
	}
	return await(ctx, func() error { return r.settled(ctx, 1, side) })
}

// settled returns nil if every partition has a leader and two followers on the side, all caught up.
func (r *restate) settled(ctx context.Context, partitions, side int) error {
	query := fmt.Sprintf(`select effective_mode as mode, count(*) as n from partition_state
		where replay_status = 'active' and plain_node_id in ('%s') group by 1`, strings.Join(nodesOf(side), "','"))
	text, err := r.control(ctx, "sql", "--json", query)
	if err != nil {
		return err
	}
	var rows []struct {
		Mode string
		N    int
	}
	if err := json.Unmarshal([]byte(text), &rows); err != nil {
		return err
	}
	modes := map[string]int{}
	for _, row := range rows {
		modes[row.Mode] = row.N
	}
	if modes["Leader"] != partitions || modes["Follower"] != partitions*(replicas-1) {
		return fmt.Errorf("the partitions have not settled: %v", modes)
	}
	return nil
}

func (r *restate) close() {}
