package deploy_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// All of Prometheus's durations are divided by one factor, so each rule sees as many samples as it does in
// production. The grid's own times are not, so to the rules every hiccup looks that much longer. The factor can't be
// much higher: a scrape must fit in its interval, and a gateway waits up to 3 s for an election.
var speedup = flag.Int("speedup", 5, "divide Prometheus's durations by this; 1 runs the rules as they are")

var (
	ruleDuration   = regexp.MustCompile(`(for: |interval: |\[)(\d+[smh])\b`)
	scrapeInterval = regexp.MustCompile(`scrape_interval: \w+`)
	listening      = regexp.MustCompile(`msg="Listening on" address=(\S+)`)
)

func scaled(d time.Duration) time.Duration { return d / time.Duration(*speedup) }

func scaleDurations(text string) string {
	return ruleDuration.ReplaceAllStringFunc(text, func(match string) string {
		parts := ruleDuration.FindStringSubmatch(match)
		return fmt.Sprintf("%s%dms", parts[1], scaled(must(time.ParseDuration(parts[2]))).Milliseconds())
	})
}

// A prometheus is a real one, which scrapes every node of a grid and evaluates alerts.yml.
type prometheus struct{ url string }

func startPrometheus(t *testing.T, g *localgrid.Grid) *prometheus {
	dir := t.TempDir()
	var replicas, gateways []string
	for _, n := range g.Nodes() {
		if target := strings.TrimPrefix(n.Admin(), "http://"); n.ID.Group == grid.Gateways {
			gateways = append(gateways, target)
		} else {
			replicas = append(replicas, target)
		}
	}
	config := fmt.Sprintf(`global: {%s}
rule_files: [alerts.yml]
scrape_configs:
  - {job_name: meridian-replica, static_configs: [{targets: %s}]}
  - {job_name: meridian-gateway, static_configs: [{targets: %s}], authorization: {credentials: %q}}
`, scaleDurations(string(scrapeInterval.Find(must(os.ReadFile("prometheus.yml"))))), must(json.Marshal(replicas)), must(json.Marshal(gateways)), g.Token())
	for name, text := range map[string]string{"prometheus.yml": config, "alerts.yml": scaleDurations(string(must(os.ReadFile("alerts.yml"))))} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	log := must(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	cmd := exec.Command("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = dir, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })

	p := new(prometheus)
	eventually(t, "Prometheus has scraped every node", func() (string, bool) {
		said := must(os.ReadFile(log.Name()))
		if address := listening.FindSubmatch(said); address != nil {
			p.url = "http://" + string(address[1])
		}
		up, _ := p.query("up == 1")
		return string(said), len(up) == len(g.Nodes())
	})
	return p
}

// query returns the labels of each series that an expression has now.
func (p *prometheus) query(expression string) (series []map[string]string, err error) {
	response, err := http.PostForm(p.url+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || answer.Error != "" {
		return nil, fmt.Errorf("%s: %v %s", expression, err, answer.Error)
	}
	for _, r := range answer.Data.Result {
		series = append(series, r.Metric)
	}
	return series, nil
}

const firingPages = `ALERTS{alertstate="firing", severity="page"}`

// pages returns those that are firing, in order, each as its name and then its group.
func (p *prometheus) pages() []string { return p.alerts(firingPages) }

// pagesSince returns those that have fired at any time since then.
func (p *prometheus) pagesSince(then time.Time) []string {
	return p.alerts(fmt.Sprintf("max_over_time(%s[%dms])", firingPages, time.Since(then).Milliseconds()+1))
}

func (p *prometheus) alerts(expression string) (alerts []string) {
	for _, labels := range must(p.query(expression)) {
		alerts = append(alerts, strings.TrimSpace(labels["alertname"]+" "+labels["group"]))
	}
	return slices.Compact(slices.Sorted(slices.Values(alerts)))
}

// eventually waits for a condition, which also describes what it has seen.
func eventually(t *testing.T, what string, holds func() (seen string, ok bool)) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		seen, ok := holds()
		if ok {
			return
		}
		if time.Since(began) > waitLimit+scaled(5*time.Minute) {
			t.Fatalf("gave up waiting until %s:\n%s", what, seen)
		}
	}
}
