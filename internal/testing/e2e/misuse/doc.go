// Package misuse holds the claims of docs/security.md against real processes: what a stranger, and the bearer of each
// role's token, can do to a grid through its gateway.
package misuse
