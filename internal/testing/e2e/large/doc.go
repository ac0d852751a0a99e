// Package large takes a grid with many groups and services through an operator's day on real processes, and prints what each
// step costs. By default the grid is small enough for CI. The size that Meridian is meant for needs some 64 GiB of memory:
//
//	go test -tags slow -v -timeout 0 ./internal/testing/e2e/large -groups 140 -replicas 3 -services 300000 -moves 5000 -may-abort 50
package large
