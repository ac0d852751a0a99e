package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway"
	"meridian/internal/gateway/console"
	"meridian/internal/gateway/egress"
	"meridian/internal/gateway/egress/web"
	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/node/provision"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/textfile"
	"meridian/internal/sandbox"
)

const (
	shutdownTimeout = 5 * time.Second // for requests that are under way
	// switchTimeout takes the place of drainTimeout in a rollout. Groups that have switched to other formats don't hear this
	// program, so its calls wait for the next.
	switchTimeout = 2 * time.Second
	// lease must be the same at all gateways, since the one that retires a group waits for the others' to end.
	lease = 10 * time.Second
)

func (n *node) runGateway(ctx context.Context, engine *sandbox.Engine) error {
	config, err := n.gatewayConfig(ctx)
	if err != nil {
		return err
	}
	config.Check = func(code []byte) error { return engine.CheckApart(code, grid.ModuleMemory(len(code))) }
	config.Learn = func(listed *apiv1.DirectoryResponse) error { return n.directory.Hear(provision.Listed(listed)...) }
	config.Generation = func(id grid.NodeID) uint32 {
		known, _ := n.directory.Find(id)
		return known.Generation
	}
	config.Machine = func(id grid.NodeID) string {
		known, _ := n.directory.Find(id)
		host, _, _ := net.SplitHostPort(known.Address)
		return host
	}
	config.Retire, config.Known = n.follower.retired, n.knownGroups
	config.Upgrader = n.surveyor
	config.HasPredecessor = func() bool { return n.standsIn() || n.standInLingers.Load() }
	listener, err := n.listenOrInherit(program.FileClients, n.config.Public)
	if err != nil {
		return err
	}
	defer listener.Close()

	w := process.New(n.transport, &n.clock)
	defer func() {
		if n.forward == nil {
			w.Stop()
		}
	}()
	w.Timeline, w.Watchdog, config.Timeline = n.timeline, n.watchdog, n.timeline
	config.Router = router.New(router.Config{
		Gateway: n.self.Node.Index, Gateways: n.directory.Gateways,
		Groups: len(config.Groups), Sizes: config.Sizes, Lease: lease, Timeline: n.timeline,
		Keep: n.keptRetirees,
	}, w)
	config.Fanout = fanout.New(config.Router, w, nil)
	outside := web.New(nil, nil)
	defer outside.Close()
	sender := egress.New(egress.Config{Router: config.Router, Client: outside, Sealer: egress.Sealer(config.Key)}, w)
	config.Metrics = append(config.Metrics, egressMetrics{sender})
	for _, group := range n.retirees.all() { // or it could still reach them through a gateway that has not heard
		config.Router.Retire(group)
	}
	// A router begins with the first groups. If those have all gone, only the registry could name others, and it may be down.
	if !slices.ContainsFunc(config.Groups, func(group grid.GroupID) bool { return !n.retirees.has(group) }) {
		for _, group := range n.knownGroups() {
			config.Router.Meet(group)
		}
	}
	n.life.Store(&life{w, config.Router, func() bool {
		stats := config.Router.Stats()
		return stats.Leaders > 0 && !stats.Unleased
	}})
	g, err := gateway.New(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	served := make(chan error, 1)
	go func() {
		served <- g.Serve(listener)
		cancel()
	}()
	n.logOpened()
	n.addFirstGroups(ctx, config.Router, config.Groups)
	<-ctx.Done()

	sender.Drain()
	if successorOf(ctx) != nil || errors.Is(context.Cause(ctx), errHandBack) {
		wait := switchTimeout
		if successorOf(ctx) == nil {
			wait = handBackTimeout - 2*reportTimeout // or its owner would kill it
		}
		finishRequests(sender, config.Router, time.Now().Add(wait))
		n.keepListening(ctx, program.FileClients, listener)
		listener.Close()
		<-served
		n.forward = func(ctx context.Context) { _ = g.Forward(ctx, listener.Addr()) } // it can only fail to close a socket
		return nil
	}
	// The port closes last, since no successor can open it until this process has ended.
	drainedBy := time.Now().Add(drainTimeout)
	g.GiveNotice()
	finishRequests(sender, config.Router, drainedBy)
	grace, cancelGrace := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancelGrace()
	return errors.Join(g.Shutdown(grace), <-served)
}

// knownGroups returns the groups that this node has an address in, but for the retired ones.
func (n *node) knownGroups() (groups []grid.GroupID) {
	for group := range grid.GroupID(grid.MaxGroups) {
		for index := range uint16(n.directory.Size(group)) {
			if _, known := n.directory.Find(grid.NodeID{Group: group, Index: index}); known && !n.retirees.has(group) {
				groups = append(groups, group)
				break
			}
		}
	}
	return groups
}

func (n *node) gatewayConfig(ctx context.Context) (gateway.Config, error) {
	config := gateway.Config{
		Groups: n.config.Grid.Groups()[:n.config.Grid.FirstGroups], Sizes: n.directory.Size,
		Dir: string(n.folder), Log: n.log, Console: console.Handler(),
		Metrics: []prometheus.Collector{transportMetrics{n.transport}, n.clockMetric()},
	}
	key, err := textfile.Read(n.credential(topology.TokenKeyFile))
	if err != nil {
		return config, err
	}
	if config.Key, err = token.ParseKey(key); err != nil {
		return config, err
	}
	if n.config.PublicCertificate != "" {
		config.TLS, err = followCertificate(ctx, n.credential(n.config.PublicCertificate), n.credential(n.config.PublicKey), n.log)
	}
	return config, err
}
