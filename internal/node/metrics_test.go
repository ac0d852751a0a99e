package node

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"meridian/internal/identity/topology"
)

// P971.
func TestAReplicaThatIsClosedReportsItsFreeSpace(t *testing.T) {
	k, registry := &keeper{node: &node{folder: topology.Folder(t.TempDir()), config: new(topology.Config)}}, prometheus.NewRegistry()
	k.lacksSpace.Store(true)
	registry.MustRegister(replicaMetrics{k})
	families, err := registry.Gather()
	var names []string
	for _, family := range families {
		names = append(names, family.GetName())
	}
	if err != nil || !slices.Contains(names, "meridian_replica_disk_free_bytes") {
		t.Error(names, err)
	}
}
