package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"meridian/internal/grid"
	"meridian/internal/workload"
)

// scrapeGap is how often a node's metrics are read. A node that dies loses at most this much of its count.
const scrapeGap = 5 * time.Second

// Meter reads the metrics of nodes on other machines while a plan's traffic runs, and returns a Part with
// what they have used. The target's token goes only to gateways, which ask for one.
func Meter(ctx context.Context, plan *workload.Plan, urls []string, target Target, start time.Time) (*Part, error) {
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	if len(target.CA) > 0 {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(target.CA) {
			return nil, errors.New("the authority's file holds no certificate")
		}
	}
	part := &Part{Format: partFormat, Workload: plan.Fingerprint(), Start: start, Nodes: make([]NodeUsage, len(urls))}
	nodes, ctx := errgroup.WithContext(ctx)
	for i, url := range urls {
		s := scraper{client: &http.Client{Transport: transport, Timeout: attemptTime}, url: strings.TrimSuffix(url, "/")}
		if slices.Contains(target.Gateways, s.url) {
			s.token = target.Token
		}
		nodes.Go(func() (err error) {
			part.Nodes[i], err = s.watch(ctx, clock{start}, plan.Duration.D())
			return err
		})
	}
	return part, nodes.Wait()
}

type scraper struct {
	client     *http.Client
	url, token string
}

func (s scraper) watch(ctx context.Context, c clock, length time.Duration) (total NodeUsage, err error) {
	if _, err := s.read(ctx); err != nil { // fail now, and not when the run has begun
		return total, err
	}
	c.sleep(ctx, 0)
	last, err := s.read(ctx)
	if err != nil {
		return total, err
	}
	total = NodeUsage{Role: last.Role, PeakRSS: last.PeakRSS}
	for at := scrapeGap; at < length+scrapeGap && c.sleep(ctx, min(at, length)); at += scrapeGap {
		now, err := s.read(ctx)
		if err != nil {
			continue // it is down, as a test may intend
		}
		if now.CPU < last.CPU {
			last.CPU = 0 // it has been restarted
		}
		total.CPU, total.PeakRSS, last = total.CPU+now.CPU-last.CPU, max(total.PeakRSS, now.PeakRSS), now
	}
	return total, ctx.Err()
}

// read returns what the process has used since it started.
func (s scraper) read(ctx context.Context) (NodeUsage, error) {
	var text bytes.Buffer
	if err := get(ctx, s.client, s.url+"/metrics", s.token, &text); err != nil {
		return NodeUsage{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&text)
	if err != nil || len(families["process_cpu_seconds_total"].GetMetric()) == 0 {
		return NodeUsage{}, errors.Join(fmt.Errorf("%s doesn't give its CPU time", s.url), err)
	}
	value := func(name string) (sum float64) {
		for _, m := range families[name].GetMetric() {
			sum += m.GetGauge().GetValue() + m.GetCounter().GetValue()
		}
		return sum
	}
	group := grid.Gateways
	for _, m := range families["meridian_replica_leader"].GetMetric() {
		for _, label := range m.GetLabel() {
			if named, err := grid.ParseGroup(label.GetValue()); err == nil && label.GetName() == "group" {
				group = named
			}
		}
	}
	return NodeUsage{
		Role:    roleOf(group, value("meridian_replica_leader") > 0),
		CPU:     time.Duration(value("process_cpu_seconds_total") * float64(time.Second)),
		PeakRSS: int64(value("process_resident_memory_bytes")),
	}, nil
}
