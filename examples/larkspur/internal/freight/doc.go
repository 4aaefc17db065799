// Package freight holds Larkspur's messages and gRPC services. After changing freight.proto, run
// "go generate ./...", which needs nothing installed but Go.
package freight

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
