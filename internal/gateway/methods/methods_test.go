package methods

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

func scrape(m *Meter) string {
	registry, page := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(m.Without(func(string) bool { return false }))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
	return page.Body.String()
}

func TestClientsCannotMakeMoreSeriesThanTheManualSays(t *testing.T) {
	var m Meter
	var names []string
	for i := range grid.MaxMetered + 5 {
		names = append(names, fmt.Sprint("s", i))
	}
	m.Set(names)
	for _, name := range names {
		for i := 0; i < 200 && m.Find([]byte(name)) != nil; i++ {
			m.Find([]byte(name+"@key")).Count(fmt.Sprint("m", i), i%2 == 0, outcome.Code(i%3*(i%outcome.Codes)%outcome.Codes), time.Millisecond)
		}
	}
	if series := strings.Count(scrape(&m), "\nmeridian_"); series != 21_760 {
		t.Errorf("there are %d series", series)
	}
}

func TestMethodsThatDoNotExistCrowdOutNoRealOne(t *testing.T) {
	var m Meter
	m.Set([]string{"s", "gone"})
	s := m.Find([]byte("s"))
	s.Count("secret", false, outcome.UnknownAddress, 0)
	s.Count("\xff", false, outcome.Replied, 0)
	for i := range 100 {
		s.Count(fmt.Sprint("slip", i), false, outcome.Rejected, 0)
	}
	s.Count("real\"\n", false, outcome.Replied, 30*time.Millisecond)
	m.Find([]byte("gone")).Count("get", true, outcome.Replied, 0)
	m.Set([]string{"s"})
	page := scrape(&m)
	for line, want := range map[string]bool{
		`meridian_method_calls_total{method="(other)",service="s",type="call"} 94`:               true,
		`meridian_method_errors_total{kind="reject",method="slip7",service="s",type="call"} 1`:   true,
		`meridian_method_seconds_bucket{method="real\"\n",service="s",type="call",le="0.025"} 0`: true,
		`meridian_method_seconds_bucket{method="real\"\n",service="s",type="call",le="0.05"} 1`:  true,
		"secret": false, "gone": false,
	} {
		if strings.Contains(page, line) != want {
			t.Errorf("%s is there: %v\n%s", line, !want, page)
		}
	}
}

// H4213.
func TestAnotherTenantCountsOnlyOnceItHasBeenLetIn(t *testing.T) {
	var m Meter
	m.Set([]string{"acme:s"})
	count := func(tenant, method string, code outcome.Code) {
		m.Find([]byte("acme:s")).CountFor(grid.NewCaller(tenant, "x", false), method, false, code, 0)
	}
	count("zeta", "early", outcome.Unavailable)
	count("zeta", "refused", outcome.UnknownAddress)
	count("acme", "own", outcome.Unavailable)
	count("zeta", "opened", outcome.Replied)
	count("zeta", "admitted", outcome.Unavailable)
	count("zeta", "closed", outcome.UnknownAddress)
	count("zeta", "late", outcome.Unavailable)
	page := scrape(&m)
	for method, want := range map[string]bool{"early": false, Other: false, "own": true, "opened": true, "admitted": true, "late": false} {
		if strings.Contains(page, `method="`+method+`"`) != want {
			t.Errorf("%s is there: %v", method, !want)
		}
	}
}

func BenchmarkACallThatIsNotMetered(b *testing.B) {
	var m Meter
	m.Set([]string{"one", "two"})
	for address := []byte("shop:cart@somebody"); b.Loop(); {
		m.Find(address)
	}
}

func BenchmarkACallThatIsMetered(b *testing.B) {
	var m Meter
	m.Set([]string{"shop:cart"})
	for address := []byte("shop:cart@somebody"); b.Loop(); {
		m.Find(address).Count("add", false, outcome.Replied, 7*time.Millisecond)
	}
}
