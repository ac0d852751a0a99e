package gateway

import "net/http"

func (g *Gateway) api() (string, http.Handler) {
	return "/meridian.v1.Grid/", http.HandlerFunc(serveNotFound)
}
