# Every folder with Go code of its own module; test programs and pinned tools are not among them.
MODULES := $(patsubst %/go.mod,%,$(shell find . -name go.mod -not -path '*/testdata/*' -not -path './tools/*' | sort))

export CGO_ENABLED := 0

.PHONY: build install release demo production check test soak lint bench measure-reruns clean

build: ## one static binary, bin/reprise
	go build -trimpath -o bin/reprise ./cmd/reprise

PREFIX ?= /usr/local
install: build ## copy it to PREFIX/bin
	install -D bin/reprise $(DESTDIR)$(PREFIX)/bin/reprise

release: ## an archive, a Debian package, a container image and the Helm chart, in bin/release; VERSION names them
	go -C deploy/release run . -source $(CURDIR) -o $(abspath $(or $(OUT),bin/release)) $(if $(VERSION),-version $(VERSION))

demo: build ## from a double booking to its cause, in three clusters on this machine; pass flags in ARGS
	go -C examples/larkspur build -o ../../bin/ ./cmd/larkspur-load ./cmd/larkspur-topology
	cd examples/larkspur && ../../bin/reprise build -level=exact -o ../../bin/larkspur ./cmd/larkspur
	cd examples/larkspur && ../../bin/reprise build -level=exact -ldflags "-X main.version=fixed" -o ../../bin/larkspur-fixed ./cmd/larkspur
	go build -o bin/demo ./examples/demo
	bin/demo $(ARGS)

production: build ## Larkspur behind NAT and proxies, with real stores, under faults; it needs root; pass flags in ARGS
	go build -o bin/production ./examples/production
	bin/production $(ARGS)

# test/run/tiers.go lists the steps of each tier. STEPS names some steps, suites or tests, to run only those.
check: ## vet, the house rules and the short tests
	go run ./test/run check $(STEPS)

test: build ## vet, lint and the tests that need only Go; with FULL=1, also those that need root or other programs
	go run ./test/run $(if $(FULL),full,test) $(STEPS)

soak: build ## long storms on fresh seeds, planted bugs, and the known issues
	go run ./test/run soak $(STEPS)

lint: bin/golangci-lint ## gofmt, go vet, staticcheck and more: see .golangci.yml
	@set -e; for module in $(MODULES); do \
		echo "lint $$module"; \
		(cd $$module && $(CURDIR)/bin/golangci-lint run --config $(CURDIR)/.golangci.yml ./...); \
	done

bench: build ## Reprise beside stock Go, on Larkspur; pass flags in ARGS
	go run ./bench $(ARGS)

measure-reruns: ## whether a delay of 1 µs removes an incident, and whether restarts invent one; pass flags in ARGS
	go test -timeout 60m -count 1 -v -tags measure -run Measure ./test/fleet $(ARGS)

clean:
	rm -rf bin

bin/golangci-lint: tools/lint/go.mod tools/lint/go.sum
	go -C tools/lint build -o $(CURDIR)/$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint
