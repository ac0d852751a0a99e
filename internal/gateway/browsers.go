package gateway

import (
	"net/http"
	"strings"

	"github.com/rs/cors"

	"meridian/internal/protocol/grid"
)

// preflightSeconds is for how long a browser may go on calling after its origin has been taken off a tenant's list.
const preflightSeconds = 60

// forBrowsers lets web pages make calls and queries, from the origins that the service's tenant allows. Such a call needs a token like any other.
// Only the address's prefix counts, so a preflight, which has no token, doesn't show whether a service exists.
func (g *Gateway) forBrowsers(call http.Handler, prefix string, methods ...string) http.Handler {
	crossOrigin := cors.New(cors.Options{
		AllowOriginVaryRequestFunc: func(r *http.Request, origin string) (bool, []string) {
			address, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, prefix), "/")
			return g.tenants.allowsOrigin(grid.Prefix(address), origin), nil
		},
		AllowedMethods: methods,
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"*"},
		MaxAge:         preflightSeconds,
	}).Handler(call)
	preflight := g.strangers.open(crossOrigin.ServeHTTP)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header["Origin"] == nil:
			call.ServeHTTP(w, r)
		case r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != "":
			preflight(w, r)
		default:
			crossOrigin.ServeHTTP(w, r)
		}
	})
}
