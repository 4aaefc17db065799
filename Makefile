# Every folder with Go code of its own module; test programs and pinned tools are not among them.
MODULES := $(patsubst %/go.mod,%,$(shell find . -name go.mod -not -path '*/testdata/*' -not -path './tools/*' | sort))

# A few tests make network namespaces or a setgid binary, and run only for root.
ROOT := $(if $(filter 0,$(shell id -u)),root)

export CGO_ENABLED := 0

.PHONY: build demo test lint bench measure-reruns clean

build: ## one static binary, bin/reprise
	go build -trimpath -o bin/reprise ./cmd/reprise

demo: build ## from a double booking to its cause, in three clusters on this machine; pass flags in ARGS
	go -C examples/larkspur build -o ../../bin/ ./cmd/larkspur-load ./cmd/larkspur-topology
	cd examples/larkspur && ../../bin/reprise build -o ../../bin/larkspur ./cmd/larkspur
	go build -o bin/demo ./examples/demo
	bin/demo $(ARGS)

# How many whole fleets a test may have up at once.
FLEETS := $(shell echo $$(($$(nproc) / 6 + 1)))

# The simulation runs the seeds from 1 to this, on any machine.
SEEDS := 256

# The simulation, the conformance suite and whole fleets run by themselves, after the rest, so that
# a small machine holds one at a time. The last two build what they test, which Go's test cache cannot see.
test: build lint ## everything, the end-to-end tests included
	@set -e; for module in $(MODULES); do \
		packages=$$(go -C $$module list ./... | grep -Ev '/test/(simulation|conformance|fleet)$$|/promises$$'); \
		go -C $$module test -timeout 30m $$packages; \
	done
	go test -timeout 40m ./test/simulation -seeds $(SEEDS)
	go test -timeout 40m -count 1 -parallel $$(($$(nproc) / 2 + 2)) -tags "$(ROOT)" ./test/conformance
	go test -timeout 40m -count 1 -parallel $$(($$(nproc) / 2 + 2)) ./test/conformance -go go1.27.3 -grpc v1.81.1
	go test -timeout 60m -count 1 -parallel $(FLEETS) -tags "$(ROOT)" ./test/fleet
	go -C test/promises test -timeout 60m -count 1 -parallel $(FLEETS) .
	$(MAKE) demo ARGS=-page=false
	go run ./test/known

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
